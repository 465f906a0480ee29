package io.weft.kafka.produce;

import io.weft.kafka.common.Budget;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The first records that connections brought to a partition, which expose a request that the network held up.
 *
 * <p>A client with one request in flight leaves its connection before it makes the next. So only a connection that was made
 * after another's last answer can have taken over from it. Many producers share a host and a client id, so that alone proves
 * nothing. It must also have begun with the same record, timestamp included. Times are {@link System#nanoTime}.
 */
final class LateRequestFilter {
    /** This many are always kept. More take room from the budget, and without room the oldest goes for a younger one. */
    private static final int OWN_CONNECTIONS = 16;

    private static final int CONNECTION_BYTES = 96;

    /** A connection that has not been answered for this long has been closed. */
    private static final long KEEP_NS = TimeUnit.MINUTES.toNanos(11);

    private final Budget budget;
    /** By when their connections were made. */
    private final NavigableMap<Long, First> firsts = new TreeMap<>((one, other) -> Long.signum(one - other));

    private record First(long timestampMs, long digest) {}

    LateRequestFilter(Budget budget) {
        this.budget = budget;
    }

    /**
     * Returns false if the batch's sender has sent it again on another connection, and otherwise notes it.
     *
     * @param firstDigest gives the {@link RecordDigest} of its first record
     */
    boolean admit(Append append, LongSupplier firstDigest) {
        long connectedNs = append.origin.connectedNs;
        long timestampMs = append.batch.baseTimestamp();
        Collection<First> younger = firsts.tailMap(append.answeredNs, false).values();
        if (!younger.isEmpty()
                && younger.stream().anyMatch(first -> first.timestampMs == timestampMs)
                && younger.contains(new First(timestampMs, firstDigest.getAsLong()))) {
            return false;
        } else if (!firsts.containsKey(connectedNs) && !isTooOld(connectedNs)) {
            firsts.put(connectedNs, new First(timestampMs, firstDigest.getAsLong()));
            budget.take(firsts.size() > OWN_CONNECTIONS ? CONNECTION_BYTES : 0);
            while (isTooOld(firsts.firstKey()) && firsts.size() > OWN_CONNECTIONS) {
                dropOldest();
            }
        }
        return true;
    }

    void close() {
        while (!firsts.isEmpty()) {
            dropOldest();
        }
    }

    /** Whether a connection would be the next to go. */
    private boolean isTooOld(long connectedNs) {
        return firsts.size() >= OWN_CONNECTIONS
                && (firsts.lastKey() - connectedNs > KEEP_NS
                        || (budget.freeBytes() < CONNECTION_BYTES && connectedNs - firsts.firstKey() <= 0));
    }

    private void dropOldest() {
        budget.giveBack(firsts.size() > OWN_CONNECTIONS ? CONNECTION_BYTES : 0);
        firsts.pollFirstEntry();
    }
}
