package io.weft.kafka.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import io.weft.protocol.transaction.ProducerMessages.ListedProducer;
import io.weft.protocol.transaction.ProducerMessages.ListedStream;
import io.weft.protocol.transaction.ProducerMessages.Phase;
import io.weft.protocol.transaction.TransactionMessages;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Tells tools of transactional producers, on the control loop. An admin sees all of them, and any other user its own. */
public final class TransactionListings {
    private static final int MAX_DESCRIBED = 1024;
    private static final Map<Phase, TransactionState> STATES = Map.of(
            Phase.NEW, TransactionState.EMPTY,
            Phase.OPEN, TransactionState.ONGOING,
            Phase.COMMITTED, TransactionState.COMPLETE_COMMIT,
            Phase.ABORTED, TransactionState.COMPLETE_ABORT);

    private final Loop loop;
    private final Weft weft;
    private final Listeners listeners;
    private final TopicTable topics;

    public TransactionListings(Loop loop, Weft weft, Listeners listeners, TopicTable topics) {
        this.loop = loop;
        this.weft = weft;
        this.listeners = listeners;
        this.topics = topics;
    }

    /** Tools ask every listener, so each names only the ids that it is given as the coordinator of. */
    public CompletableFuture<ListTransactionsResponseData> list(Caller caller, ListTransactionsRequestData request) {
        ListTransactionsResponseData response = new ListTransactionsResponseData()
                .setUnknownStateFilters(request.stateFilters().stream()
                        .filter(state -> TransactionState.parse(state) == TransactionState.UNKNOWN)
                        .toList());
        Set<String> states = Set.copyOf(request.stateFilters());
        Set<Long> ids = Set.copyOf(request.producerIdFilters());
        return visitAll(caller, 0, false, producer -> {
                    Claim claim = producer.claim();
                    if (listeners.coordinates(claim.name())
                            && (states.isEmpty() || states.contains(stateOf(producer)))
                            && (ids.isEmpty() || ids.contains(claim.producerId()))
                            && (request.durationFilter() < 0 || producer.ageMs() > request.durationFilter())) {
                        response.transactionStates()
                                .add(new ListTransactionsResponseData.TransactionState()
                                        .setTransactionalId(claim.name())
                                        .setProducerId(claim.producerId())
                                        .setTransactionState(stateOf(producer)));
                    }
                })
                .thenApply(done -> response);
    }

    public CompletableFuture<DescribeTransactionsResponseData> describe(
            Caller caller, DescribeTransactionsRequestData request) {
        if (request.transactionalIds().size() > MAX_DESCRIBED) {
            throw Errors.INVALID_REQUEST.exception("describe at most " + MAX_DESCRIBED + " transactional ids at once");
        }
        DescribeTransactionsResponseData response = new DescribeTransactionsResponseData();
        CompletableFuture<Void> described = completedFuture(null);
        for (String name : request.transactionalIds()) {
            DescribeTransactionsResponseData.TransactionState state =
                    new DescribeTransactionsResponseData.TransactionState()
                            .setTransactionalId(name)
                            .setErrorCode(Errors.TRANSACTIONAL_ID_NOT_FOUND.code());
            response.transactionStates().add(state);
            if (TransactionMessages.isValidName(name)) {
                described = described
                        .thenCompose(done -> Gateway.ask(weft, new ListProducers(Buckets.ofName(name), name, true, "")))
                        .thenAccept(page -> page.producers().forEach(producer -> describe(caller, producer, state)));
            }
        }
        return described.thenApply(done -> response);
    }

    /** A staged record has no offset, so no transaction is said to start at one, and none can be found hanging. */
    public CompletableFuture<DescribeProducersResponseData> producers(
            Caller caller, DescribeProducersRequestData request) {
        DescribeProducersResponseData response = new DescribeProducersResponseData();
        Map<String, PartitionResponse> wanted = new HashMap<>();
        for (TopicRequest topic : request.topics()) {
            TopicResponse ofTopic = new TopicResponse().setName(topic.name());
            response.topics().add(ofTopic);
            Right right = caller.principal().may(Right.READ, topic.name()) ? Right.READ : Right.PUBLISH;
            for (int index : topic.partitionIndexes()) {
                Errors error = topics.check(caller.principal(), right, topic.name(), index);
                PartitionResponse answer = new PartitionResponse().setPartitionIndex(index);
                ofTopic.partitions().add(answer.setErrorCode(error.code()));
                if (error == Errors.NONE) {
                    wanted.put(topic.name() + "/" + index, answer);
                }
            }
        }
        return visitAll(
                        caller,
                        0,
                        true,
                        producer -> producer.streams().stream()
                                .filter(stream -> wanted.containsKey(stream.partition()))
                                .forEach(stream -> Objects.requireNonNull(wanted.get(stream.partition()))
                                        .activeProducers()
                                        .add(new DescribeProducersResponseData.ProducerState()
                                                .setProducerId(producer.claim().producerId())
                                                .setProducerEpoch(
                                                        producer.claim().epoch())
                                                .setLastSequence(
                                                        stream.sequence() == 0
                                                                ? -1
                                                                : (int) (stream.sequence() - 1) & Integer.MAX_VALUE))))
                .thenApply(done -> response);
    }

    private void describe(
            Caller caller, ListedProducer producer, DescribeTransactionsResponseData.TransactionState state) {
        if (!maySee(caller, producer)) {
            state.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
            return;
        }
        state.setErrorCode(Errors.NONE.code())
                .setTransactionState(stateOf(producer))
                .setTransactionTimeoutMs(producer.timeoutMs())
                .setTransactionStartTimeMs(producer.phase() == Phase.OPEN ? loop.wallMs() - producer.ageMs() : -1)
                .setProducerId(producer.claim().producerId())
                .setProducerEpoch((short) producer.claim().epoch());
        for (ListedStream stream : producer.streams()) {
            String[] parts = stream.partition().split("/", 2);
            if (stream.staged() > 0) {
                if (state.topics().find(parts[0]) == null) {
                    state.topics().add(new TopicData().setTopic(parts[0]));
                }
                state.topics().find(parts[0]).partitions().add(Integer.parseInt(parts[1]));
            }
        }
    }

    private CompletableFuture<Void> visitAll(
            Caller caller, int bucket, boolean withStreams, Consumer<ListedProducer> visitor) {
        if (bucket >= Buckets.COUNT) {
            return completedFuture(null);
        }
        return Gateway.ask(weft, new ListProducers(bucket, "", withStreams, "")).thenCompose(page -> {
            page.producers().stream()
                    .filter(producer -> maySee(caller, producer))
                    .forEach(visitor);
            return visitAll(caller, page.endBucket(), withStreams, visitor);
        });
    }

    private static boolean maySee(Caller caller, ListedProducer producer) {
        return caller.principal().mayAll(Right.ADMIN)
                || caller.principal().id() == producer.claim().principal();
    }

    private static String stateOf(ListedProducer producer) {
        return Objects.requireNonNull(STATES.get(producer.phase())).toString();
    }
}
