package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A {@link Fleet} near the capacity of its links. {@code -Dweft.brokers=48 -Dweft.share=0.78} needs a heap of 20 GB. Times are simulated. */
@Execution(ExecutionMode.SAME_THREAD)
class FleetTest {
    private static final int BROKERS = Integer.getInteger("weft.brokers", 8);
    private static final double SHARE = Double.parseDouble(System.getProperty("weft.share", "0.85"));
    private static final long SEED = Long.getLong("weft.seed", 1);

    @Test
    void unevenLinksAreFilledWithin60Ms() {
        Fleet fleet = new Fleet(SEED, BROKERS, 1);
        start(fleet, SHARE, Integer.MAX_VALUE, 3);

        for (int second = 0; second < 3; second++) {
            Fleet.Period period = fleet.run(ofSeconds(1));
            System.out.println(period);
            assertThat(period.carried()).isGreaterThan(SHARE - 0.03);
            assertThat(period.ackP99Ms()).isLessThan(60);
            assertThat(period.deliveryP99Ms()).isBetween(1L, 150L);
        }
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    /** Without the victim, eight brokers' links are 86% full. */
    @Test
    void noFaultStallsAPublisherWithTwoBatchesInFlightFor500Ms() {
        surviveEachFault(SEED);
    }

    @Test
    void norWithAnotherSeed() {
        surviveEachFault(3);
    }

    private static void surviveEachFault(long seed) {
        Fleet fleet = new Fleet(seed, BROKERS, 1);
        Status.Report status = fleet.cluster.status();
        SimMachine victim = fleet.broker(BROKERS / 2);
        SimMachine leader = fleet.cluster.machine(status.rootLeader());
        List<SimMachine> half =
                IntStream.range(0, BROKERS / 2).mapToObj(fleet::broker).toList();
        start(fleet, 0.75, 2, 14);

        survive(fleet, "a paused broker", victim::pause, victim::resume);
        survive(
                fleet,
                "a slow disk",
                () -> victim.disk().setSyncTime(ofMillis(100)),
                () -> victim.disk().setSyncTime(ofMillis(1).dividedBy(3)));
        survive(fleet, "a lossy link", () -> fleet.world.network().lose(victim, 2), fleet::heal);
        survive(fleet, "a partial cut", () -> fleet.world.network().partition(List.of(victim), half), fleet::heal);
        survive(
                fleet,
                "a lost owner",
                fleet.cluster.machine(status.shards().get(0).node())::cutPower,
                () -> {});
        survive(fleet, "a paused leader", leader::pause, leader::resume);
        survive(fleet, "a killed broker", victim::kill, () -> {});

        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
        assertThat(fleet.run(ofMillis(1)).ackMaxMs()).isLessThan(500);
        assertThat(fleet.trimmedReaders).isZero();
    }

    /** The others' links are then 87% full, which takes all nine copy sets. */
    @Test
    void sevenBrokersCarryTheLoadOfEightWithOneBatchInFlight() {
        Fleet fleet = new Fleet(SEED + 1, 8, 1);
        start(fleet, 0.75, 1, 4);
        fleet.run(ofSeconds(1));

        survive(fleet, "a killed broker", fleet.broker(4)::kill, () -> {});
    }

    @Test
    void aLostZoneWithoutTheLeaderStallsNobodyFor500Ms() {
        Fleet fleet = new Fleet(SEED, 12, 3);
        int zone = fleet.cluster.status().rootLeader() % 3 == 1 ? 2 : 1;
        start(fleet, 0.4, 2, 3);
        fleet.run(ofSeconds(1));

        survive(
                fleet,
                "a lost zone",
                () -> fleet.cluster.ids().stream()
                        .filter(node -> node % 3 == zone)
                        .forEach(node -> fleet.cluster.machine(node).cutPower()),
                () -> {});
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    @Test
    void aLostZoneWithTheLeaderStallsNoPublisherFor600Ms() {
        Fleet fleet = new Fleet(SEED, 12, 3);
        int zone = fleet.cluster.status().rootLeader() % 3;
        start(fleet, 0.4, 2, 3);
        fleet.run(ofSeconds(1));

        fleet.cluster.ids().stream()
                .filter(node -> node % 3 == zone)
                .forEach(node -> fleet.cluster.machine(node).cutPower());

        assertThat(fleet.run(ofSeconds(2)).ackMaxMs()).isLessThan(600);
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    /** A segment was open at some time if it has grown since. */
    @Test
    void openSegmentsOnManyCopySetsTakeAFifthOfTheRetentionAtMost() {
        int retentionBytes = 128 << 20;
        Fleet fleet = new Fleet(SEED, BROKERS, 1, "retention.bytes", String.valueOf(retentionBytes));
        record Copy(SimMachine broker, long segment) {}
        Map<Copy, Integer> lengths = new HashMap<>();
        fleet.world.network().intercept(frame -> {
            if (frame.type() == FrameType.APPEND) {
                ByteBuf body = frame.body();
                lengths.merge(
                        new Copy(frame.to(), body.getLong(body.readerIndex())), body.readableBytes(), Integer::sum);
            }
            return SimNetwork.Verdict.DELIVER;
        });
        start(fleet, 0.75, Integer.MAX_VALUE, 3);

        for (int step = 0; step < 15; step++) {
            Map<Copy, Integer> before = Map.copyOf(lengths);
            fleet.run(ofMillis(200));
            Map<SimMachine, Integer> openBytes = before.keySet().stream()
                    .filter(copy -> lengths.get(copy) > before.get(copy))
                    .collect(Collectors.groupingBy(Copy::broker, Collectors.summingInt(before::get)));
            assertThat(openBytes.values()).hasSize(BROKERS).allMatch(bytes -> bytes <= retentionBytes / 5);
        }
    }

    private static void start(Fleet fleet, double share, int inFlight, int seconds) {
        fleet.connect(true, inFlight);
        fleet.offer(share - 0.15, ofSeconds(1));
        fleet.run(ofSeconds(1));
        fleet.offer(share, ofSeconds(seconds));
    }

    private static void survive(Fleet fleet, String name, Runnable fault, Runnable end) {
        fault.run();
        fleet.world.after(ofSeconds(1), end);
        Fleet.Period period = fleet.run(ofSeconds(2));
        System.out.println(name + ": " + period);
        assertThat(period.ackMaxMs()).as(name).isLessThan(500);
    }
}
