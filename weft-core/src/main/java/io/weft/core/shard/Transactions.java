package io.weft.core.shard;

import io.weft.core.context.TransactionRequests.AskAwaitedTopics;
import io.weft.core.context.TransactionRequests.AskDecision;
import io.weft.core.context.TransactionRequests.AwaitTransactions;
import io.weft.core.context.TransactionRequests.AwaitedTopics;
import io.weft.core.context.TransactionRequests.EndAs;
import io.weft.core.context.TransactionRequests.OpenAs;
import io.weft.core.context.TransactionRequests.TransactionStatus;
import io.weft.protocol.net.Reply;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.transaction.TransactionMessages.TransactionPage;
import io.weft.protocol.transaction.TransactionMessages.TransactorState;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides the transactions of one generation of a shard. spec/transactions.pml models it.
 *
 * <p>It keeps true that a staged batch has no position; that a commit gives all of a transaction's batches one run of positions, in one
 * slice; that the granted slice is the only decision, which every repeat is told; and that no request about one transaction acts on
 * another. Every answer waits for a grant. A limit aborts the transaction that meets it.
 */
final class Transactions {
    /** A transaction's age is recorded after each such part of its timeout, for the next owner to count on from. */
    private static final int PARTS_OF_TIMEOUT = 16;

    /** A page of the list ends with the bucket that takes it past this. */
    private static final int LISTED_AT_ONCE = 1024;

    static final Failure NO_ROOM = new Failure(
            Failure.Code.FULL,
            "too many transactors: use the same names again, lower name.expiry, or give the sequencers a larger heap");
    static final Failure UNSETTLED =
            new Failure(Failure.Code.UNAVAILABLE, "a group has yet to hear of the transactor's last commit");
    private static final Failure AWAITED =
            new Failure(Failure.Code.UNAVAILABLE, "transactions from before the deletion are open");

    final Settlements settlements;
    final CommitGate gate;
    final TransactorRoom room;

    private final SequencerContext context;
    private final BucketRange buckets;
    private final Publishers table;
    private final Slices slices;
    private final TransactorJournal journal;
    private final long startNs;
    private long deletionRound;

    Transactions(
            SequencerContext context,
            BucketRange buckets,
            Slices slices,
            OpenSegments segments,
            TransactorJournal journal,
            long startNs) {
        this.context = context;
        this.buckets = buckets;
        this.table = buckets.publishers;
        this.slices = slices;
        this.journal = journal;
        this.settlements = new Settlements(context, slices, journal);
        this.gate = new CommitGate(context.cluster(), slices, segments);
        this.room = new TransactorRoom(context, journal, this::idleNs);
        this.startNs = startNs;
        journal.busy().stream()
                .filter(transactor -> transactor.open && journal.isOutdated(transactor))
                .forEach(transactor -> journal.abort(transactor, AbortCause.RECOVERED));
    }

    void stop() {
        settlements.stop();
        gate.stop();
    }

    void open(OpenAs open, Reply<TransactorState> reply) {
        OpenTransactor request = open.request();
        Bucket bucket = buckets.get(request.bucket());
        Transactor earlier = bucket.transactors.named(request.name());
        if (earlier == null && !room.makeForTransactor(bucket, open.user())) {
            slices.refuse(reply, NO_ROOM);
        } else if (earlier != null && earlier.opened.principal() != open.principal()) {
            refuseOthers(reply, request.name());
        } else if (earlier != null && earlier.opened.nonce() == request.nonce()) {
            replyState(earlier, true, reply);
        } else if (earlier != null && earlier.epoch() != request.replaces()) {
            replyState(earlier, false, reply);
        } else {
            if (earlier != null && earlier.open) {
                journal.abort(earlier, AbortCause.REOPENED);
            }
            Transactor opened = journal.open(bucket, open, epoch -> null);
            touch(opened);
            replyState(opened, true, reply);
        }
    }

    /** Stages the batch that a transactor's row expects next, and answers its descriptor. */
    void stage(int row, Descriptor batch) {
        Transactor transactor = buckets.ofPublisher(batch.publisher).transactors.ownerOf(batch.publisher);
        StagedBatches staged = transactor.staged;
        if (staged.bytes() + batch.length > context.settings().transactionBytes()) {
            journal.abort(transactor, AbortCause.TOO_MANY_BYTES);
        } else if (staged.batches() == TransactionMessages.MAX_BATCHES
                || staged.messages() + batch.messages > TransactionMessages.MAX_MESSAGES) {
            journal.abort(transactor, AbortCause.TOO_MANY_BATCHES);
        } else if (!journal.hasRoomForBatch(transactor)
                && !room.parkStreamsUntil(() -> journal.hasRoomForBatch(transactor), transactor)) {
            journal.abort(transactor, AbortCause.NO_MEMORY);
        } else {
            journal.stage(transactor, batch, table.kept(row));
            return;
        }
        refuse(batch);
    }

