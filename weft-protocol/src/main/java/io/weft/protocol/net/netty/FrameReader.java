package io.weft.protocol.net.netty;

import static io.weft.protocol.net.Connection.HEADER_BYTES;
import static io.weft.protocol.net.Connection.MAX_FRAME_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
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
 * <p>That buffer is never larger than 64 KiB or twice what the peer has really sent, whatever length it announces. Until
 * the sink has room for the whole frame, it holds only what has come.
 */
final class FrameReader {
    private static final int LARGE_FRAME_BYTES = 32 << 10;
    /** After a frame that the slab would often cut, another is likely. So little is read until its length is known. */
    private static final int PROBE_BYTES = 4 << 10;

    private static final int FREE_CREDIT_BYTES = 64 << 10;

    /** Gets the frames. */
    interface Sink {
        /** Returns false if it wants no more. */
        boolean accept(FrameType type, ByteBuf body);

        /** If not, what has come is kept until {@link #resume}. */
        default boolean mayBegin(FrameType type, int bodyBytes) {
            return true;
        }

        /** Whether the unfinished frame may be read to its end. It is asked until it says so. */
        default boolean hasRoomFor(int bodyBytes, int arrivedBytes) {
            return true;
        }

        /** Whether the next frame may find no room, so that little must be read beyond this one. */
        default boolean isCrowded() {
            return false;
        }
    }

    private final Sink sink;
    private final Slab slab;

    /** The bytes of an unfinished header, right-aligned. */
    private long header;

    private int headerBytes;
    private @Nullable ByteBuf partial;

    /** What has come behind the header of a frame that may not begin yet. */
    private @Nullable ByteBuf heldBack;

    private FrameType partialType = FrameType.HELLO;
    private int partialBodyBytes;
    private long receivedBytes;
    /** What has been read straight into the unfinished frame. */
    private int inPlaceBytes;

    private int copiedBytes;
    private int trailerBytes;
    private int announcedLength;
    private boolean hasRoom;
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
        readingIntoSlab = body == null || partialBodyBytes < LARGE_FRAME_BYTES || !hasRoom(body.writerIndex());
        if (body == null || readingIntoSlab) {
            return slab.room(lastWasLarge ? PROBE_BYTES : wantedBytes());
        }
        makeRoom(body, 1);
        return body.retain();
    }

    /** The most that the next read should bring. */
    int wantedBytes() {
        if (slab.heldBack == 0 && !sink.isCrowded()) {
            return Integer.MAX_VALUE;
        }
        return PROBE_BYTES + (partial != null && hasRoom(arrivedBytes()) ? partialBodyBytes - arrivedBytes() : 0);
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

    /** Asks again whether the frame that was held back may begin. */
    void resume() {
        ByteBuf bytes = takeHeldBack();
        if (bytes != null) {
            try {
                begin(bytes);
                cut(bytes);
            } finally {
                bytes.release();
            }
        }
    }

    boolean isHeldBack() {
        return heldBack != null;
    }

    private @Nullable ByteBuf takeHeldBack() {
        ByteBuf bytes = heldBack;
        heldBack = null;
        slab.heldBack -= bytes == null ? 0 : 1;
        return bytes;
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

    /** How much has come in all. */
    long receivedBytes() {
        return receivedBytes + inPlaceBytes;
    }

    void end() {
        ended = true;
        ReferenceCountUtil.release(takeHeldBack());
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    private void feedInPlace(ByteBuf body) {
        inPlaceBytes = body.writerIndex() - copiedBytes;
        if (body.writerIndex() >= partialBodyBytes) {
            finishPartial(body);
            cut(body.readerIndex(partialBodyBytes));
        }
    }

    private void cut(ByteBuf bytes) {
        while (!ended && bytes.isReadable()) {
            ByteBuf body = partial;
            if (heldBack != null) {
                heldBack.writeBytes(bytes);
            } else if (body != null) {
                int length = Math.min(bytes.readableBytes(), partialBodyBytes - body.writerIndex());
                makeRoom(body, length);
                copiedBytes += length;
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
        partialType = type;
        partialBodyBytes = length - 1;
        lastWasLarge = partialBodyBytes >= Slab.BYTES / 2;
        begin(bytes);
    }

    private void begin(ByteBuf bytes) {
        boolean mayBegin = sink.mayBegin(partialType, partialBodyBytes - trailerBytes);
        if (ended) {
            return;
        } else if (!mayBegin) {
            heldBack = Transport.ALLOCATOR.directBuffer(bytes.readableBytes());
            slab.heldBack++;
            return;
        } else if (bytes.readableBytes() >= partialBodyBytes) {
            deliver(partialType, bytes.readRetainedSlice(partialBodyBytes));
            return;
        }
        copiedBytes = 0;
        hasRoom = false;
        partial = Transport.ALLOCATOR.directBuffer(capacityFor(bytes.readableBytes()));
    }

    private void makeRoom(ByteBuf body, int bytes) {
        int neededBytes = body.writerIndex() + bytes;
        if (!hasRoom(neededBytes) || body.capacity() < neededBytes) {
            body.capacity(capacityFor(neededBytes));
        }
    }

    private int capacityFor(int neededBytes) {
        long credit = Math.max(FREE_CREDIT_BYTES, 2 * Math.max(neededBytes, receivedBytes()));
        return hasRoom(neededBytes) ? (int) Math.min(credit, partialBodyBytes + HEADER_BYTES) : neededBytes;
    }

    private boolean hasRoom(int arrivedBytes) {
        hasRoom = hasRoom || sink.hasRoomFor(partialBodyBytes, arrivedBytes);
        return hasRoom;
    }

    private void finishPartial(ByteBuf body) {
        partial = null;
        receivedBytes += inPlaceBytes;
        inPlaceBytes = 0;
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
