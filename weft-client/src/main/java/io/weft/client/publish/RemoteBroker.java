package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What a loop's links to one broker share: its health, its window, and a connection that carries only pings. A link's own ping waits
 * behind its batches, so on a full link only that connection can show that the broker is there.
 */
final class RemoteBroker implements Receiver {
    private static final long WEIGHT_KEPT_NS = Times.LONG_IDLE_NS / 20;

    final BrokerHealth health;
    final UploadWindow window;
    /** When anything last came from it, on any connection. */
    long heardNs = Long.MIN_VALUE;

    /** What part of the batches it wants as a preferred broker. */
    int weight;

    /** When it was last pinged only to learn its delay or its weight. */
    private long askedNs = Long.MIN_VALUE;

    /** If it was left for its silence, when that began. */
    long silentSinceNs = DeadlineTimer.NEVER;

    private final Loop loop;
    private final Latency latency;
    private final Endpoint endpoint;
    private final DeadlineTimer idle;
    private @Nullable Connection probe;
    private long probedNs = Long.MIN_VALUE;
    private int unansweredProbes;

    RemoteBroker(
            Loop loop, Timers timers, Latency latency, Endpoint endpoint, BrokerHealth health, UploadWindow window) {
        this.loop = loop;
        this.latency = latency;
        this.endpoint = endpoint;
        this.health = health;
        this.window = window;
        this.idle = new DeadlineTimer(timers, this::closeProbe);
    }

    /**
     * Whether to ping it for its delay, which the caller then does. One that is suspect gets few batches, and so more pings. A probe's
     * connection can be held up like any other, so pings do not wait for each other while it is being probed in vain.
     */
    boolean mayAskDelay(long nowNs) {
        long delayNs = health.delayNs(nowNs);
        boolean isProbedInVain = unansweredProbes > 1 && probedNs > nowNs - latency.silenceNs(nowNs);
        return (isProbedInVain || askedNs < nowNs - delayNs)
                && mayAsk(health.isSuspect(nowNs) ? latency.pingNs() : latency.firstPingNs() + delayNs, nowNs);
    }

    boolean mayAskWeight(long nowNs) {
        return mayAsk(WEIGHT_KEPT_NS, nowNs);
    }

    private boolean mayAsk(long afterNs, long nowNs) {
        boolean isDue = Math.max(askedNs, heardNs) < nowNs - afterNs;
        askedNs = isDue ? nowNs : askedNs;
        return isDue;
    }

    void onHeard(long nowNs) {
        heardNs = nowNs;
        if (silentSinceNs != DeadlineTimer.NEVER) {
            latency.onFalseAlarm(health, nowNs - silentSinceNs, nowNs);
            silentSinceNs = DeadlineTimer.NEVER;
        }
    }

    void probe(long nowNs) {
        if (probedNs <= nowNs - latency.pingNs() / 2) {
            probedNs = nowNs;
            unansweredProbes++;
            probe = probe == null ? loop.connect(endpoint, this) : probe;
            probe.send(probe.frame(FrameType.BATCHES, 0));
            idle.ringBy(nowNs + Times.LONG_IDLE_NS);
        }
    }

    void close() {
        idle.cancel();
        if (probe != null) {
            probe.close();
            probe = null;
        }
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        unansweredProbes = 0;
        onHeard(loop.nowNs());
    }

    @Override
    public void onClose(Failure cause) {
        close();
    }

    private void closeProbe() {
        if (loop.nowNs() >= probedNs + Times.LONG_IDLE_NS || heardNs < probedNs - Times.LONG_IDLE_NS / 2) {
            close();
        } else {
            idle.ringBy(probedNs + Times.LONG_IDLE_NS);
        }
    }
}
