package io.weft.kafka.topic;

import io.weft.protocol.topic.TopicSettings;
import org.apache.kafka.common.protocol.Errors;

/** The timestamps, in milliseconds, that a topic takes from Kafka's producers at some moment. */
public record TimestampLimits(long earliest, long latest) {
    public static final TimestampLimits NONE = new TimestampLimits(Long.MIN_VALUE, Long.MAX_VALUE);

    static final String BEFORE = "message.timestamp.before.max.ms";
    static final String AFTER = "message.timestamp.after.max.ms";

    private static final long NO_TIMESTAMP = -1;
    private static final String STORED_BEFORE = TopicSettings.KAFKA_PREFIX + BEFORE;
    private static final String STORED_AFTER = TopicSettings.KAFKA_PREFIX + AFTER;

    static TimestampLimits of(TopicSettings settings, long nowMs) {
        long before = settings.number(STORED_BEFORE, Long.MAX_VALUE);
        long after = settings.number(STORED_AFTER, Long.MAX_VALUE);
        return new TimestampLimits(
                before == Long.MAX_VALUE ? Long.MIN_VALUE : nowMs - before,
                nowMs + Math.min(after, Long.MAX_VALUE - nowMs));
    }

    /** Throws {@code INVALID_TIMESTAMP} for one outside them. */
    public void check(long timestampMs) {
        if ((timestampMs < earliest || timestampMs > latest) && timestampMs != NO_TIMESTAMP) {
            throw Errors.INVALID_TIMESTAMP.exception("a record's timestamp, " + timestampMs + ", is beyond the topic's "
                    + (timestampMs > latest ? AFTER : BEFORE));
        }
    }
}
