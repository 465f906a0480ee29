package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one side of a {@link Session} does with the requests, notices and raw frames that it gets. */
public final class Routes {
    /** Requests up to this size are bounded by their number alone. */
    private static final int SMALL_REQUEST_BYTES = 512;

    /** A list of short names grows about this much when it is decoded. */
    private static final int DECODED_GROWTH = 6;

    private final IntObjectMap<BiConsumer<Session, ByteBuf>> requests = new IntObjectHashMap<>();
    private final IntObjectMap<BiConsumer<Session, ByteBuf>> notices = new IntObjectHashMap<>();
    private final Map<FrameType, BiConsumer<Session, ByteBuf>> frames = new EnumMap<>(FrameType.class);
    private final Map<FrameType, Admission> admissions = new EnumMap<>(FrameType.class);
    private Consumer<Session> onArriving = session -> {};
    private Consumer<Session> onWritable = session -> {};
    private BiConsumer<Session, Failure> onClose = (session, cause) -> {};
    private @Nullable MemoryShare requestMemory;
    private int maxRequestBytes = Connection.MAX_FRAME_BYTES;

    /** Decides whether a frame is read now. See {@link Receiver#mayBegin}. */
    public interface Admission {
        boolean mayBegin(Session session, int bodyBytes);
    }

    /** Decodes no larger request or notice. Such a request fails as invalid, and such a notice is malformed. */
    public Routes limitMessages(int bytes) {
        maxRequestBytes = bytes;
        return this;
    }

    /**
     * The same, and any request that is not small draws on {@code memory} until it is answered. It fails as unavailable if
     * there is no room.
     */
    public Routes limitRequests(int bytes, MemoryShare memory) {
        requestMemory = memory;
        return limitMessages(bytes);
    }

    public <R, Q extends Request<R>> Routes onRequest(Class<Q> type, BiConsumer<Q, Reply<R>> handler) {
        return onEncodedRequest(type, (ByteBuf body, Reply<R> reply) -> handler.accept(Wire.read(body, type), reply));
    }

    /** The same for a handler that reads the request itself, under the rules of {@link Receiver#onFrame}. */
    public <R, Q extends Request<R>> Routes onEncodedRequest(Class<Q> type, BiConsumer<ByteBuf, Reply<R>> handler) {
        Class<R> replyType = Wire.replyType(type);
        return add(requests, Wire.tag(type), (session, body) -> {
            int id = body.readInt();
            if (body.readableBytes() > maxRequestBytes) {
                new Reply<>(session, id, Failure.class)
                        .fail(
                                Failure.Code.INVALID,
                                "a request may have " + maxRequestBytes + " bytes: send less at once");
                return;
            }
            Reply<R> reply = new Reply<>(session, id, replyType);
            if (requestMemory == null || body.readableBytes() <= SMALL_REQUEST_BYTES) {
                handler.accept(body, reply);
            } else {
                handleWithin(requestMemory, handler, body, reply);
            }
        });
    }

    private static <R> void handleWithin(
            MemoryShare memory, BiConsumer<ByteBuf, Reply<R>> handler, ByteBuf body, Reply<R> reply) {
        long bytes = (long) DECODED_GROWTH * body.readableBytes();
        if (!memory.tryTake(bytes)) {
            reply.fail(memory.refusal(Failure.Code.UNAVAILABLE, "try again"));
            return;
        }
        try {
            handler.accept(body, reply.then(() -> memory.giveBack(bytes)));
        } catch (MalformedException e) {
            memory.giveBack(bytes);
            throw e;
        }
    }

    /** Handles a record that expects no reply. */
    public <N extends Record> Routes onNotice(Class<N> type, BiConsumer<Session, N> handler) {
        return add(notices, Wire.tag(type), (session, body) -> {
            MalformedException.require(body.readableBytes() <= maxRequestBytes, "the notice is too large");
            handler.accept(session, Wire.read(body, type));
        });
    }

    /** Handles a frame with a hand-written layout, under the rules of {@link Receiver#onFrame}. */
    public Routes onFrame(FrameType type, BiConsumer<Session, ByteBuf> handler) {
        return add(frames, type, handler);
    }

    public Routes onBegin(FrameType type, Admission admission) {
        admissions.put(type, admission);
        return this;
    }

    public Routes onArriving(Consumer<Session> handler) {
        onArriving = onArriving.andThen(handler);
        return this;
    }

    public Routes onWritable(Consumer<Session> handler) {
        onWritable = onWritable.andThen(handler);
        return this;
    }

    /** Runs once for each session, whichever side closed it. */
    public Routes onClose(BiConsumer<Session, Failure> handler) {
        onClose = onClose.andThen(handler);
        return this;
    }

    private <K> Routes add(Map<K, BiConsumer<Session, ByteBuf>> table, K key, BiConsumer<Session, ByteBuf> handler) {
        if (table.put(key, handler) != null) {
            throw new IllegalArgumentException("two routes for " + key);
        }
        return this;
    }

    void dispatch(Session session, FrameType type, ByteBuf body) {
        BiConsumer<Session, ByteBuf> handler = switch (type) {
            case REQUEST -> body.readableBytes() < 8 ? null : requests.get(body.readInt());
            case NOTICE -> body.readableBytes() < 4 ? null : notices.get(body.readInt());
            default -> frames.get(type);
        };
        if (handler == null) {
            throw new MalformedException("this service does not know that " + type + " frame");
        }
        handler.accept(session, body);
    }

    boolean mayBegin(Session session, FrameType type, int bodyBytes) {
        Admission admission = admissions.get(type);
        return admission == null || admission.mayBegin(session, bodyBytes);
    }

    void arriving(Session session) {
        onArriving.accept(session);
    }

    void writable(Session session) {
        onWritable.accept(session);
    }

    void closed(Session session, Failure cause) {
        onClose.accept(session, cause);
    }
}
