package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.Outcomes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers that wait to be sent, already laid out as one frame for each broker. */
final class ShardOutcomeFrames {
    private static final int LEAST_BYTES = 60 * ShardOutcomes.BYTES;

    private final Map<Session, ByteBuf> frames = new LinkedHashMap<>();
    private final SessionNumbers brokers;
    // A cache of the map, by session number. A number can pass to another session while answers wait.
    private @Nullable Session[] cachedSessions = {};
    private ByteBuf[] cachedFrames = {};
    private int size;
    private int holds;
    /** Frames start at the size that the last ones came to, since growing one copies it. */
    private int expectedBytes = LEAST_BYTES;

    interface HoldCheck {
        boolean test(long publisher, long sequence);
    }

    ShardOutcomeFrames(SessionNumbers brokers) {
        this.brokers = brokers;
    }

    /** An empty one for the answers after these: one that has been sent, if there is any. */
    ShardOutcomeFrames successor(@Nullable ShardOutcomeFrames sent) {
        ShardOutcomeFrames next = sent != null ? sent : new ShardOutcomeFrames(brokers);
        next.expectedBytes = usualBytes();
        return next;
    }

    int size() {
        return size;
    }

    void add(Descriptor descriptor, byte code, long value) {
        int broker = descriptor.broker;
        if (broker >= cachedSessions.length || cachedSessions[broker] != brokers.get(broker)) {
            cache(broker);
        }
        ShardOutcomes.write(
                cachedFrames[broker], code, descriptor.token, descriptor.publisher, descriptor.sequence, value);
        size++;
        holds += code == Outcomes.HELD ? 1 : 0;
    }

    boolean areAllHolds() {
        return holds == size;
    }

    /** Sends the answers, without the news of those holds, by publisher and sequence, that have ended. */
    void sendHolds(HoldCheck lasts) {
        for (ByteBuf frame : frames.values()) {
            int end = frame.writerIndex();
            int kept = Connection.HEADER_BYTES;
            for (int at = kept; at < end; at += ShardOutcomes.BYTES) {
                if (ShardOutcomes.code(frame, at) != Outcomes.HELD
                        || lasts.test(ShardOutcomes.publisher(frame, at), ShardOutcomes.sequence(frame, at))) {
                    frame.setBytes(kept, frame, at, ShardOutcomes.BYTES);
                    kept += ShardOutcomes.BYTES;
                }
            }
            frame.writerIndex(kept);
        }
        frames.values().removeIf(frame -> frame.writerIndex() == Connection.HEADER_BYTES && frame.release());
        send();
    }

    /** Sends final answers, now that all the provisional positions in them have grants. */
    void sendCommitted(Grants grants, long leaderTerm, long grantedEnd) {
        for (ByteBuf frame : frames.values()) {
            for (int at = Connection.HEADER_BYTES; at < frame.writerIndex(); at += ShardOutcomes.BYTES) {
                if (ShardOutcomes.code(frame, at) == Outcomes.ORDERED) {
                    long position = grants.resolve(ShardOutcomes.value(frame, at));
                    if (position < 0) {
                        throw new IllegalStateException("a batch was about to be acknowledged without a grant");
                    }
                    ShardOutcomes.setValue(frame, at, position);
                }
            }
            if (leaderTerm != 0) {
                ShardOutcomes.write(frame, ShardOutcomes.GRANTED, ShardOutcomes.NO_TOKEN, 0, leaderTerm, grantedEnd);
            }
        }
        send();
    }

    /** Tells the brokers to ask again, in place of answers that this generation will never see committed. */
    void sendBack() {
        for (ByteBuf frame : frames.values()) {
            for (int at = Connection.HEADER_BYTES; at < frame.writerIndex(); at += ShardOutcomes.BYTES) {
                ShardOutcomes.setCode(frame, at, ShardOutcomes.NOT_NOW);
                ShardOutcomes.setValue(frame, at, 0);
            }
        }
        send();
    }

    void send() {
        if (size > 0) {
            expectedBytes = usualBytes();
            frames.forEach((session, frame) -> session.connection().send(frame));
            frames.clear();
            Arrays.fill(cachedSessions, null);
            size = 0;
        }
    }

    private void cache(int broker) {
        if (broker >= cachedSessions.length) {
            cachedSessions = Arrays.copyOf(cachedSessions, 2 * broker + 2);
            cachedFrames = Arrays.copyOf(cachedFrames, cachedSessions.length);
        }
        Session session = brokers.get(broker);
        cachedSessions[broker] = session;
        cachedFrames[broker] = frames.computeIfAbsent(session, this::newFrame);
    }

    private int usualBytes() {
        return Math.max(LEAST_BYTES, 2 * size / Math.max(1, frames.size()) * ShardOutcomes.BYTES);
    }

    private ByteBuf newFrame(Session session) {
        return session.connection().frame(FrameType.ANSWERS, expectedBytes);
    }
}
