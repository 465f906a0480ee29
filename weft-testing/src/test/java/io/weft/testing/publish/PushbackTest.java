package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What some publishers' gaps, overload or dead shard may cost the others. */
class PushbackTest {
    @ParameterizedTest
    @CsvSource({"1, 3000, 1", "1000, 20, 1", "1000, 20, 2"})
    void aWithheldBatchDoesNotSlowOthers(int victimCount, int batchesEach, int faults) {
        SimCluster cluster =
                new SimCluster(1, faults).set("segment.bytes", "8MiB").start();
        List<Sender> others = Sender.open(cluster, cluster.client("others").publisher(), 100);
        List<Sender> victims = Sender.open(cluster, cluster.client("victims").publisher(), victimCount);
        run(cluster, others, 200, ofMillis(200));
        Sender.takeP99Ns(others);
        run(cluster, others, 200, ofSeconds(1));
        long usualP99Ns = Sender.takeP99Ns(others);

        SimMachine victimMachine = cluster.clientMachine("victims");
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == victimMachine
                                && Sender.payloadsIn(frame).contains(0L)
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        victims.forEach(Sender::send);
        cluster.world().run(ofMillis(10));
        victims.forEach(victim -> victim.sendFor(ofSeconds(1), batchesEach));
        double batchesBefore = cluster.metric("weft.broker.batches");
        run(cluster, others, 200, ofMillis(1500));
        double parked = cluster.metric("weft.broker.parked");
        run(cluster, others, 200, ofMillis(1500));

        assertThat(Sender.takeP99Ns(others)).isLessThanOrEqualTo(usualP99Ns * 12 / 10);
        assertThat((cluster.metric("weft.broker.batches") - batchesBefore)
                        / cluster.ids().size())
                .isGreaterThan(2 * 4096);
        assertThat(parked).isBetween(victimCount * batchesEach * 0.5, victimCount * batchesEach * 1.5);
        assertThat(victims).allMatch(victim -> victim.positions.isEmpty());

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        Sender.assertAllOrdered(cluster, both(others, victims));
        assertDrained(cluster);
    }

    /** Every connection may send one batch whatever its window, so here only admission guards the ring. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRingTakesNoMoreThanItsSlotsFromACrowd(int faults) {
        SimCluster cluster = new SimCluster(2, faults).set("ring.slots", "8").start();
        List<Sender> crowd =
                Sender.open(cluster, cluster.client("crowd").publisher().ownConnections(), 200);
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(ofMillis(20)));

        crowd.forEach(Sender::send);
        double fullest = 0;
        for (int ms = 0; ms < 100; ms++) {
            cluster.world().run(ofMillis(1));
            fullest = Math.max(
                    fullest,
                    cluster.metric("weft.broker.ring.use") / cluster.ids().size());
        }

        assertThat(fullest).isBetween(0.5, 1.0);
        Sender.assertAllOrdered(cluster, crowd);
        assertDrained(cluster);
    }

    /** A ring has room for few of the questions about the batches whose holds were lost. */
    @Test
    @ExpectedToFail("held-batches-trickle-through-a-small-ring")
    void heldBatchesGetThroughASmallRingSoonAfterAnOutage() {
        SimCluster cluster = new SimCluster(2, 1).set("ring.slots", "4").start();
        Sender sender = Sender.open(cluster, cluster.client("app").publisher());
        cluster.world()
                .network()
                .intercept(frame -> Sender.payloadsIn(frame).contains(0L) ? Verdict.DROP : Verdict.DELIVER);
        sender.sendExactly(ofSeconds(2), 150, 100);
        cluster.world().run(ofSeconds(3));
        assertThat(cluster.metric("weft.broker.parked")).isGreaterThan(250);

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(2));
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().run(ofSeconds(5));

