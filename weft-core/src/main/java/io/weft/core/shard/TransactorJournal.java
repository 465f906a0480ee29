package io.weft.core.shard;

import io.weft.core.cluster.TransactionRequests;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes one generation's changes to transactors. Each goes into the open slice together with what it does to the pins, is applied at once,
 * and is counted against the limits.
 */
final class TransactorJournal {
    /** With the transactors of a bucket, this bounds the size of its checkpoint. */
    private static final int MAX_BATCHES_IN_BUCKET = 2 * TransactionMessages.MAX_BATCHES;

    private static final int MAX_TRANSACTORS_IN_BUCKET = 1024;

    private final BucketRange buckets;
    private final Slices slices;
    private final ShardMemory memory;
    private final IdentityRoom room;
    private final ShardMetrics metrics;
    private final long firstId;
    /** Those that are open or unsettled. */
    private final Set<Transactor> busy = new LinkedHashSet<>();

    private final Long2LongOpenHashMap bytesByUser = new Long2LongOpenHashMap();

    TransactorJournal(
            SequencerContext context, BucketRange buckets, Slices slices, ShardMemory memory, IdentityRoom room) {
        this.buckets = buckets;
        this.slices = slices;
        this.memory = memory;
        this.room = room;
        this.metrics = context.metrics();
        this.firstId = context.firstIdentity();
        for (int number = buckets.first(); number < buckets.end(); number++) {
            buckets.get(number).transactors.all().forEach(transactor -> count(transactor, 1));
        }
    }

    List<Transactor> busy() {
        return busy.isEmpty() ? List.of() : List.copyOf(busy);
    }

    /** Whether its epoch is of an earlier history. The root has dropped the pins of those. */
    boolean isOutdated(Transactor transactor) {
        return transactor.epoch() < firstId;
    }

    boolean hasRoomForTransactor(Bucket bucket, long user) {
        return bucket.transactors.all().size() < MAX_TRANSACTORS_IN_BUCKET
                && room.hasRoomForPublisher(bucket, user)
                && memory.hasRoomForTransactions(Transactor.newMemoryBytes(), user, bytesByUser.get(user), true);
    }

    boolean hasRoomForBatch(Transactor transactor) {
        long user = transactor.opened.user();
        return tableOf(transactor).stagedBatches() < MAX_BATCHES_IN_BUCKET
                && memory.hasRoomForTransactions(Transactor.BATCH_BYTES, user, bytesByUser.get(user), false);
    }

    /** Returns the name's transactor, in its new epoch. */
    Transactor open(Bucket bucket, TransactionRequests.OpenAs open) {
        OpenTransactor request = open.request();
        Transactor earlier = bucket.transactors.named(request.name());
        int row = earlier == null ? -1 : buckets.publishers.require(earlier.epoch());
        long epoch = buckets.publishers.newId(bucket.number, row, firstId);
        TransactorChange opened = new TransactorChange.Opened(
                epoch, request.name(), open.principal(), open.user(), request.nonce(), request.timeoutMs());
        if (earlier == null) {
            bucket.transactors.apply(opened, 0);
            room.count(bucket, epoch, 1);
            count(bucket.transactors.require(epoch), 1);
        } else {
            apply(earlier, opened, 0);
        }
        slices.record(opened);
        return bucket.transactors.require(epoch);
    }

    /** Stages the transactor's next batch, and answers its descriptor. */
    void stage(Transactor transactor, Descriptor batch, int kept) {
        if (!transactor.staged.segments().contains(batch.segment)) {
            slices.uses().pin(batch.segment);
        }
        count(transactor, -1);
        tableOf(transactor).stage(transactor.epoch(), batch);
        count(transactor, 1);
        slices.stage(batch, kept);
    }

    void commit(Transactor transactor, List<String> groups) {
        StagedBatches staged = transactor.staged;
        TransactorChange committed = new TransactorChange.Committed(transactor.epoch(), staged.batches(), groups);
        staged.segments().forEach(slices.uses()::unpin);
        apply(transactor, committed, slices.addRun(staged));
        slices.record(committed);
        metrics.committed().increment();
    }

    /** Does nothing if it has been aborted already. */
    void abort(Transactor transactor, AbortCause cause) {
        if (transactor.aborted == null) {
            if (!isOutdated(transactor)) {
                transactor.staged.segments().forEach(slices.uses()::unpin);
            }
            record(transactor, new TransactorChange.Aborted(transactor.epoch(), cause));
            metrics.aborted().increment();
        }
    }

    void forget(Transactor transactor) {
        TransactorChange forgotten = new TransactorChange.Forgotten(transactor.epoch());
        room.count(buckets.get(forgotten.bucket()), transactor.epoch(), -1);
        count(transactor, -1);
        tableOf(transactor).apply(forgotten, 0);
        slices.record(forgotten);
    }

    /** For a change that does nothing to the pins. */
    void record(Transactor transactor, TransactorChange change) {
        apply(transactor, change, 0);
        slices.record(change);
    }

    private void apply(Transactor transactor, TransactorChange change, long position) {
        count(transactor, -1);
        tableOf(transactor).apply(change, position);
        count(transactor, 1);
    }

    private void count(Transactor transactor, int sign) {
        long user = transactor.opened.user();
        long bytes = (long) sign * transactor.memoryBytes();
        memory.addTransactionBytes(bytes);
        if (bytesByUser.addTo(user, bytes) == -bytes) {
            bytesByUser.remove(user);
        }
        if (transactor.open || !transactor.isSettled()) {
            busy.add(transactor);
        } else {
            busy.remove(transactor);
        }
    }

    private TransactorTable tableOf(Transactor transactor) {
        return buckets.ofPublisher(transactor.epoch()).transactors;
    }
}
