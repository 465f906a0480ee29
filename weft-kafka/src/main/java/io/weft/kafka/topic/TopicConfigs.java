package io.weft.kafka.topic;

import static io.weft.protocol.topic.TopicSettings.KAFKA_PREFIX;
import static io.weft.protocol.topic.TopicSettings.MAX_BATCH_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_TIME;
import static io.weft.protocol.topic.TopicSettings.UNLIMITED;

import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Translates between Kafka's settings and a topic's. Retention, compaction and the limits on a batch are honoured. Those that hold in this cluster
 * anyway are kept as they were given, and the rest are refused.
 *
 * <p>A request changes all of a topic's settings or none, and MirrorMaker and Spring only log a refusal. So one that is refused
 * without need can cost a topic its retention.
 */
final class TopicConfigs {
    static final String CLEANUP_POLICY = "cleanup.policy";

    private static final String RETENTION_MS = "retention.ms";
    private static final String IN_SYNC = "min.insync.replicas";
    private static final String COMPACTION_LAG = "min.compaction.lag.ms";
    private static final String TIMESTAMP_TYPE = "message.timestamp.type";
    private static final String CREATE_TIME = "CreateTime";
    private static final String LEADER_THROTTLE = "leader.replication.throttled.replicas";
    private static final String FOLLOWER_THROTTLE = "follower.replication.throttled.replicas";

    /** The keys that the root can store. */
    private static final String KEY = "[\\w.-]{1,42}";

    private TopicConfigs() {}

    /**
     * The change of a topic's settings that sets one of Kafka's, or takes it off if {@code given} is null. It throws {@code INVALID_CONFIG}.
     * As in Kafka, any key can be taken off.
     */
    static List<SettingText> toWeft(SharedSettings cluster, String key, @Nullable String given) {
        String value = given == null ? "" : given.strip();
        String objection = given == null ? null : objection(cluster, key, value);
        if (objection != null) {
            throw Errors.INVALID_CONFIG.exception("Weft cannot keep to " + key + "=" + value + ": " + objection);
        } else if (!key.matches(KEY)
                || List.of(IN_SYNC, LEADER_THROTTLE, FOLLOWER_THROTTLE).contains(key)) {
            return List.of();
        } else if (key.equals(CLEANUP_POLICY)) {
            return List.of(
                    new SettingText(TopicSettings.COMPACT, "" + value.contains("compact")),
                    new SettingText(
                            TopicSettings.KAFKA_POLICY,
                            given == null ? TopicChange.DEFAULT_VALUE : TopicSettings.policyOf(value::contains)));
        }
        String text = given == null ? TopicChange.DEFAULT_VALUE : asItHolds(cluster, key, value);
        return List.of(
                switch (key) {
                    case RETENTION_MS -> new SettingText(RETENTION_TIME, given == null ? text : limit(value, "ms"));
                    case RETENTION_BYTES -> new SettingText(key, given == null ? text : limit(value, ""));
                    case MAX_BATCH_BYTES, TopicSettings.DELETE_RETENTION -> new SettingText(key, text);
                    default -> new SettingText(KAFKA_PREFIX + key, text);
                });
    }

    /** For a value that is accepted. A batch above the cluster's limit is refused by itself, with the cause. */
    static String asItHolds(SharedSettings cluster, String key, String value) {
        return key.equals(MAX_BATCH_BYTES)
                ? "" + Math.max(1, Math.min(Long.parseLong(value.strip()), largest(cluster)))
                : value;
    }

    /** Whether a topic that lacks this setting may keep less than one that has it. */
    static boolean decidesWhatIsKept(String key, @Nullable String value) {
        return key.equals(CLEANUP_POLICY)
                ? !"delete".equals(value)
                : key.equals(RETENTION_MS) || key.equals(RETENTION_BYTES);
    }

    private static @Nullable String objection(SharedSettings cluster, String key, String value) {
        Tuning tuning = Tuning.BY_KEY.get(key);
        if (tuning != null) {
            return value.matches(tuning.values()) ? null : "that is none of the setting's values";
        }
        return switch (key) {
            case CLEANUP_POLICY ->
                value.matches("(delete|compact)(\\s*,\\s*(delete|compact))*") ? null : "give delete or compact";
            case TopicSettings.DELETE_RETENTION, COMPACTION_LAG, TimestampLimits.BEFORE, TimestampLimits.AFTER ->
                value.matches("\\d{1,19}") ? null : "give a number";
            case RETENTION_MS -> value.matches("-1|\\d{1,19}") ? null : "give a number, or -1";
            case RETENTION_BYTES -> value.matches("-?\\d{1,19}") ? null : "give a number, or -1";
            case MAX_BATCH_BYTES -> value.matches("\\d{1,10}") ? null : "give a number";
            case IN_SYNC ->
                isWithin(value, cluster.faults() + 1)
                        ? null
                        : "this cluster syncs " + (cluster.faults() + 1) + " copies, so give no more";
            case TIMESTAMP_TYPE -> value.equalsIgnoreCase(CREATE_TIME) ? null : "it is always " + CREATE_TIME;
            case LEADER_THROTTLE, FOLLOWER_THROTTLE -> null;
            default -> "it has no such setting";
        };
    }

