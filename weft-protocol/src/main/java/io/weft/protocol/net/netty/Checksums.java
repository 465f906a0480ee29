package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.record.Crcs;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The trailer that ends each frame of a connection without TLS: how many bytes at the body's end are left out
 * (4 bytes), and the CRC-32C of the type and the rest of the body (4). Only release 0.3 leaves any out: records from a file, which have checksums of their own.
 *
 * <p>A damaged length puts the trailer elsewhere, so it is noticed too, but only once so many bytes have come. A long frame therefore
 * follows a short one that announces its length.
 */
final class Checksums {
    static final int TRAILER_BYTES = 8;

    private static final int UNANNOUNCED_BYTES = 1 << 10;

    /** A view of a slice makes two objects, so small frames are copied. */
    private static final int COPIED_BYTES = 4 << 10;

    private static final FastThreadLocal<byte[]> COPY = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[COPIED_BYTES];
        }
    };

    private final CRC32C crc = new CRC32C();
    private final ByteBuf trailer = Unpooled.unreleasableBuffer(Unpooled.buffer(TRAILER_BYTES));

    private final ByteBuf announcement = Unpooled.unreleasableBuffer(Unpooled.buffer(0));

    /** Nothing may come before a HELLO. Nothing follows a GOODBYE, so no later frame can be taken for its rest. */
    static boolean needsAnnouncing(int typeCode, int length) {
        return length > UNANNOUNCED_BYTES
                && typeCode != FrameType.HELLO.ordinal()
                && typeCode != FrameType.GOODBYE.ordinal();
    }

    /** The whole frame that announces a length. It is good until the next call. */
    ByteBuf announcement(int length) {
        Frames.sealForTrailer(
                announcement
                        .clear()
                        .writeInt(0)
                        .writeByte(FrameType.LENGTH.ordinal())
                        .writeInt(length),
                0);
        return announcement.writeBytes(trailer(announcement, Unpooled.EMPTY_BUFFER));
    }

    /** For a frame with its header and a tail. It is good until the next call. */
    ByteBuf trailer(ByteBuf frame, ByteBuf tail) {
        crc.reset();
        add(frame, frame.readerIndex() + Integer.BYTES, frame.readableBytes() - Integer.BYTES);
        add(tail, tail.readerIndex(), tail.readableBytes());
        return trailer.clear().writeInt(0).writeInt((int) crc.getValue());
    }

    /** The same without reading the tail. */
    ByteBuf trailer(ByteBuf frame, int tailBytes, int tailCrc) {
        int frameCrc = trailer(frame, Unpooled.EMPTY_BUFFER).getInt(Integer.BYTES);
        return trailer.setInt(Integer.BYTES, Crcs.join(frameCrc, tailCrc, tailBytes));
    }

    /** Cuts the trailer off a body that it fits, or returns false and leaves the body as it is. */
    boolean strip(FrameType type, ByteBuf body) {
        int end = body.writerIndex() - TRAILER_BYTES;
        int bodyBytes = end - body.readerIndex();
        int fileBytes = bodyBytes < 0 ? -1 : body.getInt(end);
        if (fileBytes < 0 || fileBytes > bodyBytes) {
            return false;
        }
        crc.reset();
        crc.update(type.ordinal());
        add(body, body.readerIndex(), bodyBytes - fileBytes);
        if (((int) crc.getValue() ^ fileBytes) != body.getInt(end + Integer.BYTES)) {
            return false;
        }
        body.writerIndex(end);
        return true;
    }

    private void add(ByteBuf bytes, int index, int length) {
        if (length <= COPIED_BYTES) {
            byte[] copy = COPY.get();
            bytes.getBytes(index, copy, 0, length);
            crc.update(copy, 0, length);
        } else if (bytes.nioBufferCount() == 1) {
            crc.update(bytes.internalNioBuffer(index, length));
        } else {
            for (ByteBuffer part : bytes.nioBuffers(index, length)) {
                crc.update(part);
            }
        }
    }
}
