package io.weft.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Gateway;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.ConnectionAge;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Software;
import io.weft.kafka.common.Verdicts;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.ProducerMessages.OpenedStream;
import io.weft.protocol.transaction.ProducerMessages.Opener;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.ProducerMessages.Staged;
import io.weft.protocol.transaction.ProducerMessages.Verdict;
import io.weft.protocol.transaction.TransactionMessages;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Stages, in order, what one connection sends for one partition under a transactional id. The partition is a stream of the id's transactor,
 * whose count is the next sequence number, and opening it fences every other connection. This class keeps these true:
 *
 * <ul>
 *   <li>A batch is staged only if its sequence is the stream's count.
 *   <li>A connection that is older than the producer's last abort stages only what the shard awaits, and can check. Any other batch
 *       ends it. A client that means that batch sends it again, on a connection that is young enough.
 *   <li>A repeat is acknowledged only if its first copy is in the open transaction.
 * </ul>
 *
 * <p>A batch's answer has the number of the partition's records that come before it in its transaction.
 */
final class StagedSequence extends AppendQueue {
    private static final int EXCUSED_GAPS = 8;

    /** From so many batches of a transaction on, small ones are answered ever later, so that their producer fills them. */
    private static final int UNHURRIED_BATCHES = TransactionMessages.MAX_BATCHES / 8;

    private static final int SMALL_BATCH_BYTES = 8 << 10;

    private final Caller caller;
    private final ConnectionAge age;
    private final Claim producer;
    private final String partition;

    /** kafkajs gives the sequence of a batch that failed to the next one, whatever its records. */
    private final boolean renumbers;

    /** Those that have failed in flight, until all in flight have. */
    private final ArrayDeque<Append> takenBack = new ArrayDeque<>(0);

    private long opens;

    /** How many of the producer's aborts this connection is known to have followed. */
    private long aborts;

    private long identity;
    private int stagedAtOpen;
    private long sequenceAtOpen;
    private int excusedGaps;
    private boolean closed;

    /** If it renumbers: the sequence of the last batch that was staged here, mixed with its records' digest. */
    private long lastStaged;

    StagedSequence(
            Producer.Context context,
            Caller caller,
            ConnectionAge age,
            Claim producer,
            String partition,
            boolean renumbers) {
        super(context);
        this.caller = caller;
        this.age = age;
        this.producer = producer;
        this.partition = partition;
        this.renumbers = renumbers;
    }

    @Override
    void add(Append append) {
        append.opensBefore = opens;
        append.abortsBefore = aborts;
        excusedGaps = append.followsRefusal ? EXCUSED_GAPS : excusedGaps;
        super.add(append);
    }

    @Override
    void close() {
        closed = true;
        giveUp(Errors.REQUEST_TIMED_OUT, "the connection has closed");
    }

    @Override
    boolean decide(Append append) {
        int distance = append.distanceFrom(next);
        if (publisher != null && distance == 0) {
            excusedGaps = 0;
            return publishOldest(publisher);
        } else if (inFlight > 0) {
            return false;
        } else if (publisher == null || append.opensBefore == opens) {
            open(append);
            return false;
        }
        queue.remove();
        long before = stagedAtOpen + next - sequenceAtOpen + distance;
        if (distance > 0) {
            Errors error = excusedGaps-- > 0 ? Errors.REQUEST_TIMED_OUT : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
            append.fail(error, "expected the sequence number " + (next & Integer.MAX_VALUE));
        } else if (before >= 0 && distance + append.count() <= 0 && (!renumbers || lastStaged == mark(append))) {
            append.succeed(before);
        } else {
            append.fail(
                    renumbers ? Errors.DUPLICATE_SEQUENCE_NUMBER : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                    "this sequence number has been used, perhaps for other records: abort the transaction");
        }
        return true;
    }

