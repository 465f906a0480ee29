package io.weft.protocol.publish;

/**
 * A <em>relayed</em> batch is one that a node sends for a named publisher which runs elsewhere, and which chooses the sequence itself. Any
 * number of nodes may do that for one identity at a time. It needs format 6.
 *
 * <p>No such node knows which outcomes the publisher has heard. So the batch has a negative <em>ticket</em> in place of the confirmed
 * mark, and its shard keeps the identity's latest outcomes. The node has made sure that the identity is its user's.
 *
 * <p>Two batches with other bytes may have one sequence. So a report from the shard has the ticket in place of the sequence, and says
 * {@link Outcomes#ORDERED} only of the very copy that got the position. Any other gets {@link BrokerOutcomes#ORDERED_BEFORE}.
 */
public final class RelayedBatches {
    public static final int FORMAT = 6;

    /** So many outcomes are kept. In a bucket that is short of room, it is {@link Outcomes#MOST_KEPT}. */
    public static final int KEPT_OUTCOMES = 1024;

    private RelayedBatches() {}

    /** For a batch without a condition. Only nodes have the principal 0, unless the cluster has no security. */
    public static boolean isRelayed(long principal, long confirmed) {
        return confirmed < 0 && principal == 0;
    }
}
