package io.weft.core.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The leader's watch on what the voters store. Echoes wait for no disk, so one that hangs or is full shows only here. */
final class StalledVoters {
    private static final long PATIENCE_NS = 5_000_000_000L;

    /** A follower may get an entry only with the next tick, however long that is. */
    private static final int LEAST_TICKS = 2 * RaftContext.TIMEOUT_TICKS;

    /** An index that the leader had at some time, and that a voter has yet to be seen with. */
    private record Due(long index, long sinceNs) {}

    private final RaftContext context;
    private final RaftInstance instance;
    private final Map<Integer, Due> dues = new HashMap<>();
    private long ownIndex;
    private boolean syncing;

    StalledVoters(RaftContext context, RaftInstance instance) {
        this.context = context;
        this.instance = instance;
    }

    /** The nodes that lack an entry which the leader had at a call some seconds ago. It may need them to commit. */
    List<Integer> find() {
        if (!syncing) {
            syncing = true;
            long index = instance.lastIndex();
            context.store().whenSynced(() -> {
                syncing = false;
                ownIndex = index;
            });
        }
        List<Integer> voters = instance.members().voters();
        dues.keySet().retainAll(voters);
        return voters.stream().filter(this::isStalled).toList();
    }

    private boolean isStalled(int node) {
        long nowNs = context.loop().nowNs();
        Due due = dues.get(node);
        if (due == null || storedBy(node) >= due.index) {
            dues.put(node, new Due(instance.lastIndex(), nowNs));
            return false;
        }
        return nowNs - due.sinceNs > Math.max(PATIENCE_NS, LEAST_TICKS * context.tickNs());
    }

    private long storedBy(int node) {
        Identity seat = instance.members().seatOf(node);
        return seat == null ? 0 : seat.equals(instance.self()) ? ownIndex : instance.matchIndex(seat);
    }
}
