package io.weft.core.root;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the leader's root loop has room for the shards. There a descriptor is ordered with two hops fewer, and
 * a broker sends all shards one frame. It is no part of the replicated state.
 */
final class GatherPolicy {
    /** About what an ordered batch takes of a slice. */
    private static final int BATCH_BYTES = 24;

    /** An operator who asks for more shards than a cluster gets by default wants more threads. */
    private static final int MOST_SHARDS = 4;

    /** Beyond this the leader would spend its time on the brokers' sockets. */
    private static final int MOST_MEMBERS = 20;

    private static final int PERIODS_AFTER_LOAD = 30;

    /** Only gathering them again shows whether the shards fit the leader's memory. */
    private static final int PERIODS_AFTER_SHORTAGE = 3_600;

    private final long mostBytes;
    private final List<MemoryShare> shares;
    private long countedBytes;
    private long lastBytes;
    private int spreadPeriodsLeft;

    /** {@code sliceBytes} is the count from which {@link #endPeriod} goes on. */
    GatherPolicy(int mostBatches, MemoryBudget memory, long sliceBytes) {
        this.mostBytes = (long) mostBatches * BATCH_BYTES;
        this.shares = Stream.of(MemoryUse.PUBLISHERS, MemoryUse.HOLDS, MemoryUse.GROUPS)
                .map(memory::share)
                .toList();
        this.countedBytes = sliceBytes;
    }

    /** Load counts once it has lasted two periods. Shards that it has spread stay so until it is down to half. */
    void endPeriod(long sliceBytes) {
        long bytes = sliceBytes - countedBytes;
        countedBytes = sliceBytes;
        boolean heavy = Math.min(lastBytes, bytes) > (spreadPeriodsLeft > 0 ? mostBytes / 2 : mostBytes);
        lastBytes = bytes;
        spreadPeriodsLeft = Math.max(spreadPeriodsLeft - 1, heavy ? PERIODS_AFTER_LOAD : 0);
        if (shares.stream().anyMatch(share -> share.usedBytes() > share.limitBytes() / 4 * 3)) {
            spreadPeriodsLeft = PERIODS_AFTER_SHORTAGE;
        }
    }

    /** The node on whose root loop the shards belong, or null if they are to be spread.
     * They are while a node is listed as slow, since it may have been their work that made it so. */
    @Nullable
    Member host(ClusterView view, int leader, int shards) {
        Member member = view.members().get(leader);
        boolean hasRoom = mostBytes > 0
                && spreadPeriodsLeft == 0
                && shards <= MOST_SHARDS
                && SlowNodes.in(view).nodes().isEmpty()
                && view.members().size() <= MOST_MEMBERS;
        return hasRoom && SlowNodes.shardTakers(view).contains(member) ? member : null;
    }
}
