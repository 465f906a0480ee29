package io.weft.kafka.topic;

import static io.weft.kafka.topic.Changes.check;

import io.weft.client.Log;
import io.weft.kafka.common.Caller;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;

/** Takes {@code DeleteRecords}, on the control loop. The index turns each offset into a position, and the root makes that a floor. */
public final class RecordDeletion {
    private final TopicTable table;
    private final Log log;

    /** A partition whose records below an offset are to go. */
    private record Cut(int partition, long offset, DeleteRecordsPartitionResult result) {
        boolean hasFailed() {
            return result.errorCode() != Errors.NONE.code();
        }
    }

    private record Cuts(Topic topic, List<Cut> cuts) {
        Question question(Function<Cut, List<Lookup>> lookups) {
            return new Question(
                    topic.name(),
                    cuts.stream().map(lookups).flatMap(List::stream).toList());
        }
    }

    public RecordDeletion(TopicTable table, Log log) {
        this.table = table;
        this.log = log;
    }

    public CompletableFuture<DeleteRecordsResponseData> delete(Caller caller, DeleteRecordsRequestData request) {
        DeleteRecordsResponseData response = new DeleteRecordsResponseData();
        List<Cuts> all = new ArrayList<>();
        return table.refresh()
                .thenCompose(fresh -> {
                    request.topics().forEach(topic -> admit(caller, topic, response, all));
                    return ask(
                            all,
                            cut -> List.of(
                                    Lookup.start(cut.partition),
                                    Lookup.end(cut.partition),
                                    Lookup.atOffset(cut.partition, Math.max(0, cut.offset))));
                })
                .thenCompose(answers -> raiseFloors(caller, all, answers))
                .thenCompose(done -> ask(all, cut -> List.of(Lookup.start(cut.partition))))
                .thenApply(answers -> {
                    for (int i = 0; i < all.size(); i++) {
                        tellEarliest(all.get(i).cuts, answers.get(i).places());
                    }
                    return response;
                });
    }

    private void admit(Caller caller, DeleteRecordsTopic asked, DeleteRecordsResponseData response, List<Cuts> all) {
        DeleteRecordsTopicResult results = new DeleteRecordsTopicResult().setName(asked.name());
        response.topics().add(results);
        Topic topic = table.topic(asked.name());
        List<Cut> cuts = new ArrayList<>();
        TopicRequests.byName(asked.partitions(), DeleteRecordsPartition::partitionIndex)
                .forEach((index, same) -> {
                    DeleteRecordsPartitionResult result = new DeleteRecordsPartitionResult()
                            .setPartitionIndex(index)
                            .setLowWatermark(DeleteRecordsResponse.INVALID_LOW_WATERMARK);
                    results.partitions().add(result);
                    try {
                        Changes.checkAdmin(caller.principal(), asked.name());
                        check(
                                topic != null && index >= 0 && index < topic.partitions(),
                                Errors.UNKNOWN_TOPIC_OR_PARTITION,
                                "");
                        long offset = TopicRequests.only(same).offset();
                        check(offset >= DeleteRecordsRequest.HIGH_WATERMARK, Errors.OFFSET_OUT_OF_RANGE, "");
                        cuts.add(new Cut(index, offset, result));
                    } catch (ApiException e) {
                        result.setErrorCode(Errors.forException(e).code());
                    }
                });
        if (topic != null && !cuts.isEmpty()) {
            all.add(new Cuts(topic, cuts));
        }
    }

    private CompletableFuture<List<Answer>> ask(List<Cuts> all, Function<Cut, List<Lookup>> lookups) {
        return log.placesAsync(
                        AskPlaces.FRESH,
                        all.stream().map(topic -> topic.question(lookups)).toList())
                .thenApply(answers -> answers.orElseThrow(
                        () -> Errors.REQUEST_TIMED_OUT.exception("records can be deleted once the upgrade has ended")));
    }

    private CompletableFuture<Void> raiseFloors(Caller caller, List<Cuts> all, List<Answer> answers) {
        Changes changes = new Changes(table, caller);
        for (int i = 0; i < all.size(); i++) {
            Cuts topic = all.get(i);
            Answer answer = answers.get(i);
            changes.add(
                    () -> new TopicChange.RaiseFloors(
                            topic.topic.name(), topic.topic.created(), 0, floors(topic, answer)),
                    outcome -> topic.cuts.stream()
                            .filter(cut -> !cut.hasFailed())
                            .forEach(cut ->
                                    cut.result.setErrorCode(outcome.error().code())));
        }
        return changes.submit(false);
    }

    /** Each cut has three places: its partition's start and end, and the first record that stays. Below the start there may be files
     * from before a loss. Unless the index has searched those, it gives the start for a cut there, which would hide them all.
     * So that cut fails until the upgrade has ended. */
    private static long[] floors(Cuts topic, Answer answer) {
        List<Place> places = answer.places();
        boolean hasFiles = topic.topic.settings().outlivesLog();
        long[] floors = new long[topic.topic.partitions()];
        for (int i = 0; i < topic.cuts.size(); i++) {
            Cut cut = topic.cuts.get(i);
            Place start = places.get(3 * i);
            Place end = places.get(3 * i + 1);
            if (cut.offset > end.offset()) {
                cut.result.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
            } else if (cut.offset < 0 || (hasFiles && answer.numbersFiles()) || cut.offset >= start.offsetAfterLast()) {
                floors[cut.partition] = (cut.offset < 0 ? end : places.get(3 * i + 2)).lastEnd();
            } else if (hasFiles && cut.offset > 0 && start.lastEnd() > topic.topic.floor(cut.partition)) {
                cut.result.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
            }
        }
        return floors;
    }

    private static void tellEarliest(List<Cut> cuts, List<Place> starts) {
        for (int i = 0; i < cuts.size(); i++) {
            if (!cuts.get(i).hasFailed()) {
                cuts.get(i).result.setLowWatermark(starts.get(i).mostOffset());
            }
        }
    }
}
