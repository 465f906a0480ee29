package io.weft.kafka.fetch;

import io.weft.client.Bounds;
import io.weft.kafka.common.Caller;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Answers ListOffsets. A partition's bounds come from its summary, and a time is found by a search.
 *
 * <p>No row has both an error that librdkafka retries and the offset -1. It hands the program the first try's rows as a success,
 * and there -1 means the partition's end.
 */
public final class OffsetFinder {
    private static final int FIRST_WITH_EPOCH = 4;

    private final Fetcher.Context context;
    private final Caller caller;
    private final Principal principal;

    public OffsetFinder(Fetcher.Context context, Caller caller) {
        this.caller = caller;
        this.principal = caller.principal();
        this.context = context;
    }

    public CompletableFuture<ListOffsetsResponseData> find(ListOffsetsRequestData request) {
        List<String> topics = request.topics().stream()
                .map(ListOffsetsTopic::name)
                .filter(topic -> context.topics().check(principal, Right.READ, topic, 0) == Errors.NONE)
                .toList();
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(
                partitions,
                () -> context.bounds()
                        .get()
                        .thenCompose(bounds -> context.summaries()
                                .refresh(principal, topics)
                                .thenCompose(done -> find(request, bounds))));
    }

    private CompletableFuture<ListOffsetsResponseData> find(ListOffsetsRequestData request, Bounds bounds) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        TimeSearches searches = new TimeSearches(context, principal);
        LatestOffsets latest = new LatestOffsets(context, principal);
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(ofTopic);
            for (ListOffsetsPartition wanted : topic.partitions()) {
                ListOffsetsPartitionResponse answer =
                        new ListOffsetsPartitionResponse().setPartitionIndex(wanted.partitionIndex());
                ofTopic.partitions().add(answer);
                Errors error = context.topics().check(principal, Right.READ, topic.name(), wanted.partitionIndex());
                error = error == Errors.NONE ? context.epochs().get().check(wanted.currentLeaderEpoch()) : error;
                TopicPartition name = new TopicPartition(topic.name(), wanted.partitionIndex());
                if (error != Errors.NONE) {
                    answer.setErrorCode(error.code());
                } else if (wanted.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                    PartitionBounds own = PartitionBounds.of(principal, name, context);
                    error = own.tellsLossesFrom(0, bounds.start()) ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE;
                    answer.setOffset(own.earliest()).setErrorCode(error.code());
                } else if (wanted.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                    latest.answer(name, answer);
                } else if (wanted.timestamp() < 0) {
                    answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                } else {
                    searches.answer(name, wanted.timestamp(), answer);
                }
            }
        }
        return latest.settle().thenCombine(searches.settle(bounds), (settled, done) -> withEpochs(response));
    }

    private ListOffsetsResponseData withEpochs(ListOffsetsResponseData response) {
        int epoch =
                caller.version() >= FIRST_WITH_EPOCH ? context.epochs().get().current() : -1;
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(answer -> answer.offset() >= 0)
                .forEach(answer -> answer.setLeaderEpoch(epoch));
        return response;
    }
}
