package io.weft.protocol.net.netty;

import static io.weft.protocol.net.Connection.HEADER_BYTES;
import static io.weft.protocol.net.Connection.MAX_FRAME_BYTES;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's bytes into frames, and says where the next bytes should be read to.
 *
 * <p>Small frames are read many at a time into the loop's {@link Slab} and handed out as slices of it. A frame that a read
 * leaves unfinished gets a buffer of its own. If it is large, the rest is read straight into that buffer together with the
 * next header, so a stream of large frames is not copied at all.
 *
 * <p>That buffer is never larger than 64 KiB or twice what the peer has really sent, whatever length it announces.
 */
final class FrameReader {
    private static final int LARGE_FRAME_BYTES = 32 << 10;
    /** After a large frame another is likely, so little is read until its length is known. */
    private static final int PROBE_BYTES = 4 << 10;

    private static final int FREE_CREDIT_BYTES = 64 << 10;

    /** Gets the frames. */
    interface Sink {
        /** Returns false if it wants no more. */
        boolean accept(FrameType type, ByteBuf body);
    }

    private final Sink sink;
    private final Slab slab;

    /** The bytes of an unfinished header, right-aligned. */
    private long header;

    private int headerBytes;
    private @Nullable ByteBuf partial;
    private FrameType partialType = FrameType.HELLO;
    private int partialBodyBytes;
    private long receivedBytes;
    private int trailerBytes;
    private int announcedLength;
    private boolean lastWasLarge;
    private boolean readingIntoSlab;
    private boolean ended;

    FrameReader(Slab slab, Sink sink) {
        this.slab = slab;
        this.sink = sink;
    }

    /** The buffer for the socket's next read, which is then given to {@link #feed} or released. */
    ByteBuf target() {
        ByteBuf body = partial;
        readingIntoSlab = body == null || partialBodyBytes < LARGE_FRAME_BYTES;
        if (body == null || readingIntoSlab) {
            return slab.room(lastWasLarge ? PROBE_BYTES : Integer.MAX_VALUE);
        }
        makeRoom(body, 1);
        return body.retain();
    }

    /**
     * Takes the bytes, and leaves their release to the caller.
     *
     * @throws MalformedException if they are not frames, or the sink refuses one
     */
    void feed(ByteBuf bytes) {
        if (bytes == partial) {
            feedInPlace(bytes);
            return;
        }
        if (readingIntoSlab) {
            readingIntoSlab = false;
            slab.filled(bytes.readableBytes());
        }
        receivedBytes += bytes.readableBytes();
        cut(bytes);
    }

    /** The limit on frames does not count the trailer of {@link Checksums}, and long frames must be announced. */
    void expectChecksums() {
        trailerBytes = Checksums.TRAILER_BYTES;
    }

    void announce(int length) {
        announcedLength = length;
    }

    /** How much has come of the unfinished frame. */
    int arrivedBytes() {
        return partial == null ? 0 : partial.writerIndex();
    }

    /** The size of the buffer of the unfinished frame. */
    int heldBytes() {
        return partial == null ? 0 : partial.capacity();
    }

    void end() {
        ended = true;
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    private void feedInPlace(ByteBuf body) {
        if (body.writerIndex() >= partialBodyBytes) {
            receivedBytes += partialBodyBytes;
            finishPartial(body);
            cut(body.readerIndex(partialBodyBytes));
        }
    }

    private void cut(ByteBuf bytes) {
        while (!ended && bytes.isReadable()) {
            ByteBuf body = partial;
            if (body != null) {
                int length = Math.min(bytes.readableBytes(), partialBodyBytes - body.writerIndex());
                makeRoom(body, length);
                if (body.writeBytes(bytes, length).writerIndex() == partialBodyBytes) {
                    finishPartial(body);
                }
            } else if (headerBytes == 0 && bytes.readableBytes() >= HEADER_BYTES) {
                startFrame(bytes.readInt(), bytes.readUnsignedByte(), bytes);
            } else {
                header = header << Byte.SIZE | bytes.readUnsignedByte();
                if (++headerBytes == HEADER_BYTES) {
                    headerBytes = 0;
                    startFrame((int) (header >>> Byte.SIZE), (int) header & 0xff, bytes);
                }
            }
        }
    }

    private void startFrame(int length, int typeCode, ByteBuf bytes) {
        if (length < 1 || length > MAX_FRAME_BYTES + trailerBytes) {
            throw new MalformedException("a frame of " + Integer.toUnsignedString(length) + " bytes. The limit is "
                    + MAX_FRAME_BYTES + ", and the least is 1");
        }
        FrameType type = FrameType.of(typeCode);
        MalformedException.require(
                trailerBytes == 0
                        || (announcedLength == 0
                                ? !Checksums.needsAnnouncing(typeCode, length)
                                : length == announcedLength),
                "its length is not the one that was announced");
        announcedLength = 0;
        int bodyBytes = length - 1;
        lastWasLarge = bodyBytes >= LARGE_FRAME_BYTES;
        if (bytes.readableBytes() >= bodyBytes) {
            deliver(type, bytes.readRetainedSlice(bodyBytes));
            return;
        }
        partialType = type;
        partialBodyBytes = bodyBytes;
        long credit = Math.max(FREE_CREDIT_BYTES, 2 * receivedBytes);
        partial = Transport.ALLOCATOR.directBuffer((int) Math.min(credit, bodyBytes + HEADER_BYTES));
    }

    private void makeRoom(ByteBuf body, int bytes) {
        if (body.writableBytes() < bytes) {
            body.capacity(Math.min(partialBodyBytes + HEADER_BYTES, 2 * (body.writerIndex() + bytes)));
        }
    }

    private void finishPartial(ByteBuf body) {
        partial = null;
        ByteBuf frame = body.retainedSlice(0, partialBodyBytes);
        body.release();
        deliver(partialType, frame);
    }

    private void deliver(FrameType type, ByteBuf body) {
        try {
            if (!sink.accept(type, body)) {
                end();
            }
        } finally {
            body.release();
        }
    }
}
