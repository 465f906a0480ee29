package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a {@link Journal} lies in its files, and how a start replays them.
 *
 * <p>A file is a header and then entries. The header is a record, as in {@link Records}, of the version (4 bytes) and a random
 * key (8). An entry is a record of a segment (8), an offset (4) and a length (4), and then so many bytes of the segment's own
 * records. Its checksum is mixed with the key, so nothing that is left from the file's last use passes for an entry.
 *
 * <p>A segment's bytes never change, so entries can be replayed in any order and any number of times.
 */
public final class JournalFiles {
    static final int HEADER_BYTES = Records.HEADER_BYTES + 12;
    static final int ENTRY_BYTES = Records.HEADER_BYTES + 16;

    private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);
    private static final int VERSION = 1;
    private static final long HEADER_KEY = 0;
    private static final Pattern NAME = Pattern.compile("journal\\.\\d\\.[01]");

    private final Records records = new Records();

    static String name(int lane, int half) {
        return "journal." + lane + "." + half;
    }

    void addHeader(ByteBuf out, long key) {
        int at = out.writerIndex();
        out.writeZero(Records.HEADER_BYTES).writeInt(VERSION).writeLong(key);
        finishRecord(out, at, HEADER_KEY, 0);
    }

    /** Adds what goes before a segment's records, for a position in the file. */
    void addEntry(ByteBuf out, long key, int position, long segment, int offset, int length) {
        int at = out.writerIndex();
        out.writeZero(Records.HEADER_BYTES).writeLong(segment).writeInt(offset).writeInt(length);
        finishRecord(out, at, key, position);
    }

    /**
     * Makes all that a node's journals hold durable in the segments' own files, and then empties them. It blocks. If a file
     * fails, it does what it can for the others, keeps the journal that has the rest, and throws.
     */
    public void replay(LocalCopies localCopies) throws IOException {
        Disk folder = localCopies.folder();
        List<IOException> failures = new ArrayList<>();
        for (String name :
                folder.list().stream().filter(NAME.asMatchPredicate()).toList()) {
            try (Disk.File file = folder.open(name)) {
                ByteBuf bytes = read(file, name);
                if (records.isIntact(bytes, 0, HEADER_BYTES, HEADER_KEY, 0)) {
                    replay(bytes, localCopies);
                    file.write(0, Unpooled.wrappedBuffer(new byte[HEADER_BYTES]));
                    file.sync();
                }
            } catch (IOException e) {
                failures.add(e);
            }
        }
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
    }

    /** A block that cannot be read is damage like any other, and is given as zeros. */
    private static ByteBuf read(Disk.File file, String name) throws IOException {
        int size = (int) file.size();
        ByteBuf bytes = Unpooled.buffer(size);
        for (int at = 0; at < size; at += Disk.Appender.BLOCK_BYTES) {
            int length = Math.min(Disk.Appender.BLOCK_BYTES, size - at);
            try {
                file.read(at, bytes, length);
            } catch (IOException e) {
                LOG.warn("Cannot read {} at offset {}: {}", name, at, e.toString());
            }
            bytes.writeZero(at + length - bytes.writerIndex());
        }
        return bytes;
    }

    private void replay(ByteBuf bytes, LocalCopies localCopies) throws IOException {
        if (bytes.getInt(Records.HEADER_BYTES) != VERSION) {
            throw new IllegalStateException("the journal is from a later version of Weft: run that version");
        }
        long key = bytes.getLong(Records.HEADER_BYTES + Integer.BYTES);
        Set<Copy> written = new LinkedHashSet<>();
        IOException failure = null;
        try {
            for (int at = HEADER_BYTES; records.isIntact(bytes, at, ENTRY_BYTES, key, at); at = bytes.readerIndex()) {
                long segment = bytes.readerIndex(at + Records.HEADER_BYTES).readLong();
                int offset = bytes.readInt();
                ByteBuf entry = bytes.readSlice(Math.min(bytes.readInt(), bytes.readableBytes()));
                Copy copy = localCopies.pin(segment);
                if (copy != null && !written.add(copy)) {
                    localCopies.unpin(copy);
                }
                // A copy was synced before it was sealed.
                if (copy != null && !copy.sealed) {
                    try {
                        localCopies.restore(
                                copy, offset, entry.writerIndex(records.intactPrefix(entry, segment, offset)));
                    } catch (IOException e) {
                        failure = e;
                    }
                }
            }
            for (Copy copy : written) {
                try {
                    localCopies.sync(copy);
                } catch (IOException e) {
                    failure = e;
                }
            }
        } finally {
            written.forEach(localCopies::unpin);
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void finishRecord(ByteBuf out, int at, long key, int position) {
        int payloadBytes = out.writerIndex() - at - Records.HEADER_BYTES;
        int crc = records.crc(out, at + Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(out, at, key, position, payloadBytes, crc);
    }
}
