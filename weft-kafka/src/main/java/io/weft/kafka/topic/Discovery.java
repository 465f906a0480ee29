package io.weft.kafka.topic;

import static java.util.stream.Collectors.toSet;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.Operations;
import io.weft.kafka.common.Software;
import io.weft.kafka.common.Verdicts;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.transaction.ProducerMessages;
import io.weft.protocol.wire.MalformedException;
import java.util.AbstractList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/** Tells clients of listeners, partitions and coordinators, on the control loop. */
public final class Discovery {
    private static final int FIRST_BY_ID = 12;

    private final String clusterId;
    private final Supplier<LeaderEpochs> epochs;
    private final Listeners listeners;
    private final TopicTable table;
    private final TopicIds ids;
    private final HistoryGate history;

    public Discovery(
            String clusterId,
            Supplier<LeaderEpochs> epochs,
            Listeners listeners,
            TopicTable table,
            TopicIds ids,
            HistoryGate history) {
        this.history = history;
        this.epochs = epochs;
        this.clusterId = clusterId;
        this.listeners = listeners;
        this.table = table;
        this.ids = ids;
    }

    public CompletableFuture<MetadataResponseData> metadata(Caller caller, MetadataRequest request) {
        Principal principal = caller.principal();
        if (request.isAllTopics()) {
            return table.refresh()
                    .thenApply(fresh -> describe(
                            caller, request.data(), table.names(principal), Errors.UNKNOWN_TOPIC_OR_PARTITION));
        }
        Set<Uuid> wanted = request.data().topics().stream()
                .map(MetadataRequestTopic::topicId)
                .filter(id -> request.version() >= FIRST_BY_ID && !id.equals(Uuid.ZERO_UUID))
                .collect(toSet());
        if (!wanted.isEmpty()) {
            return table.refresh().thenApply(fresh -> describeById(caller, request.data(), wanted));
        }
        List<String> topics = request.topics().stream().distinct().toList();
        MalformedException.require(
                topics.stream().allMatch(Objects::nonNull), "a topic needs a name, or from version 12 on an id");
        List<String> creatable = topics.stream()
                .filter(topic -> request.allowAutoTopicCreation()
                        && principal.may(Right.PUBLISH, topic)
                        && !TopicRequests.isKafkasOwn(topic))
                .toList();
        // Clients that are looking for a new leader must not wait for the root, which may be electing one.
        CompletableFuture<Void> known = topics.stream().allMatch(table::isResolved)
                ? table.refreshIfQuick()
                : table.refresh().thenCompose(fresh -> table.use(creatable, principal));
        return known.handle((done, thrown) -> describe(
                caller,
                request.data(),
                topics,
                thrown == null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.LEADER_NOT_AVAILABLE));
    }

    public DescribeClusterResponseData cluster() {
        DescribeClusterResponseData response = new DescribeClusterResponseData()
                .setClusterId(clusterId(epochs.get().current()))
                .setControllerId(listeners.selfId())
                .setClusterAuthorizedOperations(Operations.ON_CLUSTER);
        for (Node node : listeners.all()) {
            response.brokers()
                    .add(new DescribeClusterBroker()
                            .setBrokerId(node.id())
                            .setHost(node.host())
                            .setPort(node.port()));
        }
        return response;
    }

