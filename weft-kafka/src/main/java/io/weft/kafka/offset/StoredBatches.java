package io.weft.kafka.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Log;
import io.weft.kafka.common.Futures;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/** Turns the positions of the batches that a produce request has stored into their offsets. It costs one visit to each topic's indexer. */
public final class StoredBatches {
    /** What a producer is told of a batch that was trimmed before it could be counted back to. */
    private static final long NO_OFFSET = -1;

    private final Log log;

    public StoredBatches(Log log) {
        this.log = log;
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
                    lookups.add(Lookup.atPosition(batch.index(), batch.baseOffset()));
                    stored.add(batch);
                    end = Math.max(end, batch.baseOffset() + 1);
                }
            }
            if (!lookups.isEmpty()) {
                questions.add(new Question(topic.name(), lookups));
            }
        }
        return stored.isEmpty()
                ? completedFuture(response)
                : log.placesAsync(end, questions).handle((answers, thrown) -> {
                    if (thrown == null) {
                        answers.ifPresent(counted -> number(stored.iterator(), counted));
                    } else {
                        stored.forEach(batch -> batch.setBaseOffset(NO_OFFSET)
                                .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
                                .setErrorMessage("the batch is stored, and its offset is not known yet: "
                                        + Futures.cause(thrown).getMessage()));
                    }
                    return response;
                });
    }

    private static void number(Iterator<PartitionProduceResponse> stored, List<Answer> answers) {
        for (Answer answer : answers) {
            for (Place place : answer.places()) {
                PartitionProduceResponse batch = stored.next();
                if (!answer.numbering().isByPosition(batch.baseOffset())) {
                    batch.setBaseOffset(place.position() == batch.baseOffset() ? place.offset() : NO_OFFSET);
                }
            }
        }
    }
}
