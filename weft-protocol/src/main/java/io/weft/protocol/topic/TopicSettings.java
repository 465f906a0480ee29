package io.weft.protocol.topic;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The settings that a topic has been given, by key. The root has checked them, and stores times as milliseconds and sizes as bytes. */
@Sized
public record TopicSettings(List<SettingText> values) {
    public static final TopicSettings NONE = new TopicSettings(List.of());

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
        return new TopicSettings(new TreeMap<>(values)
                .entrySet().stream()
                        .map(entry -> new SettingText(entry.getKey(), entry.getValue()))
                        .toList());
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

    private boolean saysWhatIsKept() {
        return compact() || find(RETENTION_TIME) != null || retentionBytes() != UNLIMITED;
    }

    /** For so long a message is not compacted away. Only Kafka's clients set that. */
    public long compactionLagMs() {
        String text = find(KAFKA_PREFIX + "min.compaction.lag.ms");
        return text == null || !text.matches("\\d+") ? 0 : (long) Double.parseDouble(text);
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

    private @Nullable String find(String key) {
        for (SettingText value : values) {
            if (value.key().equals(key)) {
                return value.value();
            }
        }
        return null;
    }
}
