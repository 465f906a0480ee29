package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FileRange;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. It holds the packets that are on their way to it. */
final class SimConnection implements Connection {
    private static final int HIGH_WATER_BYTES = 2 << 20;
    private static final long RETRANSMIT_NS = 200_000_000;
    private static final Failure RESET = new Failure(Failure.Code.UNREACHABLE, "connection reset");

    private static final long TRICKLE_NS = 5_000_000;

    private final SimWorld world;
    private final SimMachine machine;
    private final Service service;
    private final Deque<Packet> incoming = new ArrayDeque<>();
    private @Nullable SimConnection peer;
    private @Nullable SimLoop loop;
    private @Nullable Receiver receiver;
    /** The WELCOME, which arrives with the first packet. */
    private @Nullable History welcome;

    /** The bodies of those packets whose bytes arrive evenly. */
    private final Set<byte[]> trickling = new HashSet<>();

    private long incomingBytes;
    /** When the last packet is sent again, if it was lost. A packet that follows it reveals the loss much sooner. */
    private long retransmitNs;

    private Runnable onShut = () -> {};
    private boolean full;
    private boolean pumping;
    private boolean reading = true;
    private boolean closed;
    private boolean silent;

    private SimConnection(SimWorld world, SimMachine machine, Service service) {
        this.world = world;
        this.machine = machine;
        this.service = service;
    }

    static SimConnection open(SimWorld world, SimLoop loop, Endpoint endpoint, Receiver receiver) {
        SimConnection near = new SimConnection(world, loop.host().machine(), endpoint.service());
        // As in the real transport, a process serves its own advertised address, wherever that leads.
        boolean own = !endpoint.alwaysDialed()
                && endpoint.address().equals(loop.host().settings().get(NodeSettings.ADVERTISE));
        SimConnection far =
                new SimConnection(world, own ? near.machine : world.machine(endpoint.address()), endpoint.service());
        near.peer = far;
        far.peer = near;
        near.attach(loop, receiver);
        long roundTripNs = 2 * world.network().delayNs(near.machine, far.machine, 0);
        History expected = loop.host().historyGate().expectedAt(endpoint);
        world.at(world.localNs() + roundTripNs, () -> far.accept(endpoint, expected));
        return near;
    }

    private void accept(Endpoint endpoint, History expected) {
        SimNetwork network = world.network();
        if (!network.connects(peer().machine, machine)) {
            if (!peer().closed) {
                network.whenChanged(() -> accept(endpoint, expected));
            }
            return;
        }
        SimHost host = machine.host();
        if (host == null || !host.isAlive()) {
            shut(new Failure(Failure.Code.UNREACHABLE, "connection to " + machine + " refused"));
            return;
        }
        Host.Lane lane = host.lane(endpoint);
        if (lane == null) {
            shut(new Failure(Failure.Code.UNAVAILABLE, machine + " does not serve " + service + " now"));
            return;
        }
        if (peer().machine != machine) {
            Runnable end = () -> lane.loop().execute(() -> fail(RESET));
            Failure noRoom = host.nodeLimit().admit(service, endpoint.lane(), end, world.nowNs());
            if (noRoom != null) {
                shut(noRoom);
                return;
            }
            onShut = () -> host.nodeLimit().onClosed(service, end);
        }
        Session session = new Session(lane.loop(), lane.routes(), accepted -> attach((SimLoop) lane.loop(), accepted));
        History own = host.historyGate().admit(session, lane.loop(), expected);
        peer().welcome = own;
        if (own.excludes(expected)) {
            Failure refusal = HistoryGate.refusal(own);
            shut(refusal);
            lane.loop().execute(() -> session.onClose(refusal));
        }
        pump();
    }

    private SimConnection attach(SimLoop owner, Receiver newReceiver) {
        loop = owner;
        receiver = newReceiver;
        owner.host().connections().add(this);
        countConnection(1);
        return this;
    }

    @Override
    public ByteBuf frame(FrameType type, int expectedBodyBytes) {
        return loop().allocator()
                .buffer(HEADER_BYTES + expectedBodyBytes)
                .writeInt(0)
                .writeByte(type.ordinal());
    }

