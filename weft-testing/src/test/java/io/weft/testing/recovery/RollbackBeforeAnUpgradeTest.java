package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters go back to the disks that an earlier release left. */
class RollbackBeforeAnUpgradeTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final int WITNESS = 4;

    private SimCluster cluster;
    private Site site;
    private List<SimDisk.Backup> latest = List.of();

    private void upgradePublishAndRollBack(String release) throws IOException {
        cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve(release + ".zip")));
        site = new Site(cluster);
        // The clock must pass the time at which the disks were written.
        cluster.world().run(ofSeconds(60));
        List<SimDisk.Backup> old = copyVoters();
        cluster.addNode("broker");
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        site.restartAll();
        site.publish("late", 60);
        // The first writer need not choose the witness, which must hold a closed segment.
        for (int round = 0; site.keptFiles(WITNESS).isEmpty(); round++) {
            assertThat(round).isLessThan(20);
            site.publish("late", 60);
        }
        assertThat(cluster.node(WITNESS).format()).isEqualTo(7);
        site.killAll();
        latest = copyVoters();
        VOTERS.forEach(node -> site.disk(node).restore(old.get(node - 1)));
        startVotersWithOneUnjoined();
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void startVotersWithOneUnjoined() {
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == cluster.machine(3) && frame.service() != Service.RAFT
                        ? SimNetwork.Verdict.DROP
                        : SimNetwork.Verdict.DELIVER);
        VOTERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.machine(3).kill();
        cluster.world().network().intercept(frame -> SimNetwork.Verdict.DELIVER);
        cluster.awaitStatus("the other two go on", report -> report.ready());
    }

    private void assertStopped() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));
        CompletableFuture<Long> outcome = site.client()
                .publisher()
                .openAsync()
                .thenCompose(publisher -> publisher.publish("topic-0", new byte[1]));
        cluster.world().run(ofSeconds(5));
        assertThat(outcome).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0de73b", "2a076a4"})
    void aBrokerStopsTheLogUntilTheLossIsAccepted(String release) throws IOException {
        upgradePublishAndRollBack(release);
        String history = site.history();

        site.assertRefused(WITNESS, "forgotten");

        assertStopped();
        cluster.start(3);
        cluster.world().run(ofSeconds(5));
        assertStopped();
        cluster.machines().forEach(SimMachine::expectHalt);
        cluster.set(WITNESS, "accept.root.loss", "true").start(WITNESS);
        // If the upgrade has not ended by then, every node stops once.
        for (int round = 0; round < 2; round++) {
            cluster.world().run(ofSeconds(15));
            cluster.ids().stream()
                    .filter(node -> !cluster.machine(node).isRunning())
                    .forEach(cluster::start);
        }
        cluster.awaitHealthy();
        assertThat(site.history()).isNotEqualTo(history);
        StoredCluster.check(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0de73b", "2a076a4"})
    void aLatestDiskIsNotOverwrittenAndStopsTheLog(String release) throws IOException {
        upgradePublishAndRollBack(release);
        site.disk(3).restore(latest.get(2));
        cluster.set(3, "roles", "root");

        site.assertRefused(3, "Stop all voters");

        assertStopped();
    }
}
