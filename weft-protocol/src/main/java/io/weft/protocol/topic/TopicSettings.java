package io.weft.protocol.topic;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a topic has been given, by key. The root has checked them, and stores times as milliseconds and sizes as bytes.
 *
 * @param keptAtAnySize whether only an unlimited {@link #RETENTION_BYTES} makes it outlive the log. Before format 5 that did not
 */
@Sized
public record TopicSettings(List<SettingText> values, @Added boolean keptAtAnySize) {
    public static final TopicSettings NONE = of(Map.of());

    public static final String RETENTION_TIME = "retention.time";

    /** For each partition. */
    public static final String RETENTION_BYTES = "retention.bytes";

    /** Whether only each key's last message is kept below the log's start. */
    public static final String COMPACT = "compact";

    /** Whether its messages are soon copied into files of its own, in which a key is found without a scan. */
    public static final String INDEX_KEYS = "index.keys";

    /** Whether it takes only batches with a condition. That implies {@link #INDEX_KEYS}. */
    public static final String CONDITIONAL = "conditional";

    /** The largest batch that a Kafka client may send. */
    public static final String MAX_BATCH_BYTES = "max.message.bytes";

    /** Begins the keys of Kafka's settings that Weft has no name for. Most change nothing, and are kept so that Kafka's tools see what they have set. */
    public static final String KAFKA_PREFIX = "kafka.";

    /** For how long a compacted topic keeps a tombstone. */
    public static final String DELETE_RETENTION = "delete.retention.ms";

    /** As a Kafka client gave it. If it is {@code compact} alone, the topic's retention does not apply, as in Kafka. */
    public static final String KAFKA_POLICY = KAFKA_PREFIX + "cleanup.policy";

    public static final long DEFAULT_DELETE_RETENTION_MS = 86_400_000;

    /** The value of a limit that does not apply. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    public static TopicSettings of(Map<String, String> values) {
        return new TopicSettings(
                new TreeMap<>(values)
                        .entrySet().stream()
                                .map(entry -> new SettingText(entry.getKey(), entry.getValue()))
                                .toList(),
                false);
    }

    /** Null takes the setting off. */
    public TopicSettings with(String key, @Nullable String value) {
        Map<String, String> map = toMap();
        map.compute(key, (same, old) -> value);
        return of(map);
    }

    public SortedMap<String, String> toMap() {
        SortedMap<String, String> map = new TreeMap<>();
        values.forEach(value -> map.put(value.key(), value.value()));
        return map;
    }

    public long retentionMs() {
        return retention(RETENTION_TIME);
    }

    /** The same, but a topic that has only a size limit keeps nothing for longer than the log does. */
    public long retentionMs(long logRetentionMs) {
        return compact() || find(RETENTION_TIME) != null ? retentionMs() : logRetentionMs;
    }

    /** Whether only its floors say what it keeps. The archive then holds whatever of that the log drops. */
    public boolean outlivesLog() {
        return saysWhatIsKept() || indexKeys();
    }

    public boolean indexKeys() {
        return find(INDEX_KEYS) != null || conditional();
    }

    public boolean conditional() {
        return find(CONDITIONAL) != null;
    }

    /** Whether it has files of its own only for their keys. Its floor then follows the log's start. */
    public boolean followsLog() {
        return indexKeys() && !saysWhatIsKept();
    }

    /** Whether it has a retention of its own, or is compacted. */
    public boolean saysWhatIsKept() {
        return keptAtAnySize || compact() || find(RETENTION_TIME) != null || retentionBytes() != UNLIMITED;
    }

    /** For so long a message is not compacted away. Only Kafka's clients set that. */
    public long compactionLagMs() {
        return number(KAFKA_PREFIX + "min.compaction.lag.ms", 0);
    }

    /** One of Kafka's settings, which the root has not checked. */
    public long number(String key, long otherwise) {
        String text = find(key);
        return text == null || !text.matches("\\d+") ? otherwise : (long) Double.parseDouble(text);
    }

    public long deleteRetentionMs() {
        return find(DELETE_RETENTION) == null ? DEFAULT_DELETE_RETENTION_MS : limit(DELETE_RETENTION);
    }

    public long retentionBytes() {
        return retention(RETENTION_BYTES);
    }

    public boolean limitsRetention() {
        return retentionMs() != UNLIMITED || retentionBytes() != UNLIMITED;
    }

    public boolean compact() {
        return values.contains(new SettingText(COMPACT, "true"));
    }

    /** Kafka's {@code cleanup.policy}. Unless one is stored, it has {@code delete} if the topic is not compacted or has a limit. */
    public String policy() {
        String stored = find(KAFKA_POLICY);
        return stored != null
                ? stored
                : policyOf(part -> part.equals(COMPACT) ? compact() : !compact() || limitsRetention());
    }

    /** The policy that has the wanted parts. */
    public static String policyOf(Predicate<String> wanted) {
        return Stream.of(COMPACT, "delete").filter(wanted).collect(Collectors.joining(","));
    }

    public long maxBatchBytes() {
        return limit(MAX_BATCH_BYTES);
    }

    private long retention(String key) {
        return COMPACT.equals(find(KAFKA_POLICY)) ? UNLIMITED : limit(key);
    }

    private long limit(String key) {
        String value = find(key);
        return value == null ? UNLIMITED : Long.parseLong(value);
    }

    public @Nullable String find(String key) {
        for (SettingText value : values) {
            if (value.key().equals(key)) {
                return value.value();
            }
        }
        return null;
    }
}
