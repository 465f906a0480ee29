package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FlowControl;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} on a socket. A client's is under {@link FlowControl} at the node's end. */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection, FrameReader.Sink {
    private static final int TLS_READ_BYTES = 128 << 10;

    private final NettyLoop loop;
    private final Channel channel;
    private final String peer;
    private final Principal principal;
    private final boolean tls;
    private final @Nullable Checksums checksums;
    private final FrameReader reader;
    private final SocketWriter writer;
    private @Nullable Receiver receiver;
    private @Nullable FlowControl flow;
    private @Nullable Vigil vigil;
    private @Nullable Endpoint dialed;
    private Credentials shown = Credentials.NONE;
    private final long madeNs = System.nanoTime();
    /** Signs of life say nothing of the service, so they do not count as received. */
    private long aliveBytes;

    private boolean delivering;
    private int peerRelease;
    private boolean awaitsWelcome;
    private boolean open = true;
    private boolean paused;
    private long waitsUntilNs = System.nanoTime();
    /** Whether the present run of reads has brought a whole frame. */
    private boolean framed;

    /** {@code peer} names the other end in messages. */
    SocketConnection(NettyLoop loop, Channel channel, String peer, Principal principal) {
        this.loop = loop;
        this.channel = channel;
        this.peer = peer;
        this.principal = principal;
        loop.interludes().add(channel);
        reader = new FrameReader(loop.slab(), this);
        writer = new SocketWriter(loop, channel);
        TlsHandler handler = channel.pipeline().get(TlsHandler.class);
        tls = handler != null;
        checksums = tls ? null : new Checksums();
        if (handler != null) {
            handler.decryptInto(reader::target);
        }
        channel.config().<ReadPlan>getRecvByteBufAllocator().readInto(tls ? this::tlsTarget : reader::target);
    }

    private ByteBuf tlsTarget() {
        return Transport.ALLOCATOR.directBuffer(Math.min(TLS_READ_BYTES, reader.wantedBytes()));
    }

    /** Has this client's frames take their turns for a node's memory. */
    void chargeTo(MemoryBudget memory) {
        flow = new FlowControl(loop, memory, new MeteredSocket(this));
        writer.chargeTo(flow);
    }

    void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    /** Call it once the peer's greeting has been read. */
    void setPeerRelease(int release) {
        peerRelease = release;
        if (checksums != null) {
            reader.expectChecksums();
        }
    }

    /** At the node's end, once the peer's release is known. */
    void showLife(Service service) {
        if (service.isOpenToClients() && peerRelease >= Vigil.RELEASE) {
            vigil = new SignsOfLife(loop, this);
        }
    }

    void sayAlive() {
        if (writer.backlog().memoryBytes() == 0) {
            send(frame(FrameType.ALIVE, 0));
        }
    }

    boolean isReading() {
        return channel.config().isAutoRead();
    }

    void show(Credentials credentials) {
        shown = credentials;
    }

    Credentials shown() {
        return shown;
    }

    void sayHello(Endpoint to, Hello hello, History expected) {
        dialed = to;
        awaitsWelcome = true;
        send(Greeting.write(hello.write(frame(FrameType.HELLO, 128)), expected));
    }

    @Override
    public ByteBuf frame(FrameType type, int expectedBodyBytes) {
        return Frames.start(type, expectedBodyBytes);
    }

    @Override
    public void send(ByteBuf frame) {
        send(frame, Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void send(ByteBuf frame, ByteBuf tail) {
        write(frame, tail, seal(frame, tail));
    }

    @Override
    public void send(ByteBuf frame, ByteBuf tail, int tailCrc) {
        if (checksums == null) {
            send(frame, tail);
        } else {
            announce(checksums, frame, tail);
            write(frame, tail, checksums.trailer(frame, tail.readableBytes(), tailCrc));
        }
    }

    private void write(ByteBuf frame, ByteBuf tail, ByteBuf trailer) {
        writer.writeFrame(frame);
        writer.write(tail);
        writer.write(trailer);
        if (vigil != null) {
            vigil.onSent();
        }
    }

    /** Gives a frame its length, and returns what must follow its tail. */
    private ByteBuf seal(ByteBuf frame, ByteBuf tail) {
        if (checksums == null) {
            Frames.seal(frame, tail.readableBytes());
            return Unpooled.EMPTY_BUFFER;
        }
        announce(checksums, frame, tail);
        return checksums.trailer(frame, tail);
    }

    private void announce(Checksums with, ByteBuf frame, ByteBuf tail) {
        int length = Frames.sealForTrailer(frame, tail.readableBytes()).getInt(frame.readerIndex());
        if (Checksums.needsAnnouncing(frame.getByte(frame.readerIndex() + Integer.BYTES), length)) {
            writer.writeAhead(with.announcement(length), Integer.BYTES + length);
        }
    }

    @Override
    public boolean isWritable() {
        return open && channel.isWritable();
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
            writer.whenSent(room::release);
        } else {
            room.release();
        }
    }

    @Override
    public void setReading(boolean reading) {
        if (reading && paused && reader.isHeldBack()) {
            loop.execute(() -> read(paused ? () -> {} : reader::resume));
        }
        paused = !reading;
        if (flow != null) {
            flow.setPaused(paused && !reader.isHeldBack());
        }
        updateReading();
    }

    void updateReading() {
        if (open) {
            channel.config().setAutoRead(!paused && !reader.isHeldBack() && (flow == null || flow.wantsToRead()));
            if (vigil != null && !isReading()) {
                vigil.onPaused();
            }
        }
    }

    @Override
    public boolean mayBegin(FrameType type, int bodyBytes) {
        if (receiver == null || type.isOfTransport() || receiver.mayBegin(type, Math.max(0, bodyBytes))) {
            return true;
        }
        paused = true;
        return false;
    }

    @Override
    public boolean hasRoomFor(int bodyBytes, int arrivedBytes) {
        return flow == null || flow.hasRoomFor(bodyBytes, arrivedBytes);
    }

    @Override
    public boolean isCrowded() {
        return flow != null && flow.isCrowded();
    }

    @Override
    public String peerHost() {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                ? NetUtil.toAddressString(remote.getAddress())
                : "";
    }

    @Override
    public Principal principal() {
        return principal;
    }

    @Override
    public long sentBytes() {
        return writer.backlog().sentBytes();
    }

    @Override
    public long unsentBytes() {
        return writer.backlog().memoryBytes();
    }

    @Override
    public long receivedBytes() {
        return reader.receivedBytes() - aliveBytes;
    }

    @Override
    public void sayWaiting() {
        if (peerRelease > 0 && writer.backlog().memoryBytes() == 0) {
            send(frame(FrameType.WAITING, 0));
        }
    }

    @Override
    public boolean isKeptWaiting() {
        return waitsUntilNs - loop.nowNs() > 0;
    }

    @Override
    public int peerRelease() {
        return peerRelease;
    }

    @Override
    public void close() {
        receiver = null;
        if (open) {
            writer.flush();
            end();
            channel.close();
        }
    }

    /** Tells the peer why the connection ends, and then the receiver. */
    void refuse(Failure why) {
        if (open) {
            writer.passGathered();
            end();
            ByteBuf goodbye = Frames.goodbye(why);
            LingeringClose.say(channel, goodbye.writeBytes(seal(goodbye, Unpooled.EMPTY_BUFFER)));
            report(why);
        }
    }

    void fail(Failure why) {
        if (open) {
            Failure cause =
                    awaitsWelcome && dialed != null ? loop.transport().turnedAway(dialed, why, isPeerVerified()) : why;
            end();
            if (channel.isRegistered()) {
                // Past TLS, which would first encrypt the whole backlog and try for three seconds to send it.
                channel.unsafe().close(channel.voidPromise());
            } else {
                channel.unsafe().closeForcibly();
            }
            report(cause);
        }
    }

    private boolean isPeerVerified() {
        TlsHandler handler = channel.pipeline().get(TlsHandler.class);
        return handler != null && handler.handshakeFuture().isSuccess();
    }

    void fail(Throwable cause) {
        fail(SocketErrors.explain(peer, cause));
    }

    @Override
    public boolean accept(FrameType type, ByteBuf body) {
        boolean intact = checksums != null && checksums.strip(type, body);
        MalformedException.require(intact || checksums == null || awaitsWelcome, "its checksum does not fit");
        delivering = true;
        if (type == FrameType.GOODBYE) {
            Failure why = Wire.read(body, Failure.class);
            fail(new Failure(why.code(), peer + " closed the connection: " + why.message()));
        } else if (awaitsWelcome) {
            MalformedException.require(type == FrameType.WELCOME, "no WELCOME");
            Hello.readPreamble(body);
            Greeting welcome = Greeting.read(body);
            if (welcome.isTooOld(body)) {
                fail(welcome.refusal(peer));
            } else {
                MalformedException.require(tls || intact, "a damaged WELCOME");
                if (body.isReadable() && receiver != null) {
                    receiver.onReadOnly(Wire.read(body, PrimaryNote.class));
                }
                onWelcome(welcome);
            }
        } else if (type == FrameType.LENGTH) {
            MalformedException.require(intact && body.readableBytes() == Integer.BYTES, "a bad LENGTH");
            reader.announce(body.readInt());
        } else if (type == FrameType.WAITING) {
            waitsUntilNs = loop.nowNs() + WAITING_NS;
            tellArriving();
        } else if (type == FrameType.ALIVE) {
            framed = true;
            aliveBytes += HEADER_BYTES + (tls ? 0 : Checksums.TRAILER_BYTES);
        } else if (receiver != null) {
            framed = true;
            receiver.onFrame(type, body);
        }
        delivering = false;
        if (flow != null) {
            flow.onFrame();
        }
        return open;
    }

    private void onWelcome(Greeting welcome) {
        awaitsWelcome = false;
        loop.transport().welcomed(Objects.requireNonNull(dialed));
        setPeerRelease(welcome.release());
        if (dialed.service().isOpenToClients() && peerRelease >= Vigil.RELEASE) {
            vigil = new SilenceWatch(loop, dialed, this, System.nanoTime() - madeNs);
        }
        if (receiver != null) {
            receiver.onWelcome(welcome.history());
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        writer.requestFlush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (vigil != null) {
            vigil.onReceived();
        }
        take((ByteBuf) message);
    }

    /** With TLS, a read may bring only a part of a record, and so nothing of the frame yet. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        ReadPlan reads = channel.config().getRecvByteBufAllocator();
        if (reads.broughtBytes() && (reader.arrivedBytes() > 0 || (tls && !framed))) {
            tellArriving();
        }
        framed = false;
    }

    void tellArriving() {
        if (open && receiver != null) {
            receiver.onArriving();
        }
    }

    /** Handles bytes that have arrived, and releases them. */
    void take(ByteBuf bytes) {
        try {
            read(() -> reader.feed(bytes));
        } finally {
            bytes.release();
        }
    }

    private void read(Runnable step) {
        try {
            step.run();
            updateReading();
        } catch (MalformedException e) {
            if (awaitsWelcome) {
                fail(new Failure(
                        Failure.Code.UNREACHABLE,
                        peer + " does not answer as a Weft node does (" + e.getMessage() + "). Check the address"));
            } else if (checksums != null && !delivering) {
                refuse(new Failure(Failure.Code.UNREACHABLE, "a frame was damaged on its way: " + e.getMessage()));
            } else {
                refuse(new Failure(Failure.Code.INVALID, "malformed frame: " + e.getMessage()));
            }
        } catch (Throwable thrown) {
            loop.transport().escaped(thrown);
            fail(thrown);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            loop.execute(() -> {
                if (open && receiver != null) {
                    receiver.onWritable();
                }
            });
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.cause() != null) {
            fail(handshake.cause());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new Failure(Failure.Code.UNREACHABLE, "the connection to " + peer + " was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.transport().escaped(cause);
        }
        fail(cause);
    }

    private void end() {
        open = false;
        writer.close();
        reader.end();
        if (vigil != null) {
            vigil.end();
        }
        if (flow != null) {
            flow.close();
        }
    }

    private void report(Failure cause) {
        loop.execute(() -> {
            Receiver last = receiver;
            receiver = null;
            if (last != null) {
                last.onClose(cause);
            }
        });
    }
}
