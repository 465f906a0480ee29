package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.group.GroupAdmin;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.Offsets;
import io.weft.kafka.group.Sweeper;
import io.weft.kafka.group.Takeovers;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.topic.ConfigRequests;
import io.weft.kafka.topic.Conflicts;
import io.weft.kafka.topic.Discovery;
import io.weft.kafka.topic.RecordDeletion;
import io.weft.kafka.topic.TopicIds;
import io.weft.kafka.topic.TopicRequests;
import io.weft.kafka.topic.TopicTable;
import io.weft.kafka.transaction.TransactionListings;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.transaction.TransactionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.MetadataRequest;

/** The loop that keeps topics and groups, apart from those that move records, so that load does not delay heartbeats. */
final class Control {
    final TopicTable topics;
    final Conflicts conflicts;
    final Listeners listeners;
    final ClusterLiveness liveness;
    final HangUps hangUps = new HangUps();

    private final Loop loop;
    private final Discovery discovery;
    private final TopicRequests topicRequests;
    private final ConfigRequests configs;
    private final RecordDeletion records;
    private final KafkaCoordinator coordinator;
    private final Offsets offsets;
    private final GroupAdmin groupAdmin;
    private final TransactionListings transactions;

    Control(Loop loop, KafkaListener.Options options) {
        Weft weft = Internals.inNode(List.of(loop), options.nodeAddress());
        liveness = new ClusterLiveness(loop, weft.log());
        listeners = new Listeners(loop, weft, options.nodeId());
        this.loop = loop;
        topics = new TopicTable(loop, weft, options.nodeId());
        conflicts = new Conflicts(topics);
        TopicIds ids = new TopicIds(topics, options.epochs());
        discovery = new Discovery(options.clusterId(), options.epochs(), listeners, topics, ids, options.history());
        topicRequests = new TopicRequests(topics, ids, options.shared());
        records = new RecordDeletion(loop, topics, weft.log());
        configs = new ConfigRequests(topics, options.shared());
        coordinator = new KafkaCoordinator(
                loop,
                weft,
                weft.groups(),
                listeners,
                options.history(),
                options.memory().share(MemoryUse.KAFKA_GROUPS));
        offsets = new Offsets(
                weft.groups(),
                coordinator,
                topics,
                new PartitionExtents(loop, weft.log(), topics, options.epochs()),
                options.epochs());
        groupAdmin = new GroupAdmin(weft.groups(), coordinator);
        transactions = new TransactionListings(loop, weft, listeners, topics);
        loop.execute(new Sweeper(loop, weft.groups(), coordinator, options.shared())::sweepLater);
        loop.execute(new Takeovers(loop, weft.groups(), coordinator, listeners)::start);
    }

    /** From any thread. */
    CompletableFuture<ApiMessage> handle(Caller caller, AbstractRequest request) {
        return Futures.on(loop, () -> route(caller, request));
    }

    /** From any thread. */
    CompletableFuture<TxnOffsetCommitResponseData> hold(
            Caller caller, TxnOffsetCommitRequestData request, TransactionId transaction, long ticket) {
        return Futures.on(loop, () -> offsets.hold(caller, request, transaction, ticket));
    }

    private CompletableFuture<? extends ApiMessage> route(Caller caller, AbstractRequest request) {
        ApiMessage data = request.data();
        return switch (request.apiKey()) {
            case METADATA -> discovery.metadata(caller, (MetadataRequest) request);
            case DESCRIBE_CLUSTER -> completedFuture(discovery.cluster());
            case FIND_COORDINATOR -> completedFuture(discovery.coordinator(caller, (FindCoordinatorRequestData) data));
            case CREATE_TOPICS -> topicRequests.create(caller, (CreateTopicsRequestData) data);
            case CREATE_PARTITIONS -> topicRequests.addPartitions(caller, (CreatePartitionsRequestData) data);
            case DELETE_TOPICS -> topicRequests.delete(caller, (DeleteTopicsRequest) request);
            case DELETE_RECORDS -> records.delete(caller, (DeleteRecordsRequestData) data);
            case ALTER_CONFIGS -> configs.replace(caller, (AlterConfigsRequestData) data);
            case INCREMENTAL_ALTER_CONFIGS -> configs.alter(caller, (IncrementalAlterConfigsRequestData) data);
            case DESCRIBE_CONFIGS -> configs.describe(caller, (DescribeConfigsRequestData) data);
            case JOIN_GROUP -> coordinator.join(caller, (JoinGroupRequestData) data);
            case SYNC_GROUP -> coordinator.sync(caller, (SyncGroupRequestData) data);
            case HEARTBEAT -> coordinator.heartbeat(caller, (HeartbeatRequestData) data);
            case LEAVE_GROUP -> coordinator.leave(caller, (LeaveGroupRequestData) data);
            case OFFSET_COMMIT -> offsets.commit(caller, (OffsetCommitRequestData) data);
            case OFFSET_FETCH -> offsets.fetch(caller, (OffsetFetchRequestData) data);
            case OFFSET_DELETE -> offsets.delete(caller, (OffsetDeleteRequestData) data);
            case LIST_GROUPS -> groupAdmin.list(caller, (ListGroupsRequestData) data);
            case DESCRIBE_GROUPS -> groupAdmin.describe(caller, (DescribeGroupsRequestData) data);
            case DELETE_GROUPS -> groupAdmin.delete(caller, (DeleteGroupsRequestData) data);
            case LIST_TRANSACTIONS -> transactions.list(caller, (ListTransactionsRequestData) data);
            case DESCRIBE_TRANSACTIONS -> transactions.describe(caller, (DescribeTransactionsRequestData) data);
            case DESCRIBE_PRODUCERS -> transactions.producers(caller, (DescribeProducersRequestData) data);
            case CONSUMER_GROUP_HEARTBEAT ->
                throw Errors.UNSUPPORTED_VERSION.exception(
                        "Weft does not offer this protocol: set group.protocol=classic");
            default -> throw new IllegalStateException("no route for " + request.apiKey());
        };
    }
}
