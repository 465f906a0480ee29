package io.weft.core.consensus;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.weft.core.consensus.Change.Base;

/**
 * When one instance of the library takes snapshots: by itself at each multiple of a period, and here when large entries
 * add up sooner or the log's file has to be replaced.
 *
 * <p>The library keeps a tenth of a period behind its snapshots, even if that moves the head of its log back over entries
 * that it no longer has. So the head is never let past the point that its next snapshot will keep.
 */
final class Snapshots {
    /** A snapshot comes early once the entries since the last take this much for each entry of a period. */
    static final long BYTES_AN_ENTRY = 8192;

    private final Applier applier;
    private final LogStore store;
    private final int period;
    private final long mostBytes;
    private long bytes;

    /** Voters' periods differ, so that they seldom write an image together. */
    Snapshots(RaftContext context, int node, long base) {
        this.store = context.store();
        this.applier = context.applier();
        this.mostBytes = context.snapshotEntries() * BYTES_AN_ENTRY;
        int tried = context.snapshotEntries() + node % 8 * (context.snapshotEntries() / 32);
        // The state machine may be ahead of a log that is being replayed, and cannot be saved as it once was.
        while (lastDroppable(base, tried) < Math.max(base, applier.applied())) {
            tried++;
        }
        this.period = tried;
    }

    private static long lastDroppable(long index, int period) {
        return (index / period + 1) * period - RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(period);
    }

    int period() {
        return period;
    }

    void onApply(int entryBytes) {
        bytes += entryBytes;
    }

    void onTaken() {
        bytes = 0;
    }

    /** Returns whether it took one. A quarter of the bytes stay, for followers that are a little behind. */
    boolean takeIfLarge(RaftState state) {
        RaftLog log = state.log();
        long index = state.lastApplied();
        if ((bytes < mostBytes && !store.needsImage()) || index <= log.snapshotIndex() || index < applier.applied()) {
            return false;
        }
        long dropped = index;
        for (long kept = 0; log.containsLogEntry(dropped); dropped--) {
            if (kept >= mostBytes / 4 && dropped <= lastDroppable(index, period)) {
                break;
            }
            kept += RaftModels.entry(log.getLogEntry(dropped)).weight();
        }
        RaftGroupMembersState named = state.committedGroupMembers();
        Members members = RaftModels.members(named.getMembers(), named.getVotingMembers());
        Base base = new Base(index, log.getLogEntry(index).getTerm(), named.getLogIndex(), members);
        log.setSnapshot(RaftModels.snapshot(base, applier.save(index)), dropped);
        return true;
    }
}
