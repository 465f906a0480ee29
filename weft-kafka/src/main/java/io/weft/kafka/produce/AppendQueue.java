package io.weft.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.kafka.common.CompressedRecords;
import io.weft.kafka.common.Futures;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches for one partition that wait for a temporary name, and are published under it in order, on one loop. One Kafka
 * batch is one Weft batch, unless it {@linkplain Append#maySplit may be split} and has too many records. After a failure all that waits fails too, so that clients send it again in order, and the name
 * is opened again, which fences whatever was left in flight. The queue is bounded by its connections' requests.
 */
abstract class AppendQueue {
    private static final Logger LOG = LoggerFactory.getLogger(AppendQueue.class);
    private static final long LEAST_TIMEOUT_MS = 10_000;

    /** Far below the time for which a connection may be idle, and so below any name's expiry. */
    private static final long MOST_TIMEOUT_MS = 120_000;

    final Producer.Context context;
    final ArrayDeque<Append> queue = new ArrayDeque<>(2);

    @Nullable
    Publisher publisher;

    /** The sequence of the next message to be published. */
    long next;

    /** The position after the last message that this queue has had ordered. */
    long ownEnd;

    int inFlight;
    /** Whether the queue waits for room, an open or a search. */
    boolean waiting;

    private final Runnable pump = this::pump;
    private long usedNs;

    /** How long a batch may take. It is a little less than the most patient request allows, so that its client hears the cause. */
    private long timeoutMs = LEAST_TIMEOUT_MS;

    AppendQueue(Producer.Context context) {
        this.context = context;
    }

    /** Deals with the oldest batch, or returns false if it has to wait. */
    abstract boolean decide(Append append);

    /** A batch has its position. The name had ordered {@code sequence} messages before it. */
    void onOrdered(long sequence, int messages, long position) {
        ownEnd = position + messages;
    }

    /** Answers a batch whose last part has its outcome, which for all but a transaction's is a position. */
    void onStored(Append append, long publisherId, long firstPosition) {
        CompressedRecords compressed = append.compressed();
        if (compressed != null) {
            context.produced().onOrdered(firstPosition, publisherId, compressed);
        }
        append.succeed(firstPosition);
    }

    /** The last part of a batch has failed in flight. */
    void onFailed(Append append, Errors error, @Nullable String message) {
        append.fail(error, message);
        giveUp(Errors.REQUEST_TIMED_OUT, message);
    }

    abstract void close();

    /** What a client is told if another listener or connection has opened the name. */
    abstract Errors ifFenced();

    void add(Append append) {
        // Finding an expired name by a failed publish would cost a retry, after which librdkafka cannot start afresh.
        long nowNs = context.loop().nowNs();
        long allowedMs = Math.min(MOST_TIMEOUT_MS, append.timeoutMs * 9L / 10);
        if (publisher != null
                && isIdle()
                && (nowNs - usedNs > publisher.expiry().toNanos() / 2 || allowedMs > timeoutMs)) {
            dropPublisher();
        }
        timeoutMs = publisher == null ? Math.max(timeoutMs, allowedMs) : timeoutMs;
        usedNs = nowNs;
        queue.add(append);
        pump();
    }

    final boolean isIdle() {
        return queue.isEmpty() && inFlight == 0;
    }

    final void pump() {
        boolean progress = true;
        while (progress && !queue.isEmpty() && !waiting) {
            progress = decide(queue.element());
        }
        context.open().onProgress();
    }

    final PublisherBuilder builder(String name) {
        return context.weft()
                .publisher()
                .name(name)
                .maxMessageBytes(Batches.MAX_BYTES / 2)
                .deliveryTimeout(Duration.ofMillis(timeoutMs))
                .giveUpTimeout(Duration.ofMillis(LEAST_TIMEOUT_MS));
    }

    /** Publishes or refuses the oldest batch, or returns false if there is no room yet. */
    final boolean publishOldest(Publisher current) {
        if (!current.hasRoom() || !context.unanswered().hasRoomOrElse(pump)) {
            return false;
        }
        Append append = queue.remove();
        int unpackedBefore = append.unpackedRecords;
        MessageBatch batch;
        try {
            if (append.batch.hasProducerId() && !append.batch.isTransactional()) {
                // A recovery may have begun another history while it waited.
                context.ids().check(append.batch.producerId());
            }
            batch = context.unpacker()
                    .unpack(append, current, context.shared().get().maxBatchBytes());
        } catch (KafkaException e) {
            if (append.batch.isCompressed()) {
                // It may have expanded to the limit. A request with thousands of those must not keep the loop to
                // itself.
                context.unanswered().take(Batches.MAX_BYTES);
                context.loop().schedule(0, () -> context.unanswered().giveBack(Batches.MAX_BYTES));
            }
            append.fail(Errors.forException(e), e.getMessage());
            return true;
        }
        Flight flight = new Flight(append, current.id(), next, batch.bytes());
        if (!flight.isLastPart) {
            queue.addFirst(append);
        }
        next += append.unpackedRecords - unpackedBefore;
        inFlight++;
        context.unanswered().take(flight.bytes);
        context.busy().onPublished(append.origin);
        current.publish(batch, flight);
        return true;
    }

    /** The position after its last message, or later. A name with no count is new, or was idle for {@code name.expiry}, which is longer than a connection may be. */
    final CompletableFuture<Long> lastWriteEnd(Publisher opened) {
        long count = opened.orderedBefore();
        if (count == 0) {
            return completedFuture(0L);
        }
        long end = opened.unconfirmedBefore().stream()
                .filter(last -> last.position() >= 0 && last.orderedBefore() + last.messages() == count)
                .mapToLong(last -> last.position() + last.messages())
                .findAny()
                .orElse(Long.MAX_VALUE);
        // A name that a recovery has salvaged may remember a position which the log has forgotten.
        return !queue.isEmpty() && end <= queue.element().follows
                ? completedFuture(end)
                : context.weft().log().boundsAsync().thenApply(bounds -> Math.min(end, bounds.end()));
    }

    /** Refuses the oldest batch. A client that still means it sends it again, on a new connection. */
    final void refuseAsLate() {
        Append append = queue.remove();
        append.origin.onLate(append.follows);
        append.fail(Errors.NOT_LEADER_OR_FOLLOWER, "this connection may have been left for a later one");
    }

    final void giveUp(Errors error, @Nullable String message) {
        dropPublisher();
        failQueue(error, message);
    }

    void failQueue(Errors error, @Nullable String message) {
        List<Append> failed = List.copyOf(queue);
        queue.clear();
        failed.forEach(append -> append.fail(error, message));
        context.open().onProgress();
    }

    final void dropPublisher() {
        if (publisher != null) {
            publisher.closeAsync();
            publisher = null;
        }
    }

    /** Clients retry all of these. A timeout also tells them that the batch may have been written. */
    final Errors passing(Throwable thrown) {
        if (Futures.is(thrown, Failure.Code.FULL)) {
            LOG.warn("A Kafka producer was refused: {}", Futures.cause(thrown).getMessage());
            return Errors.KAFKA_STORAGE_ERROR;
        }
        String message = String.valueOf(Futures.cause(thrown).getMessage());
        if (Pairing.isRefusal(message)) {
            LOG.warn("A Kafka producer was refused: {}", message);
        }
        return Futures.is(thrown, Failure.Code.FENCED) ? ifFenced() : Errors.REQUEST_TIMED_OUT;
    }

    /** A batch that waits for its outcome. */
    private final class Flight implements BatchCallback {
        private final Append append;
        private final long publisherId;
        private final long sequence;
        private final int bytes;

        /** Only that answers. An earlier part's failure takes it along, whether it is in flight or still in the queue. */
        private final boolean isLastPart;

        Flight(Append append, long publisherId, long sequence, int bytes) {
            this.append = append;
            this.publisherId = publisherId;
            this.sequence = sequence;
            this.bytes = bytes;
            this.isLastPart = append.unpackedRecords == append.count();
        }

        @Override
        public void onOrdered(long firstPosition, int messages) {
            land();
            AppendQueue.this.onOrdered(sequence, messages, firstPosition);
            if (isLastPart) {
                onStored(append, publisherId, firstPosition);
            }
            pumpLater();
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            land();
            boolean tooLarge = failure instanceof LostException && failure.code() == Failure.Code.INVALID;
            if (isLastPart) {
                AppendQueue.this.onFailed(
                        append, tooLarge ? Errors.MESSAGE_TOO_LARGE : passing(failure), failure.getMessage());
            } else {
                giveUp(Errors.REQUEST_TIMED_OUT, failure.getMessage());
            }
            pumpLater();
        }

        private void land() {
            inFlight--;
            context.open().onProgress();
            context.busy().onOutcome(append.origin);
            context.unanswered().giveBack(bytes);
        }

        /** The publisher has its room back only once the callback has returned. */
        private void pumpLater() {
            if (!queue.isEmpty()) {
                context.loop().afterTurn(pump);
            }
        }
    }
}
