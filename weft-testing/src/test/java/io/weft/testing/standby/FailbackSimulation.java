package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Pairing.Role;
import io.weft.testing.cluster.RandomFaults;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.cluster.Simulation;
import io.weft.testing.sim.SimWorld;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * One seed's run in which two clusters of a random shape are cut off from each other, the standby is promoted, and both go on. The old
 * primary fails back amid random faults at both, and is then switched back. All that happens twice.
 */
public final class FailbackSimulation {
    private final SplittableRandom random;
    private final Sites sites;
    private final SimWorld world;
    private final List<RandomFaults> faults;
    private int published;

    private FailbackSimulation(long seed) {
        random = new SplittableRandom(~seed);
        sites = new Sites(Simulation.shape(seed, random), 1).start();
        world = sites.world;
        SimLoad load = new SimLoad(sites.east, 3, 50, ofSeconds(30));
        world.run(ofSeconds(2));
        load.finish();
        faults = Stream.of(sites.east, sites.west)
                .map(cluster -> new RandomFaults(cluster, load, () -> 0, false))
                .toList();
        Stream.of(sites.east, sites.west)
                .forEach(cluster -> cluster.ids().forEach(id -> Supervisor.watch(cluster, id)));
    }

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder saved = new LongAdder();
        Simulation.runSeeds(args, seed -> saved.add(run(seed)), () -> saved + " messages in tails");
    }

    /** Returns how many messages the tails had. */
    static long run(long seed) {
        FailbackSimulation run = new FailbackSimulation(seed);
        return run.partAndReturn(run.sites.east, run.sites.west) + run.partAndReturn(run.sites.east, run.sites.west);
    }

    private int partAndReturn(SimCluster old, SimCluster next) {
        sites.awaitCaughtUp(next);
        write(old);
        world.after(ofMillis(random.nextInt(300)), sites::separate);
        write(old);
        world.run(ofMillis(300));
        for (int left = random.nextInt(3); left > 0; left--) {
            write(old);
            maybeTrim(old);
        }
        long sharedEnd =
                next.await(sites.client(next).admin().standby().planPromotion()).end();
        next.await(sites.client(next).admin().standby().promote());
        next.awaitHealthy();
        for (int left = random.nextInt(3); left > 0; left--) {
            write(next);
            maybeTrim(next);
        }
        SortedMap<Long, String> lost = sites.readAll(old).tailMap(sharedEnd);
        world.network().heal();
        sites.awaitRole(old, Role.SUPERSEDED);
        assertThat(sites.readTail(old)).isEqualTo(lost);

        failBackAmidFaults(old);
        write(next);
        sites.awaitCaughtUp(old);
        old.awaitHealthy();
        SortedMap<Long, String> expected = sites.readAll(next);
        assertThat(sites.readAll(old)).isEqualTo(expected);

        old.await(sites.client(old).admin().standby().switchOver(ofSeconds(50), now -> {}));
        expected.putAll(write(old));
        sites.awaitCaughtUp(next);
        old.machine(random.nextInt(old.ids().size()) + 1).cutPower();
        if (old.faults() == 0) {
            faults.forEach(RandomFaults::heal);
        }
        assertThat(sites.readAll(old)).isEqualTo(expected);
        assertThat(sites.readAll(next)).isEqualTo(expected);
        faults.forEach(RandomFaults::heal);
        old.awaitHealthy();
        return lost.size();
    }

    private void failBackAmidFaults(SimCluster old) {
        Weft operator = sites.client(old);
        old.await(operator.admin().standby().planFailback(false));
        for (int i = 0; i < 10; i++) {
            if (random.nextBoolean()) {
                operator.admin().standby().failBack();
            }
            world.run(ofMillis(random.nextInt(400)));
            faults.get(random.nextInt(4) / 3).stageAny();
            world.run(ofMillis(random.nextInt(700)));
            if (random.nextBoolean()) {
                faults.forEach(RandomFaults::heal);
                world.run(ofMillis(random.nextInt(1000)));
            }
        }
        faults.forEach(RandomFaults::heal);
        world.run(ofSeconds(15));
        sites.west.awaitHealthy();
        if (old.status().pairing().role() == Role.SUPERSEDED) {
            old.await(operator.admin().standby().failBack());
        }
        operator.closeAsync();
    }

    private void maybeTrim(SimCluster cluster) {
        if (random.nextInt(3) == 0) {
            List<Long> positions = List.copyOf(sites.readAll(cluster).keySet());
            cluster.await(sites.client(cluster).admin().trim(positions.get(random.nextInt(positions.size()))));
        }
    }

    /** Returns what was acknowledged. Each call has a topic of its own, so the two clusters' tables of topics part too. */
    private SortedMap<Long, String> write(SimCluster cluster) {
        Weft weft = sites.client(cluster);
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        String topic = "t" + published;
        Map<String, CompletableFuture<Long>> sent = new LinkedHashMap<>();
        for (int left = random.nextInt(1, 200); left > 0; left--) {
            String value = published++ + " ".repeat(1000);
            sent.put(topic + " " + value, publisher.publish(topic, value.getBytes(UTF_8)));
            world.run(ofMillis(2));
        }
        SortedMap<Long, String> acknowledged = new TreeMap<>();
        sent.forEach((text, position) -> acknowledged.put(cluster.await(position), text));
        weft.closeAsync();
        return acknowledged;
    }
}
