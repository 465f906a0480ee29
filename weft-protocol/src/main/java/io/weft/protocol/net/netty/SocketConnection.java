package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FileRange;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Connection} on a socket. Small frames of one turn are copied into one buffer, large ones are passed on as they
 * are, and all leave in one gathered write.
 */
final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection, FrameReader.Sink {
    private static final int SMALL_BYTES = 2 << 10;
    private static final int GATHER_BYTES = 16 << 10;
    /** Below this, reading a file range costs less than a separate {@code sendfile} and packet. */
    private static final int SENDFILE_BYTES = 16 << 10;

    private static final int FILE_CHUNK_BYTES = 256 << 10;
    private static final int TLS_READ_BYTES = 128 << 10;

    /** A client's unfinished frame may stand still this long while over half of the share for those is spent. */
    private static final long STALLED_FRAME_NS = 2_000_000_000L;

    private final NettyLoop loop;
    private final Channel channel;
    private final String peer;
    private final Principal principal;
    private final boolean tls;
    private final @Nullable Checksums checksums;
    private final FrameReader reader;
    private final Runnable flush = this::flush;
    private @Nullable Receiver receiver;
    private @Nullable ByteBuf gathered;
    private @Nullable FrameBudget budget;
    private @Nullable Backlog backlog;
    private boolean delivering;
    private int peerRelease;
    private boolean awaitsWelcome;
    private boolean flushRequested;
    private boolean open = true;
    private boolean watchesFrame;
    private boolean heard;
    /** Whether the present run of reads has brought a whole frame. */
    private boolean framed;

    /** {@code peer} names the other end in messages. */
    SocketConnection(NettyLoop loop, Channel channel, String peer, Principal principal) {
        this.loop = loop;
        this.channel = channel;
        this.peer = peer;
        this.principal = principal;
        reader = new FrameReader(loop.slab(), this);
        TlsHandler handler = channel.pipeline().get(TlsHandler.class);
        tls = handler != null;
        checksums = tls ? null : new Checksums();
        if (handler != null) {
            handler.decryptInto(reader::target);
        }
        channel.config()
                .<ReadPlan>getRecvByteBufAllocator()
                .readInto(tls ? () -> Transport.ALLOCATOR.directBuffer(TLS_READ_BYTES) : reader::target);
    }

    /** Ends this connection when an unfinished frame, or what waits to be sent, does not fit a budget that it shares. */
    void chargeTo(MemoryBudget memory) {
        budget = new FrameBudget(memory.share(MemoryUse.UNFINISHED_FRAMES));
        backlog = new Backlog(
                loop,
                channel,
                memory.share(MemoryUse.UNSENT_FRAMES),
                () -> fail(new Failure(Failure.Code.UNREACHABLE, peer + " does not read its answers")));
    }

    private void settle() {
        if (budget != null && !budget.hold(reader.heldBytes())) {
            refuse(budget.share().refusal(Failure.Code.UNAVAILABLE, "try again"));
        }
        watchFrame();
    }

    private void watchFrame() {
        if (budget != null && !watchesFrame && reader.heldBytes() > FrameBudget.FREE_BYTES) {
            MemoryShare share = budget.share();
            watchesFrame = true;
            heard = false;
            loop.schedule(STALLED_FRAME_NS, () -> {
                watchesFrame = false;
                if (!heard && channel.config().isAutoRead() && share.isHalfSpent() && reader.heldBytes() > 0) {
                    refuse(share.refusal(Failure.Code.UNAVAILABLE, "a frame stood still half sent. Send it again"));
                }
                watchFrame();
            });
        }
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

    void sayHello(Hello hello, History expected) {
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
        ByteBuf trailer = seal(frame, tail, 0);
        write(frame);
        write(tail);
        write(trailer);
    }

    /** Gives a frame its length, and returns what must follow its tail. */
    private ByteBuf seal(ByteBuf frame, ByteBuf tail, int fileBytes) {
        if (checksums == null) {
            Frames.seal(frame, tail.readableBytes() + fileBytes);
            return Unpooled.EMPTY_BUFFER;
        }
        int length =
                Frames.sealForTrailer(frame, tail.readableBytes() + fileBytes).getInt(frame.readerIndex());
        if (Checksums.needsAnnouncing(frame.getByte(frame.readerIndex() + Integer.BYTES), length)) {
            send(frame(FrameType.LENGTH, Integer.BYTES).writeInt(length));
        }
        return checksums.trailer(frame, tail, fileBytes);
    }

    @Override
    public void send(ByteBuf frame, FileRange tail, Runnable onDone) {
        ByteBuf trailer = seal(frame, Unpooled.EMPTY_BUFFER, tail.length());
        write(frame);
        sendFile(tail, onDone);
        write(trailer);
    }

    private void sendFile(FileRange tail, Runnable onDone) {
        if (open && !tls && tail.length() >= SENDFILE_BYTES && tail.source() instanceof FileSource file) {
            passGathered();
            addFileBytes(tail.length());
            pass(new DefaultFileRegion(file.channel(), tail.offset(), tail.length()) {
                @Override
                protected void deallocate() {
                    addFileBytes(-tail.length());
                    loop.execute(onDone);
                }
            });
            return;
        }
        try {
            for (int done = 0; open && done < tail.length(); done += FILE_CHUNK_BYTES) {
                write(Frames.read(tail, done, Math.min(FILE_CHUNK_BYTES, tail.length() - done)));
            }
        } catch (IOException e) {
            fail(new Failure(Failure.Code.UNREACHABLE, "cannot read a file to send to " + peer + ": " + e));
        }
        loop.execute(onDone);
    }

    @Override
    public boolean isWritable() {
        return open && channel.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
        if (open) {
            heard = true;
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public Principal principal() {
        return principal;
    }

    @Override
    public int arrivingBytes() {
        return reader.arrivedBytes();
    }

    @Override
    public int peerRelease() {
        return peerRelease;
    }

    @Override
    public void close() {
        receiver = null;
        if (open) {
            flush();
            end();
            channel.close();
        }
    }

    /** Tells the peer why the connection ends, and then the receiver. */
    void refuse(Failure why) {
        if (open) {
            passGathered();
            end();
            ByteBuf goodbye = Frames.goodbye(why);
            Farewell.say(channel, goodbye.writeBytes(seal(goodbye, Unpooled.EMPTY_BUFFER, 0)));
            report(why);
        }
    }

    void fail(Failure why) {
        if (open) {
            Failure cause =
                    awaitsWelcome && !why.isPassing() ? loop.transport().turnedAway(why, isPeerVerified()) : why;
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
                onWelcome(welcome);
            }
        } else if (type == FrameType.LENGTH) {
            MalformedException.require(intact && body.readableBytes() == Integer.BYTES, "a bad LENGTH");
            reader.announce(body.readInt());
        } else if (receiver != null) {
            framed = true;
            receiver.onFrame(type, body);
        }
        delivering = false;
        return open;
    }

    private void onWelcome(Greeting welcome) {
        awaitsWelcome = false;
        loop.transport().welcomed();
        setPeerRelease(welcome.release());
        if (receiver != null) {
            receiver.onWelcome(welcome.history());
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        requestFlush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        take((ByteBuf) message);
    }

    /** With TLS, a read may bring only a part of a record, and so nothing of the frame yet. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (open && receiver != null && (reader.arrivedBytes() > 0 || (tls && !framed))) {
            receiver.onArriving();
        }
        framed = false;
    }

    /** Handles bytes that have arrived, and releases them. */
    void take(ByteBuf bytes) {
        try {
            heard = true;
            reader.feed(bytes);
            settle();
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
        } finally {
            bytes.release();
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

    private void write(ByteBuf bytes) {
        int length = bytes.readableBytes();
        if (length == 0) {
            bytes.release();
            return;
        }
        if (gathered != null && (length > SMALL_BYTES || gathered.readableBytes() + length > GATHER_BYTES)) {
            passGathered();
        }
        if (!open) {
            bytes.release();
            return;
        }
        requestFlush();
        if (length > SMALL_BYTES) {
            pass(bytes);
            return;
        }
        if (gathered == null) {
            gathered = Transport.ALLOCATOR.directBuffer(Math.max(256, length));
        }
        if (gathered.writableBytes() < length) {
            gathered.capacity(GATHER_BYTES);
        }
        gathered.writeBytes(bytes, bytes.readerIndex(), length);
        bytes.release();
    }

    private void passGathered() {
        ByteBuf bytes = gathered;
        if (bytes != null) {
            gathered = null;
            pass(bytes);
        }
    }

    private void pass(Object message) {
        channel.write(message, channel.voidPromise());
        if (backlog != null) {
            backlog.afterWrite();
        }
    }

    private void addFileBytes(long change) {
        if (backlog != null) {
            backlog.addFileBytes(change);
        }
    }

    private void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            loop.flushLater(flush);
        }
    }

    private void flush() {
        flushRequested = false;
        if (open && channel.isActive()) {
            passGathered();
            channel.flush();
            if (backlog != null) {
                backlog.afterFlush();
            }
        }
    }

    private void end() {
        open = false;
        reader.end();
        settle();
        if (gathered != null) {
            gathered.release();
            gathered = null;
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
