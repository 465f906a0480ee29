package io.weft.kafka.produce;

import io.weft.client.Reader;
import io.weft.protocol.front.Buckets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Finds the position of a message whose outcome the shard has forgotten, by counting its name's messages in the log
 * backwards from one whose position is known. All identities of a name share a slot. It holds one window of positions.
 */
final class Recount {
    private static final int WINDOW_POSITIONS = 1 << 16;
    private static final int BUFFER_BYTES = 4 << 20;
    private static final long POLL_NS = 1_000_000;
    private static final Duration STALL = Duration.ofSeconds(10);

    private final Producer.Context context;
    private final String topic;
    private final long publisher;
    private final BooleanSupplier isWanted;

    /** {@code publisher} is any identity of the name. */
    Recount(Producer.Context context, String topic, long publisher, BooleanSupplier isWanted) {
        this.context = context;
        this.topic = topic;
        this.publisher = publisher;
        this.isWanted = isWanted;
    }

    /** The position of the name's message that lies so many of them before a position. It fails if that is trimmed. */
    CompletableFuture<Long> before(long position, int messages) {
        return context.weft().log().boundsAsync().thenCompose(bounds -> {
            long from = Math.max(bounds.start(), position - WINDOW_POSITIONS);
            if (from >= position) {
                throw new IllegalStateException("it has been trimmed");
            }
            return positions(from, position)
                    .thenCompose(found -> found.size() >= messages
                            ? CompletableFuture.completedFuture(found.get(found.size() - messages))
                            : before(from, messages - found.size()));
        });
    }

    private CompletableFuture<List<Long>> positions(long from, long until) {
        return context.weft()
                .reader()
                .topics(topic)
                .from(from)
                .until(until)
                .bufferBytes(BUFFER_BYTES)
                .stallTimeout(STALL)
                .openAsync()
                .thenCompose(reader -> {
                    CompletableFuture<List<Long>> read = new CompletableFuture<>();
                    collect(reader, new ArrayList<>(), read);
                    return read.whenComplete((found, thrown) -> reader.closeAsync());
                });
    }

    private void collect(Reader reader, List<Long> found, CompletableFuture<List<Long>> read) {
        try {
            reader.poll(Duration.ZERO, message -> {
                if (Buckets.shareSlot(message.publisher(), publisher)) {
                    found.add(message.position());
                }
            });
        } catch (RuntimeException e) {
            read.completeExceptionally(e);
            return;
        }
        if (reader.isFinished()) {
            read.complete(found);
        } else if (isWanted.getAsBoolean()) {
            context.loop().schedule(POLL_NS, () -> collect(reader, found, read));
        } else {
            read.cancel(false);
        }
    }
}
