package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.topic.ConfigRequests;
import io.weft.kafka.topic.TopicIds;
import io.weft.kafka.topic.TopicRequests;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.Errors;

/** A listener's side for topics' settings, without sockets, on a node of the simulator. */
final class SimConfigs {
    private static final byte TOPIC = ConfigResource.Type.TOPIC.id();

    private final SimCluster cluster;
    private final Loop loop;
    private final TopicRequests topics;
    private final ConfigRequests configs;

    SimConfigs(SimCluster cluster, int node, SharedSettings settings) {
        this.cluster = cluster;
        this.loop = Objects.requireNonNull(cluster.machine(node).host()).newLoop("kafka");
        Weft weft = Internals.on(List.of(loop), List.of(cluster.machine(node).address()));
        TopicTable table = new TopicTable(loop, weft, node);
        this.topics = new TopicRequests(table, new TopicIds(table, () -> LeaderEpochs.NONE), () -> settings);
        this.configs = new ConfigRequests(table, () -> settings);
        cluster.world().run(Duration.ofSeconds(1));
    }

    void create(String name, Map<String, String> settings) {
        CreatableTopic topic =
                new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) -1);
        settings.forEach((key, value) ->
                topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics().add(topic);
        assertThat(await(() -> topics.create(Caller.SELF, request)).topics())
                .allMatch(result -> result.errorCode() == 0);
    }

    Errors alter(String topic, OpType operation, String key, String value) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(TOPIC)
                .setResourceName(topic);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName(key)
                        .setValue(value)
                        .setConfigOperation(operation.id()));
        IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return Errors.forCode(await(() -> configs.alter(Caller.SELF, request))
                .responses()
                .get(0)
                .errorCode());
    }

    Errors replace(String topic, Map<String, String> settings) {
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(TOPIC)
                .setResourceName(topic);
        settings.forEach((key, value) -> resource.configs()
                .add(new AlterConfigsRequestData.AlterableConfig().setName(key).setValue(value)));
        AlterConfigsRequestData request = new AlterConfigsRequestData();
        request.resources().add(resource);
        return Errors.forCode(await(() -> configs.replace(Caller.SELF, request))
                .responses()
                .get(0)
                .errorCode());
    }

    Map<String, String> describe(String topic) {
        DescribeConfigsRequestData request = new DescribeConfigsRequestData()
                .setResources(List.of(
                        new DescribeConfigsResource().setResourceType(TOPIC).setResourceName(topic)));
        return await(() -> configs.describe(Caller.SELF, request)).results().get(0).configs().stream()
                .collect(Collectors.toMap(DescribeConfigsResourceResult::name, DescribeConfigsResourceResult::value));
    }

    private <T> T await(Supplier<CompletableFuture<? extends T>> call) {
        return cluster.await(Futures.on(loop, call));
    }
}
