package io.weft.kafka.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Log;
import io.weft.kafka.common.Futures;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/** Turns the positions of the batches that a produce request has stored into their offsets. It costs one visit to each topic's indexer. */
public final class StoredBatches {
    public static final String MOVED =
            "the topic was deleted and created again meanwhile, so the batch may be in another partition";

    private static final long NO_OFFSET = -1;

    private final Loop loop;
    private final Log log;
    private final TopicTable topics;

    public StoredBatches(Loop loop, Log log, TopicTable topics) {
        this.loop = loop;
        this.log = log;
        this.topics = topics;
    }

    /** Each partition without an error has a position as its base offset. The result never fails. */
    public CompletableFuture<ProduceResponseData> number(ProduceResponseData response) {
        List<Question> questions = new ArrayList<>();
        List<PartitionProduceResponse> stored = new ArrayList<>();
        long end = 0;
        for (TopicProduceResponse topic : response.responses()) {
            List<Lookup> lookups = new ArrayList<>();
            for (PartitionProduceResponse batch : topic.partitionResponses()) {
                if (batch.errorCode() == Errors.NONE.code()) {
                    lookups.add(Lookup.ofBatch(batch.index(), batch.baseOffset()));
                    stored.add(batch);
                    end = Math.max(end, batch.baseOffset() + 1);
                }
            }
            if (!lookups.isEmpty()) {
                questions.add(new Question(topic.name(), lookups));
            }
        }
        if (stored.isEmpty()) {
            return completedFuture(response);
        }
        return log.placesAsync(end, questions)
                .thenCompose(this::withTheirTopics)
                .handle((answers, thrown) -> {
                    if (thrown == null) {
                        response.responses().forEach(this::refuseMoved);
                        answers.ifPresent(counted -> number(stored.iterator(), counted));
                    } else {
                        String cause = Futures.cause(thrown).getMessage();
                        stored.forEach(batch -> fail(
                                batch,
                                Errors.REQUEST_TIMED_OUT,
                                "the batch is stored, and its offset is not known yet: " + cause));
                    }
                    return response;
                });
    }

    /** Afterwards the table is as new as the records by which the batches were counted. */
    private CompletableFuture<Optional<List<Answer>>> withTheirTopics(Optional<List<Answer>> answers) {
        long version = answers.orElse(List.of()).stream()
                .mapToLong(Answer::topicVersion)
                .max()
                .orElse(0);
        CompletableFuture<Void> known = topics.await(version);
        return (known.isDone() ? known : known.whenCompleteAsync((done, thrown) -> {}, loop))
                .thenApply(done -> answers);
    }

    /** A record names its partition, so it lies elsewhere only if its topic has come back with fewer. */
    private void refuseMoved(TopicProduceResponse batches) {
        Topic topic = topics.record(batches.name());
        for (PartitionProduceResponse batch : batches.partitionResponses()) {
            if (topic != null
                    && batch.errorCode() == Errors.NONE.code()
                    && batch.index() >= Math.min(topic.partitions(), topic.partitionsAt(batch.baseOffset()))) {
                // An error that clients retry would have an idempotent producer's retry acknowledged.
                fail(batch, Errors.UNKNOWN_SERVER_ERROR, MOVED);
            }
        }
    }

    private static void fail(PartitionProduceResponse batch, Errors error, String message) {
        batch.setBaseOffset(NO_OFFSET).setErrorCode(error.code()).setErrorMessage(message);
    }

    private static void number(Iterator<PartitionProduceResponse> stored, List<Answer> answers) {
        for (Answer answer : answers) {
            for (Place place : answer.places()) {
                PartitionProduceResponse batch = stored.next();
                if (batch.errorCode() == Errors.NONE.code()
                        && !answer.numbering().isByPosition(batch.baseOffset())) {
                    if (place.position() == batch.baseOffset()) {
                        batch.setBaseOffset(place.offset());
                    } else {
                        fail(
                                batch,
                                Errors.REQUEST_TIMED_OUT,
                                "the batch was stored, and trimmed before its offset was known");
                    }
                }
            }
        }
    }
}
