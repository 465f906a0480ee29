package io.weft.client.read;

import io.weft.protocol.group.PresenceMessages.Presence;
import io.weft.protocol.time.Times;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds out for how long a member's application has done nothing. The application's thread only sets flags, and each heartbeat
 * looks at them on the loop. So the time is exact to one heartbeat, and a poll reads no clock for it.
 */
public final class PollWatch {
    private final MemberOptions options;
    private final AtomicBoolean worked = new AtomicBoolean(true);
    private volatile boolean waiting;
    private long workedNs;
    private long said;

    public PollWatch(MemberOptions options) {
        this.options = options;
    }

    /** The application has polled, been shown a message, or committed further work. */
    public void onWork() {
        worked.setOpaque(true);
    }

    /** See {@link Inbox#await}. A poll that waits for messages counts for as long as it does. */
    public boolean await(Inbox inbox, long timeoutNs, boolean held) {
        setWaiting(true);
        boolean goOn = inbox.await(timeoutNs, held);
        setWaiting(false);
        return goOn;
    }

    void setWaiting(boolean inPoll) {
        onWork();
        waiting = inPoll;
    }

    Presence presence(long nowNs) {
        long idleNs = Math.max(ownIdleNs(nowNs), options.clientIdleNs().getAsLong());
        return new Presence(
                ++said,
                options.name(),
                options.host(),
                TimeUnit.NANOSECONDS.toMillis(idleNs),
                idleNs > options.pollTimeoutNs());
    }

    /** An event loop polls only when it is woken, so it must be woken also while there are no messages. */
    boolean needsNudge(long nowNs) {
        return ownIdleNs(nowNs) > Math.min(Times.HOUSEKEEPING_NS, options.pollTimeoutNs() / 4);
    }

    private long ownIdleNs(long nowNs) {
        if (waiting || worked.getAndSet(false)) {
            workedNs = nowNs;
        }
        return nowNs - workedNs;
    }
}
