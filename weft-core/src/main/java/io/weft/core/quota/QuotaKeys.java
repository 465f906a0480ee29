package io.weft.core.quota;

import io.weft.core.host.Setting;
import io.weft.protocol.admin.QuotaMessages;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.quota.Direction;
import java.util.List;

/** The keys of a quota, and the values that they take. */
public final class QuotaKeys {
    /** Less could not carry a request in the time that a client waits. */
    private static final long LEAST_BYTES_PER_S = 1000;

    static final Setting<Long> PUBLISH_RATE = rate("publish.rate", "The bytes a second that a user may publish");
    static final Setting<Long> READ_RATE = rate("read.rate", "The bytes a second that a user may read");
    static final Setting<Long> TOPICS =
            new Setting<>("topics", "unlimited", "How many topics a user may have created", QuotaKeys::count);
    static final List<Setting<Long>> ALL = List.of(PUBLISH_RATE, READ_RATE, TOPICS);

    /** The value that takes a key off a user. */
    static final long UNSET = -1;

    private QuotaKeys() {}

    /** Returns the value of a change, or throws {@link IllegalArgumentException} with what is wrong. */
    public static long parse(SettingText change) {
        Setting<Long> key = ALL.stream()
                .filter(known -> known.key().equals(change.key()))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("a quota's keys are publish.rate, read.rate and topics"));
        try {
            return change.value().equals(QuotaMessages.DEFAULT_VALUE)
                    ? UNSET
                    : key.parser().apply(change.value());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(key.key() + ": " + e.getMessage() + ", or unlimited, or default", e);
        }
    }

    static Setting<Long> of(Direction direction) {
        return direction == Direction.PUBLISH ? PUBLISH_RATE : READ_RATE;
    }

    private static Setting<Long> rate(String key, String description) {
        return Setting.bytes(key, "unlimited", LEAST_BYTES_PER_S, Setting.UNLIMITED, description);
    }

    private static long count(String text) {
        if (!text.matches("unlimited|\\d{1,9}")) {
            throw new IllegalArgumentException("expected a whole number");
        }
        return text.equals("unlimited") ? Setting.UNLIMITED : Long.parseLong(text);
    }
}
