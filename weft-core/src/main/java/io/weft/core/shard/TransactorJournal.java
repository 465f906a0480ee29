package io.weft.core.shard;

import io.weft.core.context.Cluster;
import io.weft.core.context.TransactionRequests;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one generation's changes to transactors. Each goes into the open slice together with what it does to the pins, is applied at once,
 * and is counted against the limits.
 */
final class TransactorJournal {
    /** With the transactors of a bucket, this bounds the size of its checkpoint. */
    private static final int MAX_BATCHES_IN_BUCKET = 2 * TransactionMessages.MAX_BATCHES;

    private static final int MAX_TRANSACTORS_IN_BUCKET = 1024;

    private final Cluster cluster;
    private final BucketRange buckets;
    private final Slices slices;
    private final ShardMemory memory;
    private final IdentityRoom room;
    private final ShardMetrics metrics;
    private final long firstId;
    /** Those that are open or unsettled. */
    private final Set<Transactor> busy = new LinkedHashSet<>();

    /** Those that {@linkplain Transactor#isSpare may be forgotten early}, in the order of their last changes. */
    private final Set<Transactor> spare = new LinkedHashSet<>();

    /** Likewise those that {@linkplain Transactor#hasIdleStreams have idle streams}. */
    private final Set<Transactor> withIdleStreams = new LinkedHashSet<>();

    /** What the open ones take, beyond what any transactor does. */
    private long openBytes;

    private final Long2LongOpenHashMap bytesByUser = new Long2LongOpenHashMap();

    TransactorJournal(
            SequencerContext context, BucketRange buckets, Slices slices, ShardMemory memory, IdentityRoom room) {
        this.cluster = context.cluster();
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
                && memory.hasRoomForTransactor(user, bytesByUser.get(user), openBytes);
    }

    /** The longest unchanged of a user's transactors that may be forgotten, if that would help a new one into the bucket. */
    Optional<Transactor> oldestSpare(Bucket bucket, long user) {
        boolean isFull = bucket.transactors.all().size() >= MAX_TRANSACTORS_IN_BUCKET;
        return spare.stream()
                .filter(each -> each.opened.user() == user && (!isFull || tableOf(each) == bucket.transactors))
                .findFirst();
    }

    /** The transactors of any user whose forgetting would help a new one into the bucket. */
    Stream<Transactor> rivals(Bucket bucket) {
        return bucket.transactors.all().size() >= MAX_TRANSACTORS_IN_BUCKET
                ? bucket.transactors.all().stream()
                : IntStream.range(buckets.first(), buckets.end())
                        .mapToObj(buckets::get)
                        .flatMap(each -> each.transactors.all().stream());
    }

    Stream<Transactor> withIdleStreams() {
        return withIdleStreams.stream();
    }

    void parkStreams(Transactor transactor) {
        uncountStreams(transactor);
        record(transactor, new TransactorChange.StreamsParked(transactor.epoch()));
    }

    boolean hasRoomForStream(Transactor transactor, String partition) {
        long user = transactor.opened.user();
        return room.hasRoomForPublisher(buckets.ofPublisher(transactor.epoch()), user)
                && memory.hasRoomForTransactions(KafkaProducer.streamBytes(partition), user, bytesByUser.get(user));
    }

    boolean hasRoomForBatch(Transactor transactor) {
        long user = transactor.opened.user();
        return tableOf(transactor).stagedBatches() < MAX_BATCHES_IN_BUCKET
                && memory.hasRoomForTransactions(Transactor.BATCH_BYTES, user, bytesByUser.get(user));
    }

    /** Returns the name's transactor, in its new epoch. {@code producer} says what Kafka's protocol calls that, if anything. */
    Transactor open(
            Bucket bucket,
            TransactionRequests.OpenAs open,
            LongFunction<TransactorChange.@Nullable ProducerEpoch> producer) {
        OpenTransactor request = open.request();
        Transactor earlier = bucket.transactors.named(request.name());
        int row = earlier == null ? -1 : buckets.publishers.require(earlier.epoch());
        long epoch = buckets.publishers.newId(bucket.number, row, firstId);
        TransactorChange opened = new TransactorChange.Opened(
                epoch,
                request.name(),
                open.principal(),
                open.user(),
                request.nonce(),
                request.timeoutMs(),
                producer.apply(epoch));
        if (earlier == null) {
            bucket.transactors.apply(opened, 0);
            room.count(bucket, epoch, 1);
            count(bucket.transactors.require(epoch), 1);
        } else {
            uncountStreams(earlier);
            apply(earlier, opened, 0);
        }
        slices.record(opened);
        return bucket.transactors.require(epoch);
    }

    KafkaProducer.Stream openStream(
            Transactor transactor, String partition, long sequence, KafkaProducer.@Nullable Unproven unproven) {
        Bucket bucket = buckets.ofPublisher(transactor.epoch());
        KafkaProducer.Stream earlier = transactor.requireProducer().stream(partition);
        int row = earlier == null ? -1 : buckets.publishers.require(earlier.identity);
        long identity = buckets.publishers.newId(bucket.number, row, firstId);
        record(
                transactor,
                new TransactorChange.StreamOpened(transactor.epoch(), partition, identity, sequence, unproven));
        if (earlier == null) {
            room.count(bucket, identity, 1);
        }
        return Objects.requireNonNull(transactor.requireProducer().stream(partition));
    }

    /** Stages the transactor's next batch, and answers its descriptor. */
    void stage(Transactor transactor, Descriptor batch, int kept) {
        if (!transactor.staged.segments().contains(batch.segment)) {
            slices.uses().pin(batch.segment);
        }
        count(transactor, -1);
        long told = tableOf(transactor).stage(batch.publisher, batch);
        count(transactor, 1);
        slices.stage(batch, kept, told);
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
        TransactorChange forgotten = new TransactorChange.Forgotten(
                transactor.epoch(), cluster.view().hasFormat(7));
        room.count(buckets.get(forgotten.bucket()), transactor.epoch(), -1);
        uncountStreams(transactor);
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
        if (transactor.open) {
            openBytes += bytes - (long) sign * Transactor.newMemoryBytes();
        }
        if (sign < 0) {
            spare.remove(transactor);
            withIdleStreams.remove(transactor);
            return;
        }
        if (transactor.isSpare()) {
            spare.add(transactor);
        }
        if (transactor.hasIdleStreams()) {
            withIdleStreams.add(transactor);
        }
    }

    private void uncountStreams(Transactor transactor) {
        if (transactor.producer != null) {
            Bucket bucket = buckets.ofPublisher(transactor.epoch());
            transactor.producer.streams().forEach(stream -> room.count(bucket, stream.identity, -1));
        }
    }

    private TransactorTable tableOf(Transactor transactor) {
        return buckets.ofPublisher(transactor.epoch()).transactors;
    }
}
