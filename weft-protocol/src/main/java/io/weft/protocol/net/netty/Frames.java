package io.weft.protocol.net.netty;

import static io.weft.protocol.net.Connection.HEADER_BYTES;
import static io.weft.protocol.net.Connection.MAX_FRAME_BYTES;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;

/** Builds frames, for both kinds of connection. */
final class Frames {
    /** A connection stops being writable above this backlog, and is writable again below the next. */
    static final int UNWRITABLE_BYTES = 4 << 20;

    static final int WRITABLE_BYTES = 2 << 20;

    private Frames() {}

    static ByteBuf start(FrameType type, int expectedBodyBytes) {
        return Transport.ALLOCATOR
                .directBuffer(HEADER_BYTES + expectedBodyBytes + Checksums.TRAILER_BYTES)
                .writeInt(0)
                .writeByte(type.ordinal());
    }

    /** Writes the length into the header of a frame that {@code tailBytes} more will follow. */
    static ByteBuf seal(ByteBuf frame, int tailBytes) {
        long length = (long) frame.readableBytes() - Integer.BYTES + tailBytes;
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + length + " bytes is too large to send");
        }
        return frame.setInt(frame.readerIndex(), (int) length);
    }

    /** The same for one that will end with a trailer of {@link Checksums}, which the limit does not count. */
    static ByteBuf sealForTrailer(ByteBuf frame, int tailBytes) {
        seal(frame, tailBytes);
        return frame.setInt(frame.readerIndex(), frame.getInt(frame.readerIndex()) + Checksums.TRAILER_BYTES);
    }

    static ByteBuf goodbye(Failure why) {
        ByteBuf frame = start(FrameType.GOODBYE, 128);
        Wire.write(frame, Failure.class, why);
        return seal(frame, 0);
    }
}
