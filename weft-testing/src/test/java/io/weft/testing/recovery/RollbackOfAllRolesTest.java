package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes have every role, and only their root's folders go back. So each broker that shows it is also a voter. */
class RollbackOfAllRolesTest {
    private final SimCluster cluster = new SimCluster(36, 1).set("segment.bytes", "16MiB");
    private final Site site = new Site(cluster);
    private final SortedMap<Long, String> acknowledged = new TreeMap<>();
    private List<SimDisk.Backup> latest = List.of();
    private String history = "";

    @BeforeEach
    void rollBackAndStartAgainThoseThatStop() {
        cluster.start().awaitHealthy();
        history = site.history();
        acknowledged.putAll(site.publish("early", 10));
        cluster.world().run(ofSeconds(5));
        List<SimDisk.Backup> old = copyDisks();
        acknowledged.putAll(site.publish("late", 10));
        cluster.world().run(ofSeconds(2));
        site.killAll();
        latest = copyDisks();
        restoreRoots(old);

        cluster.machines().forEach(SimMachine::expectHalt);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(15));
        assertThat(cluster.machines()).anyMatch(machine -> !machine.isRunning());
        cluster.ids().stream().filter(id -> !cluster.machine(id).isRunning()).forEach(cluster::start);
        cluster.world().run(ofSeconds(15));
    }

    private List<SimDisk.Backup> copyDisks() {
        return cluster.ids().stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void restoreRoots(List<SimDisk.Backup> disks) {
        for (int node : cluster.ids()) {
            SimDisk disk = site.disk(node);
            disk.restore(disk.backUp().with("root", disks.get(node - 1)));
        }
    }

    @Test
    void theyWaitAndOneStartAcceptsTheLoss() {
        assertThat(cluster.machines()).allMatch(SimMachine::isRunning);
        assertThat(cluster.status().waitingFor()).contains("rolled back");

        cluster.stop(1);
        cluster.set(1, "accept.root.loss", "true").start(1);

        cluster.awaitStatus("it goes on", Status.Report::ready);
        assertThat(site.history()).isNotEqualTo(history);
        assertThat(site.read()).isEqualTo(acknowledged.headMap(10L));
    }

    @Test
    void whileTheyWaitTheyLoseNothing() {
        site.killAll();
        restoreRoots(latest);

        site.restartAll();

        assertThat(site.history()).isEqualTo(history);
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @Test
    void noDiskIsSaidToHaveFailed() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));

        assertThatThrownBy(() -> cluster.ask(1, new ListUnfitBrokers())).hasMessageContaining("rollback");
    }
}
