package io.weft.node.watch;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * What the web page shows of one node. Counts run from the node's start.
 *
 * @param storeWaits for each of {@link Metrics#BUCKETS_MS}, how many timed batches were stored within it, and then all
 * @param orderWaits the same for being ordered
 * @param ringUse the share in use of the fullest lane's ring
 */
record Vitals(
        int node,
        long messages,
        long bytesIn,
        long bytesOut,
        long[] storeWaits,
        long[] orderWaits,
        double ringUse,
        long diskFreeBytes) {
    /** Asks a node for its own. It needs the admin right, which nodes have. */
    @Tag(0x0480B9A0)
    record AskVitals() implements Request<Vitals> {}

    /** This can block on the disk. */
    static Vitals read(int node, MeterRegistry registry) {
        return new Vitals(
                node,
                (long) values(registry, "weft.broker.messages").sum(),
                (long) values(registry, "weft.broker.bytes").sum(),
                (long) values(registry, "weft.store.served.bytes").sum(),
                waits(registry, "store"),
                waits(registry, "order"),
                values(registry, "weft.broker.ring.use").max().orElse(0),
                (long) values(registry, "weft.disk.free.bytes").min().orElse(0));
    }

    private static DoubleStream values(MeterRegistry registry, String name) {
        return registry.find(name).meters().stream()
                .map(Meter::measure)
                .mapToDouble(measured -> measured.iterator().next().getValue())
                .filter(Double::isFinite);
    }

    private static long[] waits(MeterRegistry registry, String stage) {
        Timer timer = registry.find("weft.broker.wait").tag("stage", stage).timer();
        if (timer == null) {
            return new long[Metrics.BUCKETS_MS.size() + 1];
        }
        CountAtBucket[] buckets = timer.takeSnapshot().histogramCounts();
        long[] counts = new long[Metrics.BUCKETS_MS.size() + 1];
        Arrays.setAll(counts, i -> i < Metrics.BUCKETS_MS.size() ? (long) buckets[i].count() : timer.count());
        return counts;
    }
}
