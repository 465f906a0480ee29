package io.weft.kafka.topic;

import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.batch.Batches;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Kafka's settings of a topic. One is honoured, those that hold in this cluster anyway are accepted, and the rest refused. */
final class TopicSettings {
    static final String MAX_BATCH_BYTES = "max.message.bytes";

    private static final String IN_SYNC = "min.insync.replicas";
    private static final String NUMBER = "-?\\d{1,19}";

    /** Any number holds: every batch is synced, and nothing is compacted, compressed or kept in Kafka's kind of file. */
    private static final Set<String> ANY_NUMBER = Set.of(
            "flush.messages",
            "flush.ms",
            "delete.retention.ms",
            "min.compaction.lag.ms",
            "max.compaction.lag.ms",
            "compression.gzip.level",
            "compression.lz4.level",
            "compression.zstd.level",
            "segment.bytes",
            "segment.ms",
            "segment.jitter.ms",
            "segment.index.bytes",
            "index.interval.bytes",
            "file.delete.delay.ms");

    private TopicSettings() {}

    /** What holds for a topic with that limit, or with none if it is 0. */
    static Map<String, String> of(SharedSettings cluster, int maxBatchBytes) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("cleanup.policy", "delete");
        settings.put("compression.type", "uncompressed");
        settings.put("message.timestamp.type", "CreateTime");
        settings.put("message.timestamp.after.max.ms", "" + Long.MAX_VALUE);
        settings.put("message.timestamp.before.max.ms", "" + Long.MAX_VALUE);
        settings.put("remote.storage.enable", "false");
        settings.put("unclean.leader.election.enable", "false");
        settings.put(IN_SYNC, "" + (cluster.faults() + 1));
        settings.put(MAX_BATCH_BYTES, "" + (maxBatchBytes > 0 ? maxBatchBytes : largest(cluster)));
        settings.put("retention.ms", limit(cluster.retentionNs(), 1_000_000));
        settings.put("retention.bytes", limit(cluster.retentionBytes(), 1));
        return settings;
    }

    /** Throws {@code INVALID_CONFIG} unless the setting would hold. */
    static void check(SharedSettings cluster, String key, @Nullable String given) {
        String value = String.valueOf(given).strip();
        String objection = objection(cluster, key, value);
        if (objection != null) {
            throw Errors.INVALID_CONFIG.exception("Weft cannot keep to " + key + "=" + value + ": " + objection);
        }
    }

    private static @Nullable String objection(SharedSettings cluster, String key, String value) {
        if (ANY_NUMBER.contains(key)) {
            return value.matches(NUMBER) ? null : "give a number";
        }
        boolean trims = cluster.retentionNs() != Long.MAX_VALUE || cluster.retentionBytes() != Long.MAX_VALUE;
        String actual = of(cluster, 0).get(key);
        return switch (key) {
            case MAX_BATCH_BYTES ->
                isWithin(value, largest(cluster)) ? null : "give a number from 1 to " + largest(cluster);
            case IN_SYNC ->
                isWithin(value, cluster.faults() + 1)
                        ? null
                        : "this cluster syncs " + actual + " copies, so give no more, or raise its faults";
            case "retention.ms", "retention.bytes" -> {
                // Kafka's size is a partition's and Weft's a broker's, and -1 asks that nothing be deleted.
                boolean holds = value.equals("-1") ? !trims : key.equals("retention.ms") && value.equals(actual);
                yield holds ? null : "retention is set for the whole cluster, so leave it out";
            }
            case "preallocate" -> value.matches("(?i)true|false") ? null : "give true or false";
            default ->
                actual == null
                        ? "it is not offered, so leave it out"
                        : actual.equalsIgnoreCase(value) ? null : "it is always " + actual + ", so leave it out";
        };
    }

    /** A record of this size is sure to be taken. */
    private static long largest(SharedSettings cluster) {
        return Math.min(Batches.MAX_BYTES / 2, cluster.maxBatchBytes());
    }

    private static boolean isWithin(String value, long most) {
        return value.matches("\\d{1,10}") && Long.parseLong(value) >= 1 && Long.parseLong(value) <= most;
    }

    private static String limit(long amount, long unit) {
        return amount == Long.MAX_VALUE ? "-1" : "" + amount / unit;
    }
}
