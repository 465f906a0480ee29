package io.weft.protocol.segment;

import io.weft.protocol.net.Connection;
import io.weft.protocol.segment.Fetcher.Fetch;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** One request to one replica. Once it is overtaken, another replica has been asked in its place. */
final class Attempt {
    /** Late answers that nobody wants any more are worth a new connection from this size on. */
    private static final int WASTED_BYTES = 1 << 20;

    final Fetch fetch;
    final int length;
    final long sentNs;
    /** How much of its wait is explained by all that this reader had asked for. */
    final long queuedNs;

    boolean overtaken;

    Attempt(Fetch fetch, int length, long sentNs, long queuedNs) {
        this.queuedNs = queuedNs;
        this.fetch = fetch;
        this.length = length;
        this.sentNs = sentNs;
    }

    /**
     * Whether to close a connection, which is the only way to cancel its attempts. Those that a replica has long held back would spend
     * a quota that is short, however small they are.
     */
    static boolean areWasted(Collection<Attempt> open, boolean late, Connection connection, long nowNs) {
        boolean held = connection.isKeptWaiting()
                && open.stream().anyMatch(attempt -> nowNs - attempt.sentNs > Connection.WAITING_NS);
        return (held
                        || (late
                                && open.stream()
                                                .mapToLong(attempt -> attempt.length)
                                                .sum()
                                        >= WASTED_BYTES))
                && open.stream().allMatch(attempt -> attempt.fetch.isOver());
    }

    /** Those that were sent before a time. While a replica says to wait, those that it paces are not late: asking another would spend two budgets. */
    static List<Attempt> overdue(Map<Integer, Attempt> byId, boolean keptWaiting, long beforeNs) {
        return byId.entrySet().stream()
                .takeWhile(each -> each.getValue().sentNs - beforeNs < 0)
                .filter(each -> !keptWaiting || (each.getKey() & FetchMessages.OF_REPAIR) == FetchMessages.UNPACED)
                .map(Map.Entry::getValue)
                .toList();
    }

    void moveOn() {
        if (!overtaken) {
            overtaken = true;
            fetch.tryNext();
        }
    }
}
