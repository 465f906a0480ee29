package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.Bounds;
import io.weft.kafka.common.Futures;
import io.weft.protocol.net.Principal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;

/**
 * The searches by time of one request. Each finds the first record whose own timestamp has reached the time, and reads only
 * where the summary and earlier searches leave that possible.
 *
 * <p>The request waits for them. One that takes too long gets no answer, since clients misread or give up on every error that
 * it could have. Its connection is closed, and it goes on from where it was when it is sent again.
 */
final class TimeSearches {
    /** Below the 30 s that most clients wait for an answer. */
    private static final long PATIENCE_NS = 25_000_000_000L;

    /** How often progress is noted, for a client that has less patience and asks again meanwhile. */
    private static final long ROUND_MS = 2_000;

    private static final long PAUSE_NS = 20_000_000;

    private final Fetcher.Context context;
    private final Principal principal;
    private final List<Search> searches = new ArrayList<>();
    private final long deadlineNs;

    TimeSearches(Fetcher.Context context, Principal principal) {
        this.context = context;
        this.principal = principal;
        this.deadlineNs = context.loop().nowNs() + PATIENCE_NS;
    }

    /** The answer is filled in by {@link #settle}. */
    void answer(TopicPartition name, long timeMs, ListOffsetsPartitionResponse answer) {
        searches.add(new Search(principal, name, context.topics().partitions(name.topic()), timeMs, answer));
    }

    /** A consumer that is told of no such record goes to the end. So what came during the search is searched too. */
    CompletableFuture<Void> settle(Bounds bounds) {
        if (searches.isEmpty()) {
            return completedFuture(null);
        }
        return firstThatMayReach()
                .thenCompose(position -> {
                    searches.forEach(search -> search.cursor = position);
                    return walk(bounds.start(), bounds.end());
                })
                .thenCompose(done -> unfinished(Long.MAX_VALUE).isEmpty()
                        ? completedFuture(null)
                        : lookAgain().thenCompose(now -> walk(now.start(), now.end())));
    }

    private CompletableFuture<Long> firstThatMayReach() {
        long timeMs = searches.stream().mapToLong(Search::timeMs).min().orElseThrow();
        long leadNs = context.shared().get().timestampLeadNs();
        return leadNs == Long.MAX_VALUE
                ? completedFuture(0L)
                : context.log().positionAtAsync(Instant.ofEpochMilli(timeMs).minusNanos(leadNs));
    }

    private CompletableFuture<Void> walk(long start, long end) {
        Searched searched = context.cache().searched;
        List<Search> open = unfinished(end);
        for (Search search : open) {
            search.cursor = Math.max(search.cursor, Math.max(start, searched.from(search.key, search.timeMs)));
        }
        return new Walk(context, open, () -> unfinished(end).isEmpty(), end)
                .start(ROUND_MS)
                .thenCompose(done -> {
                    open.forEach(search -> searched.reached(search.key, search.timeMs, search.cursor));
                    return goOn(end);
                });
    }

    private CompletableFuture<Void> goOn(long end) {
        List<Search> open = unfinished(end);
        if (searches.stream()
                .anyMatch(search -> search.partitions != context.topics().partitions(search.topic))) {
            return failedFuture(new IllegalStateException("a topic was deleted during a search by time"));
        } else if (open.isEmpty()) {
            return completedFuture(null);
        } else if (context.loop().nowNs() - deadlineNs >= 0) {
            return failedFuture(new TimeoutException("a search by time in " + open.get(0).name
                    + " has reached position " + open.get(0).cursor + " of " + end
                    + ", and goes on when the client asks again. kafka.timestamp.lead shortens such searches"));
        }
        return Futures.after(context.loop(), PAUSE_NS)
                .thenCompose(now -> lookAgain())
                .thenCompose(bounds -> walk(bounds.start(), end));
    }

    private CompletableFuture<Bounds> lookAgain() {
        List<String> topics = searches.stream().map(search -> search.topic).toList();
        return context.bounds()
                .get()
                .thenCompose(
                        bounds -> context.summaries().refresh(principal, topics).thenApply(done -> bounds));
    }

    /** Those that have found nothing yet, and have not reached a position. */
    private List<Search> unfinished(long end) {
        return searches.stream()
                .filter(search -> !search.isDone() && search.cursor < end)
                .toList();
    }

    private static final class Search extends Partition {
        final Searched.Key key;
        final long timeMs;
        final ListOffsetsPartitionResponse answer;

        Search(
                Principal principal,
                TopicPartition name,
                int partitions,
                long timeMs,
                ListOffsetsPartitionResponse answer) {
            super(principal, name.topic(), name.partition(), partitions, 0);
            this.key = new Searched.Key(name, partitions, isWholeLog() ? principal.readScope() : 0);
            this.timeMs = timeMs;
            this.answer = answer;
        }

        @Override
        long timeMs() {
            return timeMs;
        }

        @Override
        boolean take(Block block, int row) {
            if (block.timestamp(row) >= timeMs) {
                answer.setOffset(block.position(row)).setTimestamp(block.timestamp(row));
            }
            return block.timestamp(row) < timeMs;
        }
    }
}
