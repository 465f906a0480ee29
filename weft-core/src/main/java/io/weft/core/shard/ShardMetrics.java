package io.weft.core.shard;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/**
 * What a node's shards count together.
 *
 * @param released batches that were given a place in a slice
 * @param held descriptors that came early and were held
 * @param repeated descriptors of batches that had an outcome already
 * @param lost skip records
 * @param commit from sealing a slice to its grant
 * @param takeover from seeing a generation in the view to serving it
 */
record ShardMetrics(
        Counter released,
        Counter held,
        Counter repeated,
        Counter lost,
        Counter inlineSlices,
        Counter storedSlices,
        Counter checkpointBytes,
        Counter conditionsMet,
        Counter conflicts,
        Counter conditionsBelowFloor,
        Counter committed,
        Counter aborted,
        Timer commit,
        Timer takeover,
        ShardGauges gauges) {
    static ShardMetrics in(MeterRegistry registry) {
        return new ShardMetrics(
                registry.counter("weft.shard.released"),
                registry.counter("weft.shard.held"),
                registry.counter("weft.shard.repeated"),
                registry.counter("weft.shard.lost"),
                registry.counter("weft.shard.slices", "form", "inline"),
                registry.counter("weft.shard.slices", "form", "stored"),
                registry.counter("weft.shard.checkpoint.bytes"),
                registry.counter("weft.shard.conditions", "outcome", "met"),
                registry.counter("weft.shard.conditions", "outcome", "conflict"),
                registry.counter("weft.shard.conditions", "outcome", "below_floor"),
                registry.counter("weft.shard.transactions", "outcome", "committed"),
                registry.counter("weft.shard.transactions", "outcome", "aborted"),
                registry.timer("weft.shard.commit"),
                registry.timer("weft.shard.takeover"),
                new ShardGauges(registry));
    }
}
