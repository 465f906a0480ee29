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
 * nothing. It must also have begun with the same record, or else come from the same sender after a timeout, with a record
 * that is no older. Times are {@link System#nanoTime}.
 */
final class Newcomers {
    /** The oldest connection goes for a younger one. */
    private static final int MAX_CONNECTIONS = 16;

    private static final long LEAST_TIMEOUT_NS = 500_000_000;

    private final List<First> firsts = new ArrayList<>(1);

    private record First(long connectedNs, int sender, long timestampMs, long digest) {}

    /**
     * Returns false if the batch's sender may have given it up and gone on, and otherwise notes it.
     *
     * @param firstDigest gives the {@link Digest} of its first record
     */
    boolean admit(Append append, LongSupplier firstDigest) {
        long connectedNs = append.origin.connectedNs;
        long timestampMs = append.batch.baseTimestamp();
        boolean known = false;
        for (First first : firsts) {
            long silenceNs = first.connectedNs - append.answeredNs;
            known |= first.connectedNs == connectedNs;
            if (silenceNs > 0) {
                boolean wentOn = first.sender == append.sender
                        && silenceNs > LEAST_TIMEOUT_NS
                        && timestampMs >= 0
                        && timestampMs <= first.timestampMs;
                if (wentOn || (timestampMs == first.timestampMs && firstDigest.getAsLong() == first.digest)) {
                    return false;
                }
            }
        }
        if (!known && (firsts.size() < MAX_CONNECTIONS || connectedNs - firsts.get(0).connectedNs > 0)) {
            firsts.add(new First(connectedNs, append.sender, timestampMs, firstDigest.getAsLong()));
            firsts.sort(Comparator.comparingLong(first -> first.connectedNs - connectedNs));
            if (firsts.size() > MAX_CONNECTIONS) {
                firsts.remove(0);
            }
        }
        return true;
    }
}
