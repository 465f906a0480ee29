package io.weft.core.store;

import static io.weft.core.store.ThinWriter.DIRECTORY_ENTRY_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.index.Fillers;
import io.weft.protocol.index.Varints;
import io.weft.protocol.record.Records;
import java.io.IOException;

/**
 * Reads a file of {@link ThinWriter} by the segment's offsets, and puts the {@link Fillers} back. It gives no bytes where the header, the
 * directory or a list is damaged, as a plain file gives none beyond its end. It borrows the file.
 */
final class ThinReader {
    private static final int WINDOW_BYTES = 64 << 10;

    private final Disk.Reader file;
    private final long segment;
    private final Records checksums = new Records();
    private final ByteBuf directory;

    /** The list that was last read, since a fetch's ranges lie close together. */
    private ByteBuf pieces = Unpooled.EMPTY_BUFFER;

    private int piecesOf = -1;
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private int windowAt;

    ThinReader(Disk.Reader file, long segment) throws IOException {
        this.file = file;
        this.segment = segment;
        SegmentFiles.Place place = SegmentFiles.readThinHeader(file, segment);
        this.directory = place == null ? Unpooled.EMPTY_BUFFER : readRecord(place.position(), place.length());
    }

    /** Of the segment, as far as the file has it. */
    int length() {
        return endOf(pages() - 1);
    }

    /** Adds the bytes between two offsets, or the first of them. */
    void read(int from, int to, ByteBuf into) throws IOException {
        int base = into.writerIndex() - from;
        for (int page = 0, at = from; page < pages() && at < to; page++) {
            if (endOf(page) > at) {
                int end = Math.min(to, endOf(page));
                readPage(page, at, end, into);
                at = into.writerIndex() - base;
                if (at < end) {
                    return;
                }
            }
        }
    }

    private void readPage(int page, int from, int to, ByteBuf into) throws IOException {
        if (piecesOf != page) {
            pieces = readRecord(listAt(page), listBytes(page));
            piecesOf = page;
        }
        ByteBuf list = pieces.slice();
        int position = page == 0 ? SegmentFiles.HEADER_BYTES : listAt(page - 1) + listBytes(page - 1);
        for (int offset = endOf(page - 1), length; offset < to && list.isReadable(); offset += length) {
            long piece = Varints.read(list);
            boolean isFiller = (piece & 1) != 0;
            length = (int) (piece >> 1);
            int skipped = Math.max(0, from - offset);
            int wanted = Math.min(length, to - offset) - skipped;
            if (wanted > 0 && isFiller) {
                Fillers.addPart(into, segment, offset, length, skipped, wanted);
            } else if (wanted > 0 && !addKept(position + skipped, wanted, to - offset - skipped, into)) {
                return;
            }
            position += isFiller ? 0 : length;
        }
    }

    /** Kept pieces lie side by side, so short ones share a read. Returns whether the file has them all. */
    private boolean addKept(int position, int length, int mostBytes, ByteBuf into) throws IOException {
        if (length >= WINDOW_BYTES) {
            return file.read(position, into, length) == length;
        }
        if (position < windowAt || position + length > windowAt + window.writerIndex()) {
            window = readBytes(position, Math.min(WINDOW_BYTES, mostBytes));
            windowAt = position;
        }
        int found = Math.min(length, windowAt + window.writerIndex() - position);
        into.writeBytes(window, position - windowAt, found);
        return found == length;
    }

    /** Its payload, which is empty if it is damaged. */
    private ByteBuf readRecord(int position, int length) throws IOException {
        ByteBuf bytes = readBytes(position, length);
        return checksums.isIntact(bytes, 0, length, ~segment, position)
                ? bytes.slice(Records.HEADER_BYTES, length - Records.HEADER_BYTES)
                : Unpooled.EMPTY_BUFFER;
    }

    private ByteBuf readBytes(int position, int length) throws IOException {
        ByteBuf bytes = Unpooled.buffer(length);
        file.read(position, bytes, length);
        return bytes;
    }

    private int pages() {
        return directory.readableBytes() / DIRECTORY_ENTRY_BYTES;
    }

    private int endOf(int page) {
        return page < 0 ? 0 : directory.getInt(page * DIRECTORY_ENTRY_BYTES);
    }

    private int listAt(int page) {
        return directory.getInt(page * DIRECTORY_ENTRY_BYTES + Integer.BYTES);
    }

    private int listBytes(int page) {
        return directory.getInt(page * DIRECTORY_ENTRY_BYTES + 2 * Integer.BYTES);
    }
}