    @Override
    void onStored(Append append, long publisherId, long value) {
        Staged staged = Staged.of(value);
        lastStaged = renumbers ? mark(append) : 0;
        int beyond = staged.batchesInTransaction() - UNHURRIED_BATCHES;
        if (beyond < 0 || !append.hasCompany || append.batch.sizeInBytes() >= SMALL_BATCH_BYTES) {
            append.succeed(staged.messagesBeforeInStream());
            return;
        }
        long pauseNs = Math.min(
                Times.FIRST_RETRY_NS << beyond / (UNHURRIED_BATCHES / 4),
                Math.min(Times.LONG_CALL_NS, TimeUnit.MILLISECONDS.toNanos(append.timeoutMs) / 4));
        context.loop().schedule(pauseNs, () -> append.succeed(staged.messagesBeforeInStream()));
    }

    /** The first failure is not passed on, since only an open can tell its cause, and whether the batch was staged. */
    @Override
    void onFailed(Append append, Errors error, @Nullable String message) {
        if (append.wasTakenBack || closed) {
            super.onFailed(append, error, message);
        } else {
            append.takeBack();
            append.opensBefore = opens;
            takenBack.push(append);
            dropPublisher();
        }
        if (inFlight == 0) {
            takenBack.forEach(queue::addFirst);
            takenBack.clear();
        }
    }

    @Override
    Errors ifFenced() {
        return Errors.REQUEST_TIMED_OUT;
    }

    @Override
    void failQueue(Errors error, @Nullable String message) {
        excusedGaps = EXCUSED_GAPS;
        takenBack.forEach(queue::addFirst);
        takenBack.clear();
        super.failQueue(error, message);
    }

    private void open(Append append) {
        dropPublisher();
        waiting = true;
        opens++;
        Opener opener = new Opener(
                append.sequence,
                append.count(),
                mark(append),
                identity,
                renumbers,
                caller.software() == Software.PERHAPS_KAFKAJS);
        Gateway.ask(
                        context.weft(),
                        new OpenStream(
                                producer, partition, append.abortsBefore, renumbers ? append.sequence : -1, opener))
                .thenCompose(state -> adopt(append, state))
                .whenComplete((done, thrown) -> {
                    waiting = false;
                    if (thrown != null) {
                        giveUp(passing(thrown), Futures.cause(thrown).getMessage());
                    } else if (closed) {
                        dropPublisher();
                    } else {
                        pump();
                    }
                });
    }

    private CompletableFuture<Void> adopt(Append append, ProducerState state) {
        OpenedStream stream = state.stream();
        if (state.verdict() == Verdict.STALE) {
            onStale(append, state);
            return completedFuture(null);
        } else if (stream == null) {
            failQueue(Verdicts.error(state, ApiKeys.PRODUCE, caller), Verdicts.message(state));
            return completedFuture(null);
        }
        return Gateway.adopt(context.weft(), builder("stream"), stream.identity())
                .thenAccept(opened -> {
                    publisher = opened;
                    identity = stream.identity();
                    next = stream.sequence();
                    sequenceAtOpen = next;
                    stagedAtOpen = stream.staged();
                });
    }

    /** Every client retries this refusal, and takes it to mean that nothing was written. */
    private void onStale(Append append, ProducerState state) {
        if (age.isUnder(state.ageNs()) && append.abortsBefore != state.aborts()) {
            aborts = state.aborts();
            append.abortsBefore = aborts;
            return;
        } else if (state.ageNs() == 0) {
            // During an upgrade the shard may tell no age, and only what comes after this refusal is taken.
            aborts = state.aborts();
        } else {
            append.origin.retire.run();
        }
        failQueue(Errors.NOT_ENOUGH_REPLICAS, Verdicts.message(state));
    }

    /** A batch that cannot be read is no repeat. */
    private long mark(Append append) {
        try {
            return context.unpacker().digest(append, append.count()) * 31 + append.sequence;
        } catch (KafkaException e) {
            return context.loop().random().nextLong();
        }
    }
}
