package io.weft.testing.kafka;

import io.weft.client.Groups;
import io.weft.client.WeftException;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Software;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.Offsets;
import io.weft.kafka.produce.Producer;
import io.weft.kafka.transaction.TransactionSession;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** A listener's side for transactional producers and their groups, without sockets, on a node of the simulator. It ends with that node's process. */
public final class SimTransactions {
    private final SimHost host;
    private final SimListener listener;
    private final Producer.Context context;
    private final KafkaCoordinator coordinator;
    private final Offsets offsets;

    /** A response with its first error, or only that if the request failed as a whole. */
    record Answer(Errors error, ApiMessage response) {
        long offset() {
            return response instanceof ProduceResponseData produced
                    ? first(produced).baseOffset()
                    : first((OffsetFetchResponseData) response).committedOffset();
        }
    }

    public SimTransactions(SimCluster cluster, int node) {
        this(cluster, node, context -> context.weft().groups());
    }

    /** @param store where it keeps groups. The usual client follows a switch to the new primary, which a real listener's does not */
    SimTransactions(SimCluster cluster, int node, Function<Producer.Context, Groups> store) {
        host = Objects.requireNonNull(cluster.machine(node).host());
        listener = SimListener.starting(cluster, node);
        context = listener.context;
        Groups groups = store.apply(context);
        coordinator = new KafkaCoordinator(
                context.loop(),
                context.weft(),
                groups,
                context.listeners(),
                host.historyGate(),
                host.memory().share(MemoryUse.KAFKA_GROUPS));
        offsets = new Offsets(groups, coordinator, context.topics(), context.extents(), () -> LeaderEpochs.NONE);
    }

    public boolean isAlive() {
        return host.isAlive();
    }

    boolean coordinates(String group) {
        return context.listeners().coordinates(group);
    }

    Connection connect() {
        return new Connection(Software.JAVA, Principal.TRUSTED);
    }

    /** One client's connection. Its listener never sees it close. */
    final class Connection {
        /** Whether the listener has ended it. What was sent before that still arrives. */
        boolean isRetired;

        private Caller caller;
        private final Producer producer = listener.newProducer(() -> isRetired = true);
        private final TransactionSession session = new TransactionSession(
                context.loop(),
                context.weft(),
                context.topics(),
                context.listeners(),
                (sender, request, transaction, ticket) ->
                        Futures.on(context.loop(), () -> offsets.hold(sender, request, transaction, ticket)));

        Connection(Software software, Principal user) {
            this(software, user, (short) 7);
        }

        Connection(Software software, Principal user, short version) {
            caller = new Caller(user, software, version, "test", "", 0, OptionalLong.empty(), () -> true, () -> {});
        }

        Connection named(String clientId) {
            caller = new Caller(
                    caller.principal(),
                    caller.software(),
                    caller.version(),
                    clientId,
                    "",
                    0,
                    OptionalLong.empty(),
                    () -> true,
                    () -> {});
            return this;
        }

        /** It never completes if the node is killed first. */
        CompletableFuture<Answer> call(ApiMessage request) {
            return Futures.<ApiMessage>on(
                            context.loop(), () -> context.topics().refresh().thenCompose(fresh -> route(request)))
                    .handle((response, thrown) -> thrown == null
                            ? new Answer(Errors.forCode(errorOf(response)), response)
                            : new Answer(errorOf(Futures.cause(thrown)), null));
        }

        private CompletableFuture<? extends ApiMessage> route(ApiMessage request) {
            if (request instanceof ProduceRequestData produce) {
                return producer.produce(caller, produce);
            } else if (request instanceof OffsetFetchRequestData fetch) {
                return offsets.fetch(caller, fetch);
            } else if (request instanceof OffsetCommitRequestData commit) {
                return offsets.commit(caller, commit);
            } else if (request instanceof JoinGroupRequestData join) {
                return coordinator.join(caller, join);
            } else if (request instanceof SyncGroupRequestData sync) {
                return coordinator.sync(caller, sync);
            }
            return Objects.requireNonNull(session.answer(caller, request));
        }
    }

    private static Errors errorOf(Throwable cause) {
        if (!(cause instanceof WeftException || cause instanceof ApiException)) {
            throw new AssertionError("a request has ended its connection", cause);
        }
        return cause instanceof WeftException ? Errors.REQUEST_TIMED_OUT : Errors.forException(cause);
    }

    private static short errorOf(ApiMessage response) {
        if (response instanceof ProduceResponseData produced) {
            return first(produced).errorCode();
        } else if (response instanceof OffsetFetchResponseData fetched) {
            return first(fetched).errorCode();
        } else if (response instanceof OffsetCommitResponseData committed) {
            return committed.topics().get(0).partitions().get(0).errorCode();
        } else if (response instanceof TxnOffsetCommitResponseData held) {
            return held.topics().get(0).partitions().get(0).errorCode();
        } else if (response instanceof AddPartitionsToTxnResponseData added) {
            return added.resultsByTopicV3AndBelow()
                    .iterator()
                    .next()
                    .resultsByPartition()
                    .iterator()
                    .next()
                    .partitionErrorCode();
        }
        return 0;
    }

    private static PartitionProduceResponse first(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().get(0);
    }

    private static OffsetFetchResponsePartition first(OffsetFetchResponseData response) {
        return response.topics().get(0).partitions().get(0);
    }
}
