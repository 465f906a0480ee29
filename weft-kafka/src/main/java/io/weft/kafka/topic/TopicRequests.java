package io.weft.kafka.topic;

import static io.weft.kafka.topic.Changes.check;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.internals.Topic.isInternal;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and deletes topics and adds partitions for Kafka's clients, on the control loop. */
public final class TopicRequests {
    private static final String OWN_PLACEMENT = "Weft places copies itself: give only a number of partitions";
    private static final Logger LOG = LoggerFactory.getLogger(TopicRequests.class);

    /** The refusals of a name that is valid and free, to a user who may create it. */
    private static final Set<Errors> REFUSED_AS_ASKED = Set.of(
            Errors.INVALID_CONFIG,
            Errors.INVALID_PARTITIONS,
            Errors.INVALID_REPLICA_ASSIGNMENT,
            Errors.INVALID_REPLICATION_FACTOR,
            Errors.POLICY_VIOLATION);

    private final TopicTable table;
    private final TopicIds ids;
    private final Supplier<SharedSettings> shared;

    public TopicRequests(TopicTable table, TopicIds ids, Supplier<SharedSettings> shared) {
        this.table = table;
        this.ids = ids;
        this.shared = shared;
    }

    /** Kafka fills these itself. An empty one would tell a monitor that there are no groups. */
    static boolean isKafkasOwn(String topic) {
        return isInternal(topic);
    }

