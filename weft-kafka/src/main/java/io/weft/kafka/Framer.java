package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a socket's bytes into requests. It stops reading while its connection wants no more, or while the next request waits in the
 * lane's {@link UserGate} or {@link RequestQueue}, and then holds only a few KiB. A request that has begun is read to its end, if it keeps a {@link Pace}.
 *
 * <p>On a connection with none under way, a small request that stores nothing does not wait, and heartbeats always pass. A large
 * request is not read before the login. Of one that is too large, only the start is kept.
 */
final class Framer {
    static final int SMALL_BYTES = 64 << 10;

    private static final int MAX_BYTES = 32 << 20;
    /** A size above this is taken for another protocol's bytes. */
    private static final int MAX_SKIPPED_BYTES = 1 << 30;

    private static final int LEAST_BYTES = 8;
    private static final int TINY_BYTES = 2 << 10;

    /** The size and the API's key. */
    private static final int HEAD_BYTES = Integer.BYTES + Short.BYTES;

    /** How much is read beyond a request that has its room. */
    private static final int PROBE_BYTES = 4 << 10;

    private static final int MOST_READ_BYTES = 256 << 10;
    private static final int READS_PER_TURN = 16;

    /** A request that stands still loses its room after a minute, even if nobody else wants it. */
    private static final int MOST_STILL_TICKS = 240;

    /**
     * A whole request.
     *
     * @param stores whether it counts as in service until it is released
     * @param waitedNs how long it waited to be read
     * @param pass that of a user's produce request
     */
    record Request(ByteBuf bytes, boolean stores, long waitedNs, UserGate.@Nullable Pass pass) {}

    private final Channel channel;
    private final Lane lane;
    private final RequestQueue queue;
    private final ConnectedClient client;
    private final UnreadBytes unread;
    private final RequestQueue.Place place;
    private final Pace pace = new Pace();
    private final SendDeadline deadline = new SendDeadline();
    private final Bursts bursts = new Bursts();
    private long head;
    private int headBytes;
    private int size;
    private int toSkip;

    /** What is left of a request that its client has given up. It takes no memory and no quota. */
    private int toDrop;

    private UserGate.@Nullable Pass pass;
    private @Nullable CompletableFuture<Void> predecessors;
    private @Nullable ByteBuf frame;

    /** The frame as the last tick saw it. */
    private @Nullable ByteBuf tickedFrame;

    private long receivedBytes;
    private long queuedNs;
    private long waitedNs;
    private int stillTicks;
    private boolean waiting;
    private boolean behindHangUp;
    private boolean inService;
    private boolean ticking;
    private boolean running;

    Framer(Channel channel, Lane lane, ConnectedClient client) {
        this.channel = channel;
        this.lane = lane;
        this.queue = lane.requests();
        this.client = client;
        this.unread = new UnreadBytes(lane.unreadAtClose().file());
        this.place = new RequestQueue.Place(lane.loop(), this::onAdmitted);
        channel.config().setRecvByteBufAllocator(new Reads().maxMessagesPerRead(READS_PER_TURN));
    }

    void add(ByteBuf bytes) {
        receivedBytes += bytes.readableBytes();
        unread.add(bytes);
        resume();
    }

