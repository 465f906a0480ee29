package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a node's connection to itself. The frames of a turn go to the other end's loop as one task, and their bytes
 * stay where they are. A frame with a large tail arrives as a composite buffer.
 *
 * <p>Each end is touched only on its own loop.
 */
final class LocalConnection implements Connection {
    private static final int COPIED_TAIL_BYTES = 8 << 10;
    /** The sender hears of delivered bytes in steps of this size, so that it is seldom woken for that. */
    private static final int CREDIT_BYTES = 1 << 20;

    private final NettyLoop loop;
    private final Runnable flush = this::flush;
    private final Queue<Frame> inbox = new ArrayDeque<>();
    private List<Frame> outbox = new ArrayList<>();
    private LocalConnection other = this;
    private @Nullable Receiver receiver;
    private Principal principal = Principal.TRUSTED;
    private long backlogBytes;
    private long takenBytes;
    private long receivedBytes;
    private boolean writable = true;
    private boolean reading = true;
    private boolean open = true;

    private record Frame(FrameType type, ByteBuf body) {}

    private LocalConnection(NettyLoop loop) {
        this.loop = loop;
    }

    static Connection open(NettyLoop loop, Listener listener, Endpoint endpoint, Receiver receiver) {
        Listener.Lane lane = listener.lane(endpoint.service(), endpoint.lane());
        if (lane == null) {
            return failed(loop, receiver, Listener.notServed(endpoint.service()));
        }
        LocalConnection near = new LocalConnection(loop);
        LocalConnection far = new LocalConnection(lane.loop());
        near.receiver = receiver;
        near.other = far;
        far.other = near;
        far.principal = endpoint.user();
        History expected = loop.transport().historyGate().expectedAt(endpoint);
        far.loop.execute(() -> {
            History own = lane.accept(far, expected, accepted -> far.receiver = accepted);
            loop.execute(() -> near.welcome(own));
            if (own.excludes(expected)) {
                far.fail(HistoryGate.refusal(own));
            }
        });
        return near;
    }

    /** A connection that never opened. */
    static Connection failed(NettyLoop loop, Receiver receiver, Failure cause) {
        LocalConnection connection = new LocalConnection(loop);
        connection.receiver = receiver;
        connection.open = false;
        loop.execute(() -> connection.report(cause));
        return connection;
    }

    @Override
    public ByteBuf frame(FrameType type, int expectedBodyBytes) {
        return Frames.start(type, expectedBodyBytes);
    }

    @Override
    public void send(ByteBuf frame) {
        FrameType type = readHeader(frame, 0);
        post(type, frame.slice());
    }

    @Override
    public void send(ByteBuf frame, ByteBuf tail) {
        if (tail.readableBytes() <= COPIED_TAIL_BYTES) {
            frame.writeBytes(tail, tail.readerIndex(), tail.readableBytes());
            tail.release();
            send(frame);
            return;
        }
        FrameType type = readHeader(frame, tail.readableBytes());
        post(type, Transport.ALLOCATOR.compositeDirectBuffer(2).addComponents(true, frame, tail));
    }

    @Override
    public boolean isWritable() {
        return open && writable;
    }

    @Override
    public void setReading(boolean reading) {
        if (reading && !this.reading) {
            loop.execute(this::deliver);
        }
        this.reading = reading;
    }

    @Override
    public Principal principal() {
        return principal;
    }

    @Override
    public long receivedBytes() {
        return receivedBytes;
    }

    @Override
    public int peerRelease() {
        return RELEASE;
    }

    @Override
    public void close() {
        receiver = null;
        fail(new Failure(Failure.Code.UNREACHABLE, "the connection within this node was closed"));
    }

    private void welcome(History history) {
        if (receiver != null) {
            receiver.onWelcome(history);
        }
    }

    private static FrameType readHeader(ByteBuf frame, int tailBytes) {
        return FrameType.of(
                Frames.seal(frame, tailBytes).skipBytes(Integer.BYTES).readUnsignedByte());
    }

    private void post(FrameType type, ByteBuf body) {
        if (!open) {
            body.release();
            return;
        }
        if (outbox.isEmpty()) {
            loop.flushLater(flush);
        }
        outbox.add(new Frame(type, body));
        backlogBytes += HEADER_BYTES + body.readableBytes();
        writable &= backlogBytes <= Frames.UNWRITABLE_BYTES;
    }

    private void flush() {
        List<Frame> frames = outbox;
        if (!frames.isEmpty()) {
            outbox = new ArrayList<>();
            other.loop.execute(() -> other.arrive(frames));
        }
    }

    private void arrive(List<Frame> frames) {
        inbox.addAll(frames);
        if (open) {
            deliver();
        } else {
            dropInbox();
        }
    }

    private void deliver() {
        while (reading && open && receiver != null && !inbox.isEmpty()) {
            Frame frame = inbox.element();
            if (!receiver.mayBegin(frame.type, frame.body.readableBytes())) {
                reading = false;
                break;
            } else if (inbox.poll() == null) {
                break;
            }
            receivedBytes += HEADER_BYTES + frame.body.readableBytes();
            takenBytes += HEADER_BYTES + frame.body.readableBytes();
            try {
                receiver.onFrame(frame.type, frame.body);
            } catch (MalformedException e) {
                fail(new Failure(Failure.Code.INVALID, "malformed frame: " + e.getMessage()));
            } finally {
                frame.body.release();
            }
        }
        if (takenBytes >= CREDIT_BYTES) {
            long bytes = takenBytes;
            takenBytes = 0;
            other.loop.execute(() -> other.credit(bytes));
        }
    }

    private void credit(long bytes) {
        backlogBytes -= bytes;
        if (!writable && backlogBytes <= Frames.WRITABLE_BYTES) {
            writable = true;
            if (open && receiver != null) {
                receiver.onWritable();
            }
        }
    }

    private void fail(Failure cause) {
        if (open) {
            flush();
            open = false;
            dropInbox();
            loop.execute(() -> report(cause));
            other.loop.execute(() -> other.fail(cause));
        }
    }

    private void dropInbox() {
        inbox.forEach(frame -> frame.body.release());
        inbox.clear();
    }

    private void report(Failure cause) {
        Receiver last = receiver;
        receiver = null;
        if (last != null) {
            last.onClose(cause);
        }
    }
}
