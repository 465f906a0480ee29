package io.weft.kafka.topic;

import io.weft.kafka.common.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps a deletion from changing the partition of an acknowledged record. A deletion waits out the listeners' lease, and then sees
 * every record that was ordered by then. So a record may be acknowledged only under a lease on the partitions that it was sent to.
 */
public final class DeletionFence {
    public static final String MOVED =
            "the topic was deleted and created again meanwhile, so the batch may be in another partition";

    private final TopicTable table;
    private final Map<String, Integer> counts = new HashMap<>();

    /** Make it as a request's records are taken. */
    public DeletionFence(TopicTable table, Stream<String> topics) {
        this.table = table;
        topics.forEach(topic -> counts.put(topic, table.partitions(topic)));
        counts.values().removeIf(count -> count == 0);
    }

    /** Whether the answer may be sent as it is. */
    public boolean holds() {
        return counts.keySet().stream().allMatch(topic -> table.isResolved(topic) && isUnchanged(topic));
    }

    /**
     * From any thread. A topic that has been deleted comes back as it was, and the records of one that cannot are not acknowledged.
     */
    public CompletableFuture<ProduceResponseData> mend(ProduceResponseData response) {
        return Futures.on(
                table.loop(),
                () -> table.refresh()
                        .thenCompose(read -> holds() ? CompletableFuture.completedFuture(response) : revive(response)));
    }

    private CompletableFuture<ProduceResponseData> revive(ProduceResponseData response) {
        Map<String, TopicTable.Shape> stored = new HashMap<>();
        response.responses().stream()
                .filter(topic -> topic.partitionResponses().stream().anyMatch(partition -> partition.errorCode() == 0))
                .forEach(topic ->
                        stored.put(topic.name(), new TopicTable.Shape(counts.getOrDefault(topic.name(), 1), 0)));
        return table.revive(stored).thenApply(revived -> {
            response.responses().stream()
                    .filter(topic -> stored.containsKey(topic.name()) && !isUnchanged(topic.name()))
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .filter(partition -> partition.errorCode() == 0)
                    // An error that clients retry would have an idempotent producer's retry acknowledged.
                    .forEach(partition -> partition
                            .setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code())
                            .setBaseOffset(-1)
                            .setErrorMessage(MOVED));
            return response;
        });
    }

    private boolean isUnchanged(String topic) {
        return table.partitions(topic) == counts.getOrDefault(topic, 0);
    }
}