    @Override
    public void send(ByteBuf frame) {
        send(frame, Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void send(ByteBuf frame, ByteBuf tail) {
        FrameType type = FrameType.of(frame.skipBytes(Integer.BYTES).readByte());
        byte[] body = new byte[frame.readableBytes() + tail.readableBytes()];
        frame.getBytes(frame.readerIndex(), body, 0, frame.readableBytes());
        tail.getBytes(tail.readerIndex(), body, frame.readableBytes(), tail.readableBytes());
        frame.release();
        tail.release();
        if (body.length >= MAX_FRAME_BYTES) {
            throw new IllegalStateException("a " + type + " frame of " + body.length + " bytes");
        }
        if (closed) {
            return;
        }
        SimMachine to = peer().machine;
        SimNetwork.Verdict verdict =
                world.network().judge(new SimNetwork.Frame(machine, to, service, type, Unpooled.wrappedBuffer(body)));
        if (to != machine) {
            machine.traffic().countFrame(service, HEADER_BYTES + body.length, to.traffic());
        }
        for (int copy = 0; copy < verdict.copies(); copy++) {
            byte[] sent = copy == 0 ? body : body.clone();
            post(verdict.delay().toNanos(), type, sent, null);
            if (verdict.trickles()) {
                peer().trickling.add(sent);
                peer().trickle(sent);
            }
        }
    }

    @Override
    public void send(ByteBuf frame, FileRange tail, Runnable onDone) {
        ByteBuf bytes = Unpooled.buffer(tail.length());
        try {
            if (tail.source().read(tail.offset(), bytes, tail.length()) < tail.length()) {
                throw new IOException("a range beyond the end of the file");
            }
            send(frame, bytes);
        } catch (IOException e) {
            frame.release();
            reset();
        }
        loop().execute(onDone);
    }

    private void post(long extraNs, FrameType type, byte[] body, @Nullable Failure end) {
        SimConnection to = peer();
        if (!to.closed) {
            long sentNs = world.localNs();
            SimNetwork network = world.network();
            long delayNs = network.delayNs(machine, to.machine, body.length);
            long dueNs = sentNs + extraNs + delayNs + network.enqueue(machine, to.machine, HEADER_BYTES + body.length);
            to.retransmitBy(dueNs + 2 * delayNs);
            if (network.loses(machine, to.machine)) {
                dueNs += RETRANSMIT_NS;
                to.retransmitNs = dueNs;
            }
            to.incoming.add(new Packet(sentNs, dueNs, type, body, end));
            to.incomingBytes += body.length;
            full |= to.incomingBytes > HIGH_WATER_BYTES;
            to.pump();
        }
    }

    /** Tells the receiver of the parts of a packet, for as long as that is under way. */
    private void trickle(byte[] body) {
        world.at(world.nowNs() + TRICKLE_NS, () -> {
            if (!closed && trickling.contains(body)) {
                if (loop != null && world.network().carries(peer().machine, machine)) {
                    loop.deliver(() -> {
                        if (!closed && reading && arrivingBytes() > 0) {
                            receiver().onArriving();
                        }
                    });
                }
                trickle(body);
            }
        });
    }

    private void retransmitBy(long dueNs) {
        if (dueNs < retransmitNs && !incoming.isEmpty()) {
            Packet lost = incoming.removeLast();
            incoming.add(new Packet(lost.sentNs, dueNs, lost.type, lost.body, lost.end));
            pumping = false;
        }
        retransmitNs = 0;
    }

    /** Arranges for the first packet to be received, once it is due and can get through. */
    private void pump() {
        Packet next = incoming.peek();
        if (next == null || pumping || !reading || loop == null) {
            return;
        }
        pumping = true;
        world.at(next.dueNs, this::arrive);
    }

    private void arrive() {
        if (closed || silent) {
            return;
        }
        if (world.network().carries(peer().machine, machine)) {
            loop().deliver(this::receive);
        } else {
            world.network().whenChanged(this::arrive);
        }
    }

    private void receive() {
        History met = welcome;
        welcome = null;
        if (met != null && !closed) {
            receiver().onWelcome(met);
        }
        while (reading && !incoming.isEmpty() && incoming.peek().dueNs <= world.nowNs()) {
            Packet packet = incoming.remove();
            incomingBytes -= packet.body.length;
            trickling.remove(packet.body);
            if (packet.end != null) {
                fail(packet.end);
            } else {
                hand(packet);
            }
        }
        SimConnection sender = peer();
        if (sender.full && incomingBytes <= HIGH_WATER_BYTES / 2) {
            sender.full = false;
            sender.loop().execute(() -> {
                if (!sender.closed) {
                    sender.receiver().onWritable();
                }
            });
        }
        pumping = false;
        pump();
    }

    private void hand(Packet packet) {
        ByteBuf body = Unpooled.wrappedBuffer(packet.body);
        try {
            receiver().onFrame(packet.type, body);
        } catch (MalformedException e) {
            if (!world.network().isMalformedExpected()) {
                String start = ByteBufUtil.hexDump(packet.body, 0, Math.min(32, packet.body.length));
                throw new IllegalStateException(peer().machine + " sent a bad " + packet.type + ": " + start, e);
            }
            fail(new Failure(Failure.Code.INVALID, String.valueOf(e.getMessage())));
        }
        body.release();
    }

    @Override
    public boolean isWritable() {
        return !full;
    }

    @Override
    public void setReading(boolean read) {
        reading = read;
        pump();
    }

    @Override
    public Principal principal() {
        return peer().machine.principalAt(machine);
    }

    @Override
    public int arrivingBytes() {
        Packet next = incoming.peek();
        if (next == null || !trickling.contains(next.body)) {
            return 0;
        }
        return (int)
                (next.body.length * Math.min(1, (double) (world.nowNs() - next.sentNs) / (next.dueNs - next.sentNs)));
    }

    @Override
    public int peerRelease() {
        return Math.min(machine.release(), peer().machine.release());
    }

    @Override
    public void close() {
        shut(RESET);
    }

    /** Breaks the connection under its owner, and drops what is under way in both directions. */
    void reset() {
        peer().dropAfter(Long.MIN_VALUE);
        dropAfter(Long.MIN_VALUE);
        peer().post(0, FrameType.GOODBYE, new byte[0], RESET);
        post(0, FrameType.GOODBYE, new byte[0], RESET);
    }

    /** Nothing more arrives at either end, and neither is told. */
    void silence() {
        silent = peer().machine != machine;
        peer().silent = silent;
    }

    /** The process has ended, so what it would have sent after waiting for its disk was never sent. */
    void abandon() {
        peer().dropAfter(machine.isPowered() ? world.nowNs() : world.nowNs() - world.vary(100_000));
        shut(RESET);
    }

    private void dropAfter(long sentNs) {
        while (!incoming.isEmpty() && incoming.getLast().sentNs > sentNs && incoming.getLast().end == null) {
            incomingBytes -= incoming.removeLast().body.length;
        }
    }

    private void fail(Failure cause) {
        if (!closed) {
            shut(cause);
            receiver().onClose(cause);
        }
    }

    private void shut(Failure toldToPeer) {
        if (closed) {
            return;
        }
        closed = true;
        onShut.run();
        incoming.clear();
        if (loop != null) {
            loop.host().connections().remove(this);
            countConnection(-1);
        }
        post(0, FrameType.GOODBYE, new byte[0], toldToPeer);
    }

    private void countConnection(int change) {
        if (peer().machine != machine) {
            machine.traffic().countConnection(service, change);
        }
    }

    private SimConnection peer() {
        return Objects.requireNonNull(peer);
    }

    private SimLoop loop() {
        return Objects.requireNonNull(loop);
    }

    private Receiver receiver() {
        return Objects.requireNonNull(receiver);
    }

    private record Packet(
            long sentNs,
            long dueNs,
            FrameType type,
            byte[] body,
            @Nullable Failure end) {}
}
