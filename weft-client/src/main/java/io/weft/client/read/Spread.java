package io.weft.client.read;

import io.weft.protocol.batch.Batches;

/**
 * Chooses a reader's place in the ranking of a stripe's servers. If all readers took the first, a stripe would be pulled
 * only once, but at the tail of a slow log one server would work at a time while the rest stood idle.
 *
 * <p>So a reader spreads over a part of its ring: the share of the messages that it wants, and less in proportion once
 * stripes pass faster than {@link #SLOW_STRIPE_NS}. A server then takes in no more than one of its readers does, and
 * works off a stripe in about that time.
 */
final class Spread {
    private static final double SLOW_STRIPE_NS = 100e6;
    private static final double LONGEST_NS = 100 * SLOW_STRIPE_NS;
    private static final double WEIGHT = 1.0 / 8;

    private final double luck;
    private double share;
    private double stripeNs = SLOW_STRIPE_NS;
    private long lastStripeNs;
    private long messages;
    private long positions;

    /** {@code luck} is a random number from 0 up to 1, and {@code share} a first guess. */
    Spread(double luck, double share, long nowNs) {
        this.luck = luck;
        this.share = share;
        this.lastStripeNs = nowNs;
    }

    int place(int servers) {
        return (int) (luck * servers * share * Math.min(1, stripeNs / SLOW_STRIPE_NS));
    }

    void onChunk(Chunk chunk) {
        positions += chunk.endPosition() - chunk.firstPosition();
        for (int batch = 0; batch < chunk.batches(); batch++) {
            messages += Batches.messages(chunk.buffer(batch), chunk.index(batch));
        }
    }

    void onStripeDone(long nowNs) {
        share += WEIGHT * (Math.min(1, (double) messages / positions) - share);
        stripeNs += WEIGHT * (Math.min(LONGEST_NS, nowNs - lastStripeNs) - stripeNs);
        lastStripeNs = nowNs;
        messages = 0;
        positions = 0;
    }
}
