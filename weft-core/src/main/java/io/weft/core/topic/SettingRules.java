package io.weft.core.topic;

import static io.weft.protocol.topic.TopicSettings.KAFKA_PREFIX;
import static io.weft.protocol.topic.TopicSettings.MAX_BATCH_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_TIME;
import static io.weft.protocol.topic.TopicSettings.UNLIMITED;

import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which settings a topic may have, given the cluster's. One that would not hold is refused, with the cause. */
final class SettingRules {
    private static final int MOST_SETTINGS = 40;
    private static final int MOST_QUOTED = 80;
    private static final Pattern KAFKA_WORD = Pattern.compile("[\\w.,-]{1,48}");
    private static final Setting<Long> BATCH_BYTES = Setting.bytes(MAX_BATCH_BYTES, "1", 1, Batches.MAX_BYTES / 2, "");
    private static final Setting<Boolean> FLAG = Setting.flag("", false, "");
    private static final Map<String, String> NOT_OFFERED = Map.of(
            "compact",
            "Weft does not compact topics yet, and the log's retention would delete a key's last message."
                    + " Keep data that needs compaction elsewhere",
            "index.keys",
            "Weft does not index keys yet",
            "conditional",
            "Weft does not offer conditional publishing yet");

    private final Settings cluster;

    SettingRules(Settings cluster) {
        this.cluster = cluster;
    }

    /** The settings after some changes, or an {@link Objection}. */
    TopicSettings apply(TopicSettings before, List<SettingText> changes) {
        Map<String, String> values = before.toMap();
        for (SettingText change : changes) {
            try {
                values.compute(
                        change.key(), (key, old) -> stored(key, change.value().strip()));
            } catch (IllegalArgumentException e) {
                throw new Objection(
                        Reason.SETTING,
                        "cannot set " + quoted(change.key()) + "=" + quoted(change.value()) + ": " + e.getMessage());
            }
        }
        Objection.unless(
                values.size() <= MOST_SETTINGS, Reason.SETTING, "a topic has " + MOST_SETTINGS + " settings at most");
        return TopicSettings.of(values);
    }

    /** Null takes the setting off. */
    private @Nullable String stored(String key, String text) {
        boolean isKafkas =
                key.startsWith(KAFKA_PREFIX) && KAFKA_WORD.matcher(key).matches();
        require(
                isKafkas
                        || NOT_OFFERED.containsKey(key)
                        || List.of(RETENTION_TIME, RETENTION_BYTES, MAX_BATCH_BYTES)
                                .contains(key),
                "a topic's settings are " + RETENTION_TIME + ", " + RETENTION_BYTES + " and " + MAX_BATCH_BYTES);
        if (text.equals(TopicChange.DEFAULT_VALUE)) {
            return null;
        } else if (isKafkas) {
            require(KAFKA_WORD.matcher(text).matches(), "expected a number or a word");
            return text;
        } else if (NOT_OFFERED.containsKey(key)) {
            require(!FLAG.parser().apply(text), NOT_OFFERED.get(key));
            return null;
        }
        return Long.toString(
                switch (key) {
                    case RETENTION_TIME -> retentionMs(text);
                    case RETENTION_BYTES -> retention(StoreSettings.RETENTION_BYTES, text);
                    default -> BATCH_BYTES.parser().apply(text);
                });
    }

    private long retentionMs(String text) {
        long timeNs = retention(StoreSettings.RETENTION_TIME, text);
        if (timeNs == UNLIMITED) {
            retention(StoreSettings.RETENTION_BYTES, "unlimited");
            return UNLIMITED;
        }
        return Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeNs));
    }

    private long retention(Setting<Long> limit, String text) {
        long wanted = limit.parser().apply(text);
        if (wanted > cluster.get(limit)) {
            throw new IllegalArgumentException("the whole log has " + limit.key() + "="
                    + cluster.values().get(limit.key())
                    + ", and a topic cannot keep messages longer than the log yet. Ask for less, or raise the log's limit"
                    + " with `weft admin settings`");
        }
        return wanted;
    }

    private static void require(boolean valid, String cause) {
        if (!valid) {
            throw new IllegalArgumentException(cause);
        }
    }

    private static String quoted(String text) {
        return text.substring(0, Math.min(text.length(), MOST_QUOTED)).replaceAll("\\P{Print}", "?");
    }
}
