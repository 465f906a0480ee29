package io.weft.testing.sim;

import static io.weft.protocol.net.Connection.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FlowControl;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The packets on their way to one end of a connection, and their reading. On a thin link they arrive bit by bit. */
final class SimInbox {
    private static final long RETRANSMIT_NS = 200_000_000;
    private static final long TRICKLE_NS = 5_000_000;

    private final SimWorld world;
    private final SimConnection owner;
    private final Deque<Packet> incoming = new ArrayDeque<>();

    /** The bodies of those packets whose bytes arrive evenly. */
    private final Set<byte[]> trickling = new HashSet<>();

    /** The WELCOME, which arrives with the first packet. */
    private @Nullable History welcome;

    private @Nullable PrimaryNote primary;

    /** Null until either machine has a thin link. */
    private @Nullable SimStream stream;

    private long incomingBytes;
    private long receivedBytes;
    private long waitsUntilNs = Long.MIN_VALUE;

    /** When the last packet is sent again, if it was lost. A packet that follows it reveals the loss much sooner. */
    private long retransmitNs;

    private boolean pumping;
    private boolean reading = true;
    /** Whether the receiver has let the first packet begin. */
    private boolean begun;

    private boolean heldBack;
    private boolean silent;

    /** {@code endOffset} is where it ends in the stream, or 0 if it takes no thin link. */
    private record Packet(
            long sentNs,
            long dueNs,
            FrameType type,
            byte[] body,
            @Nullable Failure end,
            long endOffset) {}

    SimInbox(SimWorld world, SimConnection owner) {
        this.world = world;
        this.owner = owner;
    }

    void welcome(History history, @Nullable PrimaryNote note) {
        primary = note;
        welcome = history;
    }

    /** With an {@code end}, it is the last. */
    void add(long extraNs, FrameType type, byte[] body, @Nullable Failure end) {
        long sentNs = world.localNs();
        SimNetwork network = world.network();
        SimMachine to = owner.machine();
        long delayNs = network.delayNs(sender(), to, body.length);
        long dueNs = sentNs + extraNs + delayNs + network.enqueue(sender(), to, HEADER_BYTES + body.length);
        retransmitBy(dueNs + 2 * delayNs);
        if (network.loses(sender(), to)) {
            dueNs += RETRANSMIT_NS;
            retransmitNs = dueNs;
        }
        incoming.add(new Packet(sentNs, dueNs, type, body, end, enterStream(body, end != null)));
        incomingBytes += body.length;
        pump();
    }

    /** Tells the receiver of the parts of a packet, for as long as that is under way. */
    void trickle(byte[] body) {
        trickling.add(body);
        world.at(world.nowNs() + TRICKLE_NS, () -> {
            if (!owner.isClosed() && trickling.contains(body)) {
                if (owner.isAttached() && world.network().carries(sender(), owner.machine())) {
                    owner.loop().deliver(() -> {
                        if (!owner.isClosed() && reading && trickledBytes() > 0) {
                            owner.receiver().onArriving();
                        }
                    });
                }
                trickle(body);
            }
        });
    }

    long bytes() {
        return incomingBytes;
    }

    @Nullable
    SimStream stream() {
        return stream;
    }

    long receivedBytes() {
        return receivedBytes + trickledBytes() + (stream == null ? 0 : stream.readBytes());
    }

    boolean isKeptWaiting() {
        return world.nowNs() < waitsUntilNs;
    }

    void setReading(boolean read) {
        reading = read;
        heldBack &= !read;
        FlowControl flow = owner.flow();
        if (flow != null) {
            flow.setPaused(!read && !heldBack);
        }
        pump();
    }

    void silence() {
        silent = true;
    }

    void dropAfter(long sentNs) {
        while (!incoming.isEmpty() && incoming.getLast().sentNs > sentNs && incoming.getLast().end == null) {
            incomingBytes -= incoming.removeLast().body.length;
        }
    }

    void close() {
        incoming.clear();
        if (stream != null) {
            stream.close();
        }
    }

    /** Arranges for the first packet to be received, once it is due and can get through. */
    void pump() {
        if (heldBack && !incoming.isEmpty() && incoming.getLast().end != null) {
            incoming.removeIf(packet -> packet.end == null);
            incomingBytes = 0;
            heldBack = false;
            reading = true;
        }
        Packet next = incoming.peek();
        if (next == null || pumping || !reading || !owner.isAttached() || !isReadable(next)) {
            return;
        }
        pumping = true;
        world.at(next.dueNs, this::arrive);
    }

