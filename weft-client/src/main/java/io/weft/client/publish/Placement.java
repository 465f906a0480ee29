package io.weft.client.publish;

import io.weft.protocol.front.Buckets;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for each of one publisher's batches. Nothing but speed depends on it.
 *
 * <p>Buckets are laid evenly along the list of brokers, and a publisher starts somewhere among the {@link #NEIGHBOURS}
 * that follow its bucket. So a shard, which owns a range of buckets, hears from its share of the brokers and that many
 * more, and every broker gets the same share of publishers. A publisher takes its first few brokers in turn, with one more
 * for each that is down or very slow, and more as its unanswered batches grow. A broker whose outcomes come later than
 * usual gives its turn to the least late, so that load follows speed.
 *
 * <p>A batch that overtakes an earlier one is held, which costs about as much again as a small batch itself. So on a
 * crowded link, a publisher with batches on their way stays for a run of {@link #RUN_BYTES} before it takes the next.
 */
final class Placement {
    private static final int NEIGHBOURS = 8;
    private static final int MAX_STAND_INS = 16;
    private static final int BYTES_FOR_A_BROKER = 1 << 20;
    private static final int BATCHES_FOR_A_BROKER = 256;
    private static final int RUN_BYTES = 64 << 10;

    private final Links links;
    private final int leastSpread;
    private int turn;
    private @Nullable Link current;
    private long runBytes;

    Placement(Links links, int leastSpread) {
        this.links = links;
        this.leastSpread = leastSpread;
    }

    long touch() {
        return turn;
    }

    /** Connects to a publisher's first few brokers. */
    void connect(long publisher, long nowNs) {
        int brokers = links.count();
        for (int rank = 0; rank < Math.min(brokers, leastSpread); rank++) {
            links.want(brokerAt(publisher, rank, brokers), nowNs);
        }
    }

    /** A link that is up: a free and quick one if possible, else the one to wait for. Null if none is up. */
    @Nullable
    Link choose(long publisher, Window window, @Nullable Link avoid, long nowNs) {
        runBytes += window.bytes() / Math.max(1, window.size());
        boolean mayStay = avoid == null && window.size() > 1 && runBytes < RUN_BYTES;
        if (!mayStay || current == null || !current.isCrowded() || !current.isFree() || current.isSlow(nowNs)) {
            current = next(publisher, window, avoid, nowNs);
            runBytes = 0;
        }
        return current;
    }

    private @Nullable Link next(long publisher, Window window, @Nullable Link avoid, long nowNs) {
        int brokers = links.count();
        long needed = window.bytes() / BYTES_FOR_A_BROKER + window.size() / BATCHES_FOR_A_BROKER;
        int spread = (int) Math.min(brokers, leastSpread + needed);
        int limit = Math.min(brokers, spread + MAX_STAND_INS);
        turn = turn + 1 >= spread ? 0 : turn + 1;
        Link best = null;
        long bestCost = Long.MAX_VALUE;
        for (int i = 0, tries = spread; i < tries && bestCost > 0; i++) {
            int rank = i < spread ? (turn + i) % spread : i;
            Link link = links.want(brokerAt(publisher, rank, brokers), nowNs);
            boolean poor = link == avoid || link.isSlow(nowNs);
            if ((poor || link.isDown()) && tries < limit) {
                tries++;
            }
            long cost = link.weighLateness()
                    + (link.isFree() ? 0 : (1L + link.waiters().size()) << 36)
                    + (link == avoid ? 1L << 62 : link.isStuck(nowNs) ? 1L << 61 : poor ? 1L << 60 : 0);
            if (link.isUp() && cost < bestCost) {
                best = link;
                bestCost = cost;
            }
        }
        return best;
    }

    /** The index of a publisher's broker of some rank. Ranks below the number of brokers give each broker once. */
    static int brokerAt(long publisher, int rank, int brokers) {
        int neighbours = Math.min(NEIGHBOURS, brokers);
        int first = Buckets.ofPublisher(publisher) * brokers / Buckets.COUNT;
        int offset = (int) (publisher * 0x9E3779B97F4A7C15L >>> 40);
        return (first + (rank < neighbours ? (offset + rank) % neighbours : rank)) % brokers;
    }
}
