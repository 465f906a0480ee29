package io.weft.client.publish;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds out whether a slow upload is due to the way to its broker, or to the client's own link, where a copy would slow it
 * further. It times a padded ping to other brokers while the upload goes on. A link that they share cannot carry a part of
 * the upload's bytes in less than that part of its time.
 *
 * <p>A loop has one round at a time, and waits many times as long as that took before the next.
 */
final class BandwidthProbe {
    /** How many other brokers a round tries. */
    static final int BROKERS = 2;

    /** A ping carries one byte in so many. */
    static final int PART = 32;

    /** Another way must be twice as quick. */
    private static final int PATIENCE = 2 * PART;

    private static final long LEAST_PAUSE_NS = 250_000_000L;
    private static final long MOST_PAUSE_NS = 60_000_000_000L;
    private static final long UNANSWERED = Long.MAX_VALUE / PATIENCE;

    private final Loop loop;
    private final DeadlineTimer timeout;
    private final List<Ping> pings = new ArrayList<>();
    private long startNs = Long.MIN_VALUE;
    private long nextNs = Long.MIN_VALUE;
    private int paddingBytes;
    private long quickestNs = UNANSWERED;

    BandwidthProbe(Loop loop, Timers timers) {
        this.loop = loop;
        this.timeout = new DeadlineTimer(timers, this::close);
    }

    /** When the last round began. */
    long startNs() {
        return startNs;
    }

    /** Whether another broker could have taken these bytes twice by now. If that is not known, it begins to find out. */
    boolean isQuickerElsewhere(long sentNs, int bytes, Supplier<List<Endpoint>> others, long nowNs) {
        if (startNs >= sentNs && paddingBytes >= bytes / PART) {
            return nowNs - sentNs > PATIENCE * quickestNs;
        }
        if (nowNs >= nextNs) {
            close();
            startNs = nowNs;
            nextNs = nowNs + Times.REQUEST_NS;
            paddingBytes = bytes / PART;
            quickestNs = UNANSWERED;
            others.get().forEach(other -> pings.add(new Ping(other)));
            timeout.ringBy(nextNs);
        }
        return false;
    }

    void close() {
        timeout.cancel();
        pings.forEach(ping -> ping.connection.close());
        pings.clear();
    }

    /** An empty ping goes first, so that connecting is not timed. */
    private final class Ping implements Receiver {
        private final Connection connection;
        private long paddedNs = DeadlineTimer.NEVER;

        Ping(Endpoint broker) {
            connection = loop.connect(broker, this);
            connection.send(connection.frame(FrameType.BATCHES, 0));
        }

        @Override
        public void onFrame(FrameType type, ByteBuf body) {
            long nowNs = loop.nowNs();
            require(type == FrameType.OUTCOMES && body.readableBytes() == BrokerOutcomes.HEADER_BYTES, "bad pong");
            if (BrokerOutcomes.residenceUs(body) != BrokerOutcomes.PONG) {
                return;
            }
            if (paddedNs == DeadlineTimer.NEVER) {
                paddedNs = nowNs;
                nextNs = startNs + MOST_PAUSE_NS;
                ByteBuf frame = connection.frame(FrameType.BATCHES, 1 + paddingBytes);
                Submissions.writePadding(frame, paddingBytes, loop.random());
                connection.send(frame);
            } else {
                quickestNs = nowNs - paddedNs;
                nextNs = startNs + Math.max(LEAST_PAUSE_NS, Math.min(PATIENCE * quickestNs, MOST_PAUSE_NS));
                close();
            }
        }

        @Override
        public void onClose(Failure cause) {}
    }
}
