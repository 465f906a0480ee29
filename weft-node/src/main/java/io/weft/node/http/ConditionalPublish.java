package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.ConditionalBatch;
import io.weft.client.Message;
import io.weft.client.TopicScan;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.Header;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One batch with a condition. A repeat is never stored, since it conflicts with the first attempt. With an idempotency key, the first
 * message carries the request's digest, by which a repeat tells that attempt from a rival's. Headers can be copied, so where earlier messages are gone, its sequence must show the digest too.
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

    /** A message that has the value and the headers of this request {@code looksOwn}. */
    private record Found(long position, boolean looksOwn, boolean isTagged, boolean mayFollowCompacted) {
        boolean isOwn() {
            return looksOwn && isTagged;
        }
    }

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
        return mark == null ? publish(Long.MAX_VALUE) : unlessInDeleted(this::publishOnce);
    }

    private CompletableFuture<Long> unlessInDeleted(Function<List<Topic>, CompletableFuture<Long>> otherwise) {
        return records()
                .thenComposeAsync(
                        records -> ownInDeleted(records)
                                .thenComposeAsync(
                                        own -> own.map(CompletableFuture::completedFuture)
                                                .orElseGet(() -> otherwise.apply(records)),
                                        loop),
                        loop);
    }

    /** Its condition passes only over what has been searched. If the topic is deleted meanwhile, that one is searched too. */
    private CompletableFuture<Long> publishOnce(List<Topic> searched) {
        long searchedEnd = searched.stream()
                .mapToLong(record -> record.isDeleted() ? record.deleted() : record.origin())
                .reduce(0, Math::max);
        return publish(searchedEnd).exceptionallyCompose(thrown -> {
            if (hasCode(thrown, Failure.Code.FENCED)) {
                return start();
            } else if (hasCode(thrown, Failure.Code.FULL) || hasCode(thrown, Failure.Code.INVALID)) {
                return onRefused(thrown);
            }
            return hasCode(thrown, Failure.Code.NOT_FOUND)
                    ? unlessInDeleted(records -> failedFuture(thrown))
                    : failedFuture(thrown);
        });
    }

    /** A broker has refused it before its shard could find the conflict with an earlier attempt. */
    private CompletableFuture<Long> onRefused(Throwable refusal) {
        return weft.log()
                .boundsAsync()
                .thenCombineAsync(records(), (bounds, found) -> ownBelow(found.get(0), bounds.end()), loop)
                .thenCompose(Function.identity())
                .exceptionally(thrown -> {
                    throw Problem.UNKNOWN_OUTCOME.because("an earlier attempt may be stored, and this one is refused: "
                            + ApiException.unwrap(refusal).getMessage());
                })
                .thenCompose(own -> own.map(CompletableFuture::completedFuture).orElseGet(() -> failedFuture(refusal)));
    }

    private CompletableFuture<Optional<Long>> ownBelow(Topic record, long end) {
        long from = Math.max(unchangedSince, record.origin());
        if (from >= end || record.isDeleted()) {
            return completedFuture(Optional.empty());
        }
        return search(from, end - 1, scan -> {}, any -> true)
                .handle((first, thrown) -> thrown != null || first.isPresent())
                .thenComposeAsync(
                        mayHaveChanged -> mayHaveChanged
                                ? winner(record, end - 1)
                                        .thenApply(first -> Optional.of(first)
                                                .filter(Found::looksOwn)
                                                .map(Found::position))
                                : completedFuture(Optional.empty()),
                        loop);
    }

    /** A deleted topic's messages conflict with nothing, so an attempt among them is sought for as long as the log has them. */
    private CompletableFuture<Optional<Long>> ownInDeleted(List<Topic> records) {
        long end = records.stream()
                .mapToLong(record -> record.isDeleted() ? record.deleted() : record.hasForebear() ? record.origin() : 0)
                .reduce(0, Math::max);
        if (end <= unchangedSince) {
            return completedFuture(Optional.empty());
        }
        return weft.log()
                .boundsAsync()
                .thenComposeAsync(bounds -> ownInDeleted(Math.max(unchangedSince, bounds.start()), end), loop)
                .exceptionally(thrown -> {
                    throw ApiException.unwrap(thrown) instanceof ApiException told
                            ? told
                            : Problem.UNKNOWN_OUTCOME.because(
                                    "a deleted topic of this name could not be searched for an earlier attempt: try again");
                });
    }

    /** The log has all from {@code kept} on. An attempt below that leaves the outcome unknown, until it has expired. */
    private CompletableFuture<Optional<Long>> ownInDeleted(long kept, long end) {
        CompletableFuture<Optional<Found>> found = kept >= end
                ? completedFuture(Optional.empty())
                : search(kept, end - 1, TopicScan::readAsStored, Found::isOwn);
        return found.thenCompose(own -> own.isPresent() || kept == unchangedSince
                ? completedFuture(own.map(Found::position))
                : weft.admin().topics().expiredEnd().thenApply(expired -> {
                    if (expired < Math.min(kept, end)) {
                        throw Problem.UNKNOWN_OUTCOME.at(
                                end,
                                "an earlier attempt may have been in a deleted topic of this name, and is trimmed:"
                                        + " to store this as a new request, name position " + end);
                    }
                    return Optional.empty();
                }));
    }

    private CompletableFuture<List<Topic>> records() {
        return weft.admin().topics().records(List.of(topic));
    }

    private CompletableFuture<Long> publish(long deletedEnd) {
        ConditionalBatch batch = new ConditionalBatch(topic, key, unchangedSince).passDeletedBelow(deletedEnd);
        if (mark != null) {
            batch.tag(tag());
        }
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            batch.add(line.timestamp(), headersOf(i), line.value());
        }
        try {
            return weft.publishIf(batch)
                    .thenCompose(decision -> decision.isConflict()
                            ? onConflict(decision.position())
                            : completedFuture(decision.position()))
                    .exceptionallyCompose(
                            thrown -> mark != null && isTooOld(thrown) ? onTooOld() : failedFuture(thrown));
        } catch (IllegalStateException e) {
            throw Problem.UNAVAILABLE.because("too many conditions wait on this node: try again");
        }
    }

    private static boolean isTooOld(Throwable thrown) {
        return hasCode(thrown, Failure.Code.TRIMMED);
    }

    private static boolean hasCode(Throwable thrown, Failure.Code code) {
        return ApiException.unwrap(thrown) instanceof WeftException failure && failure.code() == code;
    }

    /** An earlier attempt may be among the messages that are gone. */
    private CompletableFuture<Long> onTooOld() {
        return weft.log()
                .boundsAsync()
                .thenComposeAsync(bounds -> ownAmongKept(unchangedSince, bounds.end() - 1), loop)
                .handle((own, thrown) -> {
                    if (thrown != null) {
                        throw Problem.UNKNOWN_OUTCOME.because(
                                "the condition is too old to tell whether an earlier attempt was stored:"
                                        + " read the key, and name the position at which that read ended");
                    }
                    return own.position();
                });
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
            } else if (!winner.looksOwn()) {
                throw conflict;
            }
            return winner.position();
        });
    }

    /** The key's first message from the condition's position on. An earlier attempt can be nowhere else. */
    private CompletableFuture<Found> winner(long last) {
        return records().thenComposeAsync(found -> winner(found.get(0), last), loop);
    }

    /** Only the log itself shows that compaction has not dropped an earlier one. */
    private CompletableFuture<Found> winner(Topic record, long last) {
        long from = Math.max(unchangedSince, record.origin());
        return firstIn(from, last, scan -> {})
                .exceptionallyCompose(thrown -> isTooOld(thrown) ? ownAmongKept(from, last) : failedFuture(thrown))
                .thenCompose(kept -> record.settings().compact() || kept.mayFollowCompacted()
                        ? firstIn(from, kept.position(), TopicScan::readAsStored)
                                .exceptionallyCompose(thrown -> ifOwn(kept))
                        : completedFuture(kept));
    }

    /** Where messages are gone, only finding its own proves anything. */
    private CompletableFuture<Found> ownAmongKept(long from, long last) {
        return firstIn(from, last, TopicScan::readWhatIsKept).thenCompose(this::ifOwn);
    }

    private CompletableFuture<Found> ifOwn(Found found) {
        return found.isOwn() ? completedFuture(found) : failedFuture(new NoSuchElementException());
    }

    /** The mark alone would not do, since a client that changes a message may keep its headers. */
    private boolean looksOwn(Message message) {
        return message.headers().equals(headersOf(0))
                && Arrays.equals(message.value(), lines.get(0).value());
    }

    private int tag() {
        return mark == null ? 0 : Arrays.hashCode(mark.value());
    }

    private List<Header> headersOf(int line) {
        List<Header> headers = new ArrayList<>(lines.get(line).headers());
        if (line == 0 && mark != null) {
            headers.add(mark);
        }
        return headers;
    }

    private CompletableFuture<Found> firstIn(long from, long last, Consumer<TopicScan> manner) {
        return search(from, last, manner, any -> true).thenApply(Optional::orElseThrow);
    }

    private CompletableFuture<Optional<Found>> search(
            long from, long last, Consumer<TopicScan> manner, Predicate<Found> isSought) {
        int ownSlot = Message.slotOf(key);
        TopicScan scan = new TopicScan(weft, topic, Slots.where(slot -> slot == ownSlot), from, last + 1);
        scan.readOnly(key);
        manner.accept(scan);
        CompletableFuture<Optional<Found>> first = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(Deadline.PATIENCE.multipliedBy(3).toNanos(), () -> first.cancel(false));
        Runnable cancel = scan.start(
                message -> {
                    Found found = new Found(
                            message.position(),
                            looksOwn(message.toMessage()),
                            ConditionalBatch.hasTag(message, tag()),
                            scan.compactedTo() > from);
                    if (found.position() >= from && isSought.test(found)) {
                        first.complete(Optional.of(found));
                    }
                },
                loop,
                () -> first.complete(Optional.empty()),
                cause -> first.completeExceptionally(new WeftException(cause)));
        return first.whenComplete((message, thrown) -> {
            timer.cancel();
            cancel.run();
        });
    }
}
