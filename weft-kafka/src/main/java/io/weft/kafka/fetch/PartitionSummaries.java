package io.weft.kafka.fetch;

import io.weft.client.Log;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LruMap;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicLoss;
import io.weft.protocol.summary.SummaryMessages.TopicLosses;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What one loop has last heard of its partitions' contents. A summary stays true of the positions that it covers, so an old
 * one is only less useful. There is one question at a time, for all topics that are wanted by then. Its answer is
 * kept whatever its size, and older ones while there is memory.
 */
public final class PartitionSummaries {
    private static final long PAUSE_NS = 500_000_000;
    private static final int TOPIC_BYTES = 512;
    private static final int TRACK_BYTES = 48;

    private final Loop loop;
    private final Log log;
    private final TopicTable topics;
    private final Supplier<CompletableFuture<Void>> question = Futures.shared(this::ask);
    private final Set<String> wanted = new HashSet<>();
    private final LruMap<String, Summary> summaries;
    private @Nullable CompletableFuture<Void> soon;
    private long nextSoonNs = Long.MIN_VALUE;

    /** For users who see only some topics of the whole log. It is asked for after the summaries, and only if one is waiting. */
    private TopicLosses losses = new TopicLosses(0, List.of());

    private boolean lossesWanted;

    public PartitionSummaries(Loop loop, Log log, TopicTable topics, MemoryShare share, int parts) {
        this.summaries = new LruMap<>(share, share.limitBytes() / parts, (topic, summary) -> true);
        this.loop = loop;
        this.log = log;
        this.topics = topics;
    }

    /** Afterwards their contents cover all that was acknowledged before this call. The topics must exist. */
    CompletableFuture<Void> refresh(Principal principal, Collection<String> names) {
        lossesWanted |= names.contains(TopicTable.WHOLE_LOG) && !principal.mayAll(Principal.Right.READ);
        wanted.addAll(names);
        return names.isEmpty() ? CompletableFuture.completedFuture(null) : question.get();
    }

    /** The same for a caller that can do without. Such questions are paced, since each is put to every broker. */
    CompletableFuture<Void> refreshSoon(String name) {
        wanted.add(name);
        if (soon == null) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            soon = due.thenCompose(now -> question.get());
            loop.schedule(Math.max(nextSoonNs, loop.nowNs()) - loop.nowNs(), () -> {
                soon = null;
                nextSoonNs = loop.nowNs() + PAUSE_NS;
                due.complete(null);
            });
        }
        return soon;
    }

    /** If they have not been asked for with that many partitions, those of a log that is still empty. */
    Contents of(TopicPartition partition, int partitions) {
        Summary summary = summaries.get(partition.topic());
        TopicSummary topic = summary == null ? null : summary.topic();
        return summary == null
                        || (topic != null
                                && (topic.partitions().size() != partitions || partition.partition() >= partitions))
                ? Contents.unknown(0, 0)
                : summary.contents(partition.partition());
    }

    /** One past the last trimmed message of the topics that a user may read, as far as it has heard. */
    long endOfLoss(Principal principal) {
        return losses.topics().stream()
                .filter(loss -> principal.may(Principal.Right.READ, loss.topic()))
                .mapToLong(TopicLoss::end)
                .findFirst()
                .orElse(0);
    }

    /** Up to where {@link #endOfLoss} knows of trims. */
    long startOfLosses() {
        return losses.start();
    }

    /** False until the cluster is upgraded. */
    boolean isKept(String topic) {
        Summary summary = summaries.get(topic);
        return summary != null && summary.isKept();
    }

    private CompletableFuture<Void> ask() {
        List<String> names = List.copyOf(wanted);
        wanted.clear();
        boolean withLosses = lossesWanted;
        lossesWanted = false;

        List<Partitioned> asked = names.stream()
                .map(name -> new Partitioned(
                        name.equals(TopicTable.WHOLE_LOG) ? SummaryMessages.WHOLE_LOG : name,
                        Math.max(1, topics.partitions(name))))
                .toList();
        return log.summarizeAsync(asked)
                .thenCompose(answers -> withLosses
                        ? askLosses(answers.get(names.indexOf(TopicTable.WHOLE_LOG))
                                        .start())
                                .thenApply(done -> answers)
                        : CompletableFuture.completedFuture(answers))
                .thenAccept(answers -> {
                    names.forEach(summaries::remove);
                    summaries.makeRoom(answers.stream()
                            .mapToLong(PartitionSummaries::bytes)
                            .sum());
                    for (int i = 0; i < names.size(); i++) {
                        summaries.put(names.get(i), answers.get(i), bytes(answers.get(i)));
                    }
                });
    }

    private CompletableFuture<Void> askLosses(long start) {
        return start <= losses.start()
                ? CompletableFuture.completedFuture(null)
                : log.topicLossesAsync()
                        .thenAccept(answer -> losses = answer.orElse(new TopicLosses(start, List.of())));
    }

    private static long bytes(Summary summary) {
        TopicSummary topic = summary.topic();
        return TOPIC_BYTES
                + (topic == null
                        ? 0
                        : topic.partitions().stream()
                                .mapToLong(track -> TRACK_BYTES + (long) Long.BYTES * track.fields().length)
                                .sum());
    }
}
