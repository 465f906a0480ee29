package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Answers ListOffsets. Every partition starts and ends where the log does. A time is found by a search for the first
 * record whose own timestamp has reached it. Timestamps are the publishers' own and have no index, so the search passes
 * over only what an earlier one has seen, or what was ordered too long before to be stamped so late.
 */
public final class OffsetFinder {
    private static final long SEARCH_MS = 5_000;

    private final Fetcher.Context context;

    public OffsetFinder(Fetcher.Context context) {
        this.context = context;
    }

    public CompletableFuture<ListOffsetsResponseData> find(Principal principal, ListOffsetsRequestData request) {
        return context.bounds().get().thenCompose(bounds -> find(principal, request, bounds));
    }

    private CompletableFuture<ListOffsetsResponseData> find(
            Principal principal, ListOffsetsRequestData request, Bounds bounds) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        List<Search> searches = new ArrayList<>();
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(ofTopic);
            for (ListOffsetsPartition wanted : topic.partitions()) {
                ListOffsetsPartitionResponse answer =
                        new ListOffsetsPartitionResponse().setPartitionIndex(wanted.partitionIndex());
                ofTopic.partitions().add(answer);
                Errors error = context.topics().check(principal, Right.READ, topic.name(), wanted.partitionIndex());
                if (error != Errors.NONE) {
                    answer.setErrorCode(error.code());
                } else if (wanted.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                    answer.setOffset(bounds.start());
                } else if (wanted.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                    answer.setOffset(bounds.end());
                } else if (wanted.timestamp() < 0) {
                    answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                } else {
                    searches.add(new Search(
                            principal, topic.name(), context.topics().partitions(topic.name()), wanted, answer));
                }
            }
        }
        return searches.isEmpty()
                ? completedFuture(response)
                : search(searches, bounds).thenApply(done -> response);
    }

    private CompletableFuture<Void> search(List<Search> searches, Bounds bounds) {
        long earliestMs =
                searches.stream().mapToLong(search -> search.timeMs).min().orElseThrow();
        BooleanSupplier ended =
                () -> searches.stream().allMatch(search -> search.isDone() || search.cursor >= bounds.end());
        long safeMs = earliestMs - context.timestampLeadMs();
        Searched searched = context.cache().searched;
        return (safeMs > 0 ? context.log().positionAtAsync(Instant.ofEpochMilli(safeMs)) : completedFuture(0L))
                .thenCompose(position -> {
                    long from = Math.max(bounds.start(), position);
                    searches.forEach(
                            search -> search.cursor = Math.max(from, searched.from(search.key, search.timeMs)));
                    return new Walk(context.loop(), context.cache(), searches, ended, bounds.end()).start(SEARCH_MS);
                })
                .thenRun(() -> searches.forEach(search -> {
                    searched.reached(search.key, search.timeMs, search.cursor);
                    if (!search.isDone() && search.cursor < bounds.end()) {
                        search.answer.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()); // Every client asks again.
                    }
                }));
    }

    private static final class Search extends Partition {
        final Searched.Key key;
        final long timeMs;
        final ListOffsetsPartitionResponse answer;

        Search(
                Principal principal,
                String topic,
                int partitions,
                ListOffsetsPartition wanted,
                ListOffsetsPartitionResponse answer) {
            super(principal, topic, wanted.partitionIndex(), partitions, 0);
            this.key = new Searched.Key(name, isWholeLog() ? principal.readScope() : 0);
            this.timeMs = wanted.timestamp();
            this.answer = answer;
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
