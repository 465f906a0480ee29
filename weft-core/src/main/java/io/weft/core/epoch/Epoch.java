package io.weft.core.epoch;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Handwritten;

/**
 * What one entry of the root granted. Epochs are numbered from 0 without gaps. Its slices take positions in turn.
 *
 * <p>An epoch is encoded once, and has the same bytes in memory, on the wire and in the epoch log: its number, its first
 * position, its time, the count of its slices, and each of them as {@link Granted} says. This is a view of those bytes.
 * Its number, end and time stay good, and the rest for as long as the buffer's owner leaves the bytes there.
 */
public final class Epoch implements Handwritten {
    static final Reader<Epoch> READER = Epoch::read;

    private static final int HEADER_BYTES = 28;

    private final ByteBuf buffer;
    private final int index;
    private final int length;
    private final int inlineBytes;
    private final long storedBytes;
    private final long number;
    private final long endPosition;
    private final long wallMs;

    private Epoch(ByteBuf buffer, int index, int length, int inlineBytes, long storedBytes, long endPosition) {
        this.buffer = buffer;
        this.index = index;
        this.length = length;
        this.inlineBytes = inlineBytes;
        this.storedBytes = storedBytes;
        this.endPosition = endPosition;
        this.number = buffer.getLong(index);
        this.wallMs = buffer.getLong(index + 16);
    }

    /** Begins an epoch. Its slices are appended next. */
    public static void begin(ByteBuf out, long number, long firstPosition, long wallMs, int slices) {
        out.writeLong(number).writeLong(firstPosition).writeLong(wallMs).writeInt(slices);
    }

    /** Sets the count of slices in an epoch that is all that a buffer holds, and reads that epoch. */
    public static Epoch finish(ByteBuf out, int slices) {
        return read(out.setInt(24, slices));
    }

    /** Checks the epoch that a buffer has next, and takes its bytes off the buffer. */
    public static Epoch read(ByteBuf bytes) {
        int index = bytes.readerIndex();
        int slicesIndex = SliceCursor.requireBytes(bytes, index, HEADER_BYTES);
        int slices = bytes.getInt(index + 24);
        require(slices >= 0, "a negative count of slices");
        int inlineBytes = 0;
        long storedBytes = 0;
        Granted slice = new Granted();
        slice.start(bytes, slicesIndex, slices, bytes.getLong(index + 8));
        while (slice.next()) {
            RecordRef stored = slice.stored();
            inlineBytes += slice.bodyBytes();
            storedBytes += stored == null ? 0 : stored.length();
        }
        bytes.readerIndex(slice.endIndex());
        return new Epoch(bytes, index, slice.endIndex() - index, inlineBytes, storedBytes, slice.endPosition());
    }

    @Override
    public void write(ByteBuf out) {
        out.writeBytes(buffer(), index, length);
    }

    /** Appends the bytes to another buffer, and returns the view of those. */
    public Epoch copyTo(ByteBuf out) {
        write(out);
        return new Epoch(out, out.writerIndex() - length, length, inlineBytes, storedBytes, endPosition);
    }

    /** Whether this is a view of that very buffer. */
    @SuppressWarnings("ReferenceEquality")
    public boolean liesIn(ByteBuf other) {
        return buffer == other;
    }

    public long number() {
        return number;
    }

    public long firstPosition() {
        return buffer().getLong(index + 8);
    }

    public long endPosition() {
        return endPosition;
    }

    /** The leader's time of day, never below that of the epoch before. */
    public long wallMs() {
        return wallMs;
    }

    public int slices() {
        return buffer().getInt(index + 24);
    }

    public int encodedBytes() {
        return length;
    }

    /** The size of the slices that it holds. */
    public int inlineBytes() {
        return inlineBytes;
    }

    /** The size of the slices that it refers to. */
    public long storedBytes() {
        return storedBytes;
    }

    int slicesIndex() {
        return index + HEADER_BYTES;
    }

    ByteBuf buffer() {
        if (buffer.getLong(index) != number) {
            throw new IllegalStateException("epoch " + number + " was used after its bytes had been overwritten");
        }
        return buffer;
    }
}