    /** Answers a descriptor of a transactor's row that has stopped. */
    void refuse(Descriptor batch) {
        AbortCause cause = buckets.ofPublisher(batch.publisher).transactors.ownerOf(batch.publisher).aborted;
        slices.answer(batch, Outcomes.ABORTED, (cause == null ? AbortCause.INCOMPLETE : cause).ordinal());
    }

    void end(EndAs end, Reply<TransactionEnd> reply) {
        EndTransaction request = end.request();
        Transactor transactor = find(request.id());
        if (transactor != null
                && (transactor.opened.principal() != end.principal()
                        || (transactor.producer != null && request.id().epoch() == transactor.epoch()))) {
            refuseOthers(reply, request.id().transactor());
            return;
        }
        if (transactor != null && isUndecided(transactor, request.id())) {
            touch(transactor);
            int row = table.require(transactor.epoch());
            if (!request.commit()) {
                journal.abort(transactor, AbortCause.ASKED);
            } else if (journal.isOutdated(transactor)) {
                journal.abort(transactor, AbortCause.RECOVERED);
            } else if (table.has(row, Publishers.STOPPED) || table.next(row) != request.endSequence()) {
                journal.abort(transactor, AbortCause.INCOMPLETE);
            } else if (gate.admits(transactor, reply, () -> end(end, reply))) {
                journal.commit(transactor, request.groups());
            } else {
                return;
            }
        }
        replyDecision(transactor, request.id(), reply);
    }

    void abortForAdmin(TransactionId id, AbortCause cause, Reply<TransactionEnd> reply) {
        Transactor transactor = find(id);
        if (transactor != null && isUndecided(transactor, id)) {
            journal.abort(transactor, cause);
        }
        replyDecision(transactor, id, reply);
    }

    /** A transaction that has no batch yet is open from now on, so that it times out. */
    void tellGroup(AskDecision ask, Reply<TransactionStatus> reply) {
        Transactor found = find(ask.id());
        Transactor transactor = found != null && found.opened.principal() == ask.principal() ? found : null;
        if (transactor != null && isUndecided(transactor, ask.id())) {
            if ((ask.abort() && transactor.producer == null) || journal.isOutdated(transactor)) {
                journal.abort(transactor, AbortCause.KEYS_MOVED);
            } else if (!transactor.open) {
                journal.record(transactor, new TransactorChange.Aged(transactor.epoch(), 0));
            }
        }
        Transactor.LastCommit commit = transactor != null && isCommitted(transactor, ask.id()) ? transactor.last : null;
        boolean isOpen = transactor != null && isUndecided(transactor, ask.id());
        KafkaProducer running =
                transactor != null && isOpen && context.cluster().view().hasFormat(7) ? transactor.producer : null;
        long[] enlisted = running == null ? new long[0] : running.tickets.toLongArray();
        TransactionStatus status =
                new TransactionStatus(isOpen, commit != null, commit == null ? enlisted : commit.tickets());
        slices.reply(reply, () -> status);
    }

    /** It waits for no grant, so that an operator can see what fills the disks. */
    void list(int firstBucket, Reply<TransactionPage> reply) {
        List<OpenTransaction> found = new ArrayList<>();
        int number = firstBucket;
        for (; number < buckets.end() && found.size() < LISTED_AT_ONCE; number++) {
            buckets.get(number).transactors.all().stream()
                    .filter(transactor -> transactor.open)
                    .forEach(transactor -> found.add(describe(transactor)));
        }
        reply.send(new TransactionPage(found, number));
    }

    void tellAwaited(AskAwaitedTopics ask, Reply<AwaitedTopics> reply) {
        AwaitedTopics answer = awaited(ask.round(), new LongOpenHashSet(ask.topics()));
        if (answer.briefly().length == 0 && answer.untilEnded().length < ask.topics().length) {
            slices.reply(reply, () -> answer);
        } else {
            // No deletion is settled on this answer.
            reply.send(answer);
        }
    }

    void awaitForDeletion(AwaitTransactions await, Reply<Done> reply) {
        if (awaited(await.round(), new LongOpenHashSet(await.topics())).isEmpty()) {
            slices.reply(reply, Done::new);
        } else {
            reply.fail(AWAITED);
        }
    }

    /** Flink cannot send a checkpoint's records again, so no deletion aborts one of Kafka's. */
    private AwaitedTopics awaited(long round, LongSet topics) {
        LongSet briefly = new LongOpenHashSet();
        LongSet untilEnded = new LongOpenHashSet();
        for (Transactor transactor : journal.busy()) {
            if (round != deletionRound) {
                transactor.awaitedFor = transactor.staged.possibleAmong(topics);
                transactor.awaitedUntilNs = transactor.ageNs() + Times.LONG_CALL_NS;
            }
            LongSet awaited =
                    LongOpenHashSet.toSet(transactor.awaitedFor.longStream().filter(topics::contains));
            if (transactor.producer != null) {
                untilEnded.addAll(awaited);
            } else if (transactor.ageNs() < transactor.awaitedUntilNs) {
                briefly.addAll(awaited);
            } else if (!awaited.isEmpty()) {
                journal.abort(transactor, AbortCause.TOPIC_DELETED);
            }
        }
        deletionRound = round;
        return new AwaitedTopics(briefly.toLongArray(), untilEnded.toLongArray());
    }

