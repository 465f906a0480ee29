package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Tells a leader that its entries do not get to a majority although its beats do, as when its links lose large packets. It then commits nothing, and
 * cannot hand over either. A follower that only waits for its disk is told apart, since that one misses no beat and refuses no entry.
 */
final class UndeliveredEntries {
    private final RaftInstance instance;
    private final Map<Integer, Long> lostAtTick = new HashMap<>();
    private long ticks;
    private long commitIndex;
    private long stalledTicks;

    UndeliveredEntries(RaftInstance instance) {
        this.instance = instance;
    }

    /** A follower has shown that something which it was sent has not arrived. */
    void onLoss(Identity follower) {
        lostAtTick.put(follower.node(), ticks);
    }

    /** Call it in each tick. True only if the other voters that still echo are a majority, and so can elect one of themselves. */
    boolean stopCommits(ToLongFunction<Identity> silentTicks, int starvedTicks) {
        ticks++;
        boolean isStalled = instance.commitIndex() == commitIndex && instance.lastIndex() > commitIndex;
        stalledTicks = isStalled ? stalledTicks + 1 : 0;
        commitIndex = instance.commitIndex();
        // This outlasts the replacement of a silent connection.
        int recentTicks = 3 * (TIMEOUT_TICKS + starvedTicks);
        if (stalledTicks < 2 * recentTicks) {
            return false;
        }
        List<Identity> followers = instance.members().seats().stream()
                .filter(voter -> !voter.equals(instance.self()) && silentTicks.applyAsLong(voter) < recentTicks)
                .toList();
        long supplied = followers.stream()
                .filter(follower -> !hasLostSince(follower, ticks - recentTicks))
                .count();
        int majority = instance.members().majority();
        return followers.size() >= majority && 1 + supplied < majority;
    }

    private boolean hasLostSince(Identity follower, long tick) {
        return lostAtTick.getOrDefault(follower.node(), 0L) > tick;
    }
}
