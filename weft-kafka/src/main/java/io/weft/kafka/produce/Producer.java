package io.weft.kafka.produce;

import io.weft.client.Weft;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.ConnectionAge;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.ProducedBatches;
import io.weft.kafka.common.Quirks;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.common.Verdicts;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.offset.StagedOffsets;
import io.weft.kafka.offset.StoredBatches;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.publish.PartitionNames;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers one connection's produce requests, on its loop. Each partition is answered with Weft's full acknowledgement,
 * whatever {@code acks} says.
 */
public final class Producer {
    /** Beyond this many, a refusal is not remembered. */
    private static final int MAX_REFUSED = 4096;

    private final Context context;
    private final PartitionWriters writers;
    private final BatchOrigin origin;
    private final ConnectionAge age;
    private final StoredBatches stored;
    private final KafkaJsSends sends;
    private final Map<Record, AppendQueue> sequences = new HashMap<>();
    /** Hashes of the partitions whose last batch was sent back for a retry before it reached its sequence. */
    private final Set<Integer> refused = new HashSet<>();

    private int transactionalRequests;

    /**
     * What the connections of one loop share.
     *
     * @param unanswered the batches that have been published and have no outcome yet
     */
    public record Context(
            Loop loop,
            Weft weft,
            IssuedIds ids,
            Listeners listeners,
            TopicTable topics,
            PartitionExtents extents,
            Unpacker unpacker,
            ProducedBatches produced,
            Budget unanswered,
            BusyProducers busy,
            OpenQueues open,
            Supplier<SharedSettings> shared) {}

    private record Key(long producerId, String topic, int partition, boolean renumbered) {}

    private record StreamKey(Claim producer, String partition) {}

    public Producer(Context context, PartitionWriters writers, BatchOrigin origin, ConnectionAge age) {
        this.context = context;
        this.writers = writers;
        this.origin = origin;
        this.age = age;
        this.sends = new KafkaJsSends(context, origin);
        this.stored = new StoredBatches(context.loop(), context.weft().log(), context.topics());
    }

