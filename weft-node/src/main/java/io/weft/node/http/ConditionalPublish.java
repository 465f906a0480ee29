package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.ConditionalBatch;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.Header;
import io.weft.protocol.net.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One batch with a condition. A repeat is never stored, since it conflicts with the first attempt. With an idempotency key, the first
 * message carries the request's digest, by which a repeat tells that attempt from a rival's.
 */
final class ConditionalPublish {
    private static final String MARK = "weft.request";

    private final Weft weft;
    private final Loop loop;
    private final List<Line> lines;
    private final String topic;
    private final byte[] key;
    private final long unchangedSince;
    private final @Nullable Header mark;

    ConditionalPublish(Weft weft, Loop loop, List<Line> lines, long unchangedSince, IdempotencyKey.@Nullable Use once) {
        Line first = lines.get(0);
        byte[] firstKey = first.key();
        if (firstKey == null
                || !lines.stream()
                        .allMatch(line -> line.topic().equals(first.topic()) && Arrays.equals(line.key(), firstKey))) {
            throw Problem.INVALID.because("with a condition, give all messages the same topic and the same key");
        }
        this.weft = weft;
        this.loop = loop;
        this.lines = lines;
        this.topic = first.topic();
        this.key = firstKey;
        this.unchangedSince = unchangedSince;
        this.mark = once == null ? null : new Header(MARK, once.digest());
    }

    /** Gives the position of the first message. */
    CompletableFuture<Long> start() {
        ConditionalBatch batch = new ConditionalBatch(topic, key, unchangedSince);
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            List<Header> headers = new ArrayList<>(line.headers());
            if (i == 0 && mark != null) {
                headers.add(mark);
            }
            batch.add(line.timestamp(), headers, line.value());
        }
        try {
            return weft.publishIf(batch)
                    .thenCompose(decision -> decision.isConflict()
                            ? onConflict(decision.position())
                            : completedFuture(decision.position()));
        } catch (IllegalStateException e) {
            throw Problem.UNAVAILABLE.because("too many conditions wait on this node: try again");
        }
    }

    private CompletableFuture<Long> onConflict(long last) {
        ApiException conflict =
                Problem.CONFLICT.at(last, "the key has a message at position " + last + ": read it, and decide again");
        if (mark == null) {
            throw conflict;
        }
        return winner(last).handle((winner, thrown) -> {
            if (thrown != null) {
                throw Problem.UNKNOWN_OUTCOME.at(
                        last, "the key has changed, and it is not known by which request: read the key");
            } else if (!winner.headers().contains(mark)) {
                throw conflict;
            }
            return winner.position();
        });
    }

    /** The key's first message from the condition's position on. An earlier attempt can be nowhere else. */
    private CompletableFuture<Message> winner(long last) {
        return weft.reader()
                .topics(topic)
                .key(key)
                .from(unchangedSince)
                .until(last + 1)
                .bufferBytes(ReadRequest.BUFFER_BYTES)
                .openAsync()
                .thenComposeAsync(this::firstOf, loop);
    }

    private CompletableFuture<Message> firstOf(Reader reader) {
        CompletableFuture<Message> first = new CompletableFuture<>();
        Runnable giveUp = () -> first.cancel(false);
        Loop.Timer timer = loop.schedule(Deadline.PATIENCE.multipliedBy(3).toNanos(), giveUp);
        first.whenComplete((message, thrown) -> {
            timer.cancel();
            reader.closeAsync();
        });
        Runnable poll = () -> {
            try {
                for (long before = -1; !first.isDone() && reader.position() > before; ) {
                    before = reader.position();
                    List<Message> found = reader.poll(Duration.ZERO, 1);
                    if (!found.isEmpty()) {
                        first.complete(found.get(0));
                    } else if (reader.isFinished()) {
                        giveUp.run();
                    }
                }
            } catch (RuntimeException e) {
                first.completeExceptionally(e);
            }
        };
        reader.onNews(() -> loop.execute(poll));
        loop.execute(poll);
        return first;
    }
}
