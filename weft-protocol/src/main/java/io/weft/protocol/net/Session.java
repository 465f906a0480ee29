package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Requests, replies and notices in both directions over one connection. A closed session stays closed.
 *
 * <p>Every call ends in exactly one of its two callbacks, on the loop, and never from within {@link #call}.
 *
 * <p>A call does not time out while its reply may be the one that is arriving, if that keeps a {@link Pace}.
 *
 * <p>A connection can go silent without closing, as when a firewall forgets it, and TCP takes a quarter of an hour to give it
 * up. So a session closes itself if nothing has arrived during a call that timed out, nor for a while after.
 */
public final class Session implements Receiver {
    static final int USUAL_BYTES = 128;

    /** It also lets a process that was paused read what has arrived meanwhile. */
    private static final long LAST_CHANCE_NS = 4_000_000_000L;

    private final Loop loop;
    private final Routes routes;
    private final Connection connection;
    private final Map<Integer, Call<?>> calls = new LinkedHashMap<>();
    private int nextId;
    private long arrivals;
    private long doubtedAtArrivals = -1;

    /** The size of the reply that has begun to arrive, or 0. */
    private int arrivingReplyBytes;

    private long arrivingNs;
    private int lastAnsweredId = -1;
    private @Nullable Failure closedBy;
    private @Nullable Object attachment;
    private History peerHistory = History.NONE;
    private boolean welcomed;
    private boolean waitsItsTurn;
    private Runnable whenClosed = () -> {};

    /** {@code open} gives the connection whose frames this session will receive. */
    public Session(Loop loop, Routes routes, Function<Receiver, Connection> open) {
        this.loop = loop;
        this.routes = routes;
        this.connection = open.apply(this);
    }

    public static Session connect(Loop loop, Endpoint endpoint, Routes routes) {
        return new Session(loop, routes, receiver -> loop.connect(endpoint, receiver));
    }

    public Connection connection() {
        return connection;
    }

    /** On an outgoing session that has had a frame: the history that its node had when it was let in. */
    public History peerHistory() {
        return peerHistory;
    }

    /** On an outgoing session: whether its dial got through, and its node let it in. */
    public boolean wasWelcomed() {
        return welcomed;
    }

    public boolean isOpen() {
        return closedBy == null;
    }

    void whenClosed(Runnable task) {
        whenClosed = task;
    }

    /** The state that the service keeps for this session, created on first use. */
    @SuppressWarnings("unchecked")
    public <T> T attachment(Function<Session, T> create) {
        if (attachment == null) {
            attachment = create.apply(this);
        }
        return (T) attachment;
    }

    /** From now on its calls do not time out while the node says that this client must wait for its turn. */
    public Session waitingItsTurn() {
        waitsItsTurn = true;
        return this;
    }

    public <R> void call(Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        Failure closed = closedBy;
        if (closed != null) {
            loop.execute(() -> onFailure.accept(closed));
            return;
        }
        int id = nextId++;
        calls.put(id, new Call<>(id, request, timeoutNs, onReply, onFailure));
        ByteBuf frame = connection.frame(FrameType.REQUEST, USUAL_BYTES);
        Wire.write(frame.writeInt(Wire.tag(request.getClass())).writeInt(id), request.getClass(), request);
        connection.send(frame);
    }

    private void closeIfNothingArrives(long since) {
        if (isOpen() && arrivals == since && doubtedAtArrivals != since) {
            doubtedAtArrivals = since;
            loop.schedule(LAST_CHANCE_NS, () -> {
                if (arrivals == since) {
                    close();
                }
            });
        }
    }

    /** Sends a record that expects no reply. */
    public void tell(Record notice) {
        ByteBuf frame = connection.frame(FrameType.NOTICE, USUAL_BYTES);
        Wire.write(frame.writeInt(Wire.tag(notice.getClass())), notice.getClass(), notice);
        connection.send(frame);
    }

    /** The same for a notice that goes to many, and that {@link Wire#toBytes} has encoded once. */
    public void tell(Class<? extends Record> type, byte[] encoded) {
        connection.send(connection
                .frame(FrameType.NOTICE, Integer.BYTES + encoded.length)
                .writeInt(Wire.tag(type))
                .writeBytes(encoded));
    }

    /** Closes the connection. Open calls fail and the routes hear of it, in a later task. */
    public void close() {
        if (closedBy == null) {
            Failure cause = new Failure(Failure.Code.UNREACHABLE, "the connection was closed");
            closedBy = cause;
            connection.close();
            loop.execute(() -> end(cause));
        }
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        arrivals++;
        arrivingReplyBytes = 0;
        if (type != FrameType.REPLY && type != FrameType.FAILURE) {
            routes.dispatch(this, type, body);
            return;
        }
        MalformedException.require(body.readableBytes() >= Integer.BYTES, "truncated reply");
        int id = body.readInt();
        lastAnsweredId = id;
        Call<?> call = calls.get(id);
        if (call != null) {
            Runnable outcome = call.decode(type, body);
            calls.remove(id);
            call.timer.cancel();
            outcome.run();
        }
    }

    @Override
    public boolean mayBegin(FrameType type, int bodyBytes) {
        arrivingReplyBytes = type == FrameType.REPLY ? bodyBytes : 0;
        return routes.mayBegin(this, type, bodyBytes);
    }

    @Override
    public void onWelcome(History history) {
        peerHistory = history;
        welcomed = true;
    }

    @Override
    public void onArriving() {
        arrivals++;
        arrivingNs = loop.nowNs();
        routes.arriving(this);
    }

    @Override
    public void onWritable() {
        routes.writable(this);
    }

    @Override
    public void onClose(Failure cause) {
        closedBy = cause;
        end(cause);
    }

    private void end(Failure cause) {
        List<Call<?>> open = new ArrayList<>(calls.values());
        calls.clear();
        whenClosed.run();
        routes.closed(this, cause);
        for (Call<?> call : open) {
            call.timer.cancel();
            call.onFailure.accept(cause);
        }
    }

    private final class Call<R> {
        private final int id;
        private final long timeoutNs;
        private final Class<?> requestType;
        private final Class<R> type;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final long arrivalsBefore = arrivals;
        private Loop.Timer timer;
        private @Nullable Pace overtime;
        private int answeredAtTimeout;

        Call(int id, Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
            this.id = id;
            this.timeoutNs = timeoutNs;
            this.requestType = request.getClass();
            this.type = Wire.replyType(request);
            this.onReply = onReply;
            this.onFailure = onFailure;
            this.timer = loop.schedule(timeoutNs, this::onTimeout);
        }

        private void onTimeout() {
            if (waitsItsTurn && connection.isKeptWaiting()) {
                timer = loop.schedule(timeoutNs, this::onTimeout);
            } else if (mayBeArriving()) {
                timer = loop.schedule(Pace.TICK_NS, this::onTimeout);
            } else if (calls.remove(id) != null) {
                String name = requestType.getSimpleName();
                onFailure.accept(new Failure(Failure.Code.UNREACHABLE, "no answer to " + name + " in time"));
                closeIfNothingArrives(arrivalsBefore);
            }
        }

        /** Replies to earlier calls may lie before its own. One to a later call ends its overtime, or those could go on for ever. */
        private boolean mayBeArriving() {
            if (arrivingReplyBytes == 0 || loop.nowNs() - arrivingNs > Connection.WAITING_NS) {
                return false;
            }
            if (overtime == null) {
                overtime = new Pace();
                answeredAtTimeout = lastAnsweredId;
            }
            return (lastAnsweredId == answeredAtTimeout || lastAnsweredId - id < 0)
                    && !overtime.isTooSlow(connection.receivedBytes(), arrivingReplyBytes, true);
        }

        Runnable decode(FrameType frameType, ByteBuf body) {
            if (frameType == FrameType.FAILURE) {
                Failure failure = Wire.read(body, Failure.class);
                return () -> onFailure.accept(failure);
            }
            R reply = Wire.read(body, type);
            return () -> onReply.accept(reply);
        }
    }
}
