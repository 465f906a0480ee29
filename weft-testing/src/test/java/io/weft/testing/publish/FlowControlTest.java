package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a slow broker, a lost one or overload costs a {@link LoadedCluster}. Times are simulated. */
class FlowControlTest {
    private static final long MS = 1_000_000;
    private static final int BUFFER_BYTES = 32 << 20;
    private static final int QUICK_BYTES = 3 << 20;

    enum Slowness {
        DISK,
        DELAY,
        LOSS,
        LINK,
        PROCESSOR
    }

    @ParameterizedTest
    @MethodSource
    void aSlowBrokerIsRoutedAround(Slowness slowness, long seed) {
        LoadedCluster loaded = new LoadedCluster(seed);
        List<Sender> senders = loaded.open(100, BUFFER_BYTES);
        loaded.offer(senders, 0.7, ofSeconds(6));
        loaded.measure(senders, 1);
        loaded.measure(senders, 1);
        long usualNs = Sender.takeP99Ns(senders);

        slowDown(loaded, loaded.anyBroker(), slowness);
        loaded.measure(senders, 1);
        loaded.measure(senders, 3);
        long slowNs = Sender.takeP99Ns(senders);

        System.out.printf(
                "%s, seed %d: p99 %.1f ms, then %.1f (simulated)%n", slowness, seed, usualNs / 1e6, slowNs / 1e6);
        assertThat(slowNs).isLessThan(usualNs * 3 / 2);
        Sender.assertAllOrdered(loaded.cluster, senders);
    }

    @ParameterizedTest
    @MethodSource
    void aLostBrokerStallsNobodyFor100Ms(boolean paused, double share, long seed) {
        LoadedCluster loaded = new LoadedCluster(seed);
        List<Sender> senders = loaded.open(100, BUFFER_BYTES);
        loaded.offer(senders, share, ofSeconds(5));
        loaded.measure(senders, 4);

        SimMachine victim = loaded.busiestBroker(ofMillis(100));
        if (paused) {
            victim.pause();
        } else {
            victim.kill();
        }
        loaded.measure(senders, 1);
        Sender.assertAllOrdered(loaded.cluster, senders);

        long longestNs = Sender.longestNs(senders);
        System.out.printf("paused %b at %.2f, seed %d: %d ms (simulated)%n", paused, share, seed, longestNs / MS);
        assertThat(longestNs).isLessThan(100 * MS);
    }