    void resume() {
        if (running) {
            return;
        }
        running = true;
        try {
            while (!client.isClosed() && !unread.isEmpty() && client.wantsMore(frame != null) && read(unread.first())) {
                if (!unread.first().isReadable()) {
                    unread.dropFirst();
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

    /** Whether no part of a further request has arrived. */
    boolean isEmpty() {
        return unread.isEmpty() && headBytes == 0;
    }

    long unreadBytes() {
        return unread.bytesInMemory();
    }

    /** See {@link UnreadBytes#spill}. */
    void spill() {
        unread.spill();
    }

    /** Whether it is the lane that keeps the connection from being read. */
    boolean isWaiting() {
        return waiting || behindHangUp;
    }

    /** Gives back a request that was handed to the client. */
    void release(Request request) {
        if (request.stores()) {
            queue.onAnswered(request.bytes().capacity());
        }
        if (request.pass() != null) {
            lane.users().onAnswered(request.pass());
        }
        giveBack(request.bytes());
    }

    void close() {
        leaveQueues();
        unread.clear();
        if (frame != null) {
            setInService(false);
            giveBack(frame);
            frame = null;
        }
    }

    private void leaveQueues() {
        waiting = false;
        queue.leave(place);
        if (pass != null) {
            lane.users().leave(pass);
            pass = null;
        }
    }

    private void drop(ByteBuf in) {
        int dropped = Math.min(in.readableBytes(), toDrop);
        in.skipBytes(dropped);
        toDrop -= dropped;
        headBytes = toDrop == 0 ? 0 : headBytes;
    }

    private void giveBack(ByteBuf request) {
        queue.memory().giveBack(request.capacity());
        request.release();
    }

    /** Returns false if it must wait. */
    private boolean read(ByteBuf in) {
        while (headBytes < HEAD_BYTES && in.isReadable()) {
            head = head << Byte.SIZE | in.readUnsignedByte();
            if (++headBytes == Integer.BYTES) {
                size = (int) head;
                if (size < LEAST_BYTES || size > MAX_SKIPPED_BYTES) {
                    throw outOfBounds();
                }
            }
        }
        if (headBytes < HEAD_BYTES) {
            return true;
        }
        if (toDrop == 0 && frame == null && client.isSkimming() && (!isProduce() || SendDeadline.isAwaited(in))) {
            leaveQueues();
            toDrop = size - Short.BYTES;
        }
        if (toDrop > 0) {
            drop(in);
            return true;
        }
        ByteBuf request = frame != null ? frame : askForRoom();
        if (request == null) {
            return false;
        }
        request.writeBytes(in, Math.min(in.readableBytes(), request.writableBytes()));
        if (request.isWritable()) {
            return true;
        }
        boolean tooLarge = size > MAX_BYTES;
        if (tooLarge) {
            if (!takesRefusalOf(request)) {
                throw outOfBounds();
            } else if (!client.hasLoggedIn()) {
                return false;
            }
            int skipped = Math.min(in.readableBytes(), toSkip);
            in.skipBytes(skipped);
            toSkip -= skipped;
        }
        if (toSkip == 0) {
            handOver(request, tooLarge);
        }
        return true;
    }

    private @Nullable ByteBuf askForRoom() {
        behindHangUp = isProduce() && !mayProduce();
        if (isWaiting() || (size > SMALL_BYTES && size <= MAX_BYTES && !client.hasLoggedIn())) {
            return null;
        }
        toSkip = size > MAX_BYTES ? size - LEAST_BYTES : 0;
        if (pass == null && !passesGate()) {
            return null;
        }
        if (toSkip > 0 || mayOvertake()) {
            queue.memory().take(size - toSkip);
        } else if (!queue.admit(place, size)) {
            waiting = true;
            queuedNs = lane.loop().nowNs() - waitedNs;
            return null;
        }
        return begin();
    }

    /** Whether a request that is too large gets an answer, by its API, version and correlation id. */
    private boolean takesRefusalOf(ByteBuf start) {
        return start.getShort(0) == ApiKeys.PRODUCE.id
                && client.software().quirks().judgesWholeSends(start.getShort(Short.BYTES));
    }

    /** Whether the client's earlier connections have published what they took. The wait holds no room that they may need. */
    private boolean mayProduce() {
        if (predecessors == null) {
            predecessors = client.predecessors();
            if (!predecessors.isDone()) {
                predecessors.thenRun(() -> lane.loop().execute(this::resume));
            }
        }
        return predecessors.isDone();
    }

    private boolean passesGate() {
        waitedNs = 0;
        if (isProduce() && !client.user().isEmpty()) {
            queuedNs = lane.loop().nowNs();
            pass = lane.users().enter(client.user(), size - toSkip, bursts, () -> {
                endWait();
                resume();
            });
            waiting = !pass.isAdmitted();
            deadline.onArrival(!client.isIdle(), queuedNs);
            pass.givesUpIf(this::retireIfLate);
        }
        return !waiting;
    }

    /** The request is then never read, and a client that still runs sends it again. */
    private boolean retireIfLate() {
        boolean late = !unread.isEmpty()
                && deadline.hasPassed(
                        unread.first(), client.software(), lane.loop().nowNs());
        if (late) {
            lane.loop().execute(client::retire);
        }
        return late;
    }

    private void endWait() {
        waiting = false;
        waitedNs = lane.loop().nowNs() - queuedNs;
    }

    private void onAdmitted() {
        endWait();
        begin();
        resume();
    }

    private ByteBuf begin() {
        ByteBuf request = Transport.ALLOCATOR.heapBuffer(size - toSkip, size - toSkip);
        frame = request.writeShort((short) head);
        setInService(isProduce());
        if (!ticking) {
            ticking = true;
            lane.loop().schedule(Pace.TICK_NS, this::tick);
        }
        return request;
    }

    private void handOver(ByteBuf bytes, boolean tooLarge) {
        queue.onArrived(place);
        setInService(isProduce());
        Request request = new Request(bytes, inService, waitedNs, pass);
        pass = null;
        inService = false;
        frame = null;
        tickedFrame = null;
        headBytes = 0;
        if (tooLarge) {
            client.onTooLarge(request);
        } else {
            client.onRequest(request);
        }
    }

    private void setInService(boolean counts) {
        if (counts != inService) {
            inService = counts;
            queue.addInService(counts ? size - toSkip : toSkip - size);
        }
    }

    private void tick() {
        ByteBuf request = frame;
        if (request != null && request == tickedFrame) {
            // It is held up by its own link, and must not keep the cluster idle.
            setInService(false);
        }
        tickedFrame = request;
        stillTicks = request == null || pace.hasMoved(receivedBytes) ? 0 : stillTicks + 1;
        if (pace.isTooSlow(receivedBytes, request == null ? 0 : request.capacity(), queue.isMemoryAwaited())
                || stillTicks > MOST_STILL_TICKS) {
            client.abort(new IOException("a request stood still half sent, or came too slowly"));
        }
        ticking = frame != null;
        if (ticking) {
            lane.loop().schedule(Pace.TICK_NS, this::tick);
        }
    }

    private MalformedException outOfBounds() {
        return new MalformedException("a request of " + size + " bytes is out of bounds. Is security.protocol right?");
    }

    private boolean isProduce() {
        return (short) head == ApiKeys.PRODUCE.id;
    }

    private boolean mayOvertake() {
        return client.isIdle() && size <= (!isProduce() && queue.memory().hasRoomForSmall() ? SMALL_BYTES : TINY_BYTES);
    }

    /** Sizes the socket's reads. */
    private final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public MaxMessageHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return (int) Math.min(
                            MOST_READ_BYTES, PROBE_BYTES + (frame == null ? 0 : frame.writableBytes() + (long) toSkip));
                }
            };
        }
    }
}
