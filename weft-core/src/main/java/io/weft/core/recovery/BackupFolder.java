package io.weft.core.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.replica.SegmentImport;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup on disk: a manifest, which is one checked record with a version and a {@link Snapshot}, and a file of records
 * for each segment. Only the manifest says what counts, and it is replaced last and at once. Every call blocks.
 */
public final class BackupFolder {
    private static final Logger LOG = LoggerFactory.getLogger(BackupFolder.class);
    private static final int VERSION = 1;
    private static final String MANIFEST = "manifest";
    private static final String NEXT_MANIFEST = "manifest.new";
    private static final String SUFFIX = ".records";
    private static final String DRAFT = ".new";
    private static final int STEP_BYTES = 4 << 20;

    private final Disk folder;

    public BackupFolder(Disk folder) {
        this.folder = folder;
    }

    /** Null if no backup has been finished here. */
    public @Nullable Snapshot manifest() throws IOException {
        if (!folder.list().contains(MANIFEST)) {
            return null;
        }
        try (Disk.Reader file = folder.openUncached(MANIFEST)) {
            ByteBuf bytes = Unpooled.buffer();
            for (int read = STEP_BYTES; read == STEP_BYTES; ) {
                read = file.read(bytes.writerIndex(), bytes.ensureWritable(STEP_BYTES), STEP_BYTES);
            }
            int size = bytes.writerIndex();
            if (size <= Records.HEADER_BYTES || !new Records().isIntact(bytes, 0, size, 0, 0)) {
                throw new IOException("the backup's manifest is damaged");
            }
            if (bytes.skipBytes(Records.HEADER_BYTES).readByte() != VERSION) {
                throw new IOException("the backup was made by a later version of Weft");
            }
            return Wire.read(bytes, Snapshot.class);
        }
    }

    /**
     * A new file for a segment, with the first bytes of its present one. The last backup counts on that one, and a power cut could
     * garble the block that an append to it began in.
     */
    Disk.File draft(long segment, int keptBytes) throws IOException {
        Disk.File file = folder.open(name(segment) + DRAFT);
        try {
            file.truncate(0);
            if (keptBytes > 0) {
                read(segment, keptBytes, file::write);
            }
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Makes a draft that has been synced the segment's file. */
    void keepDraft(long segment) throws IOException {
        folder.rename(name(segment) + DRAFT, name(segment));
    }

    /** Makes a snapshot the backup, once all its segments are synced, and deletes the files that it does not need. */
    void finish(Snapshot snapshot) throws IOException {
        ByteBuf bytes = Unpooled.buffer().writeZero(Records.HEADER_BYTES).writeByte(VERSION);
        Wire.write(bytes, Snapshot.class, snapshot);
        int length = bytes.readableBytes() - Records.HEADER_BYTES;
        Records.setHeader(bytes, 0, 0, 0, length, new Records().crc(bytes, Records.HEADER_BYTES, length));
        folder.delete(NEXT_MANIFEST);
        try (Disk.File file = folder.open(NEXT_MANIFEST)) {
            file.write(0, bytes);
            file.sync();
        }
        folder.syncFolder();
        folder.rename(NEXT_MANIFEST, MANIFEST);
        keepOnly(snapshot.segments());
    }

    /** Deletes the files of all segments but the manifest's. */
    void keepOnly(Collection<SegmentCopy> listed) throws IOException {
        folder.syncFolder();
        Set<String> needed = listed.stream().map(segment -> name(segment.id())).collect(Collectors.toSet());
        for (String name : folder.list()) {
            if (name.matches("[0-9a-f]{16}\\" + SUFFIX + "(\\" + DRAFT + ")?") && !needed.contains(name)) {
                folder.delete(name);
            }
        }
    }

    /** Reads a segment in order, and fails at the first damage. */
    void read(SegmentCopy segment, SegmentImport.Sink sink) throws IOException {
        read(segment.id(), segment.length(), sink);
    }

    private void read(long segment, int length, SegmentImport.Sink sink) throws IOException {
        Records records = new Records();
        ByteBuf bytes = Unpooled.buffer();
        try (Disk.Reader file = folder.openUncached(name(segment))) {
            for (int offset = 0; offset < length; ) {
                int left = length - offset;
                int read = file.read(
                        offset, bytes.clear().ensureWritable(Math.min(left, STEP_BYTES)), Math.min(left, STEP_BYTES));
                int first = read < Records.HEADER_BYTES ? 0 : Records.claimedLength(bytes, 0);
                if (first > read && first <= Math.min(left, Records.MAX_BYTES)) {
                    file.read((long) offset + read, bytes.ensureWritable(first - read), first - read);
                }
                int intact = records.intactPrefix(bytes, segment, offset);
                if (intact == 0) {
                    throw new IOException("the backup's file " + name(segment) + " is damaged at offset " + offset);
                }
                sink.accept(offset, bytes.slice(0, intact));
                offset += intact;
            }
        }
    }

    /** How much of a segment a restore would find on the medium, before its file is damaged, unreadable or at its end. */
    int intactBytes(SegmentCopy segment) {
        int[] end = {0};
        try {
            read(segment, (offset, records) -> end[0] = offset + records.readableBytes());
        } catch (IOException e) {
            LOG.warn("Segment {} must be copied again from offset {}: {}", segment.id(), end[0], e.getMessage());
        }
        return end[0];
    }

    private static String name(long segment) {
        return HexFormat.of().toHexDigits(segment) + SUFFIX;
    }
}
