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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Translates between Kafka's settings and a topic's. Retention, compaction and the largest batch are honoured. Those that hold in this cluster
 * anyway are kept as they were given, and the rest are refused.
 */
final class TopicConfigs {
    static final String CLEANUP_POLICY = "cleanup.policy";

    private static final String RETENTION_MS = "retention.ms";
    private static final String IN_SYNC = "min.insync.replicas";
    private static final String COMPACTION_LAG = "min.compaction.lag.ms";
    private static final String NO_LIMIT = "" + Long.MAX_VALUE;
    private static final String NUMBER = "-?\\d{1,19}";
    private static final String FLAG = "(?i)true|false";

    /** What every topic does. A topic may ask for it. */
    private static final Map<String, String> FIXED = Map.of(
            "message.timestamp.type",
            "CreateTime",
            "message.timestamp.after.max.ms",
            NO_LIMIT,
            "message.timestamp.before.max.ms",
            NO_LIMIT,
            "remote.storage.enable",
            "false");

    /**
     * Each with the values that Kafka takes, all of which hold: every batch is synced, and nothing is kept in Kafka's kind
     * of file. Consumers get the producer's codec, unless {@code compression.type} is {@code uncompressed}.
     */
    private static final Map<String, String> WITHOUT_EFFECT = withoutEffect();

    private TopicConfigs() {}

    private static Map<String, String> withoutEffect() {
        Map<String, String> patterns = new HashMap<>(Map.of(
                "compression.type", "producer|uncompressed|gzip|snappy|lz4|zstd",
                "min.cleanable.dirty.ratio", "[01]?\\.?\\d{1,20}",
                "message.format.version", "\\d[\\w.-]{0,15}",
                "message.timestamp.difference.max.ms", NO_LIMIT,
                "preallocate", FLAG,
                "message.downconversion.enable", FLAG,
                "unclean.leader.election.enable", FLAG));
        Stream.of(
                        "flush.messages",
                        "flush.ms",
                        "max.compaction.lag.ms",
                        "compression.gzip.level",
                        "compression.lz4.level",
                        "compression.zstd.level",
                        "local.retention.ms",
                        "local.retention.bytes",
                        "segment.bytes",
                        "segment.ms",
                        "segment.jitter.ms",
                        "segment.index.bytes",
                        "index.interval.bytes",
                        "file.delete.delay.ms")
                .forEach(key -> patterns.put(key, NUMBER));
        return Map.copyOf(patterns);
    }

    /** The change of a topic's settings that sets one of Kafka's, or takes it off if {@code given} is null. It throws {@code INVALID_CONFIG}. */
    static List<SettingText> toWeft(SharedSettings cluster, String key, @Nullable String given) {
        String value = given == null ? "" : given.strip();
        String objection = given == null && isKnown(key) ? null : objection(cluster, key, value);
        if (objection != null) {
            throw Errors.INVALID_CONFIG.exception("Weft cannot keep to " + key + "=" + value + ": " + objection);
        } else if (key.equals(IN_SYNC)) {
            return List.of();
        } else if (key.equals(CLEANUP_POLICY)) {
            return List.of(
                    new SettingText(TopicSettings.COMPACT, "" + value.contains("compact")),
                    new SettingText(
                            TopicSettings.KAFKA_POLICY,
                            given == null ? TopicChange.DEFAULT_VALUE : TopicSettings.policyOf(value::contains)));
        }
        String text = given == null ? TopicChange.DEFAULT_VALUE : value;
        return List.of(
                switch (key) {
                    case RETENTION_MS -> new SettingText(RETENTION_TIME, given == null ? text : limit(value, "ms"));
                    case RETENTION_BYTES -> new SettingText(key, given == null ? text : limit(value, ""));
                    case MAX_BATCH_BYTES, TopicSettings.DELETE_RETENTION -> new SettingText(key, text);
                    default -> new SettingText(KAFKA_PREFIX + key, text.replace("+", ""));
                });
    }

    private static boolean isKnown(String key) {
        return FIXED.containsKey(key)
                || WITHOUT_EFFECT.containsKey(key)
                || List.of(
                                CLEANUP_POLICY,
                                TopicSettings.DELETE_RETENTION,
                                COMPACTION_LAG,
                                RETENTION_MS,
                                RETENTION_BYTES,
                                MAX_BATCH_BYTES,
                                IN_SYNC)
                        .contains(key);
    }

    private static @Nullable String objection(SharedSettings cluster, String key, String value) {
        if (!isKnown(key)) {
            return "it has no such setting";
        } else if (WITHOUT_EFFECT.containsKey(key)) {
            return value.matches(WITHOUT_EFFECT.get(key)) ? null : "that is none of the setting's values";
        }
        return switch (key) {
            case CLEANUP_POLICY ->
                value.matches("(delete|compact)(\\s*,\\s*(delete|compact))*") ? null : "give delete or compact";
            case TopicSettings.DELETE_RETENTION, COMPACTION_LAG -> value.matches("\\d{1,19}") ? null : "give a number";
            case RETENTION_MS, RETENTION_BYTES -> value.matches("-1|\\d{1,19}") ? null : "give a number, or -1";
            case MAX_BATCH_BYTES ->
                isWithin(value, largest(cluster)) ? null : "give a number from 1 to " + largest(cluster);
            case IN_SYNC ->
                isWithin(value, cluster.faults() + 1)
                        ? null
                        : "this cluster syncs " + (cluster.faults() + 1) + " copies, so give no more";
            default -> value.equalsIgnoreCase(FIXED.get(key)) ? null : "it is always " + FIXED.get(key);
        };
    }

    /** What holds beside a topic's own settings. The log's time bounds no compacted topic, and its size no topic that is kept. */
    static SortedMap<String, String> defaults(SharedSettings cluster, Map<String, String> own) {
        SortedMap<String, String> configs = defaults(cluster);
        boolean isCompacted = own.getOrDefault(CLEANUP_POLICY, "").contains(TopicSettings.COMPACT);
        if (isCompacted) {
            configs.put(RETENTION_MS, limit(UNLIMITED));
        }
        if (isCompacted || own.containsKey(RETENTION_MS) || own.containsKey(RETENTION_BYTES)) {
            configs.put(RETENTION_BYTES, limit(UNLIMITED));
        }
        return configs;
    }

    /** What holds for a topic that has no settings. Metadata shows one replica, so no more must be in sync. */
    private static SortedMap<String, String> defaults(SharedSettings cluster) {
        SortedMap<String, String> configs = new TreeMap<>(FIXED);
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
        topic.remove("remote.storage.enable");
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
        return kafkas.equals("-1") ? "unlimited" : (kafkas.matches("0+") ? "1" : kafkas) + unit;
    }

    private static String limit(long amount) {
        return amount == UNLIMITED ? "-1" : "" + amount;
    }
}
