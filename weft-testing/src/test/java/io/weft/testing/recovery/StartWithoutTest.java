package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.core.history.Lineage;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A power cut that one voter does not survive, in whole clusters with f = 2. */
class StartWithoutTest {
    static Stream<Arguments> cases() {
        return LongStream.range(0, Long.getLong("weft.seeds", 8))
                .mapToObj(seed -> Arguments.of(seed, (seed & 1) != 0, (seed & 2) != 0, (seed & 4) != 0));
    }

    @ParameterizedTest(name = "seed {0}, it led: {1}, another disk is old: {2}, it returns empty: {3}")
    @MethodSource("cases")
    void theSameClientsGoOnInTheSameHistory(long seed, boolean led, boolean anotherIsOld, boolean returnsEmpty) {
        SimCluster cluster = new SimCluster(seed, 2).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(1));
        int leader = cluster.status().rootLeader();
        int follower = (leader + cluster.world().random().nextInt(4)) % 5 + 1;
        int dead = led ? leader : follower;
        int other = led ? follower : leader;
        Lineage history = cluster.node(other).lineage();
        SimDisk.Backup old = cluster.machine(other).disk().backUp();
        cluster.world().run(ofMillis(1000 + cluster.world().random().nextInt(1000)));

        cluster.machines().forEach(SimMachine::cutPower);
        if (anotherIsOld) {
            cluster.machine(other).disk().restore(old);
        }
        Admin admin = startAllBut(cluster, List.of(dead));
        assertThat(cluster.await(admin.status()).waitingFor()).contains("`weft admin start-without " + dead + "`");
        assertThat(cluster.metric("weft.root.missing.voters")).isEqualTo(4);

        long before = load.acknowledged();
        cluster.await(admin.startWithout(List.of(dead)));
        cluster.world().runUntil("publishing resumes", ofSeconds(15), () -> load.acknowledged() > before);
        cluster.world().run(ofSeconds(3));
        assertThat(cluster.metric("weft.root.missing.voters")).isZero();

        if (returnsEmpty) {
            cluster.machine(dead).disk().wipe();
        }
        cluster.start(dead);
        cluster.awaitHealthy();
        load.finish();
        assertThat(cluster.ids())
                .map(id -> cluster.node(id).lineage())
                .doesNotContainNull()
                .containsOnly(history);
    }

    @Test
    void twoVotersCanBeNamedOneAfterTheOther() {
        SimCluster cluster = new SimCluster(1, 2).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(1));
        cluster.machines().forEach(SimMachine::cutPower);
        Admin admin = startAllBut(cluster, List.of(4, 5));

        cluster.await(admin.startWithout(List.of(4)));
        cluster.world().run(ofSeconds(3));
        assertThat(cluster.await(admin.status()).waitingFor()).contains("`weft admin start-without 5`");

        cluster.await(admin.startWithout(List.of(5)));
        load.finish();
    }

    @Test
    void itIsRefusedWhereItCannotBeRight() {
        SimCluster cluster = new SimCluster(1, 2).start();
        assertRefused(cluster, List.of(5), "no voter that this node can reach is waiting");

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.machine(3).disk().wipe();
        Admin admin = startAllBut(cluster, List.of(4, 5));

        assertRefused(cluster, List.of(2), "node 2 is running");
        assertRefused(cluster, List.of(9), "node 9 is not one of the root's voters");
        assertRefused(cluster, List.of(4, 5), "the logs of voters [3, 4, 5] would be missing");
        cluster.world().run(ofSeconds(3));
        assertThat(cluster.await(admin.status()).waitingFor())
                .contains("root voters [4, 5]", "weft admin recover")
                .doesNotContain("start-without");
    }

    private static Admin startAllBut(SimCluster cluster, List<Integer> dead) {
        cluster.ids().stream().filter(id -> !dead.contains(id)).forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
        return cluster.client("operator").admin();
    }

    private static void assertRefused(SimCluster cluster, List<Integer> nodes, String reason) {
        assertThatThrownBy(
                        () -> cluster.await(cluster.client("operator").admin().startWithout(nodes)))
                .hasMessageContaining(reason);
    }
}
