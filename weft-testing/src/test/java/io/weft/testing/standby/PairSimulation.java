package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.RandomFaults;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.cluster.Simulation;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One seed's run of two clusters of a random shape, with random faults at both. First they switch to and fro under checked load, which
 * must keep every promise. Then the primary is lost at a random moment, and the standby must go on from a whole prefix of its log.
 */
public final class PairSimulation {
    private final SplittableRandom random;
    private final Sites sites;
    private final SimWorld world;
    private final SimLoad load;
    private final List<RandomFaults> faults;

    private PairSimulation(long seed) {
        random = new SplittableRandom(~seed);
        sites = new Sites(Simulation.shape(seed, random), 1).start();
        world = sites.world;
        sites.east.tellClientsOf(sites.west.addresses());
        load = new SimLoad(sites.east, 3 + random.nextInt(6), 25 << random.nextInt(3), ofSeconds(30));
        faults = Stream.of(sites.east, sites.west)
                .map(cluster -> new RandomFaults(cluster, load, () -> Long.MAX_VALUE, false))
                .toList();
    }

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder switches = new LongAdder();
        Simulation.runSeeds(args, seed -> switches.add(run(seed)), () -> switches + " switches");
    }

    /** Returns how many switches there were. */
    static long run(long seed) {
        PairSimulation simulation = new PairSimulation(seed);
        long switches = simulation.switchAmidFaults();
        simulation.promoteAmidFaults();
        return switches;
    }

    private long switchAmidFaults() {
        for (int i = 0; i < 12; i++) {
            for (SimCluster cluster : List.of(sites.east, sites.west)) {
                if (random.nextInt(3) == 0) {
                    Weft operator = sites.client(cluster);
                    operator.admin()
                            .standby()
                            .switchOver(ofSeconds(1), now -> {})
                            .whenComplete((now, thrown) -> operator.closeAsync());
                }
            }
            disturb();
        }
        faults.forEach(RandomFaults::heal);
        world.run(ofSeconds(15));
        if (sites.west
                        .awaitStatus("one orders", report -> report.pairing() != null)
                        .pairing()
                        .role()
                == Role.PRIMARY) {
            sites.east.await(sites.client(sites.east).admin().standby().switchOver(ofSeconds(50), now -> {}));
        }
        load.finish();
        sites.awaitCaughtUp(sites.west);
        sites.east.awaitHealthy();
        sites.west.awaitHealthy();
        assertThat(sites.readAll(sites.west)).isEqualTo(sites.readAll(sites.east));
        return sites.east.status().pairing().switches();
    }

    private void promoteAmidFaults() {
        long first = sites.east.status().end();
        SortedMap<Long, String> earlier = sites.readAll(sites.east);
        Publisher publisher = sites.east.await(sites.client(sites.east)
                .publisher()
                .name("till")
                .deliveryTimeout(Duration.ofHours(1))
                .openAsync());
        sites.awaitCaughtUp(sites.west);
        for (int i = 0; i < 2000; i++) {
            byte[] value = (i + " ".repeat(200)).getBytes(UTF_8);
            world.after(ofMillis(4L * i), () -> publisher.publish("till", value));
        }
        for (int left = random.nextInt(1, 6); left > 0; left--) {
            disturb();
        }
        faults.get(1).stageAny();
        sites.east.machines().forEach(SimMachine::cutPower);
        world.run(ofMillis(random.nextInt(500)));
        faults.get(1).heal();
        sites.west.status();
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.west.awaitHealthy();

        Status.Report report = sites.west.status();
        Publisher resumed = sites.west.await(
                sites.client(sites.west).publisher().name("till").openAsync());
        SortedMap<Long, String> expected = new TreeMap<>(earlier);
        LongStream.range(0, resumed.orderedBefore())
                .forEach(i -> expected.put(first + i, "till " + i + " ".repeat(200)));
        expected.put(sites.publish(resumed, "after", 0, 1), "after 0");
        assertThat(expected.lastKey()).isEqualTo(report.end()).isGreaterThan(1L << 39);
        assertThat(sites.readAll(sites.west)).isEqualTo(expected.tailMap(report.start()));
        assertThat(sites.west.await(sites.client(sites.west).admin().trim(report.end())))
                .isEqualTo(report.end());
        assertThat(sites.readAll(sites.west)).containsOnlyKeys(report.end());
    }

    private void disturb() {
        RandomFaults site = faults.get(random.nextInt(2));
        site.stageAny();
        if (random.nextInt(6) == 0) {
            sites.separate();
        }
        world.run(ofMillis(random.nextInt(700)));
        if (random.nextBoolean()) {
            faults.forEach(RandomFaults::heal);
            world.run(ofMillis(random.nextInt(2000)));
        }
    }
}
