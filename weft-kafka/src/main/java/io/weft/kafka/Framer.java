package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a socket's bytes into requests. It stops reading while its connection wants no more, or while the lane has no room
 * for the next request. A small request on a connection with none under way does not wait behind large ones, and
 * heartbeats always pass. A large request is not read before the login. Of one that is too large, only the start is kept.
 */
final class Framer {
    static final int SMALL_BYTES = 64 << 10;

    private static final int MAX_BYTES = 32 << 20;
    /** A size above this is taken for another protocol's bytes. */
    private static final int MAX_SKIPPED_BYTES = 1 << 30;

    private static final int LEAST_BYTES = 8;
    private static final int TINY_BYTES = 2 << 10;
    /** A client that stops in the middle of a request would hold its room for good. */
    private static final long ARRIVAL_NS = 60_000_000_000L;

    private final Channel channel;
    private final Lane lane;
    private final Client client;
    private final ArrayDeque<ByteBuf> unread = new ArrayDeque<>();
    private final Runnable resume = this::resume;
    private int size;
    private int sizeBytes;
    private int toSkip;
    private @Nullable ByteBuf frame;
    private long beganNs;
    private boolean running;

    Framer(Channel channel, Lane lane, Client client) {
        this.channel = channel;
        this.lane = lane;
        this.client = client;
    }

    void add(ByteBuf bytes) {
        unread.add(bytes);
        resume();
    }

    void resume() {
        if (running) {
            return;
        }
        running = true;
        try {
            while (!client.isClosed() && !unread.isEmpty() && client.wantsMore() && read(unread.element())) {
                if (!unread.element().isReadable()) {
                    unread.remove().release();
                }
            }
            channel.config().setAutoRead(unread.isEmpty());
        } catch (RuntimeException e) {
            client.abort(e);
        } finally {
            running = false;
        }
    }

    boolean hasUnread() {
        return !unread.isEmpty();
    }

    boolean isStalled() {
        return frame != null && lane.loop().nowNs() - beganNs > ARRIVAL_NS;
    }

    /** Gives back a request that was handed to the client. */
    void release(ByteBuf request) {
        lane.requests().giveBack(request.capacity());
        request.release();
    }

    void close() {
        unread.forEach(ByteBuf::release);
        unread.clear();
        if (frame != null) {
            release(frame);
            frame = null;
        }
    }

    /** Returns false if it must wait for room. */
    private boolean read(ByteBuf in) {
        for (; sizeBytes < Integer.BYTES && in.isReadable(); sizeBytes++) {
            size = size << Byte.SIZE | in.readUnsignedByte();
        }
        if (sizeBytes < Integer.BYTES) {
            return true;
        }
        if (frame == null) {
            if (size < LEAST_BYTES || size > MAX_SKIPPED_BYTES) {
                throw outOfBounds();
            } else if (size > MAX_BYTES) {
                toSkip = size - LEAST_BYTES;
            } else if (size > SMALL_BYTES && !client.hasLoggedIn()) {
                return false;
            } else if (!mayOvertake() && !lane.requests().hasRoomOrElse(resume)) {
                return false;
            }
            lane.requests().take(size - toSkip);
            frame = Transport.ALLOCATOR.heapBuffer(size - toSkip, size - toSkip);
            beganNs = lane.loop().nowNs();
        }
        ByteBuf request = frame;
        request.writeBytes(in, Math.min(in.readableBytes(), request.writableBytes()));
        if (request.isWritable()) {
            return true;
        }
        boolean tooLarge = size > MAX_BYTES;
        if (tooLarge) {
            if (!client.takesRefusalOf(request)) {
                throw outOfBounds();
            } else if (!client.hasLoggedIn()) {
                return false;
            }
            int skipped = Math.min(in.readableBytes(), toSkip);
            in.skipBytes(skipped);
            toSkip -= skipped;
        }
        if (toSkip == 0) {
            frame = null;
            size = 0;
            sizeBytes = 0;
            if (tooLarge) {
                client.onTooLarge(request);
            } else {
                client.onRequest(request);
            }
        }
        return true;
    }

    private MalformedException outOfBounds() {
        return new MalformedException("a request of " + size + " bytes is out of bounds. Is security.protocol right?");
    }

    private boolean mayOvertake() {
        return client.isIdle() && size <= (lane.requests().hasRoomForSmall() ? SMALL_BYTES : TINY_BYTES);
    }
}