    public FindCoordinatorResponseData coordinator(Caller caller, FindCoordinatorRequestData request) {
        if (request.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()) {
            checkTransactionalId(caller, request.key());
        } else if (request.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
            throw Errors.UNSUPPORTED_VERSION.exception("Weft does not offer share groups");
        } else if (!caller.principal().may(Right.GROUP, request.key())) {
            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
        }
        Node node = listeners.coordinator(request.key());
        if (node.isEmpty()) {
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        return new FindCoordinatorResponseData()
                .setNodeId(node.id())
                .setHost(node.host())
                .setPort(node.port());
    }

    /** Only this response can tell the cause. librdkafka retries all other errors until its timeout, and Java's client hides the message of that one. */
    private void checkTransactionalId(Caller caller, String id) {
        try {
            Verdicts.claim(caller.principal(), id, ProducerMessages.NO_PRODUCER, -1);
            PrimaryNote primary = history.primary();
            if (primary != null) {
                throw Errors.POLICY_VIOLATION.exception(
                        Pairing.refusal(primary.addresses()).message());
            }
        } catch (ApiException e) {
            throw caller.software() == Software.PERHAPS_LIBRDKAFKA
                    ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.exception(e.getMessage())
                    : e;
        }
    }

    /** Each is made as it is written, since a listing can have 200,000 and wait for its turn. */
    private List<MetadataResponsePartition> partitions(
            List<Node> nodes, @Nullable Node home, int epoch, String topic, int count) {
        int spaced = table.spacedPartitions(topic);
        return new AbstractList<>() {
            @Override
            public MetadataResponsePartition get(int partition) {
                Node node = home == null ? listeners.leader(nodes, topic, partition, spaced) : home;
                List<Integer> leader = List.of(node.id());
                return new MetadataResponsePartition()
                        .setPartitionIndex(partition)
                        .setLeaderId(leader.get(0))
                        .setLeaderEpoch(epoch)
                        .setReplicaNodes(leader)
                        .setIsrNodes(leader);
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    /** It changes with the history, of which even clients that have no epochs then warn. */
    private String clusterId(int epoch) {
        return epoch > 0 ? clusterId + "." + epoch : clusterId;
    }

    private static MetadataResponseBroker broker(Node node) {
        return new MetadataResponseBroker()
                .setNodeId(node.id())
                .setHost(node.host())
                .setPort(node.port());
    }

    /** As in Kafka, a request that has an id is not searched for names. */
    private MetadataResponseData describeById(Caller caller, MetadataRequestData request, Set<Uuid> wanted) {
        Map<Uuid, Topic> found = ids.find(caller.principal(), wanted);
        MetadataResponseData response = describe(
                caller, request, found.values().stream().map(Topic::name).toList(), Errors.UNKNOWN_TOPIC_ID);
        wanted.stream()
                .filter(id -> !found.containsKey(id))
                .forEach(id -> response.topics()
                        .add(new MetadataResponseTopic()
                                .setName(null)
                                .setTopicId(id)
                                .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code())));
        return response;
    }

    private MetadataResponseData describe(
            Caller caller, MetadataRequestData request, Collection<String> topics, Errors ifUnknown) {
        Principal principal = caller.principal();
        List<Node> nodes = listeners.all();
        Node home = caller.quirks().home(caller.version(), nodes);
        int epoch = epochs.get().current();
        MetadataResponseData response = new MetadataResponseData().setClusterId(clusterId(epoch));
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(Operations.ON_CLUSTER);
        }
        for (Node node : nodes) {
            response.brokers().add(broker(node));
            if (response.controllerId() < 0 || node.id() == listeners.selfId()) {
                response.setControllerId(node.id());
            }
        }
        if (home != null && response.controllerId() == nodes.get(0).id()) {
            // An idempotent producer connects to it, and so has a listener to ask if its home hangs.
            response.setControllerId(nodes.get(nodes.size() - 1).id());
        }
        if (home != null && home.id() != nodes.get(0).id()) {
            // Last, since kafkajs's seed broker keeps the last id that its address is listed under.
            response.brokers().add(broker(home));
        }
        for (String topic : topics) {
            Topic found = table.topic(topic);
            int partitions = found == null ? 0 : found.partitions();
            Errors error = Errors.NONE;
            if (!Topics.isValid(topic)) {
                error = Errors.INVALID_TOPIC_EXCEPTION;
            } else if (!TopicTable.maySee(principal, topic)) {
                error = Errors.TOPIC_AUTHORIZATION_FAILED;
            } else if (partitions == 0) {
                error = ifUnknown;
            } else if (nodes.isEmpty()) {
                error = Errors.LEADER_NOT_AVAILABLE;
            }
            MetadataResponseTopic described = new MetadataResponseTopic()
                    .setName(topic)
                    .setErrorCode(error.code())
                    .setIsInternal(topic.equals(TopicTable.WHOLE_LOG));
            if (request.includeTopicAuthorizedOperations()) {
                described.setTopicAuthorizedOperations(Operations.onTopic(principal, topic));
            }
            if (error == Errors.NONE) {
                described
                        .setTopicId(TopicIds.of(epoch, found))
                        .setPartitions(partitions(nodes, home, epoch, topic, partitions));
            }
            response.topics().add(described);
        }
        return response;
    }
}
