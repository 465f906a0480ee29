package io.weft.protocol.topic;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The settings that a topic has been given, by key. The root has checked them, and stores times as milliseconds and sizes as bytes. */
@Sized
public record TopicSettings(List<SettingText> values) {
    public static final TopicSettings NONE = new TopicSettings(List.of());

    public static final String RETENTION_TIME = "retention.time";

    /** For each partition. */
    public static final String RETENTION_BYTES = "retention.bytes";

    /** Whether only each key's last message is kept below the log's start. */
    public static final String COMPACT = "compact";

    /** The largest batch that a Kafka client may send. */
    public static final String MAX_BATCH_BYTES = "max.message.bytes";

    /** Begins the keys of Kafka's settings that change nothing here. They are kept, so that Kafka's tools see what they have set. */
    public static final String KAFKA_PREFIX = "kafka.";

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
        return limit(RETENTION_TIME);
    }

    public long retentionBytes() {
        return limit(RETENTION_BYTES);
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

    private long limit(String key) {
        for (SettingText value : values) {
            if (value.key().equals(key)) {
                return Long.parseLong(value.value());
            }
        }
        return UNLIMITED;
    }
}
