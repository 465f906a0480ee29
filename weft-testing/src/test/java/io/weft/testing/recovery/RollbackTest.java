package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.front.Status;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All voters, which are brokers too, are put back to old copies of their disks. Broker 4 is not. */
class RollbackTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final int WITNESS = 4;

    private final SimCluster cluster = new SimCluster(32, 1).set("segment.bytes", "16KiB");
    private final Site site = new Site(cluster);
    private List<SimDisk.Backup> old = List.of();
    private List<SimDisk.Backup> latest = List.of();
    private String history = "";

    @BeforeEach
    void publishBeforeAndAfterTheCopies() {
        cluster.addNode("broker");
        cluster.start();
        history = site.history();
        site.publish("early", 30);
        site.killAll();
        old = copyVoters();
        site.restartAll();
        site.publish("late", 60);
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void startVotersOn(List<SimDisk.Backup> disks) {
        VOTERS.forEach(node -> cluster.machine(node).kill());
        latest = copyVoters();
        VOTERS.forEach(node -> site.disk(node).restore(disks.get(node - 1)));
        VOTERS.forEach(cluster::start);
    }

    private void assertStopped() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));
        long end = cluster.status().end();
        CompletableFuture<Long> outcome =
                site.client().publisher().openAsync().thenCompose(publisher -> publisher.publish("t", new byte[1]));
        cluster.world().run(ofSeconds(5));
        assertThat(outcome).isNotDone();
        assertThat(cluster.status().end()).isEqualTo(end);
        assertThat(cluster.status().ready()).isFalse();
    }

    @Test
    void theLogStaysStoppedThroughRestartsUntilTheLossIsAccepted() {
        cluster.machine(WITNESS).kill();
        startVotersOn(old);

        site.assertRefused(WITNESS, "forgotten");

        assertStopped();
        VOTERS.forEach(node -> cluster.machine(node).kill());
        VOTERS.forEach(cluster::start);
        assertStopped();
        site.assertRefused(WITNESS, "forgotten");
        assertThatThrownBy(() -> cluster.await(site.client().admin().planRecovery(work -> {})))
                .hasMessageContaining("rolled back");

        cluster.set(WITNESS, "accept.root.loss", "true").start(WITNESS);
        cluster.awaitHealthy();
        assertThat(site.history()).isNotEqualTo(history);
        SortedMap<Long, String> acknowledged = site.publish("again", 60);
        assertThat(cluster.withoutHoles(acknowledged.firstKey())).isEqualTo(30);
        assertThat(site.read()).hasSize(90).containsAllEntriesOf(acknowledged);
    }

    @Test
    void aBrokerThatStartsLateStillRefusesAndStopsTheLog() {
        cluster.machine(WITNESS).kill();
        startVotersOn(old);
        cluster.awaitStatus("nobody knows better", Status.Report::ready);
        site.publish("again", 600);

        site.assertRefused(WITNESS, "forgotten");

        assertStopped();
    }

    @Test
    void aNodeThatRanThroughItStopsTheLogThoughItNeverStartsAgain() {
        cluster.machine(WITNESS).expectHalt();
        startVotersOn(old);

        assertThat(site.awaitHalt(WITNESS)).contains("has lost changes");

        assertStopped();
        cluster.stop(3);
        cluster.set(3, "accept.root.loss", "true").start(3);
        cluster.awaitStatus("it goes on", Status.Report::ready);
        assertThat(site.history()).isNotEqualTo(history);
    }

    /** The scrub has its questions about copies waiting when the old root comes up, and news of its leader is slow. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBrokerThatRanThroughItDeletesNothingBeforeItFindsOut(int lastLeader) {
        for (int left = 10; left > 0 && cluster.status().rootLeader() != lastLeader; left--) {
            int leader = cluster.status().rootLeader();
            cluster.stop(leader);
            cluster.start(leader);
            cluster.awaitHealthy();
        }
        cluster.machine(WITNESS).expectHalt();
        VOTERS.forEach(node -> cluster.machine(node).kill());
        cluster.world().run(ofSeconds(25));
        List<String> copies = site.keptFiles(WITNESS);
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.PEER && frame.to() == cluster.machine(WITNESS)
                        ? Verdict.delay(ofSeconds(1))
                        : Verdict.DELIVER);

        startVotersOn(old);

        site.awaitHalt(WITNESS);
        assertThat(site.keptFiles(WITNESS)).isNotEmpty().isEqualTo(copies);
    }

    @Test
    void theLatestDisksBringEverythingBack() {
        SortedMap<Long, String> acknowledged = site.read();
        cluster.machine(WITNESS).kill();
        startVotersOn(old);
        site.assertRefused(WITNESS, "forgotten");

        startVotersOn(latest);
        cluster.start(WITNESS);

        cluster.awaitHealthy();
        assertThat(site.history()).isEqualTo(history);
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @Test
    void aNodeThatRanThroughARecoveryDoesNotStopTheNewHistory() {
        cluster.machine(WITNESS).expectHalt();
        startVotersOn(old);
        cluster.machine(3).kill();
        cluster.world().run(ofSeconds(2));
        cluster.await(site.client().admin().recover());

        site.awaitHalt(WITNESS);

        List.of(3, WITNESS).forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(cluster.withoutHoles(site.publish("again", 1).firstKey())).isEqualTo(30);
    }
}
