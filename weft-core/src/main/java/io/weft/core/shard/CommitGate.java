package io.weft.core.shard;

import io.weft.core.catalog.CommitCopies.AskDurable;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.view.Shortage;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Says whether a transaction may be committed now. A commit is an acknowledgement, and its batches may have been stored long before. So it
 * waits while a publish would: for room for its slice, and for enough copies of its batches.
 *
 * <p>An open segment has all its copies, since the loss of one closes it. About the others the root's leader is asked.
 */
final class CommitGate {
    private final Cluster cluster;
    private final Slices slices;
    private final OpenSegments segments;

    /** Those that the leader has vouched for in this very turn. */
    private LongSet durable = LongSet.of();

    private boolean stopped;

    CommitGate(Cluster cluster, Slices slices, OpenSegments segments) {
        this.cluster = cluster;
        this.slices = slices;
        this.segments = segments;
    }

    void stop() {
        stopped = true;
    }

    /** If not, it refuses the request for now, or later has it judged {@code again} from its start. */
    boolean admits(Transactor transactor, Reply<?> reply, Runnable again) {
        transactor.commitAskedNs = cluster.loop().nowNs();
        long[] doubtful = transactor
                .staged
                .segments()
                .longStream()
                .filter(segment -> !segments.isOpen(segment))
                .toArray();
        if (!transactor.isSettled()) {
            reply.fail(Transactions.UNSETTLED);
        } else if (slices.isShortOfSpace()) {
            reply.fail(Shortage.REFUSAL);
        } else if (!cluster.view().hasFormat(7) || durable.containsAll(new LongOpenHashSet(doubtful))) {
            return true;
        } else {
            cluster.askRoot(
                    new AskDurable(doubtful),
                    found -> onAnswer(found.ofAll(), doubtful, reply, again),
                    failure -> reply.fail(failure.isPassing() ? failure : Slices.NOT_OWNER));
        }
        return false;
    }

    /** A commit that was asked for in time does not time out while it is kept waiting, and its sender goes on asking. */
    boolean isAwaitedBy(Transactor transactor) {
        return transactor.commitAskedNs > cluster.loop().nowNs() - Times.REQUEST_NS;
    }

    private void onAnswer(boolean areDurable, long[] asked, Reply<?> reply, Runnable again) {
        if (!areDurable) {
            reply.fail(ShardRouter.AWAITS_REPAIR);
        } else if (stopped || slices.isFull()) {
            reply.fail(Slices.NOT_OWNER);
        } else {
            durable = new LongOpenHashSet(asked);
            again.run();
            durable = LongSet.of();
        }
    }
}
