package io.weft.core.broker;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** One lane's counts. They are plain fields, which a scrape reads a little late. */
final class LaneMetrics {
    long batches;
    long messages;
    long bytes;
    long held;
    long lost;
    long pushedBack;
    long refused;

    private final MeterRegistry registry;
    private final Tags tags;
    private final Timer storing;
    private final Timer ordering;
    private final Timer parked;

    LaneMetrics(MeterRegistry registry, int lane, Ring ring) {
        this.registry = registry;
        this.tags = Tags.of("lane", String.valueOf(lane));
        count(registry, tags, "batches", "Batches admitted", metrics -> metrics.batches);
        count(registry, tags, "messages", "Messages admitted", metrics -> metrics.messages);
        count(registry, tags, "bytes", "Bytes of batches admitted", metrics -> metrics.bytes);
        count(registry, tags, "held", "Batches that reached their shard early", metrics -> metrics.held);
        count(registry, tags, "lost", "Batches reported lost", metrics -> metrics.lost);
        count(
                registry,
                tags,
                "pushed.back",
                "Batches sent back while the root was asked",
                metrics -> metrics.pushedBack);
        count(registry, tags, "refused", "Batches refused for rights, size, quota or disk", metrics -> metrics.refused);
        Gauge.builder("weft.broker.ring.use", ring, r -> (double) r.usedUnits() / r.capacity())
                .description("The share of the ring that is in use")
                .tags(tags)
                .register(registry);
        Gauge.builder("weft.broker.parked", ring, Ring::parked)
                .description("Batches in the parked table")
                .tags(tags)
                .register(registry);
        storing = stage(registry, "store");
        ordering = stage(registry, "order");
        parked = stage(registry, "parked");
    }

    void watch(CreditPool pool) {
        Gauge.builder("weft.broker.credit.bytes", pool, CreditPool::sizeBytes)
                .description("How much the lane lets publishers have on its way to the disks")
                .tags(tags)
                .register(registry);
        Gauge.builder("weft.broker.waiting", pool, CreditPool::waiting)
                .description("Connections that wait for credit")
                .tags(tags)
                .register(registry);
    }

    /** Ends the stage that a timed slot has been in. */
    void endStage(Slot slot, Slot.State stage, long nowNs) {
        Timer timer = stage == Slot.State.WRITING ? storing : stage == Slot.State.PARKED ? parked : ordering;
        timer.record(nowNs - slot.stageNs, TimeUnit.NANOSECONDS);
        slot.stageNs = nowNs;
    }

    private void count(
            MeterRegistry registry, Tags tags, String name, String description, ToDoubleFunction<LaneMetrics> value) {
        FunctionCounter.builder("weft.broker." + name, this, value)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private static Timer stage(MeterRegistry registry, String stage) {
        return Timer.builder("weft.broker.wait")
                .description("How long a sample of batches spent in each stage of an acknowledgement")
                .tag("stage", stage)
                .register(registry);
    }
}
