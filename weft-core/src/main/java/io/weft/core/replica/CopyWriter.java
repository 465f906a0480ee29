package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.replica.FreeFiles.Use;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one new copy from its start, and keeps it pinned until it is closed. Its calls block, and one loop at a time may
 * make them.
 *
 * <p>A copy that is not to be cached is written with direct I/O until its first append to a journal, and like the others from
 * then on.
 */
final class CopyWriter {
    private final LocalCopies localCopies;
    private final long segment;
    private final Use use;
    private final boolean cached;
    private @Nullable Copy copy;
    private Disk.@Nullable Appender direct;
    private int length;

    CopyWriter(LocalCopies localCopies, long segment, Use use, boolean cached) {
        this.localCopies = localCopies;
        this.segment = segment;
        this.use = use;
        this.cached = cached;
    }

    /** Makes records durable in the copy's own file. The first ones bring its header, which is added to the list. */
    void appendAndSync(List<ByteBuf> records, int end) throws IOException {
        Copy target = claim(end);
        if (length == 0) {
            records.add(0, SegmentFiles.header(segment));
            direct = cached ? null : localCopies.overwrite(target);
        }
        if (direct != null) {
            direct.appendAndSync(records);
        } else {
            localCopies.append(target, length == 0 ? 0 : (long) SegmentFiles.HEADER_BYTES + length, records);
            // A sync alone would succeed if a checkpoint of the journal had just taken the file's error.
            localCopies.checkpoint(target);
        }
        onDurable(end);
    }

    /** Gives later records to the page cache and to a journal. {@link #onDurable} follows the journal's commit. */
    void append(List<ByteBuf> records, int end, Journal journal) throws IOException {
        Copy target = claim(end);
        closeDirect();
        localCopies.append(target, (long) SegmentFiles.HEADER_BYTES + length, records);
        journal.add(target, length, records, end - length);
    }

    void onDurable(int end) {
        length = end;
        if (copy != null) {
            localCopies.onSynced(copy, end);
        }
    }

    /** Notes when batches were last stored, which tells readers at the tail from those that are behind. */
    void onBatches(long nowNs) {
        if (copy != null) {
            copy.onBatches(nowNs);
        }
    }

    void close() throws IOException {
        Copy written = copy;
        if (written != null) {
            try {
                localCopies.sync(written);
            } finally {
                localCopies.unpin(written);
                closeDirect();
            }
        }
    }

    private Copy claim(int end) throws IOException {
        Copy target = copy;
        if (target == null) {
            target = localCopies.create(segment, use, cached);
            copy = target;
            if (!localCopies.add(target)) {
                throw new IOException("segment " + segment + " has been written before");
            }
        }
        localCopies.claim(target, end, use);
        return target;
    }

    private void closeDirect() throws IOException {
        Disk.Appender open = direct;
        direct = null;
        if (open != null) {
            open.close();
        }
    }
}
