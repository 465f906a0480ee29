package io.weft.core.topic;

import static io.weft.protocol.topic.TopicSettings.KAFKA_PREFIX;
import static io.weft.protocol.topic.TopicSettings.MAX_BATCH_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_BYTES;
import static io.weft.protocol.topic.TopicSettings.RETENTION_TIME;
import static io.weft.protocol.topic.TopicSettings.UNLIMITED;

import io.weft.core.host.Setting;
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

/** Which settings a topic may have. One that would not hold is refused, with the cause. */
final class SettingRules {
    private static final int MOST_SETTINGS = 40;
    private static final int MOST_QUOTED = 80;
    private static final Pattern KAFKA_WORD = Pattern.compile("[\\w.,-]{1,48}");
    private static final Setting<Long> BATCH_BYTES = Setting.bytes(MAX_BATCH_BYTES, "1", 1, Batches.MAX_BYTES / 2, "");
    private static final Setting<Boolean> FLAG = Setting.flag("", false, "");
    private static final List<String> FLAGS =
            List.of(TopicSettings.COMPACT, TopicSettings.INDEX_KEYS, TopicSettings.CONDITIONAL);

    private static final List<String> OFFERED = List.of(
            RETENTION_TIME,
            RETENTION_BYTES,
            TopicSettings.COMPACT,
            TopicSettings.DELETE_RETENTION,
            TopicSettings.INDEX_KEYS,
            TopicSettings.CONDITIONAL,
            MAX_BATCH_BYTES);

    private SettingRules() {}

    /** The settings after some changes, or an {@link TopicChangeRefused}. */
    static TopicSettings apply(TopicSettings before, List<SettingText> changes) {
        Map<String, String> values = before.toMap();
        for (SettingText change : changes) {
            if (change.key().equals(TopicSettings.COMPACT)) {
                values.remove(TopicSettings.KAFKA_POLICY);
            }
            try {
                values.compute(
                        change.key(), (key, old) -> stored(key, change.value().strip()));
            } catch (IllegalArgumentException e) {
                throw new TopicChangeRefused(
                        Reason.SETTING,
                        "cannot set " + quoted(change.key()) + "=" + quoted(change.value()) + ": " + e.getMessage());
            }
        }
        TopicChangeRefused.unless(
                values.size() <= MOST_SETTINGS, Reason.SETTING, "a topic has " + MOST_SETTINGS + " settings at most");
        return TopicSettings.of(values);
    }

    /** Null takes the setting off. */
    private static @Nullable String stored(String key, String text) {
        boolean isKafkas =
                key.startsWith(KAFKA_PREFIX) && KAFKA_WORD.matcher(key).matches();
        require(isKafkas || OFFERED.contains(key), "a topic's settings are " + String.join(", ", OFFERED));
        if (text.equals(TopicChange.DEFAULT_VALUE)) {
            return null;
        } else if (isKafkas) {
            require(KAFKA_WORD.matcher(text).matches(), "expected a number or a word");
            return text;
        } else if (FLAGS.contains(key)) {
            return FLAG.parser().apply(text) ? "true" : null;
        }
        return Long.toString(
                switch (key) {
                    case RETENTION_TIME -> timeMs(text);
                    case TopicSettings.DELETE_RETENTION -> text.matches("\\d+") ? Long.parseLong(text) : timeMs(text);
                    case RETENTION_BYTES ->
                        StoreSettings.RETENTION_BYTES.parser().apply(text);
                    default -> BATCH_BYTES.parser().apply(text);
                });
    }

    private static long timeMs(String text) {
        long timeNs = StoreSettings.RETENTION_TIME.parser().apply(text);
        return timeNs == UNLIMITED ? UNLIMITED : Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeNs));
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
