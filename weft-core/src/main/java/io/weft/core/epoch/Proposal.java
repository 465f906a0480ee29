package io.weft.core.epoch;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** An encoded {@link Propose}. Its owner moves it on to the next, so nobody else may keep it. */
public final class Proposal extends SliceCursor {
    private static final int HEADER_BYTES = 24;

    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private int start;
    private int bodyEnd;
    private int segments;
    private int numbers;

    /** Checks the proposal that a buffer has next, moves to it, and takes its bytes off the buffer. */
    public Proposal read(ByteBuf in) {
        bytes = in;
        start = in.readerIndex();
        bodyEnd = readBody(in, start + HEADER_BYTES);
        int segmentsAt = requireBytes(in, bodyEnd, Long.BYTES + Integer.BYTES);
        segments = in.getInt(segmentsAt - Integer.BYTES);
        require(segments >= 0, "a negative count of segments");
        int numbersAt = requireBytes(in, segmentsAt, Integer.BYTES + (long) segments * Long.BYTES);
        numbers = in.getInt(numbersAt - Integer.BYTES);
        require(numbers == segments || hasOrderedBytes(), "a proposal needs one end for each segment");
        in.readerIndex(requireBytes(in, numbersAt, (long) numbers * Integer.BYTES));
        return this;
    }

    public int shard() {
        return bytes.getInt(start);
    }

    public long generation() {
        return bytes.getLong(start + 4);
    }

    public long sliceNumber() {
        return bytes.getLong(start + 12);
    }

    public int messages() {
        return bytes.getInt(start + 20);
    }

    public long viewVersion() {
        return bytes.getLong(bodyEnd);
    }

    /** How many batch segments the slice refers to. */
    public int segments() {
        return segments;
    }

    public long segment(int number) {
        return bytes.getLong(segmentAt(number));
    }

    public int segmentEnd(int number) {
        return bytes.getInt(segmentAt(segments) + Integer.BYTES * (1 + number));
    }

    /** Whether its shard knew of format 7. */
    public boolean hasOrderedBytes() {
        return numbers == 2 * segments;
    }

    /** How many bytes of a segment the slice gives positions, if it {@link #hasOrderedBytes}. */
    public int orderedBytes(int number) {
        return segmentEnd(segments + number);
    }

    private int segmentAt(int number) {
        return bodyEnd + Integer.BYTES + Long.BYTES * (1 + number);
    }
}
