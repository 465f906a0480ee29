package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.replica.FreeFiles.Use;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes one new copy from its start, and keeps it pinned until it is closed. Its calls block, and one loop at a time may
 * make them.
 *
 * <p>A copy that is not to be cached is written with direct I/O until its first append to a journal, and like the others from
 * then on.
 *
 * <p>An append writes the file's {@link LastBlock} again, on all copies at once, and a power cut may garble it. So that block's
 * confirmed bytes are first made durable elsewhere, in the journal or else in one of the {@link TailFiles}, and stay there until
 * the block has been synced.
 */
final class CopyWriter {
    private final LocalCopies localCopies;
    private final long segment;
    private final Use use;
    private final boolean cached;
    private final LastBlock lastBlock = new LastBlock();
    private @Nullable Copy copy;
    private Disk.@Nullable Appender direct;
    private TailFiles.@Nullable Tail saved;
    private int length;
    private boolean journaled;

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
        if (lastBlock.length() > 0) {
            saved = localCopies.tails().save(target, lastBlock.bytes(), length, use);
        }
        if (direct != null) {
            direct.appendAndSync(records);
        } else {
            localCopies.append(target, length == 0 ? 0 : (long) SegmentFiles.HEADER_BYTES + length, records);
            // A sync alone would succeed if a checkpoint of the journal had just taken the file's error.
            localCopies.checkpoint(target);
        }
        releaseSaved();
        journaled = false;
        onDurable(target, records, end);
    }

    /** The most that {@link #addTo} takes in a journal besides the records. */
    int entryBytes() {
        return JournalFiles.entryBytes(lastBlock.length());
    }

    /** Gives later records to a journal. {@link #onCommitted} follows its commit. */
    void addTo(Journal journal, List<ByteBuf> records, int end) throws IOException {
        journal.add(claim(end), lastBlock.bytes(), journaled, length, records, end - length);
    }

    /** Gives the same records to the page cache. */
    void onCommitted(List<ByteBuf> records, int end) throws IOException {
        Copy target = Objects.requireNonNull(copy);
        closeDirect();
        localCopies.append(target, (long) SegmentFiles.HEADER_BYTES + length, records);
        journaled = true;
        onDurable(target, records, end);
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
                // An append that failed may have written the saved block, and has not synced it.
                if (saved != null) {
                    written.dirty = true;
                }
                localCopies.sync(written);
            } finally {
                releaseSaved();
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

    private void onDurable(Copy target, List<ByteBuf> written, int end) {
        lastBlock.onAppended(written);
        length = end;
        localCopies.onSynced(target, end);
    }

    private void releaseSaved() {
        if (saved != null) {
            localCopies.tails().release(saved);
            saved = null;
        }
    }

    private void closeDirect() throws IOException {
        Disk.Appender open = direct;
        direct = null;
        if (open != null) {
            open.close();
        }
    }
}