    /** Ages count ticks, so a timeout may be late and is never early. */
    void onTick() {
        for (Transactor transactor : journal.busy()) {
            if (slices.isCongested()) {
                return;
            }
            settlements.settleIfNobodyDoes(transactor);
            if (transactor.open) {
                age(transactor);
            }
        }
    }

    /** Forgets the transactors that have long been idle. */
    void expireIdle(Bucket bucket) {
        for (Transactor transactor : List.copyOf(bucket.transactors.all())) {
            if (room.hasExpired(transactor)) {
                journal.forget(transactor);
            }
        }
    }

    /** The first tick comes after only a part of one, so the limits are checked before it is added. */
    private void age(Transactor transactor) {
        long timeoutNs = TimeUnit.MILLISECONDS.toNanos(transactor.opened.timeoutMs());
        if (transactor.ageNs() >= timeoutNs && !gate.isAwaitedBy(transactor)) {
            journal.abort(transactor, AbortCause.TIMED_OUT);
        } else {
            if (transactor.unrecordedAgeNs > Math.max(Times.TICK_NS, timeoutNs / PARTS_OF_TIMEOUT)
                    && !slices.isShortOfSpace()) {
                journal.record(
                        transactor, new TransactorChange.Aged(transactor.epoch(), transactor.ageNs() - Times.TICK_NS));
                transactor.unrecordedAgeNs = Times.TICK_NS;
            }
            transactor.unrecordedAgeNs += Times.TICK_NS;
        }
    }

    /** A transactor knows that a transaction was aborted if it has existed since, and has committed no later one or remembers how that epoch ended. */
    private void replyDecision(@Nullable Transactor transactor, TransactionId id, Reply<TransactionEnd> reply) {
        if (transactor != null && isCommitted(transactor, id)) {
            settlements.settle(transactor, run -> reply.send(new TransactionEnd(run, null)), reply::fail);
        } else if (transactor == null || id.epoch() < transactor.firstEpoch) {
            refuse(reply, Failure.Code.FENCED, "the transactor was idle for longer than name.expiry, and is forgotten");
        } else if (transactor.endedEpochs.about(id) != null) {
            EndedEpochs.Ended ended = Objects.requireNonNull(transactor.endedEpochs.about(id));
            slices.reply(reply, () -> ended.resolved(slices.grants()).decisionOn(id));
        } else if (transactor.last != null && isBefore(id, transactor.last.id())) {
            slices.refuse(reply, AbortCause.REOPENED.failure());
        } else {
            AbortCause cause = id.epoch() == transactor.epoch() ? transactor.aborted : AbortCause.REOPENED;
            slices.reply(reply, () -> new TransactionEnd(null, cause == null ? AbortCause.INCOMPLETE : cause));
        }
    }

    private void replyState(Transactor transactor, boolean opened, Reply<TransactorState> reply) {
        long epoch = transactor.epoch();
        Transactor.LastCommit last = transactor.last;
        slices.reply(
                reply,
                () -> new TransactorState(
                        opened,
                        epoch,
                        last == null ? null : last.resolved(slices.grants()).run()));
    }

    private @Nullable Transactor find(TransactionId id) {
        return buckets.get(id.bucket()).transactors.named(id.transactor());
    }

    private long idleNs(Transactor transactor) {
        return context.loop().nowNs() - startNs - table.activeNs(table.require(transactor.epoch()));
    }

    void touch(Transactor transactor) {
        table.setActiveNs(table.require(transactor.epoch()), context.loop().nowNs() - startNs);
    }

    private void refuseOthers(Reply<?> reply, String name) {
        refuse(reply, Failure.Code.DENIED, "the transactor '" + name + "' belongs to another principal");
    }

    private void refuse(Reply<?> reply, Failure.Code code, String message) {
        slices.refuse(reply, new Failure(code, message));
    }

    private static boolean isUndecided(Transactor transactor, TransactionId id) {
        return transactor.aborted == null && transactor.id().equals(id);
    }

    private static boolean isCommitted(Transactor transactor, TransactionId id) {
        return transactor.last != null && transactor.last.id().equals(id);
    }

    private static boolean isBefore(TransactionId one, TransactionId other) {
        return one.epoch() == other.epoch() ? one.number() < other.number() : one.epoch() < other.epoch();
    }

    private static OpenTransaction describe(Transactor transactor) {
        StagedBatches staged = transactor.staged;
        return new OpenTransaction(
                transactor.id(),
                (int) TimeUnit.NANOSECONDS.toMillis(transactor.ageNs()),
                transactor.opened.timeoutMs(),
                staged.batches(),
                staged.messages(),
                staged.bytes(),
                staged.segments().size());
    }
}
