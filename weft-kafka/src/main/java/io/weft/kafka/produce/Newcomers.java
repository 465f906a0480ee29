package io.weft.kafka.produce;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The first records that the youngest connections brought to a partition, which expose a request that the network held up.
 *
 * <p>A client with one request in flight leaves its connection before it makes the next. So only a connection that was made
 * after another's last answer can have taken over from it. Many producers share a host and a client id, so that alone proves
 * nothing. It must also have begun with the same record, timestamp included. Times are {@link System#nanoTime}.
 */
final class Newcomers {
    /** The oldest connection goes for a younger one. */
    private static final int MAX_CONNECTIONS = 16;

    private final List<First> firsts = new ArrayList<>(1);

    private record First(long connectedNs, long timestampMs, long digest) {}

    /**
     * Returns false if the batch's sender has sent it again on another connection, and otherwise notes it.
     *
     * @param firstDigest gives the {@link Digest} of its first record
     */
    boolean admit(Append append, LongSupplier firstDigest) {
        long connectedNs = append.origin.connectedNs;
        long timestampMs = append.batch.baseTimestamp();
        boolean known = false;
        for (First first : firsts) {
            known |= first.connectedNs == connectedNs;
            if (first.connectedNs - append.answeredNs > 0
                    && timestampMs == first.timestampMs
                    && firstDigest.getAsLong() == first.digest) {
                return false;
            }
        }
        if (!known && (firsts.size() < MAX_CONNECTIONS || connectedNs - firsts.get(0).connectedNs > 0)) {
            firsts.add(new First(connectedNs, timestampMs, firstDigest.getAsLong()));
            firsts.sort(Comparator.comparingLong(first -> first.connectedNs - connectedNs));
            if (firsts.size() > MAX_CONNECTIONS) {
                firsts.remove(0);
            }
        }
        return true;
    }
}
