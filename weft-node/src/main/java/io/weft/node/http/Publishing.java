package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.BatchCallback;
import io.weft.client.Internals;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the batches that have no condition. Those without a key share one publisher. A key is a publisher's temporary name: opening
 * it fences any earlier attempt, on whichever node, and tells whether that one was ordered.
 */
final class Publishing {
    private final Weft weft;
    private final Loop loop;

    /** Topics that were seen to exist since the last deletion, so there are no more than {@code topics.max}. */
    private Set<String> existing = new HashSet<>();

    private @Nullable CompletableFuture<Publisher> shared;

    Publishing(Weft weft, Loop loop) {
        this.weft = weft;
        this.loop = loop;
    }

    /** An answer that is on its way goes to the old set. */
    void forgetTopics() {
        existing = new HashSet<>();
    }

    /** Gives the position of the first message. */
    CompletableFuture<Long> publish(
            String user, List<String> topics, List<Line> lines, IdempotencyKey.@Nullable Use key) {
        return key == null
                ? createTopics(user, topics)
                        .thenCompose(created -> shared())
                        .thenCompose(publisher -> send(publisher, lines))
                : sendOnce(key, lines, () -> createTopics(user, topics));
    }

    /** A first message would create its topic in the node's name, and so outside the user's quota. */
    CompletableFuture<?> createTopics(String user, List<String> topics) {
        if (user.isEmpty() || existing.containsAll(topics)) {
            return completedFuture(true);
        }
        return missing(topics)
                .thenCompose(missing -> missing.isEmpty()
                        ? completedFuture(missing)
                        : weft.admin().topics().use(missing, user).thenCompose(used -> missing(missing)))
                .thenAccept(refused -> {
                    if (!refused.isEmpty()) {
                        throw Problem.FULL.because("there is no room for the new topic '" + refused.get(0)
                                + "': delete one, or raise this user's quota of topics or topics.max");
                    }
                });
    }

    private CompletableFuture<List<String>> missing(List<String> topics) {
        Set<String> seen = existing;
        return weft.admin()
                .topics()
                .records(topics)
                .thenApplyAsync(
                        found -> {
                            // A conditional name is never created here: the broker refuses it, and says why.
                            found.stream()
                                    .filter(topic -> !topic.isDeleted()
                                            || topic.settings().conditional())
                                    .forEach(topic -> seen.add(topic.name()));
                            return topics.stream()
                                    .filter(topic -> !seen.contains(topic))
                                    .toList();
                        },
                        loop);
    }

    private CompletableFuture<Publisher> shared() {
        if (shared != null
                && shared.isDone()
                && (shared.isCompletedExceptionally() || shared.join().hasEnded())) {
            shared.thenAccept(Publisher::closeAsync);
            shared = null;
        }
        if (shared == null) {
            // The requests' share of memory is its bound.
            shared = weft.publisher().bufferBytes(Long.MAX_VALUE).openAsync();
        }
        return shared;
    }

    /** A repeat creates nothing, and is refused for nothing that the first attempt has passed. */
    private CompletableFuture<Long> sendOnce(
            IdempotencyKey.Use key, List<Line> lines, Supplier<CompletableFuture<?>> createTopics) {
        return Internals.forUser(weft.publisher(), key.user())
                .name(key.name())
                .term(key.sequence())
                .keepOutcomes(1)
                .openAsync()
                .exceptionally(thrown -> {
                    throw notOpened(thrown);
                })
                .thenCompose(publisher -> (publisher.orderedBefore() > 0
                                ? publisher.noteAsync().thenApply(digest -> earlierPosition(publisher, key, digest))
                                : createTopics
                                        .get()
                                        .thenCompose(created -> publisher.keepNoteAsync(key.digest()))
                                        .thenCompose(kept -> send(publisher, lines)))
                        .whenComplete((position, thrown) -> loop.execute(publisher::closeAsync)));
    }

    private static ApiException notOpened(Throwable thrown) {
        Failure.Code code = ApiException.codeOf(thrown);
        if (code == Failure.Code.FENCED) {
            return Problem.KEY_REUSED.because(
                    "this key has been used with a higher sequence: go on from there, or take a new key");
        } else if (code == Failure.Code.FULL) {
            return Problem.FULL.because(
                    "there is no room for more keys: reuse one with Idempotency-Sequence, or raise shard.names");
        }
        return ApiException.of(thrown);
    }

    private static long earlierPosition(Publisher publisher, IdempotencyKey.Use key, Optional<byte[]> digest) {
        if (!Arrays.equals(digest.orElse(null), key.digest())) {
            throw Problem.KEY_REUSED.because(
                    "another batch is stored under this key: take a new key, or a higher sequence");
        }
        return publisher.unconfirmedBefore().stream()
                .mapToLong(OpenPublisher.Outcome::position)
                .filter(position -> position >= 0)
                .findFirst()
                .orElseThrow(() ->
                        Problem.KEY_REUSED.because("this batch is stored already, but its position is forgotten"));
    }

    private static CompletableFuture<Long> send(Publisher publisher, List<Line> lines) {
        MessageBatch batch = publisher.newBatch(
                (int) lines.stream().mapToLong(Line::heapBytes).sum());
        Outcome outcome = new Outcome();
        try {
            fill(batch, lines);
            if (!publisher.tryPublish(batch, outcome)) {
                throw Problem.UNAVAILABLE.because("too many batches wait on this node: try again");
            }
            return outcome;
        } finally {
            batch.clear();
        }
    }

    private static void fill(MessageBatch batch, List<Line> lines) {
        try {
            for (Line line : lines) {
                batch.add(
                        line.topic(),
                        Publisher.BY_KEY,
                        line.timestamp(),
                        line.key(),
                        line.headers(),
                        line.value(),
                        0,
                        line.valueBytes());
            }
        } catch (IllegalStateException e) {
            throw Problem.TOO_LARGE.because("these messages do not fit one batch: send less at once");
        }
    }

    private static final class Outcome extends CompletableFuture<Long> implements BatchCallback {
        @Override
        public void onOrdered(long firstPosition, int messages) {
            complete(firstPosition);
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            completeExceptionally(failure);
        }
    }
}
