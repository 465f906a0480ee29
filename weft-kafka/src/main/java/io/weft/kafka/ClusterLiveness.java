package io.weft.kafka;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.weft.client.Log;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the log's end five times a second, on the control loop. Only a node that can reach the root is answered.
 *
 * <p>One that is not would go on naming itself leader, and clients believe whichever listener they ask. So it then closes
 * their connections, and new ones at once, which every client takes as the sign to ask another.
 */
public final class ClusterLiveness {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterLiveness.class);
    /** Well above an election. Ticks are counted and not time, so that a pause of this process is not taken for a cut. */
    private static final int PATIENCE_TICKS = 25;

    /** Long enough for a process that wakes from a pause to read what its sockets hold. */
    private static final int SETTLING_TICKS = 5;

    private final Loop loop;
    private final Log log;
    private final ChannelGroup clients = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private final CompletableFuture<Void> first = new CompletableFuture<>();
    private final ArrayDeque<Long> endsAtTicks = new ArrayDeque<>();
    private volatile long logEnd;
    private volatile long tickedNs;
    private volatile long wokeNs = System.nanoTime();
    private volatile long pausedNs;
    private volatile int ticksSincePause = SETTLING_TICKS;
    private volatile long settledEnd;
    private volatile boolean lost;
    private boolean asking;
    private int silentTicks;

    public ClusterLiveness(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
        tickedNs = loop.nowNs();
        loop.execute(this::tick);
    }

    /** From any thread. The log had reached this before a connection that is accepted now was made, also if that waited out a pause. */
    public long endBeforeAccept() {
        long end = logEnd; // Read first, since a pause may come at any line.
        return hasJustWoken() ? settledEnd : end;
    }

    /** From any thread. Whether what is read or accepted now may have waited out a pause of this process. */
    boolean hasJustWoken() {
        return isLate() || ticksSincePause < SETTLING_TICKS;
    }

    /** From any thread. The length of the pause that what is read now may have waited out, or 0. */
    long lastPauseNs() {
        long lateNs = loop.nowNs() - tickedNs; // Read first, since a tick may come at any line.
        return hasJustWoken() ? Math.max(lateNs, pausedNs) : 0;
    }

    /** From any thread. Whether this process has paused since a time, by {@link System#nanoTime}. */
    boolean hasPausedSince(long sinceNs) {
        return isLate() || wokeNs - sinceNs > 0;
    }

    /** From any thread. Where the log ended a second ago, not counting any pause of this process. */
    long settledEnd() {
        return settledEnd;
    }

    /** From any thread. */
    boolean isLost() {
        return lost;
    }

    /** Completes at the first answer. */
    CompletableFuture<Void> first() {
        return first;
    }

    /** From any thread. */
    void closeWhenLost(Channel client) {
        clients.add(client);
        if (lost) {
            client.close();
        }
    }

    private boolean isLate() {
        return loop.nowNs() - tickedNs > SETTLING_TICKS * Times.POLL_NS;
    }

    private void tick() {
        ticksSincePause = isLate() && first.isDone() ? 0 : Math.min(SETTLING_TICKS, ticksSincePause + 1);
        pausedNs = ticksSincePause == SETTLING_TICKS ? 0 : Math.max(pausedNs, loop.nowNs() - tickedNs);
        wokeNs = ticksSincePause == 0 ? System.nanoTime() : wokeNs;
        tickedNs = loop.nowNs();
        loop.schedule(Times.POLL_NS, this::tick);
        endsAtTicks.add(logEnd);
        if (endsAtTicks.size() > SETTLING_TICKS) {
            settledEnd = endsAtTicks.remove();
        }
        if (first.isDone() && !lost && ++silentTicks > PATIENCE_TICKS) {
            LOG.warn("The Kafka listener cannot reach its cluster, and sends its clients away: see `weft status`");
            lost = true;
            clients.close();
        }
        if (!asking) {
            asking = true;
            log.boundsAsync().whenComplete((bounds, thrown) -> {
                asking = false;
                if (thrown == null) {
                    onAnswer(bounds.end());
                }
            });
        }
    }

    private void onAnswer(long end) {
        if (lost) {
            LOG.info("The Kafka listener has reached its cluster again, and takes clients");
        }
        logEnd = end;
        lost = false;
        silentTicks = 0;
        first.complete(null);
    }
}
