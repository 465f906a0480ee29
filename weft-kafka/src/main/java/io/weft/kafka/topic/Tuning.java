package io.weft.kafka.topic;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of Kafka's settings that holds here whatever its value: every batch is synced, and nothing is kept in Kafka's kind of file.
 * Consumers get the producer's codec, unless {@code compression.type} is {@code uncompressed}.
 *
 * @param values a pattern of those that Kafka takes
 * @param usual Kafka's default, or null if Kafka 3.9 or 4.1 lacks the setting. Spring changes and creates no topic if one that it
 *     is to set is not shown
 */
record Tuning(String key, String values, @Nullable String usual) {
    static final String NO_LIMIT = "" + Long.MAX_VALUE;

    private static final String NUMBER = "-?\\d{1,19}";
    private static final String FLAG = "(?i)true|false";

    static final Map<String, Tuning> BY_KEY = Stream.of(
                    new Tuning("compression.type", "producer|uncompressed|gzip|snappy|lz4|zstd", "producer"),
                    new Tuning("compression.gzip.level", NUMBER, "-1"),
                    new Tuning("compression.lz4.level", NUMBER, "9"),
                    new Tuning("compression.zstd.level", NUMBER, "3"),
                    new Tuning("file.delete.delay.ms", NUMBER, "60000"),
                    new Tuning("flush.messages", NUMBER, NO_LIMIT),
                    new Tuning("flush.ms", NUMBER, NO_LIMIT),
                    new Tuning("index.interval.bytes", NUMBER, "4096"),
                    new Tuning("local.retention.bytes", NUMBER, "-2"),
                    new Tuning("local.retention.ms", NUMBER, "-2"),
                    new Tuning("max.compaction.lag.ms", NUMBER, NO_LIMIT),
                    new Tuning("message.downconversion.enable", FLAG, null),
                    new Tuning("message.format.version", "\\d[\\w.-]{0,15}", null),
                    new Tuning("message.timestamp.difference.max.ms", NO_LIMIT, null),
                    new Tuning("min.cleanable.dirty.ratio", "[01]?\\.?\\d{1,20}|\\d\\.?\\d{0,20}[eE]-\\d{1,3}", "0.5"),
                    new Tuning("preallocate", FLAG, "false"),
                    new Tuning("remote.copy.lag.bytes", NUMBER, null),
                    new Tuning("remote.copy.lag.ms", NUMBER, null),
                    new Tuning("remote.log.copy.disable", FLAG, "false"),
                    new Tuning("remote.log.delete.on.disable", FLAG, "false"),
                    new Tuning("remote.storage.enable", FLAG, "false"),
                    new Tuning("segment.bytes", NUMBER, "1073741824"),
                    new Tuning("segment.index.bytes", NUMBER, "10485760"),
                    new Tuning("segment.jitter.ms", NUMBER, "0"),
                    new Tuning("segment.ms", NUMBER, "604800000"),
                    new Tuning("unclean.leader.election.enable", FLAG, "false"))
            .collect(toUnmodifiableMap(Tuning::key, tuning -> tuning));
}
