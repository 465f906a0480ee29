package io.weft.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.core.host.Steps;
import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a cluster begins to use the newest format. */
class UpgradeStepsTest {
    private static List<Integer> formats(SimCluster cluster) {
        return cluster.ids().stream().map(id -> cluster.node(id).format()).toList();
    }

    @Test
    void aNewClusterHasItAtOnce() {
        assertThat(formats(new SimCluster(1, 1).start())).containsOnly(4);
    }

    @Test
    void whichDisksHaveFailedIsNotKnownUntilThen() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        cluster.machine(3).speakRelease(2);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(cluster.ask(1, new ListUnfitBrokers()).nodesKnown()).isFalse();

        cluster.stop(3);
        cluster.machine(3).speakRelease(3);
        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(5));

        assertThat(cluster.ask(1, new ListUnfitBrokers())).isEqualTo(UnfitBrokers.NONE);
    }

    /** Node 3 votes but never joins, so the leader might run 0.1, and take the request for a malformed frame. */
    @Test
    void aBackupIsNotPassedOnToALeaderOfFormat1() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == cluster.machine(3) && frame.service() != Service.RAFT
                        ? SimNetwork.Verdict.DROP
                        : SimNetwork.Verdict.DELIVER);
        cluster.ids().forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(2));
        cluster.machine(3).kill();
        cluster.awaitStatus("the other two go on", report -> report.ready());
        SimMachine vault = cluster.clientMachine("vault");
        BackupFolder folder = new BackupFolder(vault.disk().folder("backup"));

        Throwable thrown = catchThrowable(
                () -> cluster.await(Backup.take(vault.newLoop(), List.of("n1:7400"), History.FIRST_MET, folder)));

        assertThat(Steps.cause(thrown)).isEqualTo(Request.TOO_NEW);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2a076a4.zip", "a0de73b.zip"})
    void anOlderOneWaitsForItsLastMember(String disks) throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve(disks)));
        cluster.machine(3).speakRelease(2);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(formats(cluster)).containsOnly(2);

        cluster.stop(3);
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(cluster.node(1).format()).isEqualTo(2);

        assertThat(cluster.node(1).upgradeEndedMs()).isZero();

        cluster.machine(3).speakRelease(3);
        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(formats(cluster)).containsOnly(3);

        cluster.stop(3);
        cluster.machine(3).speakRelease(4);
        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(formats(cluster)).containsOnly(4);

        cluster.stop(2);
        cluster.start(2);
        cluster.awaitHealthy();
        StoredCluster.check(cluster);
        assertThat(cluster.node(2).upgradeEndedMs())
                .isPositive()
                .isEqualTo(cluster.node(1).upgradeEndedMs());
    }
}
