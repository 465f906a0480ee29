package io.weft.client.publish;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.List;

/**
 * The links at which one publisher waits for credit. It begins with one. The longer it waits, the more it asks, and it uses
 * whichever calls first. So a crowded, slow or dead broker holds nobody for long, and load goes to where there is room.
 */
final class CreditRequests {
    private static final int WAITED_PART = 4;

    private final Waiters.Waiter waiter;
    private final List<Link> links = new ArrayList<>(0);
    private long askedNs;
    private boolean hasJoined = true;
    /** Since when its looks have found no broker to ask, and none has called. */
    private long inVainSinceNs;

    CreditRequests(Waiters.Waiter waiter) {
        this.waiter = waiter;
    }

    boolean isEmpty() {
        links.removeIf(link -> !link.waiters().contains(waiter));
        return links.isEmpty();
    }

    boolean isAt(Link link) {
        return links.contains(link);
    }

    /**
     * When to ask one more broker. Each takes twice as long as the last. With none left to ask, the pause grows with the wait,
     * or a crowd's timers would fill the loop.
     */
    long nextAskNs(Latency latency) {
        long pauseNs = Backoff.pauseNs(latency.callNs(), Times.LONGEST_BACKOFF_NS, Math.max(0, links.size() - 1));
        return askedNs + Math.max(pauseNs, Math.min(Times.LONGEST_BACKOFF_NS, (askedNs - inVainSinceNs) / WAITED_PART));
    }

    void onAsked(long nowNs) {
        askedNs = nowNs;
        inVainSinceNs = hasJoined ? nowNs : inVainSinceNs;
        hasJoined = false;
    }

    void join(Link link, boolean hasBacklog, int waitingBytes) {
        link.addWaiter(waiter, hasBacklog, waitingBytes);
        hasJoined = true;
        if (!links.contains(link)) {
            links.add(link);
        }
    }

    void leaveAll() {
        if (!links.isEmpty()) {
            links.forEach(link -> link.removeWaiter(waiter));
            links.clear();
        }
    }
}
