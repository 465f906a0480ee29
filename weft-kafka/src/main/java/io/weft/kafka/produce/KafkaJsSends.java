package io.weft.kafka.produce;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Listeners;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Turns away the whole requests of one connection that kafkajs sends when it has mixed up its brokers, as it can when its home
 * moves. Taking them would lose records, or store them twice.
 */
final class KafkaJsSends {
    /** A move catches only the sends that were under way, and those are a connection's first. */
    private static final int FIRST_SENDS = 256;

    private final Producer.Context context;
    private final BatchOrigin origin;
    /** The first sequence number of each, by the digest of its records. */
    private final Map<Long, Integer> firstSends = new HashMap<>();

    private boolean lastWasEmpty;

    KafkaJsSends(Producer.Context context, BatchOrigin origin) {
        this.context = context;
        this.origin = origin;
    }

    /** Has a request stored, or answers it with an error that ends this try. With acks=0 it would not hear of one. */
    CompletableFuture<ProduceResponseData> screen(
            Caller caller, ProduceRequestData request, Supplier<CompletableFuture<ProduceResponseData>> store) {
        if (!caller.quirks().judgesWholeSends(caller.version()) || request.acks() == 0) {
            return store.get();
        }
        boolean followsEmpty = lastWasEmpty;
        lastWasEmpty = request.topicData().isEmpty();
        if (lastWasEmpty) {
            // sarama sends one before each new epoch, and heeds no error for a partition that it did not send.
            return followsEmpty ? hangUp(caller) : refuse(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        DefaultRecordBatch first = request.topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .findFirst()
                .flatMap(Append::batchOf)
                .filter(batch -> batch.hasProducerId() && caller.quirks().renumbers(caller.version(), batch))
                .orElse(null);
        if (first != null && mustStartAfresh(first)) {
            return hangUp(caller);
        }
        return first != null
                        && request.topicData().size() > 1
                        && context.listeners().hasJustBecomeHome()
                ? storeUnlessRepeated(request, first.baseSequence(), store)
                : store.get();
    }

    /**
     * kafkajs repeats a whole send if any part has failed, and spreads its records anew. So a part that is in the transaction would be there
     * twice, and the send must fail for good.
     */
    static ProduceResponseData endIfPartlyStaged(Caller caller, ProduceResponseData response, boolean isAnyStaged) {
        if (isAnyStaged && caller.quirks().judgesWholeSends(caller.version())) {
            response.responses().stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .filter(part -> Errors.forCode(part.errorCode()).exception() instanceof RetriableException)
                    .forEach(part -> part.setErrorCode(Errors.DUPLICATE_SEQUENCE_NUMBER.code()));
        }
        return response;
    }

    private static CompletableFuture<ProduceResponseData> refuse(Errors error) {
        return CompletableFuture.completedFuture(Producer.failedSend(error));
    }

    /** kafkajs then drops that broker, picks another seed if it was that, and begins no send until it has new metadata. */
    private static CompletableFuture<ProduceResponseData> hangUp(Caller caller) {
        caller.hangUp().run();
        return refuse(Errors.REQUEST_TIMED_OUT);
    }

    /**
     * A stand-in for node 1 may be the producer's seed, known by the leader's id alone. When node 1 returns, kafkajs could give
     * the seed this listener's own id during a request, and so never release an idempotent producer's lock.
     */
    private boolean mustStartAfresh(DefaultRecordBatch batch) {
        Listeners listeners = context.listeners();
        return listeners.isStandIn() && listeners.disconnectedOnce().add(batch.producerId());
    }

    /**
     * If the home moves between the look-ups of two topics, kafkajs gives the whole send to both homes. It retries the old one's
     * here, under the next sequence numbers, so it looks just like a second call with equal records. Only an error is true of both.
     */
    private CompletableFuture<ProduceResponseData> storeUnlessRepeated(
            ProduceRequestData request, int sequence, Supplier<CompletableFuture<ProduceResponseData>> store) {
        long digest;
        try {
            digest = digest(request);
        } catch (KafkaException e) {
            return store.get(); // It is refused for that when it is unpacked.
        }
        // A try with the same numbers is a plain retry, which each partition's sequence judges.
        if (firstSends.getOrDefault(digest, sequence) != sequence) {
            return refuse(Errors.DUPLICATE_SEQUENCE_NUMBER);
        }
        return store.get()
                .whenCompleteAsync(
                        (response, thrown) -> {
                            if (thrown == null && isSuccess(response) && firstSends.size() < FIRST_SENDS) {
                                firstSends.put(digest, sequence);
                            }
                        },
                        context.loop()::execute);
    }

    private static boolean isSuccess(ProduceResponseData response) {
        return response.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .allMatch(partition -> partition.errorCode() == Errors.NONE.code());
    }

    private long digest(ProduceRequestData request) {
        long sum = 0;
        for (TopicProduceData topic : request.topicData()) {
            for (PartitionProduceData data : topic.partitionData()) {
                Append append = new Append(origin, topic.name(), 1, data, new PartitionProduceResponse(), () -> {});
                sum += context.unpacker().digest(append, append.count())
                        * (2L * Objects.hash(topic.name(), data.index()) + 1);
            }
        }
        return sum;
    }
}
