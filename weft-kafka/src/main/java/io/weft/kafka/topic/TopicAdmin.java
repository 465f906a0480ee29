package io.weft.kafka.topic;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** Creates topics and describes their settings, on the control loop. */
public final class TopicAdmin {
    private final TopicTable table;
    private final Supplier<SharedSettings> shared;

    public TopicAdmin(TopicTable table, Supplier<SharedSettings> shared) {
        this.table = table;
        this.shared = shared;
    }

    public CompletableFuture<CreateTopicsResponseData> create(Caller caller, CreateTopicsRequestData request) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        Map<String, TopicTable.Shape> wanted = new HashMap<>();
        for (CreatableTopic topic : request.topics()) {
            CreatableTopicResult result =
                    new CreatableTopicResult().setName(topic.name()).setErrorMessage(null);
            try {
                check(request.topics().findAll(topic.name()).size() == 1, Errors.INVALID_REQUEST, "it is named twice");
                wanted.put(topic.name(), shape(caller.principal(), topic));
            } catch (ApiException e) {
                result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
            }
            if (response.topics().find(topic.name()) == null) {
                response.topics().add(result);
            }
        }
        CompletableFuture<Set<String>> creation = request.validateOnly()
                ? table.refresh()
                        .thenApply(done -> wanted.keySet().stream()
                                .filter(topic -> table.partitions(topic) == 0 && !table.isBeingDeleted(topic))
                                .collect(Collectors.toSet()))
                : table.create(wanted);
        return creation.thenApply(created -> {
            wanted.forEach((topic, shape) -> {
                CreatableTopicResult result = response.topics().find(topic);
                if (created.contains(topic)) {
                    result.setNumPartitions(shape.partitions()).setReplicationFactor((short) 1);
                } else if (table.partitions(topic) > 0) {
                    result.setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code())
                            .setErrorMessage("Topic '" + topic + "' already exists.");
                } else if (table.isBeingDeleted(topic)) {
                    result.setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code())
                            .setErrorMessage("Topic '" + topic
                                    + "' is being deleted: wait for `weft topics delete`, or run it again.");
                } else {
                    result.setErrorCode(Errors.POLICY_VIOLATION.code())
                            .setErrorMessage("the cluster is at its limit of Kafka topics, of their partitions or of"
                                    + " the bytes of their names: see `weft topics delete`");
                }
            });
            return response;
        });
    }

    public CompletableFuture<DescribeConfigsResponseData> describe(Caller caller, DescribeConfigsRequestData request) {
        List<String> topics = request.resources().stream()
                .filter(TopicAdmin::isTopic)
                .map(DescribeConfigsResource::resourceName)
                .filter(topic -> TopicTable.maySee(caller.principal(), topic))
                .toList();
        return table.look(topics, topic -> false)
                .thenApply(found -> new DescribeConfigsResponseData()
                        .setResults(request.resources().stream()
                                .distinct()
                                .map(resource ->
                                        describe(caller.principal(), resource, found.get(resource.resourceName())))
                                .toList()));
    }

    private DescribeConfigsResult describe(
            Principal principal, DescribeConfigsResource resource, TopicTable.@Nullable Shape shape) {
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        if (!isTopic(resource)) {
            return result;
        } else if (!TopicTable.maySee(principal, resource.resourceName())) {
            return result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        } else if (shape == null) {
            return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        }
        List<String> keys = resource.configurationKeys();
        TopicSettings.of(shared.get(), shape.maxBatchBytes()).forEach((key, value) -> {
            boolean own = key.equals(TopicSettings.MAX_BATCH_BYTES) && shape.maxBatchBytes() > 0;
            if (keys == null || keys.isEmpty() || keys.contains(key)) {
                result.configs()
                        .add(new DescribeConfigsResourceResult()
                                .setName(key)
                                .setValue(value)
                                .setReadOnly(true)
                                .setConfigSource((own ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG).id()));
            }
        });
        return result;
    }

    private TopicTable.Shape shape(Principal principal, CreatableTopic topic) {
        check(
                Topics.isValid(topic.name()),
                Errors.INVALID_TOPIC_EXCEPTION,
                "use up to 249 letters, digits, '.', '_' and '-'");
        check(
                principal.may(Right.PUBLISH, topic.name()),
                Errors.TOPIC_AUTHORIZATION_FAILED,
                "creating a topic takes the right to publish to it");
        check(
                topic.assignments().isEmpty(),
                Errors.INVALID_REPLICA_ASSIGNMENT,
                "Weft places copies itself: give a number of partitions");
        // Kafka needs 2f+1 replicas to lose nothing and carry on after f failures, as Weft does with f+1 and a spare.
        SharedSettings cluster = shared.get();
        int replicas = 2 * cluster.faults() + 1;
        check(
                topic.replicationFactor() == -1
                        || (topic.replicationFactor() > 0 && topic.replicationFactor() <= replicas),
                Errors.INVALID_REPLICATION_FACTOR,
                "this cluster has faults=" + cluster.faults() + ": give a replication factor from 1 to " + replicas
                        + ", or -1");
        int maxBatchBytes = 0;
        for (CreatableTopicConfig config : topic.configs()) {
            TopicSettings.check(cluster, config.name(), config.value());
            if (config.name().equals(TopicSettings.MAX_BATCH_BYTES)) {
                maxBatchBytes = Integer.parseInt(config.value().strip());
            }
        }
        int partitions = topic.numPartitions() == -1 ? table.defaultPartitions() : topic.numPartitions();
        check(
                partitions >= 1 && partitions <= TopicTable.MAX_PARTITIONS,
                Errors.INVALID_PARTITIONS,
                "a topic has from 1 to " + TopicTable.MAX_PARTITIONS + " partitions");
        return new TopicTable.Shape(partitions, maxBatchBytes);
    }

    private static boolean isTopic(DescribeConfigsResource resource) {
        return resource.resourceType() == ConfigResource.Type.TOPIC.id();
    }

    private static void check(boolean valid, Errors error, String message) {
        if (!valid) {
            throw error.exception(message);
        }
    }
}