    /**
     * Opens a publisher for its identity, and closes it at once. That takes no right, since each batch is checked, and Java's client asks
     * again without a pause if it is refused.
     */
    public CompletableFuture<InitProducerIdResponseData> newId(Caller caller, InitProducerIdRequestData request) {
        return context.weft().publisher().openAsync().handle((publisher, thrown) -> {
            if (thrown != null) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
            }
            publisher.closeAsync();
            return new InitProducerIdResponseData()
                    .setProducerEpoch(caller.quirks().firstEpoch(request))
                    .setProducerId(ProducerIds.of(publisher.id(), context.loop().wallMs()));
        });
    }

    /** The request's bytes are in use until the result is complete, which it always becomes. */
    public CompletableFuture<ProduceResponseData> produce(Caller caller, ProduceRequestData request) {
        origin.sharer = caller.principal().name().isEmpty()
                ? origin
                : caller.principal().name();
        origin.user =
                caller.principal().mayAll(Right.ADMIN) ? 0 : caller.principal().id();
        return sends.screen(caller, request, () -> store(caller, request));
    }

    /** For a client that {@linkplain Quirks#judgesWholeSends goes by the first error}, whatever partition that names. */
    public static ProduceResponseData failedSend(Errors error) {
        ProduceResponseData response = new ProduceResponseData();
        response.responses()
                .add(new TopicProduceResponse()
                        .setPartitionResponses(List.of(
                                new PartitionProduceResponse().setBaseOffset(-1).setErrorCode(error.code()))));
        return response;
    }

    private CompletableFuture<ProduceResponseData> store(Caller caller, ProduceRequestData request) {
        ProduceResponseData response = new ProduceResponseData();
        CompletableFuture<ProduceResponseData> answered = new CompletableFuture<>();
        StagedOffsets staged = request.transactionalId() == null ? null : new StagedOffsets();
        AtomicInteger left = new AtomicInteger(1);
        Runnable onAnswered = () -> {
            if (left.decrementAndGet() == 0) {
                // The last answer may come from a writer on another loop.
                context.loop().execute(() -> answered.complete(response));
            }
        };
        for (TopicProduceData topic : request.topicData()) {
            TopicProduceResponse ofTopic = new TopicProduceResponse().setName(topic.name());
            response.responses().add(ofTopic);
            for (PartitionProduceData data : topic.partitionData()) {
                PartitionProduceResponse answer =
                        new PartitionProduceResponse().setIndex(data.index()).setBaseOffset(-1);
                ofTopic.partitionResponses().add(answer);
                try {
                    check(caller.principal(), request, topic.name(), data.index());
                    Append append = new Append(
                            origin, topic.name(), context.topics().partitions(topic.name()), data, answer, onAnswered);
                    append.follows = origin.follows(request.acks());
                    append.isAwaited = request.acks() != 0;
                    append.timeoutMs = request.timeoutMs();
                    context.topics().checkBatch(topic.name(), append.batch.sizeInBytes());
                    append.timestamps = context.topics()
                            .timestampLimits(topic.name(), context.loop().wallMs());
                    checkServed(caller, append);
                    Consumer<Append> queue = queueOf(caller, request, append);
                    if (staged != null) {
                        staged.add(topic.name(), answer);
                        append.hasCompany = transactionalRequests > 0 || left.get() > 1;
                    }
                    append.followsRefusal =
                            !refused.isEmpty() && refused.remove(Objects.hash(topic.name(), data.index()));
                    left.incrementAndGet();
                    queue.accept(append);
                } catch (KafkaException e) {
                    if (e instanceof RetriableException) {
                        noteRefused(topic.name(), data.index());
                    }
                    answer.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
                }
            }
        }
        onAnswered.run();
        if (staged != null) {
            transactionalRequests++;
            answered.thenRun(() -> transactionalRequests--);
            return staged.number(context.extents(), caller.principal(), answered)
                    .thenApply(numbered -> KafkaJsSends.endIfPartlyStaged(caller, numbered, staged.isAnyStaged()));
        }
        return request.acks() == 0 ? answered : answered.thenCompose(stored::number);
    }

    /** A request has failed as a whole. */
    public void onRefused(ProduceRequestData request) {
        request.topicData()
                .forEach(topic -> topic.partitionData().forEach(data -> noteRefused(topic.name(), data.index())));
    }

    private void noteRefused(String topic, int partition) {
        if (refused.size() < MAX_REFUSED) {
            refused.add(Objects.hash(topic, partition));
        }
    }

    /** A response to any request is about to be sent. */
    public void onAnswer() {
        origin.answeredNs = System.nanoTime();
    }

    public void close() {
        origin.closed = true;
        abandon();
    }

    /** From now on only batches with acks=0 are published. */
    public void abandon() {
        origin.abandoned = true;
        sequences.values().forEach(context.open()::remove);
        List.copyOf(sequences.values()).forEach(AppendQueue::close);
        sequences.clear();
    }

    private void check(Principal principal, ProduceRequestData request, String topic, int partition) {
        if (request.acks() < -1 || request.acks() > 1 || (request.acks() == 0 && request.transactionalId() != null)) {
            throw Errors.INVALID_REQUIRED_ACKS.exception();
        }
        context.topics().check(principal, Right.PUBLISH, topic, partition).maybeThrow();
    }

    /** Only a refusal makes a client ask who leads now. It would lose a batch with acks=0, and kafkajs might not repeat one. */
    private void checkServed(Caller caller, Append append) {
        if (append.isAwaited
                && context.listeners().isPassedOver()
                && !caller.quirks().judgesWholeSends(caller.version())) {
            throw Errors.NOT_LEADER_OR_FOLLOWER.exception("this listener is being taken out of service");
        }
    }

    private Consumer<Append> queueOf(Caller caller, ProduceRequestData request, Append append) {
        if (append.batch.isTransactional() != (request.transactionalId() != null)) {
            throw Errors.INVALID_TXN_STATE.exception(
                    "a batch is transactional exactly if its request has a transactional.id");
        } else if (request.transactionalId() != null) {
            return stream(caller, request.transactionalId(), append)::add;
        }
        return append.batch.hasProducerId() ? sequence(caller, append)::add : writer(caller, append);
    }

    private Consumer<Append> writer(Caller caller, Append append) {
        boolean apart = caller.quirks().mayHaveHome(caller.version(), append.batch);
        boolean ofKafkaJs = apart && caller.quirks().renumbers(caller.version(), append.batch);
        append.goesAnywhere = ofKafkaJs && append.isAwaited;
        PartitionWriter.Key key =
                new PartitionWriter.Key(append.topic, append.partition, apart ? caller.clientId() : null, ofKafkaJs);
        return added -> writers.add(key, added);
    }

    private AppendQueue sequence(Caller caller, Append append) {
        context.ids().check(append.batch.producerId());
        boolean renumbered = caller.quirks().renumbers(caller.version(), append.batch);
        Key key = new Key(append.batch.producerId(), append.topic, append.partition, renumbered);
        return sequence(key, () -> {
            String name = name(caller.principal(), key);
            return renumbered ? new RenumberedSequence(context, name) : new Sequence(context, name, caller.software());
        });
    }

    private AppendQueue stream(Caller caller, String transactionalId, Append append) {
        StreamKey key = new StreamKey(
                Verdicts.claim(
                        caller.principal(), transactionalId, append.batch.producerId(), append.batch.producerEpoch()),
                append.topic + "/" + append.partition);
        boolean renumbers = caller.quirks().judgesWholeSends(caller.version());
        return sequence(key, () -> new StagedSequence(context, caller, age, key.producer, key.partition, renumbers));
    }

    private AppendQueue sequence(Record key, Supplier<AppendQueue> ifNew) {
        AppendQueue known = sequences.get(key);
        if (known != null) {
            context.open().touch(known);
            return known;
        }
        AppendQueue sequence = ifNew.get();
        context.open().add(sequence, () -> {
            sequences.remove(key);
            sequence.close();
        });
        sequences.put(key, sequence);
        return sequence;
    }

    /** The principal is part of the name, so nobody can disturb another's producer. */
    private static String name(Principal principal, Key key) {
        String prefix = "kafka/" + Long.toHexString(principal.id()) + "/" + key.producerId + "/";
        return PartitionNames.of(prefix, key.topic, key.partition);
    }
}
