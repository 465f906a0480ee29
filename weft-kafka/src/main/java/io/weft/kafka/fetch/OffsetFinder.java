package io.weft.kafka.fetch;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Software;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
 * Answers ListOffsets. A partition's bounds come from the index, and a time is found by a search.
 *
 * <p>No row has both an error that librdkafka retries and the offset -1. It hands the program the first try's rows as a success,
 * and there -1 means the partition's end.
 */
public final class OffsetFinder {
    private static final int FIRST_WITH_EPOCH = 4;

    private final FetchHandler.Context context;
    private final Caller caller;
    private final Principal principal;

    public OffsetFinder(FetchHandler.Context context, Caller caller) {
        this.caller = caller;
        this.principal = caller.principal();
        this.context = context;
    }

    private record Row(TopicPartition name, long timestamp, ListOffsetsPartitionResponse answer) {}

    public CompletableFuture<ListOffsetsResponseData> find(ListOffsetsRequestData request) {
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(partitions, () -> {
            LeaderEpochs epochs = context.epochs().get();
            ListOffsetsResponseData response = new ListOffsetsResponseData();
            List<Row> rows = admit(request, epochs, response);
            return context.extents()
                    .find(
                            principal,
                            rows.stream()
                                    .map(row -> new Query(
                                            row.name,
                                            null,
                                            row.timestamp != ListOffsetsRequest.LATEST_TIMESTAMP,
                                            !mayAskAgain(row)))
                                    .toList())
                    .thenCompose(extents -> answer(rows, extents, epochs.current()))
                    .thenApply(done -> withEpochs(response, epochs));
        });
    }

    /** Java's client takes the other rows, and repeats this one. So it need not hold them up while the archive is slow. */
    private boolean mayAskAgain(Row row) {
        return caller.software() == Software.JAVA && row.timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP;
    }

    private List<Row> admit(ListOffsetsRequestData request, LeaderEpochs epochs, ListOffsetsResponseData response) {
        List<Row> rows = new ArrayList<>();
        Set<TopicPartition> named = new HashSet<>();
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(ofTopic);
            for (ListOffsetsPartition wanted : topic.partitions()) {
                int index = wanted.partitionIndex();
                Errors error = context.topics().check(principal, Right.READ, topic.name(), index);
                error = error == Errors.NONE ? epochs.check(wanted.currentLeaderEpoch()) : error;
                if (error == Errors.NONE && wanted.timestamp() < ListOffsetsRequest.MAX_TIMESTAMP) {
                    error = Errors.UNSUPPORTED_VERSION;
                } else if (error == Errors.NONE && !named.add(new TopicPartition(topic.name(), index))) {
                    error = Errors.INVALID_REQUEST;
                }
                ListOffsetsPartitionResponse answer = new ListOffsetsPartitionResponse().setPartitionIndex(index);
                ofTopic.partitions().add(answer.setErrorCode(error.code()));
                if (error == Errors.NONE) {
                    rows.add(new Row(new TopicPartition(topic.name(), index), wanted.timestamp(), answer));
                }
            }
        }
        return rows;
    }

    private CompletableFuture<Void> answer(List<Row> rows, List<PartitionExtent> extents, int epoch) {
        SearchCache searchCache = context.cache().searchCache;
        List<OffsetSearch> searches = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            PartitionExtent extent = extents.get(i);
            if (row.timestamp >= 0) {
                searches.add(new OffsetSearch.ByTime(
                        principal, row.name, extent, row.answer, searchCache, epoch, row.timestamp));
            } else if (row.timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
                searches.add(new OffsetSearch.LatestTime(principal, row.name, extent, row.answer, searchCache, epoch));
            } else if (mayAskAgain(row) && extent.start().position() == Place.BOUND) {
                row.answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            } else if (row.timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                row.answer.setOffset(extent.earliest());
            } else if (extent.latest() == PartitionExtent.UNKNOWN) {
                searches.add(new OffsetSearch.LastRecord(principal, row.name, extent, row.answer, searchCache, epoch));
            } else {
                row.answer.setOffset(extent.latest());
            }
        }
        return new OffsetSearches(context, principal, searches).run();
    }

    private ListOffsetsResponseData withEpochs(ListOffsetsResponseData response, LeaderEpochs epochs) {
        int epoch = caller.version() >= FIRST_WITH_EPOCH ? epochs.current() : -1;
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(answer -> answer.offset() >= 0)
                .forEach(answer -> answer.setLeaderEpoch(epoch));
        return response;
    }
}
