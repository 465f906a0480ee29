package io.weft.kafka.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.client.KafkaGroups;
import io.weft.kafka.common.FencedOffsets;
import io.weft.kafka.common.Futures;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * During an upgrade, a listener of release 0.3 may give any number of partitions to a topic that has no entry in its reserved group.
 * So until the root has adopted the topics, this stores a topic's entry before the topic is used here.
 */
final class OldEntries {
    /** So many fit one change of a group, whatever their names. */
    private static final int AT_ONCE = 1000;

    private static final int ATTEMPTS = 5;

    private final Groups groups;
    private final int nodeId;

    /** The numbers of partitions that can no longer change. */
    private final Map<String, Integer> settled = new ConcurrentHashMap<>();

    OldEntries(Groups groups, int nodeId) {
        this.groups = groups;
        this.nodeId = nodeId;
    }

    /** From any thread. */
    boolean isSettled(Topic topic) {
        return topic.base() != Topic.NO_BASE || settled.getOrDefault(topic.name(), 0) == topic.partitions();
    }

    /** For a topic that has gone, or that the root has adopted. */
    void forget(String topic) {
        settled.remove(topic);
    }

    /** Stores the entries that are missing. A topic whose entry says otherwise stays unsettled until its record is read again. */
    CompletableFuture<Void> settle(List<Topic> topics) {
        return FencedOffsets.read(groups, KafkaGroups.PARTITION_COUNTS)
                .thenCompose(group ->
                        store(missing(topics, group.map(GroupInfo::offsets).orElse(Map.of())), 1));
    }

    private CompletableFuture<Void> store(List<Topic> topics, int attempt) {
        if (topics.isEmpty()) {
            return completedFuture(null);
        }
        return FencedOffsets.take(groups, KafkaGroups.PARTITION_COUNTS, nodeId)
                .thenCompose(taken -> write(taken.register(), missing(topics, taken.offsets())))
                .exceptionallyCompose(thrown -> Futures.is(thrown, Failure.Code.FENCED) && attempt < ATTEMPTS
                        ? store(topics, attempt + 1)
                        : failedFuture(thrown));
    }

    private CompletableFuture<Void> write(FencedOffsets register, List<Topic> topics) {
        if (topics.isEmpty()) {
            return completedFuture(null);
        }
        List<Topic> piece = topics.subList(0, Math.min(AT_ONCE, topics.size()));
        return register.write(piece.stream()
                        .collect(Collectors.toMap(Topic::name, topic -> new Offset(topic.partitions(), ""))))
                // Where there is no room, the other listeners have little either, and the topics must stay in use.
                .exceptionallyCompose(
                        thrown -> Futures.is(thrown, Failure.Code.FULL) ? completedFuture(null) : failedFuture(thrown))
                .thenCompose(written -> {
                    piece.forEach(topic -> settled.put(topic.name(), topic.partitions()));
                    return write(register, topics.subList(piece.size(), topics.size()));
                });
    }

    /** Those with no entry. It takes note of the others. */
    private List<Topic> missing(List<Topic> topics, Map<String, Offset> entries) {
        List<Topic> missing = new ArrayList<>();
        for (Topic topic : topics) {
            Offset entry = entries.get(topic.name());
            if (entry == null) {
                missing.add(topic);
            } else {
                settled.put(topic.name(), (int) entry.offset());
            }
        }
        return missing;
    }
}
