package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.segment.Records;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's log on disk: a header, an image, and then one record of changes for each sync. Every call blocks.
 *
 * <p>A file is written as {@code spare} and gets its name, {@code log-N}, only once it is synced. The highest N counts,
 * and the file that it replaces becomes the next spare, since overwriting syncs faster than growing. Records carry the
 * file's random salt, so leftovers never pass. Only the last record can be torn: any other bad one is damage.
 */
final class LogFile {
    private static final int VERSION = 1;
    private static final String PREFIX = "log-";
    private static final String SPARE = "spare";
    private static final int GROWTH_BYTES = 256 << 10;
    private static final byte[] ZEROS = new byte[64 << 10];

    /** What a folder held. A damaged log gives the part before the damage, if that is an image at all. */
    record Found(@Nullable Image image, boolean damaged) {}

    /** All before {@code syncedEnd} was synced before the file got its name. */
    private record Header(int version, long salt, long syncedEnd, String cluster) {}

    private record Page(long salt, List<Change> changes) {}

    private final Disk folder;
    private final Disk.File file;
    private final String cluster;
    private final long salt;
    private final Records records = new Records();
    private final ByteBuf buffer = Unpooled.buffer();
    private long end;
    private long size;

    /** Writes an image to the spare, and fills it with zeros up to {@code leastBytes}. {@link #publish} follows. */
    LogFile(Disk folder, String cluster, long salt, Image image, long leastBytes) throws IOException {
        this.folder = folder;
        this.cluster = cluster;
        this.salt = salt;
        this.file = folder.open(SPARE);
        end = writeHeader();
        writePages(image.changes());
        size = file.size();
        fillTo(leastBytes);
        file.sync();
    }

    /** Adds the changes made since the image was taken, and makes this the folder's log. */
    void publish(List<Change> changes) throws IOException {
        writePages(changes);
        writeHeader();
        file.sync();
        List<String> older = logs(folder);
        long number = older.isEmpty() ? 0 : Long.parseLong(last(older).substring(PREFIX.length()));
        folder.rename(
                SPARE, PREFIX + String.valueOf(1_000_000_000_000L + number + 1).substring(1));
        folder.syncFolder();
        for (String name : older) {
            folder.rename(name, SPARE);
        }
    }

    void append(List<Change> changes) throws IOException {
        end += write(salt, end, new Page(salt, changes));
        if (end > size) {
            size = end;
            fillTo(end + Math.min(end / 8, GROWTH_BYTES));
        }
        file.sync();
    }

    /** A sync that grows the file must also commit the file system's own records, so it grows seldom. */
    private void fillTo(long leastBytes) throws IOException {
        while (size < leastBytes) {
            int length = (int) Math.min(ZEROS.length, leastBytes - size);
            file.write(size, Unpooled.wrappedBuffer(ZEROS, 0, length));
            size += length;
        }
    }

    void close() throws IOException {
        file.close();
    }

    private void writePages(List<Change> changes) throws IOException {
        for (int from = 0; from < changes.size(); ) {
            List<Change> page = Change.page(changes, from);
            end += write(salt, end, new Page(salt, page));
            from += page.size();
        }
    }

    private int writeHeader() throws IOException {
        return write(0, 0, new Header(VERSION, salt, end, cluster));
    }

    private int write(long key, long offset, Record record) throws IOException {
        Wire.write(buffer.clear().writeZero(Records.HEADER_BYTES), record.getClass(), record);
        int length = buffer.readableBytes() - Records.HEADER_BYTES;
        Records.setHeader(buffer, 0, key, (int) offset, length, records.crc(buffer, Records.HEADER_BYTES, length));
        file.write(offset, buffer);
        return buffer.readableBytes();
    }

    static boolean exists(Disk folder) throws IOException {
        return !logs(folder).isEmpty();
    }

    static Found read(Disk folder, String cluster) throws IOException {
        List<String> logs = logs(folder);
        if (logs.isEmpty()) {
            return new Found(null, false);
        }
        try (Disk.File file = folder.open(last(logs))) {
            int size = Math.toIntExact(file.size());
            ByteBuf bytes = Unpooled.buffer(size);
            file.read(0, bytes, size);
            return parse(bytes, cluster);
        }
    }

    private static Found parse(ByteBuf bytes, String cluster) throws IOException {
        Records records = new Records();
        // At this place, a zeroed length and checksum make an intact, empty record.
        if (!isRecord(records, bytes, 0, 0) || !payload(bytes, 0).isReadable()) {
            return new Found(null, true);
        }
        int version = bytes.getInt(Records.HEADER_BYTES);
        if (version != VERSION) {
            throw new IOException("it has format " + version + ". Run the version of Weft that wrote it");
        }
        Header header;
        try {
            header = Wire.read(payload(bytes, 0), Header.class);
        } catch (MalformedException e) {
            // A misdirected write can leave a segment's header here, which is an intact record too.
            return new Found(null, true);
        }
        if (!header.cluster.equals(cluster)) {
            throw new IOException("it belongs to cluster '" + header.cluster + "'. Check cluster.id and the folder");
        }
        List<Change> changes = new ArrayList<>();
        int offset = Records.claimedLength(bytes, 0);
        for (; isRecord(records, bytes, offset, header.salt); offset += Records.claimedLength(bytes, offset)) {
            changes.addAll(Wire.read(payload(bytes, offset), Page.class).changes);
        }
        if (offset < header.syncedEnd) {
            return new Found(null, true);
        }
        boolean damaged = false;
        for (int at = offset + 1; !damaged && at + Records.HEADER_BYTES + Long.BYTES <= bytes.writerIndex(); at++) {
            damaged = bytes.getLong(at + Records.HEADER_BYTES) == header.salt
                    && isRecord(records, bytes, at, header.salt);
        }
        return new Found(Image.of(changes), damaged);
    }

    private static boolean isRecord(Records records, ByteBuf bytes, int offset, long key) {
        return bytes.writerIndex() - offset >= Records.HEADER_BYTES
                && records.isIntact(bytes, offset, Records.claimedLength(bytes, offset), key, offset);
    }

    private static ByteBuf payload(ByteBuf bytes, int offset) {
        return bytes.slice(offset, Records.claimedLength(bytes, offset)).skipBytes(Records.HEADER_BYTES);
    }

    private static List<String> logs(Disk folder) throws IOException {
        return folder.list().stream()
                .filter(name -> name.matches(PREFIX + "\\d{12}"))
                .toList();
    }

    private static String last(List<String> names) {
        return names.get(names.size() - 1);
    }
}
