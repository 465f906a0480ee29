package io.weft.core.context;

import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import java.util.List;

/** The settings of membership and of the root's planning. */
public final class ClusterSettings {
    public static final int MAX_SHARDS = 256;

    public static final Setting<Integer> SHARDS = Setting.number(
            "shards", 4, 1, MAX_SHARDS, "How many shards a new cluster gets. Later, use `weft admin reshard`");
    public static final Setting<Integer> GATHER_BATCHES = Setting.number(
            "shard.gather.batches",
            600_000,
            0,
            100_000_000,
            "Up to this many batches a second, up to four shards run on the thread of the root's leader. 0 spreads them always");
    public static final Setting<Long> FAILURE_TIMEOUT = Setting.duration(
            "failure.timeout",
            "250ms",
            "20ms",
            "1h",
            "How long a node may be silent before it is declared dead. Its shards move after half of it");
    public static final Setting<Long> VOTER_REPLACE_AFTER = Setting.duration(
            "voter.replace.after", "60s", "How long a root voter may be dead before a spare takes its place");
    public static final Setting<Integer> KAFKA_PORT =
            Setting.number("kafka.port", 0, 0, 65_535, "The port of the Kafka listener, or 0 for none");

    public static final Setting<List<String>> FOLLOW = new Setting<>(
            "follow",
            "",
            "Addresses of another cluster. A new cluster that has them becomes its standby",
            NodeSettings::split);

    public static final Setting<Long> FOLLOW_WINDOW = new Setting<>(
            "follow.window",
            String.valueOf(1L << 40),
            "How many positions the primary may get ahead of this standby before it waits. The smallest in any file counts",
            text -> {
                if (!text.matches("[1-9][0-9]{3,12}")) {
                    throw new IllegalArgumentException("expected a number of 4 to 13 digits");
                }
                return Long.valueOf(text);
            });

    public static final List<Setting<?>> ALL =
            List.of(SHARDS, GATHER_BATCHES, FAILURE_TIMEOUT, VOTER_REPLACE_AFTER, KAFKA_PORT, FOLLOW, FOLLOW_WINDOW);

    private ClusterSettings() {}
}
