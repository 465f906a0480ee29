package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.kafka.common.Futures;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Principal;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * The latest offsets of one request. It waits for those that the summaries give only as upper bounds. If a topic's messages
 * are still being sorted into partitions, the client is then told to ask again, with the bound beside the error for one that
 * overlooks it. Otherwise, as after a failure or an upgrade, it gets the bound.
 */
final class LatestOffsets {
    private static final long PATIENCE_NS = 1_500_000_000;
    private static final long SORTING_NS = 3_500_000_000L;
    private static final long PAUSE_NS = 100_000_000;

    private final Fetcher.Context context;
    private final Principal principal;
    private final Map<TopicPartition, List<ListOffsetsPartitionResponse>> inexact = new HashMap<>();

    LatestOffsets(Fetcher.Context context, Principal principal) {
        this.context = context;
        this.principal = principal;
    }

    /** The answer can change until {@link #settle} has ended. */
    void answer(TopicPartition name, ListOffsetsPartitionResponse answer) {
        PartitionBounds own = bounds(name);
        answer.setOffset(own.latest());
        if (!own.exact()) {
            inexact.computeIfAbsent(name, absent -> new ArrayList<>()).add(answer);
        }
    }

    CompletableFuture<Void> settle() {
        return awaitExact(context.loop().nowNs() + PATIENCE_NS)
                .thenCompose(done -> findBeingSorted())
                .thenCompose(sorting -> {
                    inexact.forEach((name, answers) -> {
                        if (!sorting.contains(name.topic())) {
                            context.cache()
                                    .searched
                                    .guessed(name, answers.get(0).offset());
                        }
                    });
                    inexact.keySet().removeIf(name -> !sorting.contains(name.topic()));
                    return awaitExact(context.loop().nowNs() + SORTING_NS);
                })
                .thenRun(() -> inexact.values().stream()
                        .flatMap(List::stream)
                        .forEach(answer -> answer.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())));
    }

    /** Lowers the answers as the summaries are filled in. None rises, which could skip a new record. */
    private CompletableFuture<Void> awaitExact(long deadlineNs) {
        List<String> topics = summarized();
        if (topics.isEmpty() || context.loop().nowNs() >= deadlineNs) {
            return completedFuture(null);
        }
        return Futures.after(context.loop(), PAUSE_NS)
                .thenCompose(now -> context.summaries().refresh(principal, topics))
                .thenCompose(done -> {
                    inexact.entrySet()
                            .removeIf(entry ->
                                    topics.contains(entry.getKey().topic()) && lower(entry.getKey(), entry.getValue()));
                    return awaitExact(deadlineNs);
                });
    }

    /** Returns whether the answers are exact now. */
    private boolean lower(TopicPartition name, List<ListOffsetsPartitionResponse> answers) {
        PartitionBounds own = bounds(name);
        answers.forEach(answer -> answer.setOffset(Math.min(answer.offset(), own.latest())));
        return own.exact();
    }

    /** Those topics that are known exactly as a whole, and whose partitions have tracks. */
    private CompletableFuture<Set<String>> findBeingSorted() {
        List<Partitioned> asked =
                summarized().stream().map(topic -> new Partitioned(topic, 1)).toList();
        if (asked.isEmpty()) {
            return completedFuture(Set.of());
        }
        return context.log()
                .summarizeAsync(asked)
                .thenApply(summaries -> IntStream.range(0, asked.size())
                        .filter(i -> {
                            TopicSummary whole = summaries.get(i).topic();
                            return whole != null
                                    && whole.unknown().runs() == 0
                                    && whole.partitionsSet()
                                            == context.topics()
                                                    .partitions(asked.get(i).topic());
                        })
                        .mapToObj(i -> asked.get(i).topic())
                        .collect(Collectors.toSet()));
    }

    private List<String> summarized() {
        return inexact.keySet().stream()
                .map(TopicPartition::topic)
                .distinct()
                .filter(topic -> context.summaries().isKept(topic) && !topic.equals(TopicTable.WHOLE_LOG))
                .toList();
    }

    private PartitionBounds bounds(TopicPartition name) {
        return PartitionBounds.of(principal, name, context);
    }
}
