package io.weft.core.consensus;

import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The followers that get each entry at once while the log is busy: those that made up the last commit. The rest get many
 * entries at a time, with the leader's ticks, which spares them most of their syncs. An entry that is late goes to all, and
 * so does one in every few ticks, and the quickest form the next quorum. This only delays messages, so it does not bear on safety.
 */
final class EagerFollowers {
    private static final int RACE_TICKS = 4;

    private final Loop loop;
    private final long raceNs;
    private final RaftInstance instance;
    /** A follower this far behind does not wait for a tick, or a snapshot might leave it behind. */
    private final int mostLagEntries;

    private final List<Identity> followers = new ArrayList<>();
    private Loop.@Nullable Timer lateness;
    private boolean toAll = true;
    private long sentNs;
    private long nextRaceNs;
    /** A moving average of the time that a commit takes. */
    private long usualNs;

    EagerFollowers(RaftContext context, RaftInstance instance) {
        this.loop = context.loop();
        this.raceNs = RACE_TICKS * context.tickNs();
        this.nextRaceNs = loop.nowNs();
        this.mostLagEntries = Math.min(128, context.snapshotEntries() / 16);
        this.instance = instance;
    }

    boolean includes(Identity follower) {
        if (toAll || followers.contains(follower)) {
            return true;
        }
        long matchIndex = instance.matchIndex(follower);
        return matchIndex == 0 || instance.lastIndex() - matchIndex >= mostLagEntries;
    }

    void onAppend() {
        if (lateness == null) {
            sentNs = loop.nowNs();
            if (sentNs - nextRaceNs >= 0) {
                nextRaceNs = sentNs + raceNs;
                toAll = true;
            }
            lateness = loop.schedule(2 * usualNs, () -> {
                toAll = true;
                instance.broadcast();
            });
        }
    }

    void onCommit(long index) {
        if (lateness != null) {
            lateness.cancel();
            lateness = null;
            // One very slow commit must not make the next ones wait long for their other followers.
            long tookNs = loop.nowNs() - sentNs;
            usualNs = usualNs == 0 ? tookNs : usualNs + (Math.min(tookNs, 3 * usualNs) - usualNs) / 8;
        }
        toAll = false;
        followers.clear();
        for (Identity seat : instance.members().seats()) {
            if (instance.matchIndex(seat) >= index) {
                followers.add(seat);
            }
        }
        if (index < instance.lastIndex()) {
            onAppend();
        }
    }
}
