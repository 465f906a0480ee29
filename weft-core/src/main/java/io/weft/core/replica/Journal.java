package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.wire.Done;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane's write-ahead journal: one write and one sync make appends to many segments durable, while their own files are
 * written only to the page cache. A start {@link JournalReplay replays} it.
 *
 * <p>It has two files, and turns to the other when one is full or half a second old. A checkpoint then syncs the copies that
 * the file has entries for. A file is overwritten only after its checkpoint has succeeded, so every confirmed byte is always
 * durable in the journal or in its copy. After a failed checkpoint the journal takes nothing more until the node restarts.
 * A file that a commit has failed in may be gone or have a bad block, so it is made anew after its checkpoint.
 *
 * <p>A power cut may garble any block that is being written. So each commit begins a block, and a file has all the confirmed
 * bytes of a copy's block before the first of its entries is written there.
 *
 * <p>It belongs to the lane's loop. Between {@link #begin} and {@link #end}, whichever loop commits has it.
 */
final class Journal {
    private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
    private static final int MAX_FILE_BYTES = 8 << 20;
    private static final byte[] ZEROS = new byte[Disk.Appender.BLOCK_BYTES];

    /** It keeps checkpoints small. And nothing checks the journal for damage, so no byte may depend on it for long. */
    private static final long TURN_NS = 500_000_000;

    private final Cluster cluster;
    private final Disk folder;
    private final LocalCopies localCopies;
    private final DiskLoops disks;
    private final int lane;
    private final int maxFileBytes;
    private final JournalFiles format = new JournalFiles();
    private final ByteBuf headers = Unpooled.buffer();
    private final List<ByteBuf> pieces = new ArrayList<>();
    private final long[] fileBytes = new long[2];
    /** The copies that the current file has entries for. */
    private Set<Copy> copies = new LinkedHashSet<>();

    private Disk.@Nullable Appender file;
    private int half;
    private long key;
    private int length;
    private boolean creating;
    private boolean created;
    /** Whether the other file still waits for its checkpoint. */
    private boolean checkpointing;

    private boolean committing;
    private boolean mustTurn;
    private boolean unfit;
    private boolean stopped;

    Journal(Host host, Cluster cluster, LocalCopies localCopies, DiskLoops disks, int lane) {
        this.cluster = cluster;
        this.folder = localCopies.folder();
        this.localCopies = localCopies;
        this.disks = disks;
        this.lane = lane;
        // Files grow by whole blocks, so with the smallest segments there is no journal.
        int shareBytes = SegmentWriter.segmentBytes(host.settings(), SegmentInfo.Kind.BATCHES) / 8;
        this.maxFileBytes = Math.min(MAX_FILE_BYTES, shareBytes & -Disk.Appender.BLOCK_BYTES);
        cluster.loop().every(TURN_NS, () -> {
            create();
            mustTurn |= committing || length > 0;
            turnIfDue();
        });
        create();
    }

    /** Starts a commit of so many bytes of entries and of their records, unless it has no room for them now. */
    boolean begin(int entryBytes, int recordBytes) {
        int bytes = JournalFiles.HEADER_BYTES + entryBytes + recordBytes;
        if (!created || stopped || bytes > maxFileBytes) {
            return false;
        }
        mustTurn |= length + bytes > maxFileBytes;
        turnIfDue();
        if (mustTurn) {
            return false;
        }
        committing = true;
        headers.clear().ensureWritable(bytes - recordBytes);
        if (length == 0) {
            key = cluster.loop().random().nextLong();
            format.addHeader(headers, key);
            addHeaders();
        }
        return true;
    }

    /**
     * Borrows records for a copy whose header is durable. They are written to its file after the commit, and before {@link #end}.
     *
     * @param follows whether the copy's last append came here too
     */
    void add(Copy copy, ByteBuf lastBlock, boolean follows, int offset, List<ByteBuf> records, int recordBytes) {
        boolean hasBlock = !copies.add(copy) && follows;
        format.addEntry(headers, key, length, copy, hasBlock ? Unpooled.EMPTY_BUFFER : lastBlock, offset, recordBytes);
        addHeaders();
        pieces.addAll(records);
        length += recordBytes;
    }

    /** Makes what was added durable. It blocks. */
    void commit() throws IOException {
        pieces.add(Unpooled.wrappedBuffer(ZEROS, 0, Disk.restOfBlock(length)));
        length += Disk.restOfBlock(length);
        if (length > fileBytes[half]) {
            localCopies.claim(length - fileBytes[half], Use.BATCHES);
            fileBytes[half] = length;
        }
        try {
            if (file == null) {
                file = folder.overwrite(JournalFiles.name(lane, half));
            }
            file.appendAndSync(pieces);
        } catch (IOException e) {
            unfit = true;
            throw e;
        }
    }

    void end(boolean failed) {
        pieces.clear();
        committing = false;
        mustTurn |= failed;
        turnIfDue();
    }

    private void addHeaders() {
        length += headers.readableBytes();
        pieces.add(headers.readSlice(headers.readableBytes()));
    }

    private void create() {
        if (!created && !creating) {
            creating = true;
            disks.submit(
                    () -> {
                        for (int each = 0; each < fileBytes.length; each++) {
                            try (Disk.File existing = folder.open(JournalFiles.name(lane, each))) {
                                fileBytes[each] = existing.size();
                            }
                        }
                        folder.syncFolder();
                        return new Done();
                    },
                    done -> {
                        created = true;
                        creating = false;
                    },
                    failure -> creating = false);
        }
    }

    private void turnIfDue() {
        if (!mustTurn || committing || checkpointing) {
            return;
        }
        Disk.Appender full = file;
        Set<Copy> written = copies;
        String doomed = unfit ? JournalFiles.name(lane, half) : null;
        unfit = false;
        file = null;
        copies = new LinkedHashSet<>();
        half ^= 1;
        length = 0;
        mustTurn = false;
        checkpointing = true;
        disks.submit(
                () -> checkpoint(full, written, doomed),
                done -> {
                    checkpointing = false;
                    created &= doomed == null;
                    create();
                },
                failure -> {
                    LOG.warn("The journal is not used until this node restarts: {}", failure.getMessage());
                    stopped = true;
                });
    }

    private Done checkpoint(Disk.@Nullable Appender full, Set<Copy> written, @Nullable String doomed)
            throws IOException {
        if (full != null) {
            full.close();
        }
        for (Copy copy : written) {
            localCopies.checkpoint(copy);
        }
        if (doomed != null) {
            folder.delete(doomed);
        }
        return new Done();
    }
}
