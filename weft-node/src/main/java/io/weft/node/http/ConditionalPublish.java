package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.ConditionalBatch;
import io.weft.client.Message;
import io.weft.client.TopicScan;
import io.weft.client.Weft;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.Header;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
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
            } else if (!isOwn(winner)) {
                throw conflict;
            }
            return winner.position();
        });
    }

    /** The key's first message from the condition's position on. An earlier attempt can be nowhere else. */
    private CompletableFuture<Message> winner(long last) {
        return weft.admin()
                .topics()
                .records(List.of(topic))
                .thenComposeAsync(found -> winner(found.get(0), last), loop);
    }

    /** Only the log itself shows that compaction has not dropped an earlier one. */
    private CompletableFuture<Message> winner(Topic record, long last) {
        long from = Math.max(unchangedSince, record.origin());
        return firstIn(from, last, false)
                .thenCompose(kept -> record.settings().compact() && !isOwn(kept)
                        ? firstIn(from, kept.position(), true)
                        : completedFuture(kept));
    }

    private boolean isOwn(Message message) {
        return message.headers().contains(mark);
    }

    private CompletableFuture<Message> firstIn(long from, long last, boolean asStored) {
        int ownSlot = Message.slotOf(key);
        TopicScan scan = new TopicScan(weft, topic, Slots.where(slot -> slot == ownSlot), from, last + 1);
        scan.readOnly(key);
        if (asStored) {
            scan.readAsStored();
        }
        CompletableFuture<Message> first = new CompletableFuture<>();
        Runnable giveUp = () -> first.cancel(false);
        Loop.Timer timer = loop.schedule(Deadline.PATIENCE.multipliedBy(3).toNanos(), giveUp);
        Runnable cancel =
                scan.start(message -> first.complete(message.toMessage()), loop, giveUp, cause -> giveUp.run());
        return first.whenComplete((message, thrown) -> {
            timer.cancel();
            cancel.run();
        });
    }
}
