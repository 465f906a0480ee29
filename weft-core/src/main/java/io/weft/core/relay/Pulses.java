package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import java.util.function.BooleanSupplier;

/**
 * Lets one loop's frames show their readers that it is well. An echo wakes both ends and a {@link FeedMessages.Pulse} neither, since it
 * leaves with a frame. That shows the delay on the way. A delay before the frame was made would not show, so the loop
 * times its own timers, and sends no pulse for a while after a late one.
 */
final class Pulses {
    private static final int RELEASE = 6;

    private static final long MARGIN_NS = FeedMessages.HEARTBEAT_NS / 20;

    /** With the timer that ends it, a reader gets one in each heartbeat or so. */
    private static final long LEAST_PAUSE_NS = FeedMessages.HEARTBEAT_NS * 3 / 4;

    /** A loop that is stopped most of the time has few timers in a row on time. */
    private static final int PUNCTUAL_TIMERS = 4;

    private final Loop loop;
    private final BooleanSupplier hasGoodLink;
    private int punctual;
    private long round;
    private long roundNs;
    private boolean timing;

    Pulses(Loop loop, BooleanSupplier hasGoodLink) {
        this.loop = loop;
        this.roundNs = loop.nowNs();
        this.hasGoodLink = hasGoodLink;
    }

    /** Call it just before a frame, with what it last returned for that session. */
    long precede(Session session, long lastRound) {
        if (!timing) {
            time();
        }
        if (lastRound != round && session.connection().peerRelease() >= RELEASE && punctual == PUNCTUAL_TIMERS) {
            session.tell(new FeedMessages.Pulse(loop.nowNs()));
        }
        return round;
    }

    /** The moments are random, or a fault with a period could hide. */
    private void time() {
        timing = true;
        long pauseNs = Backoff.jitterNs(FeedMessages.HEARTBEAT_NS / 2, loop.random());
        long dueNs = loop.nowNs() + pauseNs;
        loop.schedule(pauseNs, () -> {
            timing = false;
            boolean isWell = loop.nowNs() - dueNs <= MARGIN_NS && hasGoodLink.getAsBoolean();
            punctual = isWell ? Math.min(PUNCTUAL_TIMERS, punctual + 1) : 0;
            if (loop.nowNs() - roundNs >= LEAST_PAUSE_NS) {
                roundNs = loop.nowNs();
                round++;
            }
        });
    }
}
