package io.weft.kafka.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Log;
import io.weft.kafka.topic.TopicTable.Shape;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * The shapes of topics that have no entry in the table. That is the default, unless a recovery has cost a topic its entry: the
 * summaries still have its number of partitions then. It is used on one loop.
 */
final class PresumedShapes {
    private static final int MAX_REMEMBERED = 10_000;

    private final Log log;
    private final IntSupplier defaultPartitions;

    /** Topics whose partitions were never set. They are remembered, since each question is put to every broker. */
    private final Set<String> neverSet = new HashSet<>();

    PresumedShapes(Log log, IntSupplier defaultPartitions) {
        this.log = log;
        this.defaultPartitions = defaultPartitions;
    }

    CompletableFuture<Map<String, Shape>> of(Collection<String> topics) {
        List<Partitioned> asked = topics.stream()
                .filter(topic -> !neverSet.contains(topic))
                .map(topic -> new Partitioned(topic, 1))
                .toList();
        CompletableFuture<List<Summary>> answers =
                asked.isEmpty() ? completedFuture(List.of()) : log.summarizeAsync(asked);
        return answers.thenApply(summaries -> {
            Map<String, Shape> shapes = new HashMap<>();
            topics.forEach(topic -> shapes.put(topic, new Shape(defaultPartitions.getAsInt(), 0)));
            for (int i = 0; i < asked.size(); i++) {
                TopicSummary summary = summaries.get(i).topic();
                if (summary != null && summary.partitionsSet() > 0) {
                    shapes.put(asked.get(i).topic(), new Shape(summary.partitionsSet(), 0));
                } else if (neverSet.size() < MAX_REMEMBERED) {
                    neverSet.add(asked.get(i).topic());
                }
            }
            return shapes;
        });
    }

    /** These have entries now, so their partitions get set. */
    void forget(Set<String> topics) {
        neverSet.removeIf(topics::contains);
    }
}