    public CompletableFuture<CreateTopicsResponseData> create(Caller caller, CreateTopicsRequestData request) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        return table.refresh()
                .thenCompose(fresh -> {
                    Changes changes = new Changes(table, caller);
                    byName(request.topics(), CreatableTopic::name).forEach((name, topics) -> {
                        CreatableTopicResult result = new CreatableTopicResult().setName(name);
                        response.topics().add(result);
                        changes.add(() -> creation(caller.principal(), only(topics)), outcome -> {
                            result.setErrorCode(outcome.error().code()).setErrorMessage(outcome.message());
                            if (outcome.isSuccess()) {
                                describe(topics.get(0), result.setTopicId(ids.of(name)));
                            }
                        });
                    });
                    return changes.submit(request.validateOnly());
                })
                .thenCompose(done -> request.validateOnly() ? completedFuture(null) : withhold(request, response))
                .thenApply(done -> response);
    }

    /**
     * MirrorMaker and Spring only log a refusal. Their producers would then create the topic with no settings, and the log's
     * retention would delete what it was to keep.
     */
    private CompletableFuture<?> withhold(CreateTopicsRequestData request, CreateTopicsResponseData response) {
        List<String> names = new ArrayList<>();
        for (CreatableTopic topic : request.topics()) {
            CreatableTopicResult result = response.topics().find(topic.name());
            if (REFUSED_AS_ASKED.contains(Errors.forCode(result.errorCode()))
                    && topic.configs().stream()
                            .anyMatch(config -> TopicConfigs.decidesWhatIsKept(config.name(), config.value()))) {
                names.add(topic.name());
            }
        }
        if (!names.isEmpty()) {
            LOG.warn(
                    "Refused to create {} topics with a retention or compaction, such as {}. Producers wait until"
                            + " they are created: {}",
                    names.size(),
                    names.get(0),
                    response.topics().find(names.get(0)).errorMessage());
        }
        return table.admin().withhold(names);
    }

    public CompletableFuture<CreatePartitionsResponseData> addPartitions(
            Caller caller, CreatePartitionsRequestData request) {
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        Changes changes = new Changes(table, caller);
        byName(request.topics(), CreatePartitionsTopic::name)
                .forEach((name, topics) -> changes.add(
                        () -> {
                            Changes.checkAdmin(caller.principal(), name);
                            check(
                                    only(topics).assignments() == null
                                            || only(topics).assignments().isEmpty(),
                                    Errors.INVALID_REPLICA_ASSIGNMENT,
                                    OWN_PLACEMENT);
                            return new TopicChange.AddPartitions(
                                    name, only(topics).count());
                        },
                        outcome -> response.results()
                                .add(new CreatePartitionsTopicResult()
                                        .setName(name)
                                        .setErrorCode(outcome.error().code())
                                        .setErrorMessage(outcome.message()))));
        return changes.submit(request.validateOnly()).thenApply(done -> response);
    }

    public CompletableFuture<DeleteTopicsResponseData> delete(Caller caller, DeleteTopicsRequest request) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        Set<Uuid> wanted = request.topics().stream()
                .filter(topic -> topic.name() == null)
                .map(DeleteTopicState::topicId)
                .collect(Collectors.toSet());
        return (wanted.isEmpty() ? completedFuture(null) : table.refresh())
                .thenCompose(fresh -> {
                    Map<Uuid, Topic> found = ids.find(caller.principal(), wanted);
                    Changes changes = new Changes(table, caller);
                    byName(request.topics(), Function.identity()).forEach((asked, same) -> {
                        Topic topic = found.get(asked.topicId());
                        changes.add(
                                () -> deletion(caller.principal(), only(same), topic),
                                outcome -> response.responses().add(onDeleted(asked, topic, outcome)));
                    });
                    return changes.submit(false);
                })
                .thenApply(done -> response);
    }

    /** {@code found} is the topic that has its id. */
    private static TopicChange deletion(Principal principal, DeleteTopicState asked, @Nullable Topic found) {
        check(
                (asked.name() == null) != asked.topicId().equals(Uuid.ZERO_UUID),
                Errors.INVALID_REQUEST,
                "give either a topic's name or its id");
        if (asked.name() != null) {
            Changes.checkAdmin(principal, asked.name());
            return new TopicChange.Delete(asked.name());
        } else if (found == null) {
            throw Errors.UNKNOWN_TOPIC_ID.exception();
        }
        Changes.checkAdmin(principal, found.name());
        return new TopicChange.DeleteExactly(found.name(), found.born());
    }

    private DeletableTopicResult onDeleted(DeleteTopicState asked, @Nullable Topic found, ApiError outcome) {
        boolean isMissing = outcome.is(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        if (isMissing && asked.name() != null && Topics.isValid(asked.name())) {
            table.recentChanges().onNothingToDelete(asked.name());
        }
        return new DeletableTopicResult()
                .setName(found == null ? asked.name() : found.name())
                .setTopicId(asked.topicId())
                .setErrorCode((isMissing && asked.name() == null ? Errors.UNKNOWN_TOPIC_ID : outcome.error()).code())
                .setErrorMessage(outcome.message());
    }

    /** As in Kafka, a topic that exists is reported before anything else that is wrong with it. */
    private TopicChange creation(Principal principal, CreatableTopic topic) {
        String name = topic.name();
        Changes.checkName(name);
        check(
                principal.may(Right.PUBLISH, name),
                Errors.TOPIC_AUTHORIZATION_FAILED,
                "creating a topic takes the right to publish to it");
        check(table.topic(name) == null, Errors.TOPIC_ALREADY_EXISTS, "Topic '" + name + "' already exists.");
        check(
                !isKafkasOwn(name),
                Errors.INVALID_TOPIC_EXCEPTION,
                "Weft keeps groups and producers in no topic: ask for a group's offsets, or see `weft groups`");
        check(topic.assignments().isEmpty(), Errors.INVALID_REPLICA_ASSIGNMENT, OWN_PLACEMENT);
        // Kafka needs 2f+1 replicas to lose nothing and carry on after f failures, as Weft does with f+1 and a spare.
        SharedSettings cluster = shared.get();
        int replicas = 2 * cluster.faults() + 1;
        check(
                topic.replicationFactor() == -1
                        || (topic.replicationFactor() > 0 && topic.replicationFactor() <= replicas),
                Errors.INVALID_REPLICATION_FACTOR,
                "this cluster has faults=" + cluster.faults() + ": give a replication factor from 1 to " + replicas
                        + ", or -1");
        List<SettingText> settings = new ArrayList<>();
        for (CreatableTopicConfig config : topic.configs()) {
            check(config.value() != null, Errors.INVALID_CONFIG, "give a value for " + config.name());
            settings.addAll(TopicConfigs.toWeft(cluster, config.name(), config.value()));
        }
        return new TopicChange.Create(name, topic.numPartitions(), settings, principal.name());
    }

    /** It goes by the request, since a topic that was only checked has no record. */
    private void describe(CreatableTopic topic, CreatableTopicResult result) {
        SharedSettings cluster = shared.get();
        Map<String, String> own = new TreeMap<>();
        topic.configs()
                .forEach(config ->
                        own.put(config.name(), TopicConfigs.asItHolds(cluster, config.name(), config.value())));
        result.setNumPartitions(topic.numPartitions() == -1 ? cluster.defaultPartitions() : topic.numPartitions())
                .setReplicationFactor((short) 1)
                .setConfigs(ConfigRequests.entries(TopicConfigs.defaults(cluster, own), own)
                        .map(entry -> new CreatableTopicConfigs()
                                .setName(entry.name())
                                .setValue(entry.value())
                                .setConfigSource(entry.configSource()))
                        .toList());
    }

    /** In the order of their names' first appearances. */
    static <T, K> Map<K, List<T>> byName(Collection<T> entries, Function<T, K> name) {
        return entries.stream().collect(Collectors.groupingBy(name, LinkedHashMap::new, Collectors.toList()));
    }

    static <T> T only(List<T> entries) {
        check(entries.size() == 1, Errors.INVALID_REQUEST, "it is named twice");
        return entries.get(0);
    }
}
