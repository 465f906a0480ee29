package io.weft.core.shard;

import io.weft.core.context.TransactionRequests;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Has the groups of a committed transaction apply their pending commits. No group is told before the commit has its grant, and the
 * transactor remembers the commit until all of them have it for good. So a group that asks about a forgotten one may take it for aborted.
 */
final class Settlements {
    private final SequencerContext context;
    private final Slices slices;
    private final TransactorJournal journal;
    private boolean stopped;

    Settlements(SequencerContext context, Slices slices, TransactorJournal journal) {
        this.context = context;
        this.slices = slices;
        this.journal = journal;
    }

    void stop() {
        stopped = true;
    }

    /** For a commit whose sender may be gone. */
    void settleIfNobodyDoes(Transactor transactor) {
        if (!transactor.isSettled() && !transactor.settling) {
            settle(transactor, run -> {}, failure -> {});
        }
    }

    /** Settles the transactor's last commit, unless that has been done. Exactly one callback follows, and a failure is a passing one. */
    void settle(Transactor transactor, Consumer<CommittedRun> onSettled, Consumer<Failure> onFailure) {
        Transactor.LastCommit commit = Objects.requireNonNull(transactor.last);
        transactor.settling = true;
        Consumer<CommittedRun> settled = run -> {
            transactor.settling = false;
            onSettled.accept(run);
        };
        Consumer<Failure> failed = failure -> {
            transactor.settling = false;
            onFailure.accept(failure.isPassing() ? failure : Slices.NOT_OWNER);
        };
        slices.await(new SealedSlice.Waiter(
                grant -> tell(transactor, commit.resolved(slices.grants()), 0, settled, failed),
                () -> failed.accept(Slices.NOT_OWNER)));
    }

    private void tell(
            Transactor transactor,
            Transactor.LastCommit commit,
            int told,
            Consumer<CommittedRun> onSettled,
            Consumer<Failure> onFailure) {
        if (told < commit.unsettled().size()) {
            String group = commit.unsettled().get(told);
            context.router()
                    .ask(
                            Buckets.ofName(group),
                            new TransactionRequests.ApplyPending(group, commit.id(), commit.tickets()),
                            done -> tell(transactor, commit, told + 1, onSettled, onFailure),
                            onFailure);
            return;
        }
        Transactor.LastCommit last = transactor.last;
        if (told > 0 && !stopped && last != null && last.id().equals(commit.id()) && !transactor.isSettled()) {
            journal.record(transactor, new TransactorChange.Settled(transactor.epoch()));
        }
        onSettled.accept(commit.run());
    }
}
