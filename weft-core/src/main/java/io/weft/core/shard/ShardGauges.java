package io.weft.core.shard;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The gauges of the latest generation of each of a node's shards. All its loops share this, because a shard that moves
 * between two of them may start on one before it stops on the other.
 */
final class ShardGauges {
    private final MeterRegistry registry;
    private final Map<Integer, Shown> byShard = new HashMap<>();

    private record Shown(long generation, List<Gauge> gauges) {}

    ShardGauges(MeterRegistry registry) {
        this.registry = registry;
    }

    synchronized void show(int shard, long generation, Supplier<Number> holds, Supplier<Number> publishers) {
        hide(shard, generation);
        byShard.computeIfAbsent(
                shard,
                id -> new Shown(generation, List.of(gauge("holds", id, holds), gauge("publishers", id, publishers))));
    }

    /** Leaves the gauges of a later generation alone. */
    synchronized void hide(int shard, long generation) {
        Shown shown = byShard.get(shard);
        if (shown != null && shown.generation <= generation) {
            byShard.remove(shard);
            shown.gauges.forEach(registry::remove);
        }
    }

    private Gauge gauge(String name, int shard, Supplier<Number> value) {
        return Gauge.builder("weft.shard." + name, value)
                .tag("shard", String.valueOf(shard))
                .register(registry);
    }
}
