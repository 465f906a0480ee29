package io.weft.kafka.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Gateway;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.Software;
import io.weft.kafka.common.Verdicts;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.TransactionalOffsets;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.transaction.ProducerMessages.CheckProducer;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.EndProducerTransaction;
import io.weft.protocol.transaction.ProducerMessages.EnlistOffsets;
import io.weft.protocol.transaction.ProducerMessages.InitProducer;
import io.weft.protocol.transaction.ProducerMessages.Offer;
import io.weft.protocol.transaction.ProducerMessages.OfferOffsets;
import io.weft.protocol.transaction.ProducerMessages.ProducerRequest;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.ProducerMessages.Verdict;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one connection's requests that begin and end transactions, one at a time, on its loop. Any listener can, since the transactor's
 * shard decides.
 *
 * <p>Kafka's requests name no transaction, so one that was held up could end the next. Here each acts under the number that its connection
 * was last told, or 0. It also goes ahead if the epoch or transaction is older than its connection's last answer. It was sent after that,
 * so its own repeat cannot have led there.
 *
 * <p>Any other is refused, and the connection is told the number. A client that still means it sends it again.
 */
public final class TransactionSession {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionSession.class);

    /** Beyond so many producers on a connection, the one that came first is forgotten. */
    private static final int MAX_PRODUCERS = 16;

    private static final Set<ApiKeys> ADDITIONS =
            EnumSet.of(ApiKeys.ADD_PARTITIONS_TO_TXN, ApiKeys.ADD_OFFSETS_TO_TXN, ApiKeys.TXN_OFFSET_COMMIT);

    private final Loop loop;
    private final Weft weft;
    private final TopicTable topics;
    private final Listeners listeners;
    private final Holder holder;
    private final Map<Claim, Told> told = new LinkedHashMap<>(0);
    private long connection;

    /** When the shard last answered, or else when the connection was made. The next request is sent after that. */
    private long answeredNs;

    private boolean hasAnswered;

    /** What the connection last asked, other than to send, to fetch or to log in. */
    private @Nullable ApiKeys lastAsked;

    private String loggedCause = "";

    /** Has a group's coordinator check a request's member and partitions, and the group hold the offsets. The topics are fresh by then. It may complete on any thread. */
    public interface Holder {
        CompletableFuture<TxnOffsetCommitResponseData> hold(
                Caller caller, TxnOffsetCommitRequestData request, TransactionId transaction, long ticket);
    }

    /** What the connection has been told of a producer. */
    private static final class Told {
        long number;
        boolean begun;
        long numberForOffsets = -1;
        long turnForOffsets;
        long numberToBegin;
        boolean hasAborted;
    }

    public TransactionSession(Loop loop, Weft weft, TopicTable topics, Listeners listeners, Holder holder) {
        this.loop = loop;
        this.weft = weft;
        this.topics = topics;
        this.listeners = listeners;
        this.holder = holder;
        this.answeredNs = loop.nowNs();
    }

    /** Null if the request is not one of those. A refusal is thrown as one of Kafka's exceptions, or fails the result. */
    public @Nullable CompletableFuture<? extends ApiMessage> answer(Caller caller, ApiMessage request) {
        ApiKeys before = lastAsked;
        lastAsked = ApiKeys.forId(request.apiKey());
        if (request instanceof InitProducerIdRequestData init && init.transactionalId() != null) {
            return init(caller, init);
        } else if (request instanceof AddPartitionsToTxnRequestData add) {
            return addPartitions(caller, add);
        } else if (request instanceof AddOffsetsToTxnRequestData add) {
            return addOffsets(caller, add);
        } else if (request instanceof TxnOffsetCommitRequestData commit) {
            return commitOffsets(caller, commit);
        }
        return request instanceof EndTxnRequestData end ? end(caller, end, isOnlyTry(caller, before)) : null;
    }

    private CompletableFuture<InitProducerIdResponseData> init(Caller caller, InitProducerIdRequestData request) {
        Principal user = caller.principal();
        int timeoutMs = request.transactionTimeoutMs();
        if (timeoutMs < 1 || timeoutMs > TransactionMessages.LONGEST_TIMEOUT.toMillis()) {
            throw Errors.INVALID_TRANSACTION_TIMEOUT.exception();
        }
        Claim claim = Verdicts.claim(user, request.transactionalId(), request.producerId(), request.producerEpoch());
        long charged = user.mayAll(Principal.Right.ADMIN) ? 0 : user.id();
        return open(caller, new InitProducer(claim, charged, random(), 0, timeoutMs), answeredNs)
                .thenApply(state -> {
                    require(claim, state, ApiKeys.INIT_PRODUCER_ID, caller);
                    return new InitProducerIdResponseData()
                            .setProducerId(state.producerId())
                            .setProducerEpoch((short) state.epoch());
                });
    }

    private CompletableFuture<ProducerState> open(Caller caller, InitProducer attempt, long sentAfterNs) {
        return ask(attempt).thenCompose(state -> {
            if (!isStaleButTimely(caller, state, sentAfterNs)) {
                return completedFuture(state);
            }
            long replaces = current(state).epoch();
            return open(
                    caller,
                    new InitProducer(attempt.claim(), attempt.user(), attempt.nonce(), replaces, attempt.timeoutMs()),
                    sentAfterNs);
        });
    }

    /** A listener that was paused has accepted the connection late, so its close counts too. */
    private boolean isStaleButTimely(Caller caller, ProducerState state, long sentAfterNs) {
        return state.verdict() == Verdict.STALE && isTimely(caller, state, sentAfterNs);
    }

    private boolean isTimely(Caller caller, ProducerState state, long sentAfterNs) {
        return state.ageNs() > loop.nowNs() - sentAfterNs && caller.isAwaited().getAsBoolean();
    }

    /** Without a question about versions before it, a first request may have waited for its connection to be accepted. */
    private boolean isDated(Caller caller) {
        return hasAnswered || caller.software() != Software.PERHAPS_KAFKAJS;
    }

    /** A transaction's batches say where it writes. The shard needs these only to know which batches to await after an abort. */
    private CompletableFuture<AddPartitionsToTxnResponseData> addPartitions(
            Caller caller, AddPartitionsToTxnRequestData request) {
        Claim claim = Verdicts.claim(
                caller.principal(),
                request.v3AndBelowTransactionalId(),
                request.v3AndBelowProducerId(),
                request.v3AndBelowProducerEpoch());
        AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
        List<AddPartitionsToTxnPartitionResult> allowed = new ArrayList<>();
        Set<String> unknown = new HashSet<>();
        boolean refused = false;
        for (AddPartitionsToTxnTopic topic : request.v3AndBelowTopics()) {
            AddPartitionsToTxnTopicResult ofTopic = new AddPartitionsToTxnTopicResult().setName(topic.name());
            response.resultsByTopicV3AndBelow().add(ofTopic);
            for (int index : topic.partitions()) {
                Errors error = topics.check(caller.principal(), Principal.Right.PUBLISH, topic.name(), index);
                AddPartitionsToTxnPartitionResult result = new AddPartitionsToTxnPartitionResult()
                        .setPartitionIndex(index)
                        .setPartitionErrorCode(error.code());
                ofTopic.resultsByPartition().add(result);
                refused |= error != Errors.NONE;
                if (error == Errors.NONE) {
                    allowed.add(result);
                } else if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && topics.partitions(topic.name()) <= 0) {
                    unknown.add(topic.name());
                }
            }
        }
        if (refused) {
            allowed.forEach(result -> result.setPartitionErrorCode(Errors.OPERATION_NOT_ATTEMPTED.code()));
            return DeletedOutputs.askFor(weft, claim, caller.principal().name(), unknown)
                    .thenApply(asked -> response);
        }
        List<String> partitions = request.v3AndBelowTopics().stream()
                .flatMap(topic -> topic.partitions().stream().map(index -> topic.name() + "/" + index))
                .toList();
        return begin(caller, claim, partitions, "", true).thenApply(begun -> response);
    }

    private CompletableFuture<AddOffsetsToTxnResponseData> addOffsets(
            Caller caller, AddOffsetsToTxnRequestData request) {
        Claim claim = Verdicts.claim(
                caller.principal(), request.transactionalId(), request.producerId(), request.producerEpoch());
        KafkaCoordinator.check(caller, request.groupId());
        // kafkajs never repeats this one. Its offsets begin the transaction instead.
        return begin(caller, claim, List.of(), request.groupId(), caller.software() != Software.PERHAPS_KAFKAJS)
                .thenApply(begun -> new AddOffsetsToTxnResponseData());
    }

    /**
     * Only a stored beginning tells the abort of a transaction that has nothing yet from one that follows an unanswered commit, which must
     * fail. Java's client never sends the latter, and is spared that wait. It also repeats an end, so it is told a number only once in a transaction.
     *
     * @param isRepeated whether the client sends it again if it is refused as stale. Otherwise such a one is answered, and not stored
     */
    private CompletableFuture<Void> begin(
            Caller caller, Claim claim, List<String> partitions, String group, boolean isRepeated) {
        boolean isJava = caller.software() == Software.JAVA;
        Told known = toldOf(claim);
        if (isJava && known.begun && !known.hasAborted) {
            return completedFuture(null);
        }
        long sentAfterNs = answeredNs;
        boolean isDated = isDated(caller);
        CompletableFuture<ProducerState> checked = ask(new CheckProducer(
                        claim, !isJava, known.numberToBegin, partitions, group))
                .thenCompose(state -> {
                    boolean wasInVain = state.verdict() == Verdict.STALE
                            ? isDated
                            : state.verdict() == Verdict.DONE && current(state).number() != known.numberToBegin;
                    return wasInVain && isTimely(caller, state, sentAfterNs)
                            ? ask(new CheckProducer(
                                    claim, !isJava, current(state).number(), partitions, group))
                            : completedFuture(state);
                });
        return checked.thenAccept(state -> {
            boolean isStale = state.verdict() == Verdict.STALE;
            if (state.current() != null) {
                known.number = current(state).number();
                known.numberToBegin = known.number;
                known.begun = !isStale;
                known.hasAborted = state.aborts() > 0;
            }
            if (isRepeated || !isStale) {
                require(claim, state, ApiKeys.ADD_PARTITIONS_TO_TXN, caller);
            }
        });
    }

    /** The transactor and the group store their parts at the same time. A ticket joins the two. */
    private CompletableFuture<TxnOffsetCommitResponseData> commitOffsets(
            Caller caller, TxnOffsetCommitRequestData request) {
        Claim claim = Verdicts.claim(
                caller.principal(), request.transactionalId(), request.producerId(), request.producerEpoch());
        KafkaCoordinator.check(caller, request.groupId());
        if (!listeners.coordinates(request.groupId())) {
            // Java's client tries its last group's coordinator first. The transactor must not take that for a change of
            // connection.
            throw Errors.NOT_COORDINATOR.exception();
        }
        Told known = toldOf(claim);
        connection = connection == 0 ? random() : connection;
        long digest = TransactionalOffsets.digest(request);
        long sentAfterNs = answeredNs;
        boolean isDated = isDated(caller);
        boolean overlaps = caller.software() == Software.PERHAPS_KAFKAJS;
        LongFunction<CompletableFuture<ProducerState>> offer = turn -> ask(new OfferOffsets(
                claim, connection, known.numberForOffsets, new Offer(request.groupId(), digest, turn, overlaps)));
        CompletableFuture<TxnOffsetCommitResponseData> answer = offer.apply(known.turnForOffsets)
                .thenCompose(state -> isDated && isStaleButTimely(caller, state, sentAfterNs)
                        ? offer.apply(state.turn())
                        : completedFuture(state))
                .thenCombineAsync(topics.refresh(), (offered, fresh) -> offered, loop::execute)
                .thenCompose(offered -> {
                    known.turnForOffsets = offered.turn();
                    known.numberForOffsets = offered.verdict() == Verdict.STALE
                            ? current(offered).number()
                            : -1;
                    require(claim, offered, ApiKeys.TXN_OFFSET_COMMIT, caller);
                    TransactionId transaction = current(offered);
                    long ticket = random();
                    return ask(new EnlistOffsets(claim, transaction.number(), request.groupId(), ticket, connection))
                            .thenCombineAsync(
                                    holder.hold(caller, request, transaction, ticket),
                                    (enlisted, response) -> {
                                        require(claim, enlisted, ApiKeys.TXN_OFFSET_COMMIT, caller);
                                        return response;
                                    },
                                    loop::execute);
                });
        return overlaps ? TransactionalOffsets.forKafkaJs(answer) : answer;
    }

    /** Java's consumers ask for stable offsets, so its producer need not wait for the groups. kafkajs's would read the old ones. */
    private CompletableFuture<EndTxnResponseData> end(Caller caller, EndTxnRequestData request, boolean isOnlyTry) {
        Claim claim = Verdicts.claim(
                caller.principal(), request.transactionalId(), request.producerId(), request.producerEpoch());
        Told known = toldOf(claim);
        boolean isJava = caller.software() == Software.JAVA;
        boolean begun = known.begun || (isJava && !request.committed());
        known.begun = false;
        long sentAfterNs = answeredNs;
        boolean isDated = isDated(caller);
        return ask(new EndProducerTransaction(claim, request.committed(), known.number, begun, !isJava))
                .thenCompose(state -> state.verdict() == Verdict.STALE
                                && (isOnlyTry || (isDated && isTimely(caller, state, sentAfterNs)))
                        ? ask(new EndProducerTransaction(
                                claim, request.committed(), current(state).number(), begun, !isJava))
                        : completedFuture(state))
                .thenApply(state -> {
                    if (state.verdict() == Verdict.STALE) {
                        known.number = current(state).number();
                    }
                    require(claim, state, ApiKeys.END_TXN, caller);
                    if (state.current() != null) {
                        known.numberToBegin = current(state).number();
                    }
                    return new EndTxnResponseData();
                });
    }

    /**
     * kafkajs cannot go on after an end that failed, so its ends are never late. Old releases of sarama look like it, and do repeat theirs.
     * The copy that they have left behind comes straight after its transaction's last addition, or after a silence on a new connection.
     * kafkajs's comes so only where that addition has told the connection the number.
     */
    private boolean isOnlyTry(Caller caller, @Nullable ApiKeys before) {
        return caller.quirks().mayNeverRepeatEnds(caller.version())
                && (before == null ? !caller.mayBeGivenUp() : !ADDITIONS.contains(before))
                && caller.isAwaited().getAsBoolean();
    }

    /** None of these responses has a message, so the log gets the cause, once for a connection's repeats. */
    private CompletableFuture<ProducerState> ask(ProducerRequest<ProducerState> request) {
        return Gateway.ask(weft, request).handle((state, thrown) -> {
            answeredNs = loop.nowNs();
            hasAnswered = true;
            if (thrown == null) {
                return state;
            }
            String message = String.valueOf(Futures.cause(thrown).getMessage());
            boolean tooNew = message.contains(Request.TOO_NEW.message());
            if (!message.equals(loggedCause)) {
                loggedCause = message;
                LOG.warn("A transactional producer was refused: {}", message);
            }
            if (Pairing.isRefusal(message)) {
                // The client then asks for its coordinator, and only that answer can name the primary.
                throw Errors.NOT_COORDINATOR.exception(message);
            }
            throw (tooNew ? Errors.UNSUPPORTED_VERSION : Errors.COORDINATOR_LOAD_IN_PROGRESS).exception(message);
        });
    }

    private Told toldOf(Claim claim) {
        if (told.size() == MAX_PRODUCERS && !told.containsKey(claim)) {
            told.remove(told.keySet().iterator().next());
        }
        return told.computeIfAbsent(claim, absent -> new Told());
    }

    private long random() {
        return loop.random().nextLong(1, Long.MAX_VALUE);
    }

    private static void require(Claim claim, ProducerState state, ApiKeys request, Caller caller) {
        if (state.verdict() == Verdict.ABORTED) {
            LOG.info("Refusing the transactional producer {}: {}", claim.name(), Verdicts.message(state));
        }
        if (state.verdict() != Verdict.DONE) {
            throw Verdicts.error(state, request, caller).exception(Verdicts.message(state));
        }
    }

    private static TransactionId current(ProducerState state) {
        return Objects.requireNonNull(state.current());
    }
}