        assertThat(sender.outstanding()).isZero();
        Sender.assertAllOrdered(cluster, List.of(sender));
    }

    @Test
    void aFullParkedTableSendsBatchesBackAndLosesNone() {
        SimCluster cluster = new SimCluster(2, 1)
                .set("ring.slots", "8")
                .set("parked.slots", "64")
                .start();
        List<Sender> victims =
                Sender.open(cluster, cluster.client("victims").publisher().ownConnections(), 60);
        cluster.world()
                .network()
                .intercept(frame -> Sender.payloadsIn(frame).contains(0L) ? Verdict.DROP : Verdict.DELIVER);

        run(cluster, victims, 100, ofSeconds(1));

        assertThat(cluster.metric("weft.broker.parked")).isBetween(64.0, 3 * 64.0);
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        Sender.assertAllOrdered(cluster, victims);
        assertDrained(cluster);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void atThreeTimesCapacityMostOfItIsUsedAndQuietPublishersGetThrough(boolean ownConnections, int faults) {
        SimCluster cluster = new SimCluster(3, faults).set("ring.slots", "64").set("segment.bytes", "8MiB");
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(ofMillis(4)));
        cluster.start();
        Weft weft = cluster.client("app");
        List<Sender> heavy = Sender.open(
                cluster, weft.publisher().ownConnections(ownConnections).bufferBytes(256 << 10), 20);
        List<Sender> quiet = Sender.open(cluster, weft.publisher().ownConnections(ownConnections), 10);
        double capacity = 0;
        int mostOffered = 6000 + 8000 * faults;
        for (int offered = 4000; offered <= mostOffered; offered += 2000) {
            capacity = Math.max(capacity, ackedPerSecond(cluster, heavy, offered, ofMillis(500)));
            heavy.forEach(sender -> cluster.await(sender.publisher.flushAsync()));
        }
        assertThat(capacity).as("the search went past the capacity").isLessThan(0.95 * mostOffered);
        long batchesBefore = weft.publishStats().batches();
        long resendsBefore = weft.publishStats().resends();

        quiet.forEach(sender -> sender.sendFor(ofSeconds(3), 10));
        double overloaded = ackedPerSecond(cluster, heavy, 3 * capacity, ofSeconds(3));

        assertThat(overloaded).isGreaterThan(0.8 * capacity);
        assertThat(heavy).allMatch(sender -> sender.pushedBack > 0);
        assertThat(quiet).allMatch(sender -> sender.pushedBack == 0);
        long quietP99Ns = Sender.takeP99Ns(quiet);
        assertThat(quietP99Ns).isLessThan(ofMillis(100).toNanos());
        assertThat(weft.publishStats().resends() - resendsBefore)
                .isLessThan((weft.publishStats().batches() - batchesBefore) / 10);
        Sender.assertAllOrdered(cluster, both(heavy, quiet));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void publishersThatAllReconnectAtOnceKeepTheirIdentities(int faults) {
        SimCluster cluster = new SimCluster(5, faults).start();
        List<Sender> senders =
                Sender.open(cluster, cluster.client("app").publisher().ownConnections(), 500);
        List<Long> identities =
                senders.stream().map(sender -> sender.publisher.id()).toList();

        for (int storm = 0; storm < 3; storm++) {
            run(cluster, senders, 10, ofMillis(300));
            senders.forEach(Sender::send);
            cluster.world().run(Duration.ofNanos(300_000));
            cluster.clientMachine("app").host().resetConnections();
        }

        Sender.assertAllOrdered(cluster, senders);
        assertThat(senders).map(sender -> sender.publisher.id()).isEqualTo(identities);
        assertDrained(cluster);
    }

    @Test
    void aShardThatAnswersNothingLeavesRoomForTheOthers() {
        SimCluster cluster = new SimCluster(4, 1)
                .set("ring.slots", "128")
                .set("shards", "3")
                .set("shard.gather.batches", "0")
                .start();
        List<Sender> senders = Sender.open(cluster, cluster.client("app").publisher(), 60);
        SimMachine mute = cluster.machine(cluster.status().shards().get(0).node());
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.service() == Service.SHARD && frame.type() == FrameType.DESCRIPTORS && frame.to() == mute
                                ? Verdict.DROP
                                : Verdict.DELIVER);

        run(cluster, senders, 50, ofSeconds(3));

        List<Sender> served =
                senders.stream().filter(s -> !s.positions.isEmpty()).toList();
        assertThat(served.size()).isBetween(20, 55);
        assertThat(served).allMatch(sender -> sender.outstanding() < 5);
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        Sender.assertAllOrdered(cluster, senders);
        assertDrained(cluster);
    }

    private static double ackedPerSecond(SimCluster cluster, List<Sender> senders, double offered, Duration duration) {
        long before =
                senders.stream().mapToLong(sender -> sender.positions.size()).sum();
        run(cluster, senders, offered / senders.size(), duration);
        long after =
                senders.stream().mapToLong(sender -> sender.positions.size()).sum();
        return (after - before) * 1e9 / duration.toNanos();
    }

    private static void run(SimCluster cluster, List<Sender> senders, double perSecondEach, Duration duration) {
        senders.forEach(sender -> sender.sendFor(duration, perSecondEach));
        cluster.world().run(duration);
    }

    private static void assertDrained(SimCluster cluster) {
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.metric("weft.broker.parked")).isZero();
        assertThat(cluster.metric("weft.broker.ring.use")).isZero();
    }

    private static List<Sender> both(List<Sender> some, List<Sender> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }
}
