package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FlowControl;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. Its {@link SimInbox} holds the packets that are on their way to it. */
final class SimConnection implements Connection {
    private static final int HIGH_WATER_BYTES = 2 << 20;
    private static final int LOW_WATER_BYTES = 16 << 10;
    private static final Failure RESET = new Failure(Failure.Code.UNREACHABLE, "connection reset");

    private final SimWorld world;
    private final SimMachine machine;
    private final Service service;
    private final SimInbox inbox;
    private @Nullable SimConnection peer;
    private @Nullable SimLoop loop;
    private @Nullable Receiver receiver;

    /** On a node's end of a client's connection. */
    private @Nullable FlowControl flow;

    private Runnable onShut = () -> {};
    private Principal actedFor = Principal.TRUSTED;
    private boolean full;
    private boolean closed;

    private SimConnection(SimWorld world, SimMachine machine, Service service) {
        this.world = world;
        this.machine = machine;
        this.service = service;
        this.inbox = new SimInbox(world, this);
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
        far.actedFor = endpoint.user();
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
        if (machine.cores() != null) {
            loop().deliver(() -> world.work(WorkCosts::connectionNs));
        }
        if (!peer().loop().host().isNode()) {
            flow = new FlowControl(lane.loop(), host.memory(), new Metered());
        }
        History own = host.historyGate().admit(session, lane.loop(), expected);
        peer().inbox.welcome(own, host.historyGate().primary());
        if (own.excludes(expected)) {
            Failure refusal = HistoryGate.refusal(own);
            shut(refusal);
            lane.loop().execute(() -> session.onClose(refusal));
        }
        inbox.pump();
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
    public void send(ByteBuf frame, ByteBuf tail, int tailCrc) {
        if (new Records().crc(tail, tail.readerIndex(), tail.readableBytes()) != tailCrc) {
            throw new IllegalStateException("a frame's tail does not have the checksum that its sender gave");
        }
        send(frame, tail);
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
        chargeFrame(body);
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
                peer().inbox.trickle(sent);
            }
        }
        if (flow != null) {
            full |= flow.isBacklogged() && unsentBytes() > LOW_WATER_BYTES;
            flow.enforceUnsent();
        }
    }

    /** For sending or receiving. */
    void chargeFrame(byte[] body) {
        if (machine.cores() != null && peer().machine != machine) {
            world.work(costs -> costs.ofFrame(service, world.weigh(body)));
        }
    }

    private void post(long extraNs, FrameType type, byte[] body, @Nullable Failure end) {
        if (!peer().closed) {
            peer().inbox.add(extraNs, type, body, end);
            full |= peer().inbox.bytes() > HIGH_WATER_BYTES;
        }
    }

    void tellIfWritable() {
        boolean backlogged = flow != null && flow.isBacklogged() && unsentBytes() > LOW_WATER_BYTES / 2;
        if (full && peer().inbox.bytes() <= HIGH_WATER_BYTES / 2 && !backlogged) {
            full = false;
            loop().execute(() -> {
                if (!closed) {
                    receiver().onWritable();
                }
            });
        }
    }

    @Override
    public long sentBytes() {
        SimStream out = peer().inbox.stream();
        return out == null ? 0 : out.sentBytes();
    }

    @Override
    public long unsentBytes() {
        SimStream out = peer().inbox.stream();
        return out == null ? 0 : out.writtenBytes() - out.sentBytes();
    }

    @Override
    public boolean isWritable() {
        return !full;
    }

    @Override
    public void setReading(boolean read) {
        inbox.setReading(read);
    }

    @Override
    public long sendableBytes() {
        return flow == null ? MAX_FRAME_BYTES : flow.sendableBytes();
    }

    @Override
    public Reservation reserve(int bytes, Runnable onGranted) {
        return flow == null ? Reservation.NONE : flow.reserve(bytes, onGranted);
    }

    @Override
    public void releaseWhenSent(Reservation room) {
        if (room.takesTurn()) {
            whenSent(room::release);
        } else {
            room.release();
        }
    }

    private void whenSent(Runnable task) {
        SimStream out = peer().inbox.stream();
        if (out == null || closed) {
            loop().execute(task);
        } else {
            out.whenSent(() -> loop().execute(task));
        }
    }

    @Override
    public void sayWaiting() {
        if (peerRelease() > 0 && unsentBytes() == 0) {
            send(frame(FrameType.WAITING, 0));
        }
    }

    @Override
    public boolean isKeptWaiting() {
        return inbox.isKeptWaiting();
    }

    @Override
    public Principal principal() {
        return actedFor == Principal.TRUSTED ? peer().machine.principalAt(machine) : actedFor;
    }

    @Override
    public long receivedBytes() {
        return inbox.receivedBytes();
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
        peer().inbox.dropAfter(Long.MIN_VALUE);
        inbox.dropAfter(Long.MIN_VALUE);
        peer().post(0, FrameType.GOODBYE, new byte[0], RESET);
        post(0, FrameType.GOODBYE, new byte[0], RESET);
    }

    /** Nothing more arrives at either end, and neither is told. */
    void silence() {
        if (peer().machine != machine) {
            inbox.silence();
            peer().inbox.silence();
        }
    }

    /** The process has ended, so what it would have sent after waiting for its disk was never sent. */
    void abandon() {
        peer().inbox.dropAfter(machine.isPowered() ? world.nowNs() : world.nowNs() - world.vary(100_000));
        shut(RESET);
    }

    void fail(Failure cause) {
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
        inbox.close();
        SimStream out = peer().inbox.stream();
        if (out != null) {
            out.abandonMarks();
        }
        if (flow != null) {
            flow.close();
        }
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

    SimMachine machine() {
        return machine;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isAttached() {
        return loop != null;
    }

    @Nullable
    FlowControl flow() {
        return flow;
    }

    SimConnection peer() {
        return Objects.requireNonNull(peer);
    }

    SimLoop loop() {
        return Objects.requireNonNull(loop);
    }

    Receiver receiver() {
        return Objects.requireNonNull(receiver);
    }

    /** What flow control sees of this connection. */
    private final class Metered implements FlowControl.Socket {
        @Override
        public long receivedBytes() {
            return SimConnection.this.receivedBytes();
        }

        @Override
        public long sentBytes() {
            return SimConnection.this.sentBytes();
        }

        @Override
        public long unsentBytes() {
            return SimConnection.this.unsentBytes();
        }

        @Override
        public void updateReading() {
            inbox.pump();
        }

        @Override
        public void tellArriving() {
            receiver().onArriving();
        }

        @Override
        public void sayWaiting() {
            SimConnection.this.sayWaiting();
        }

        @Override
        public void cutOff(Failure why) {
            if (!closed) {
                shut(why);
                loop().execute(() -> receiver().onClose(why));
            }
        }
    }
}
