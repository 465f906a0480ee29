package io.weft.kafka.topic;

import static io.weft.kafka.topic.Changes.check;
import static io.weft.kafka.topic.TopicRequests.byName;
import static io.weft.kafka.topic.TopicRequests.only;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** Shows Kafka's clients the settings of topics and brokers, and changes those of topics, on the control loop. */
public final class ConfigRequests {
    private final TopicTable table;
    private final Supplier<SharedSettings> shared;

    private record Resource(byte type, String name) {}

    private record Edit(
            String key, OpType operation, @Nullable String value) {}

    public ConfigRequests(TopicTable table, Supplier<SharedSettings> shared) {
        this.table = table;
        this.shared = shared;
    }

    public CompletableFuture<DescribeConfigsResponseData> describe(Caller caller, DescribeConfigsRequestData request) {
        return table.refresh()
                .thenApply(fresh -> new DescribeConfigsResponseData()
                        .setResults(request.resources().stream()
                                .distinct()
                                .map(resource -> describe(caller.principal(), resource, request.includeSynonyms()))
                                .toList()));
    }

    public CompletableFuture<IncrementalAlterConfigsResponseData> alter(
            Caller caller, IncrementalAlterConfigsRequestData request) {
        IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
        Changes changes = new Changes(table, caller);
        byName(request.resources(), entry -> new Resource(entry.resourceType(), entry.resourceName()))
                .forEach((resource, entries) -> changes.add(
                        () -> configure(
                                caller,
                                resource,
                                only(entries).configs().stream()
                                        .map(config -> new Edit(
                                                config.name(), operation(config.configOperation()), config.value()))
                                        .toList(),
                                false),
                        outcome -> response.responses()
                                .add(new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                                        .setResourceType(resource.type)
                                        .setResourceName(resource.name)
                                        .setErrorCode(outcome.error().code())
                                        .setErrorMessage(outcome.message()))));
        return changes.submit(request.validateOnly()).thenApply(done -> response);
    }

    /** The older request, after which a topic has only the settings that it gives. */
    public CompletableFuture<AlterConfigsResponseData> replace(Caller caller, AlterConfigsRequestData request) {
        AlterConfigsResponseData response = new AlterConfigsResponseData();
        Changes changes = new Changes(table, caller);
        byName(request.resources(), entry -> new Resource(entry.resourceType(), entry.resourceName()))
                .forEach((resource, entries) -> changes.add(
                        () -> configure(
                                caller,
                                resource,
                                only(entries).configs().stream()
                                        .map(config -> new Edit(config.name(), OpType.SET, config.value()))
                                        .toList(),
                                true),
                        outcome -> response.responses()
                                .add(new AlterConfigsResponseData.AlterConfigsResourceResponse()
                                        .setResourceType(resource.type)
                                        .setResourceName(resource.name)
                                        .setErrorCode(outcome.error().code())
                                        .setErrorMessage(outcome.message()))));
        return changes.submit(request.validateOnly()).thenApply(done -> response);
    }

    /** By key. A topic's own settings take the place of the defaults. */
    static Stream<DescribeConfigsResourceResult> entries(Map<String, String> defaults, Map<String, String> own) {
        SortedMap<String, String> all = new TreeMap<>(defaults);
        all.putAll(own);
        return all.entrySet().stream()
                .map(entry -> new DescribeConfigsResourceResult()
                        .setName(entry.getKey())
                        .setValue(entry.getValue())
                        .setConfigSource((own.containsKey(entry.getKey())
                                        ? ConfigSource.TOPIC_CONFIG
                                        : ConfigSource.DEFAULT_CONFIG)
                                .id()));
    }

    private DescribeConfigsResult describe(Principal principal, DescribeConfigsResource resource, boolean synonyms) {
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        List<String> keys = resource.configurationKeys();
        try {
            entries(principal, ConfigResource.Type.forId(resource.resourceType()), resource.resourceName())
                    .filter(entry -> keys == null || keys.isEmpty() || keys.contains(entry.name()))
                    .map(entry -> synonyms ? withItselfAsSynonym(entry) : entry)
                    .forEach(result.configs()::add);
        } catch (ApiException e) {
            result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
        }
        return result;
    }

    private static DescribeConfigsResourceResult withItselfAsSynonym(DescribeConfigsResourceResult entry) {
        return entry.setSynonyms(List.of(new DescribeConfigsSynonym()
                .setName(entry.name())
                .setValue(entry.value())
                .setSource(entry.configSource())));
    }

    /** A broker with no name stands for what has been changed on all of them, which is nothing. */
    private Stream<DescribeConfigsResourceResult> entries(Principal principal, ConfigResource.Type type, String name) {
        SharedSettings cluster = shared.get();
        if (type == ConfigResource.Type.BROKER) {
            check(name.matches("\\d{0,9}"), Errors.INVALID_REQUEST, "a broker's id is a number");
            return entries(name.isEmpty() ? Map.of() : TopicConfigs.ofBroker(cluster, name), Map.of())
                    .map(entry -> entry.setReadOnly(true).setConfigSource(ConfigSource.STATIC_BROKER_CONFIG.id()));
        }
        check(type == ConfigResource.Type.TOPIC, Errors.INVALID_REQUEST, "only topics and brokers have settings");
        check(TopicTable.maySee(principal, name), Errors.TOPIC_AUTHORIZATION_FAILED, "ask for a right to this topic");
        Changes.checkName(name);
        Topic topic = table.topic(name);
        if (topic == null) {
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception("there is no topic " + name);
        }
        Map<String, String> own = TopicConfigs.own(topic.settings());
        return entries(TopicConfigs.defaults(cluster, own), own);
    }

    private static OpType operation(byte id) {
        OpType operation = OpType.forId(id);
        check(operation != null, Errors.INVALID_REQUEST, "that is no operation on a setting");
        return operation;
    }

    private TopicChange configure(Caller caller, Resource resource, List<Edit> edits, boolean replace) {
        check(
                resource.type == ConfigResource.Type.TOPIC.id(),
                Errors.INVALID_REQUEST,
                "only a topic's settings can be changed here: see `weft admin settings`");
        Changes.checkAdmin(caller.principal(), resource.name);
        List<SettingText> settings = new ArrayList<>();
        byName(edits, Edit::key).values().forEach(same -> settings.addAll(toWeft(only(same))));
        return new TopicChange.Configure(resource.name, settings, replace, true);
    }

    /** The only list is the policy. The root edits that, since this listener's table may be behind. */
    private List<SettingText> toWeft(Edit edit) {
        if (edit.operation == OpType.DELETE) {
            return TopicConfigs.toWeft(shared.get(), edit.key, null);
        }
        check(edit.value != null, Errors.INVALID_REQUEST, "give a value for " + edit.key);
        check(
                edit.operation == OpType.SET || edit.key.equals(TopicConfigs.CLEANUP_POLICY),
                Errors.INVALID_CONFIG,
                edit.key + " is not a list");
        String given = String.valueOf(edit.value);
        List<SettingText> set = TopicConfigs.toWeft(shared.get(), edit.key, given);
        return switch (edit.operation) {
            case APPEND -> List.of(new SettingText(TopicChange.APPEND_TO_POLICY, given));
            case SUBTRACT -> List.of(new SettingText(TopicChange.SUBTRACT_FROM_POLICY, given));
            default -> set;
        };
    }
}
