package io.weft.core.replica;

import io.weft.core.host.Disk;
import org.jspecify.annotations.Nullable;

/** This node's copy of one segment. The {@link LocalCopies} owns it, and lends it to loops that have pinned it. */
public final class Copy {
    final long segment;

    /** The number in its first name, or -1 if it was found sealed. That name outlasts a header that is garbled. */
    final long fileNumber;

    /** Changes under this object's lock, which is also held while the file is opened. */
    String name;

    /** The open file. It stays open while the copy is pinned. */
    volatile Disk.@Nullable File file;

    /** No byte beyond this is served. For a file from before this process, bytes below it may still be wrong. */
    public volatile int readableBytes;

    /** Whether this process itself synced all the readable bytes, and has found no damage in them since. */
    public volatile boolean writtenHere;

    /** Whether this process wrote it through the page cache. */
    boolean cached;

    /** The local copies's counts of written and of cached bytes, when this copy was last written. */
    long writtenAt;

    volatile long cachedAt;

    /** The size of the file, which is larger than the segment if the file has been used before. */
    volatile long fileBytes;

    /** Whether the page cache has bytes of it that no sync has begun for. Their writer keeps it pinned meanwhile. */
    volatile boolean dirty;

    /** Whether a sync has failed, so that bytes from before may be missing on the medium whatever a later one says. */
    boolean syncFailed;

    /** Whether it is known to hold batches, and if so when it was last written, or else when this process found it. */
    volatile boolean batches;

    volatile long writtenNs;

    public boolean sealed;
    int pins;

    Copy(long segment, String name, int readableBytes) {
        this.segment = segment;
        this.fileNumber = SegmentFiles.isOpenName(name) ? SegmentFiles.number(name) : -1;
        this.name = name;
        this.readableBytes = readableBytes;
    }

    void onBatches(long nowNs) {
        writtenNs = nowNs;
        batches = true;
    }
}
