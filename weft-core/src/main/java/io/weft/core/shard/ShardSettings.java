package io.weft.core.shard;

import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import java.util.List;

/** The settings of the sequencer role, and their values on one node. */
public record ShardSettings(
        int loops,
        int inlineBytes,
        int maxHolds,
        long holdNs,
        long checkpointNs,
        long expiryNs,
        long nameExpiryNs,
        int maxPublishers,
        int maxNames,
        long transactionBytes) {
    public static final Setting<Integer> LOOPS =
            Setting.number("shard.loops", 2, 1, 64, "Threads that a sequencer node's shards and standbys share");
    public static final Setting<Long> INLINE_BYTES = Setting.bytes(
            "shard.inline.bytes", "4KiB", 64, 4 << 20, "A larger slice is stored first and proposed by reference");
    public static final Setting<Integer> MAX_HOLDS =
            Setting.number("shard.holds", 262_144, 1, 1 << 22, "How many early batches a shard holds at most");
    public static final Setting<Long> HOLD_TIME =
            Setting.duration("shard.hold.time", "2s", "How long an early batch is held before it is sent back");
    public static final Setting<Long> CHECKPOINT_TIME = Setting.duration(
            "shard.checkpoint.time",
            "10s",
            "50ms",
            "unlimited",
            "How often each bucket is checkpointed, which bounds a cold takeover");
    public static final Setting<Long> EXPIRY = Setting.duration(
            "publisher.expiry", "10m", "100ms", "unlimited", "How long an idle publisher without a name is remembered");
    public static final Setting<Long> NAME_EXPIRY = Setting.duration(
            "name.expiry",
            "1d",
            "How long an idle temporary name, such as a Kafka producer's or a transactor's, is remembered at least");
    public static final Setting<Integer> MAX_PUBLISHERS =
            Setting.number("shard.publishers", 4_000_000, 1, 1 << 26, "How many publishers a shard keeps at most");
    public static final Setting<Integer> MAX_NAMES =
            Setting.number("shard.names", 100_000, 0, 1 << 22, "How many publisher names a shard keeps at most");

    public static final Setting<Long> TRANSACTION_BYTES = Setting.bytes(
            "transaction.bytes", "4GiB", 1 << 10, 1L << 40, "A transaction whose batches take more is aborted");
    public static final List<Setting<?>> ALL = List.of(
            LOOPS,
            INLINE_BYTES,
            MAX_HOLDS,
            HOLD_TIME,
            CHECKPOINT_TIME,
            EXPIRY,
            NAME_EXPIRY,
            MAX_PUBLISHERS,
            MAX_NAMES,
            TRANSACTION_BYTES);

    static ShardSettings of(Settings settings) {
        return new ShardSettings(
                settings.get(LOOPS),
                settings.get(INLINE_BYTES).intValue(),
                settings.get(MAX_HOLDS),
                settings.get(HOLD_TIME),
                settings.get(CHECKPOINT_TIME),
                settings.get(EXPIRY),
                settings.get(NAME_EXPIRY),
                settings.get(MAX_PUBLISHERS),
                settings.get(MAX_NAMES),
                settings.get(TRANSACTION_BYTES));
    }
}
