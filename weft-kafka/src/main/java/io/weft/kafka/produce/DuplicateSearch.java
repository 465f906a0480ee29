package io.weft.kafka.produce;

import io.weft.client.KafkaPartitions;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.kafka.offset.StoredBatches;
import io.weft.protocol.front.Buckets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Looks in the log for a batch that has come again. It holds one window of positions. */
final class DuplicateSearch {
    private static final int WINDOW_POSITIONS = 1 << 16;
    /** A search for later records gives up beyond this many, since its client would not wait. */
    private static final int MAX_LATER_POSITIONS = 1 << 22;

    private static final int BUFFER_BYTES = 4 << 20;
    private static final long POLL_NS = 1_000_000;
    private static final Duration STALL = Duration.ofSeconds(10);

    private final Producer.Context context;
    private final BooleanSupplier isWanted;

    DuplicateSearch(Producer.Context context, BooleanSupplier isWanted) {
        this.context = context;
        this.isWanted = isWanted;
    }

    /**
     * The position of a name's message that lies so many of them before a position. It fails if that is trimmed. {@code
     * publisher} is any identity of the name, since they all share a slot.
     */
    CompletableFuture<Long> before(String topic, long publisher, long position, int messages) {
        return context.weft().log().boundsAsync().thenCompose(bounds -> {
            long from = Math.max(bounds.start(), position - WINDOW_POSITIONS);
            if (from >= position) {
                throw new IllegalStateException("it has been trimmed");
            }
            List<Long> found = new ArrayList<>();
            return read(topic, from, position, message -> {
                        if (Buckets.shareSlot(message.publisher(), publisher)) {
                            found.add(message.position());
                        }
                    })
                    .thenCompose(done -> found.size() >= messages
                            ? CompletableFuture.completedFuture(found.get(found.size() - messages))
                            : before(topic, publisher, from, messages - found.size()));
        });
    }

    /** Gives the position back, unless the log shows that the messages from there have another {@link RecordDigest}. */
    CompletableFuture<Long> confirm(String topic, long position, int messages, long digest) {
        return context.weft().log().boundsAsync().thenCompose(bounds -> {
            if (position < bounds.start()) {
                return CompletableFuture.completedFuture(position);
            }
            RecordDigest stored = new RecordDigest();
            return read(
                            topic,
                            position,
                            Math.min(bounds.end(), position + messages),
                            message -> stored.add(message.toMessage()))
                    .thenApply(done -> {
                        if (stored.value() != digest) {
                            throw new IllegalStateException("other records have its place");
                        }
                        return position;
                    });
        });
    }

    /** Gives the position back, unless the log shows that a message of the batch there lies in another partition by now. */
    CompletableFuture<Long> confirmPartition(Append append, long position) {
        return context.weft().log().boundsAsync().thenCompose(bounds -> {
            long end = Math.min(bounds.end(), position + append.count());
            if (end <= bounds.start()) {
                return CompletableFuture.completedFuture(position);
            }
            return read(append.topic, Math.max(bounds.start(), position), end, message -> {
                        if (!sharesPartition(append, message)) {
                            throw Errors.UNKNOWN_SERVER_ERROR.exception(StoredBatches.MOVED);
                        }
                    })
                    .thenApply(done -> position);
        });
    }

    /** Whether the log shows nothing in a batch's partition after its copy at a position. It reads one window at a time. */
    CompletableFuture<Boolean> endsPartition(Append append, long position) {
        return context.weft()
                .log()
                .boundsAsync()
                .thenCompose(bounds -> position < bounds.start() || bounds.end() - position > MAX_LATER_POSITIONS
                        ? CompletableFuture.completedFuture(false)
                        : hasNone(append, position + append.count(), bounds.end()));
    }

    private CompletableFuture<Boolean> hasNone(Append append, long from, long end) {
        if (from >= end) {
            return CompletableFuture.completedFuture(true);
        }
        long until = Math.min(end, from + WINDOW_POSITIONS);
        AtomicBoolean found = new AtomicBoolean();
        return read(append.topic, from, until, message -> found.compareAndSet(false, sharesPartition(append, message)))
                .thenCompose(
                        done -> found.get() ? CompletableFuture.completedFuture(false) : hasNone(append, until, end));
    }

    private static boolean sharesPartition(Append append, MessageView message) {
        return KafkaPartitions.partitioning(message) % append.partitions == append.partition;
    }

    private CompletableFuture<Void> read(String topic, long from, long until, Consumer<MessageView> each) {
        return context.weft()
                .reader()
                .topics(topic)
                .from(from)
                .until(until)
                .bufferBytes(BUFFER_BYTES)
                .stallTimeout(STALL)
                .openAsync()
                .thenCompose(reader -> {
                    CompletableFuture<Void> read = new CompletableFuture<>();
                    poll(reader, each, read);
                    return read.whenComplete((done, thrown) -> reader.closeAsync());
                });
    }

    private void poll(Reader reader, Consumer<MessageView> each, CompletableFuture<Void> read) {
        try {
            reader.poll(Duration.ZERO, each);
        } catch (RuntimeException e) {
            read.completeExceptionally(e);
            return;
        }
        if (reader.isFinished()) {
            read.complete(null);
        } else if (isWanted.getAsBoolean()) {
            context.loop().schedule(POLL_NS, () -> poll(reader, each, read));
        } else {
            read.cancel(false);
        }
    }
}
