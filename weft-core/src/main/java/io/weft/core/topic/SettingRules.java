package io.weft.core.topic;

import static io.weft.protocol.topic.TopicSettings.COMPACT;
import static io.weft.protocol.topic.TopicSettings.INDEX_KEYS;
import static io.weft.protocol.topic.TopicSettings.KAFKA_POLICY;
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
import io.weft.protocol.topic.TopicChange.Configure;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which settings a topic may have. One that would not hold is refused, with the cause.
 *
 * <p>It keeps true that a change makes a topic keep less only if it shortens or removes a retention, or names another policy. So
 * setting a value again changes nothing, and no limit keeps more than an unlimited one.
 */
final class SettingRules {
    private static final int MOST_SETTINGS = 40;
    private static final int MOST_QUOTED = 80;
    private static final Pattern KAFKA_WORD = Pattern.compile("[\\w.,-]{1,48}");
    private static final Setting<Long> BATCH_BYTES = Setting.bytes(MAX_BATCH_BYTES, "1", 1, Batches.MAX_BYTES / 2, "");
    private static final Setting<Boolean> FLAG = Setting.flag("", false, "");
    private static final List<String> FLAGS = List.of(COMPACT, INDEX_KEYS, TopicSettings.CONDITIONAL);

    private static final String NO_LIMIT = Long.toString(UNLIMITED);
    private static final List<String> RETENTIONS = List.of(RETENTION_TIME, RETENTION_BYTES);
    private static final List<String> POLICY_EDITS =
            List.of(KAFKA_POLICY, TopicChange.APPEND_TO_POLICY, TopicChange.SUBTRACT_FROM_POLICY);

    private static final List<String> OFFERED = List.of(
            RETENTION_TIME,
            RETENTION_BYTES,
            COMPACT,
            TopicSettings.DELETE_RETENTION,
            INDEX_KEYS,
            TopicSettings.CONDITIONAL,
            MAX_BATCH_BYTES);

    private SettingRules() {}

    /** The settings after a change, or a {@link TopicChangeRefused}. */
    static TopicSettings apply(TopicSettings before, Configure change) {
        TopicSettings settings = change.replace()
                ? ConditionalNames.lastingSettings(before).with(INDEX_KEYS, before.find(INDEX_KEYS))
                : before;
        for (SettingText edit : change.settings()) {
            TopicSettings next = checkCount(edited(settings, edit), 2 * MOST_SETTINGS);
            boolean drifts = RETENTIONS.contains(edit.key()) && !next.policy().equals(settings.policy());
            settings = drifts && change.keepsPolicy() ? next.with(KAFKA_POLICY, settings.policy()) : next;
        }
        if (change.settings().stream().anyMatch(edit -> POLICY_EDITS.contains(edit.key()))) {
            checkPolicy(settings);
        } else if (!change.keepsPolicy()) {
            checkRetentionApplies(before, settings);
        }
        return checkCount(settings, MOST_SETTINGS).find(RETENTION_BYTES) == null || settings.saysWhatIsKept()
                ? settings
                : new TopicSettings(settings.values(), true);
    }

    /** The same for a command of format 4, which is replayed as it was. */
    static TopicSettings applyInFormat4(TopicSettings before, Configure change) {
        Map<String, String> values = (change.replace() ? ConditionalNames.lastingSettings(before) : before).toMap();
        for (SettingText edit : change.settings()) {
            if (edit.key().equals(COMPACT)) {
                values.remove(KAFKA_POLICY);
            }
            values.compute(edit.key(), (key, old) -> stored(edit));
        }
        return checkCount(TopicSettings.of(values), MOST_SETTINGS);
    }

    /** An unlimited size that format 4 stored has had no effect by itself, so it goes. */
    static TopicSettings fromFormat4(TopicSettings settings) {
        return !settings.saysWhatIsKept() && NO_LIMIT.equals(settings.find(RETENTION_BYTES))
                ? settings.with(RETENTION_BYTES, null)
                : settings;
    }

    private static TopicSettings edited(TopicSettings settings, SettingText edit) {
        boolean appends = edit.key().equals(TopicChange.APPEND_TO_POLICY);
        if (appends || edit.key().equals(TopicChange.SUBTRACT_FROM_POLICY)) {
            String policy = TopicSettings.policyOf(part ->
                    edit.value().contains(part) ? appends : settings.policy().contains(part));
            return settings.with(KAFKA_POLICY, policy).with(COMPACT, policy.contains(COMPACT) ? "true" : null);
        }
        TopicSettings next = settings.with(edit.key(), stored(edit));
        return next.compact() == settings.compact() ? next : next.with(KAFKA_POLICY, null);
    }

    private static @Nullable String stored(SettingText edit) {
        try {
            return stored(edit.key(), edit.value().strip());
        } catch (IllegalArgumentException e) {
            throw new TopicChangeRefused(
                    Reason.SETTING,
                    "cannot set " + quoted(edit.key()) + "=" + quoted(edit.value()) + ": " + e.getMessage());
        }
    }

    private static void checkPolicy(TopicSettings settings) {
        List<String> possible = settings.compact() ? List.of(COMPACT, "compact,delete") : List.of("delete");
        TopicChangeRefused.unless(
                possible.contains(settings.policy()),
                Reason.SETTING,
                "with compact=" + settings.compact() + ", cleanup.policy must be " + String.join(" or ", possible));
    }

    private static void checkRetentionApplies(TopicSettings before, TopicSettings after) {
        for (String key : RETENTIONS) {
            String limit = after.find(key);
            boolean isNew = limit != null && !limit.equals(NO_LIMIT) && !limit.equals(before.find(key));
            TopicChangeRefused.unless(
                    !isNew || after.limitsRetention(),
                    Reason.SETTING,
                    key + " does not apply while the policy is compact alone: also set " + KAFKA_POLICY
                            + "=compact,delete");
        }
    }

    private static TopicSettings checkCount(TopicSettings settings, int most) {
        TopicChangeRefused.unless(
                settings.values().size() <= most, Reason.SETTING, "a topic has " + MOST_SETTINGS + " settings at most");
        return settings;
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