    /** What holds beside a topic's own settings. The log's time bounds no compacted topic, and its size no topic that is kept. */
    static SortedMap<String, String> defaults(SharedSettings cluster, Map<String, String> own) {
        SortedMap<String, String> configs = defaults(cluster);
        Tuning.BY_KEY.values().stream()
                .filter(tuning -> tuning.usual() != null)
                .forEach(tuning -> configs.put(tuning.key(), tuning.usual()));
        configs.putAll(Map.of(COMPACTION_LAG, "0", LEADER_THROTTLE, "", FOLLOWER_THROTTLE, ""));
        boolean isCompacted = own.getOrDefault(CLEANUP_POLICY, "").contains(TopicSettings.COMPACT);
        if (isCompacted) {
            configs.put(RETENTION_MS, limit(UNLIMITED));
        }
        if (isCompacted || own.containsKey(RETENTION_MS) || own.containsKey(RETENTION_BYTES)) {
            configs.put(RETENTION_BYTES, limit(UNLIMITED));
        }
        return configs;
    }

    /** What holds for a topic that has no settings, as far as a broker shows it too. Metadata shows one replica, so no more must be in sync. */
    private static SortedMap<String, String> defaults(SharedSettings cluster) {
        SortedMap<String, String> configs = new TreeMap<>();
        configs.put(TIMESTAMP_TYPE, CREATE_TIME);
        configs.put(TimestampLimits.BEFORE, Tuning.NO_LIMIT);
        configs.put(TimestampLimits.AFTER, Tuning.NO_LIMIT);
        configs.put("compression.type", "producer");
        configs.put("unclean.leader.election.enable", "false");
        configs.put(IN_SYNC, "1");
        configs.put(CLEANUP_POLICY, "delete");
        configs.put(TopicSettings.DELETE_RETENTION, "" + TopicSettings.DEFAULT_DELETE_RETENTION_MS);
        configs.put(MAX_BATCH_BYTES, "" + largest(cluster));
        configs.put(RETENTION_MS, limit(retentionMs(cluster)));
        configs.put(RETENTION_BYTES, limit(cluster.retentionBytes()));
        return configs;
    }

    /** A topic's own settings, without those that Kafka's clients could not set. */
    static SortedMap<String, String> own(TopicSettings settings) {
        SortedMap<String, String> configs = new TreeMap<>();
        settings.toMap().forEach((key, value) -> {
            switch (key) {
                case TopicSettings.COMPACT -> configs.put(CLEANUP_POLICY, settings.policy());
                case TopicSettings.INDEX_KEYS, TopicSettings.CONDITIONAL -> {}
                case RETENTION_TIME -> configs.put(RETENTION_MS, limit(Long.parseLong(value)));
                case RETENTION_BYTES -> configs.put(key, limit(Long.parseLong(value)));
                default ->
                    configs.put(key.startsWith(KAFKA_PREFIX) ? key.substring(KAFKA_PREFIX.length()) : key, value);
            }
        });
        return configs;
    }

    /** The settings of a broker that tools and frameworks look at. */
    static SortedMap<String, String> ofBroker(SharedSettings cluster, String id) {
        SortedMap<String, String> topic = defaults(cluster);
        SortedMap<String, String> configs = new TreeMap<>(Map.of(
                "broker.id",
                id,
                "node.id",
                id,
                "auto.create.topics.enable",
                "true",
                "delete.topic.enable",
                "true",
                "default.replication.factor",
                "1",
                "num.partitions",
                "" + cluster.defaultPartitions(),
                "message.max.bytes",
                "" + largest(cluster),
                "offsets.retention.minutes",
                "" + Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMinutes(cluster.groupExpiryNs()))));
        topic.remove(MAX_BATCH_BYTES);
        topic.forEach((key, value) ->
                configs.put(key.matches("(retention|cleanup|message)\\..*") ? "log." + key : key, value));
        return configs;
    }

    private static long retentionMs(SharedSettings cluster) {
        return cluster.retentionNs() == UNLIMITED ? UNLIMITED : TimeUnit.NANOSECONDS.toMillis(cluster.retentionNs());
    }

    /** A record of this size is sure to be taken. */
    private static long largest(SharedSettings cluster) {
        return Math.min(Batches.MAX_BYTES / 2, cluster.maxBatchBytes());
    }

    private static boolean isWithin(String value, long most) {
        return value.matches("\\d{1,10}") && Long.parseLong(value) >= 1 && Long.parseLong(value) <= most;
    }

    /** Kafka takes a limit of 0, and Weft's least is 1. */
    private static String limit(String kafkas, String unit) {
        return kafkas.startsWith("-") ? "unlimited" : (kafkas.matches("0+") ? "1" : kafkas) + unit;
    }

    private static String limit(long amount) {
        return amount == UNLIMITED ? "-1" : "" + amount;
    }
}