    /** The brokers that were not preferred have had time to reach their full weight. Then the next minute begins. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aBrokerThatBecomesPreferredIsNotFlooded(long seed) {
        LoadedCluster loaded = new LoadedCluster(seed);
        List<Sender> senders = loaded.open(100, BUFFER_BYTES);
        loaded.offer(senders, 0.7, ofSeconds(7));
        loaded.measure(senders, 3);
        loaded.measure(senders, 1);
        long usualNs = Sender.takeP99Ns(senders);

        for (int i = 0; i < loaded.clients.size(); i++) {
            loaded.cluster.clientMachine("app" + i).stepClock(ofSeconds(60));
        }
        loaded.measure(senders, 3);
        long laterNs = Sender.takeP99Ns(senders);

        System.out.printf("seed %d: p99 %.1f ms, then %.1f (simulated)%n", seed, usualNs / 1e6, laterNs / 1e6);
        assertThat(laterNs).isLessThan(usualNs * 5 / 4);
        Sender.assertAllOrdered(loaded.cluster, senders);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void overloadWaitsInTheClientsAndQuietPublishersHardlyNotice(long seed) {
        LoadedCluster loaded = new LoadedCluster(seed);
        List<Sender> quiet = loaded.open(20, BUFFER_BYTES);
        List<Sender> heavy = loaded.open(20, 256 << 10);
        loaded.offer(quiet, 0.05, ofSeconds(6));
        loaded.offer(heavy, 0.65, ofSeconds(2));
        loaded.measure(quiet, 1);
        loaded.measure(quiet, 1);
        long usualNs = Sender.takeP99Ns(quiet);

        loaded.offer(heavy, 2.95, ofSeconds(4));
        loaded.measure(quiet, 1);
        List<Sender> all = Stream.concat(quiet.stream(), heavy.stream()).toList();
        loaded.measure(all, 3);
        double used =
                all.stream().mapToInt(sender -> sender.latenciesNs.size()).sum() / 3.0 / LoadedCluster.CAPACITY_PER_S;
        long overloadedNs = Sender.takeP99Ns(quiet);

        System.out.printf(
                "seed %d: %.2f of capacity, quiet p99 %.1f ms, then %.1f (simulated)%n",
                seed, used, usualNs / 1e6, overloadedNs / 1e6);
        assertThat(used).isGreaterThan(0.9);
        assertThat(overloadedNs).isLessThan(2 * usualNs);
        assertThat(quiet).allMatch(sender -> sender.pushedBack == 0);
        Sender.assertAllOrdered(loaded.cluster, all);
    }

    /** A batch waits for up to two syncs, and one in fifty takes several times as long. Throttling would cost seconds. */
    @ParameterizedTest
    @MethodSource("seeds")
    void disksThatAllTurnSlowAreNotTakenForAQueue(long seed) {
        LoadedCluster loaded = new LoadedCluster(seed);
        List<Sender> senders = loaded.open(100, BUFFER_BYTES);
        loaded.offer(senders, 0.7, ofSeconds(3));
        loaded.measure(senders, 1);

        loaded.brokers.forEach(broker -> broker.disk().setSyncTime(ofMillis(10)));
        loaded.measure(senders, 1);
        loaded.measure(senders, 1);

        double used =
                senders.stream().mapToInt(sender -> sender.latenciesNs.size()).sum() / LoadedCluster.CAPACITY_PER_S;
        long slowNs = Sender.takeP99Ns(senders);
        System.out.printf("seed %d: %.2f of capacity, p99 %d ms (simulated)%n", seed, used, slowNs / MS);
        assertThat(used).isGreaterThan(0.65);
        assertThat(slowNs).isLessThan(250 * MS);
        Sender.assertAllOrdered(loaded.cluster, senders);
    }

    /** A crowd on thin links uploads large batches to an idle cluster. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuickClientDoesNotWaitForSlowUploads(boolean isNew) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        Sender quick = thin.open(1, machine -> {}, builder -> builder.maxMessageBytes(8 << 20))
                .get(0);
        List<Sender> slow = thin.open(
                80,
                machine -> thin.world.network().shape(machine, 1_000_000),
                builder -> builder.maxMessageBytes(8 << 20));
        if (!isNew) {
            quick.send(QUICK_BYTES);
        }
        thin.world.run(ofSeconds(2));
        slow.forEach(sender -> sender.send(6 << 20));
        thin.world.run(ofSeconds(3));

        quick.send(QUICK_BYTES);
        thin.world.run(ofSeconds(2));

        assertThat(quick.outstanding()).isZero();
    }

    static LongStream seeds() {
        return LoadedCluster.seeds();
    }

    static Stream<Arguments> aSlowBrokerIsRoutedAround() {
        return seeds().boxed()
                .flatMap(seed -> Stream.of(Slowness.values()).map(slowness -> Arguments.of(slowness, seed)));
    }

    /** At the lightest load, the one that is lost carries nearly all of it. */
    static Stream<Arguments> aLostBrokerStallsNobodyFor100Ms() {
        return seeds().boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(false, 0.85, seed),
                        Arguments.of(true, 0.85, seed),
                        Arguments.of(true, 0.05, seed)));
    }

    private static void slowDown(LoadedCluster loaded, SimMachine victim, Slowness slowness) {
        SimWorld world = loaded.cluster.world();
        switch (slowness) {
            case DISK -> victim.disk().setSyncTime(ofMillis(25));
            case DELAY -> world.network().slow(victim, ofMillis(15));
            case LINK -> loaded.wires.put(victim, new Wire(LoadedCluster.LINK_BYTES_PER_S / 5));
            case LOSS -> world.network().lose(victim, 2);
            case PROCESSOR -> victim.starve(ofMillis(5), ofMillis(25));
        }
    }
}