    private SimMachine sender() {
        return owner.peer().machine();
    }

    private long enterStream(byte[] body, boolean isEnd) {
        if (stream == null && world.network().isShaped(sender(), owner.machine())) {
            stream = new SimStream(world, sender(), owner.machine(), owner.peer()::tellIfWritable, this::pump);
        }
        if (stream != null && isEnd) {
            long end = stream.truncate();
            while (!incoming.isEmpty() && incoming.getLast().endOffset > end) {
                incomingBytes -= incoming.removeLast().body.length;
            }
        }
        return stream == null || isEnd ? 0 : stream.write(HEADER_BYTES + body.length);
    }

    private void retransmitBy(long dueNs) {
        if (dueNs < retransmitNs && !incoming.isEmpty()) {
            Packet lost = incoming.removeLast();
            incoming.add(new Packet(lost.sentNs, dueNs, lost.type, lost.body, lost.end, lost.endOffset));
            pumping = false;
        }
        retransmitNs = 0;
    }

    private int trickledBytes() {
        Packet next = incoming.peek();
        if (next == null || !trickling.contains(next.body)) {
            return 0;
        }
        return (int)
                (next.body.length * Math.min(1, (double) (world.nowNs() - next.sentNs) / (next.dueNs - next.sentNs)));
    }

    private boolean isReadable(Packet next) {
        if (next.endOffset == 0) {
            return true;
        }
        SimStream bytes = Objects.requireNonNull(stream);
        FlowControl flow = owner.flow();
        return bytes.arrivedBytes() > bytes.readBytes() && (flow == null || flow.wantsToRead());
    }

    private void arrive() {
        if (owner.isClosed() || silent) {
            return;
        }
        if (world.network().carries(sender(), owner.machine())) {
            owner.loop().deliver(this::receive);
        } else {
            world.network().whenChanged(this::arrive);
        }
    }

    private void receive() {
        History met = welcome;
        welcome = null;
        if (met != null && !owner.isClosed()) {
            Optional.ofNullable(primary).ifPresent(owner.receiver()::onReadOnly);
            owner.receiver().onWelcome(met);
        }
        while (reading && !incoming.isEmpty() && incoming.peek().dueNs <= world.nowNs() && read(incoming.peek())) {
            Packet packet = incoming.remove();
            incomingBytes -= packet.body.length;
            receivedBytes += packet.endOffset == 0 ? HEADER_BYTES + packet.body.length : 0;
            owner.chargeFrame(packet.body);
            begun = false;
            trickling.remove(packet.body);
            if (packet.end != null) {
                owner.fail(packet.end);
            } else if (packet.type == FrameType.WAITING) {
                waitsUntilNs = world.nowNs() + Connection.WAITING_NS;
                owner.receiver().onArriving();
            } else {
                hand(packet);
            }
            FlowControl flow = owner.flow();
            if (flow != null) {
                flow.onFrame();
            }
        }
        owner.peer().tellIfWritable();
        pumping = false;
        pump();
    }

    /** Takes what has come of the first packet, if it may, and returns whether that is whole. */
    private boolean read(Packet packet) {
        if (!isReadable(packet)) {
            return false;
        }
        if (!begun && !packet.type.isOfTransport() && !owner.receiver().mayBegin(packet.type, packet.body.length)) {
            heldBack = true;
            reading = false;
            return false;
        }
        begun = true;
        if (stream == null || packet.endOffset == 0 || owner.isClosed()) {
            return !owner.isClosed();
        }
        long missingBytes = packet.endOffset - stream.arrivedBytes();
        stream.readUpTo(packet.endOffset);
        if (missingBytes > 0) {
            FlowControl flow = owner.flow();
            if (flow != null) {
                flow.hasRoomFor(packet.body.length, (int) (packet.body.length - missingBytes));
            }
            owner.receiver().onArriving();
        }
        return missingBytes <= 0;
    }

    private void hand(Packet packet) {
        ByteBuf body = Unpooled.wrappedBuffer(packet.body);
        try {
            owner.receiver().onFrame(packet.type, body);
        } catch (MalformedException e) {
            if (!world.network().isMalformedExpected()) {
                String start = ByteBufUtil.hexDump(packet.body, 0, Math.min(32, packet.body.length));
                throw new IllegalStateException(sender() + " sent a bad " + packet.type + ": " + start, e);
            }
            owner.fail(new Failure(Failure.Code.INVALID, String.valueOf(e.getMessage())));
        }
        body.release();
    }
}
