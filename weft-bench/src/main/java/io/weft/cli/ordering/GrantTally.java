package io.weft.cli.ordering;

import it.unimi.dsi.fastutil.HashCommon;
import org.HdrHistogram.Histogram;

/**
 * What synthetic brokers saw.
 *
 * <p>That the grants cover the positions from 0 exactly once is checked without keeping them. Each adds a hash of its end
 * and takes away a hash of its start. If they tile the log then all but the last term cancel, and otherwise they do so
 * only by a chance of one in 2^64.
 */
final class GrantTally {
    /** From when a batch fell due to its final answer, for the batches that were answered while measuring. */
    final Histogram grantUs = new Histogram(60_000_000, 2);

    long batches;
    long held;
    long repeats;
    long lost;
    long sentBack;
    long violations;
    private long messages;
    private long tiling;

    void onGrant(long position, int count) {
        messages += count;
        tiling += hash(position + count) - hash(position);
    }

    void add(GrantTally other) {
        grantUs.add(other.grantUs);
        batches += other.batches;
        held += other.held;
        repeats += other.repeats;
        lost += other.lost;
        sentBack += other.sentBack;
        violations += other.violations;
        messages += other.messages;
        tiling += other.tiling;
    }

    /** The violations of all brokers together, once every batch has its outcome. */
    long totalViolations() {
        return violations + (tiling == hash(messages) - hash(0) ? 0 : 1);
    }

    private static long hash(long position) {
        return HashCommon.murmurHash3(position + 1);
    }
}
