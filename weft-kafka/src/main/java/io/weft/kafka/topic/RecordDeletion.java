package io.weft.kafka.topic;

import static io.weft.kafka.topic.Changes.check;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.weft.client.Log;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

/**
 * Takes {@code DeleteRecords}, on the control loop. The index turns each offset into a position, and the root makes that a floor.
 * A deletion succeeds only once that {@linkplain Topic.Reach reaches} Weft's readers too.
 */
public final class RecordDeletion {
    private final Loop loop;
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

    public RecordDeletion(Loop loop, TopicTable table, Log log) {
        this.loop = loop;
        this.table = table;
        this.log = log;
    }

    public CompletableFuture<DeleteRecordsResponseData> delete(Caller caller, DeleteRecordsRequestData request) {
        DeleteRecordsResponseData response = new DeleteRecordsResponseData();
        List<Cuts> all = new ArrayList<>();
        // The rest of the client's patience is for the answer.
        long deadlineNs =
                loop.nowNs() + Math.min(Times.CLIENT_TIMEOUT_NS, MILLISECONDS.toNanos(request.timeoutMs())) / 10 * 9;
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
                .thenCompose(answers -> (request.timeoutMs() > 0
                                ? awaitReaders(caller, all, answers, deadlineNs)
                                : completedFuture(null))
                        .thenApply(reached -> {
                            for (int i = 0; i < all.size(); i++) {
                                tellEarliest(all.get(i).cuts, answers.get(i).places());
                            }
                            return response;
                        }));
    }

    /** {@code starts} has each cut's partition's start. Those cuts fail whose records Weft's readers still get at the deadline. */
    private CompletableFuture<Void> awaitReaders(Caller caller, List<Cuts> all, List<Answer> starts, long deadlineNs) {
        CompletableFuture<Void> fresh = starts.isEmpty()
                ? completedFuture(null)
                : table.await(
                        starts.stream().mapToLong(Answer::topicVersion).max().orElseThrow());
        return fresh.thenCompose(done -> {
            List<Cut> shown = IntStream.range(0, all.size())
                    .boxed()
                    .flatMap(i -> stillShown(all.get(i), starts.get(i).places()))
                    .toList();
            if (!shown.isEmpty()
                    && loop.nowNs() - deadlineNs < 0
                    && caller.isAwaited().getAsBoolean()) {
                return Futures.after(loop, Times.TICK_NS)
                        .thenCompose(later -> awaitReaders(caller, all, starts, deadlineNs));
            }
            shown.forEach(cut -> cut.result.setErrorCode(Errors.REQUEST_TIMED_OUT.code()));
            return completedFuture(null);
        });
    }

    private Stream<Cut> stillShown(Cuts asked, List<Place> starts) {
        Topic topic = table.topic(asked.topic.name());
        if (topic == null || topic.reach() == null) {
            return Stream.empty();
        }
        Topic forReaders = topic.forReaders();
        return IntStream.range(0, starts.size())
                .filter(i -> {
                    int partition = asked.cuts.get(i).partition;
                    return forReaders.floor(partition)
                            < Math.min(topic.floor(partition), starts.get(i).lastEnd());
                })
                .mapToObj(asked.cuts::get)
                .filter(cut -> !cut.hasFailed());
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
                long last = (cut.offset < 0 ? end : places.get(3 * i + 2)).lastEnd();
                // Even floors need no cleaning to reach Weft's readers, so an emptied partition's goes as far as it
                // can.
                boolean evensOut = topic.topic.settings().compact() && floors.length > 1 && last == end.lastEnd();
                floors[cut.partition] = evensOut ? end.position() : last;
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
