package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rollback, state of the voters' latest disks meets state of the old ones. Nodes 1 to 3 vote, and 4 is a spare. */
class TwoTimelinesTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final int SPARE = 4;
    private static final List<Integer> BROKERS = List.of(5, 6);
    private static final int RELAY = 7;

    private final SimCluster cluster = new SimCluster(33, 1).set("segment.bytes", "16KiB");
    private final Site site = new Site(cluster);
    private List<SimDisk.Backup> old = List.of();

    @BeforeEach
    void publishBeforeAndAfterTheCopies() {
        VOTERS.forEach(node -> cluster.set(node, "roles", "root"));
        cluster.addNode("root");
        BROKERS.forEach(node -> cluster.addNode("broker,sequencer"));
        cluster.addNode("relay");
        cluster.start();
        site.publish("early", 30);
        site.killAll();
        old = copyVoters();
        site.restartAll();
        site.publish("late", 30);
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void startVotersOn(List<SimDisk.Backup> disks) {
        VOTERS.forEach(node -> cluster.machine(node).kill());
        VOTERS.forEach(node -> site.disk(node).restore(disks.get(node - 1)));
        VOTERS.forEach(cluster::start);
    }

    private void elect(int times) {
        for (int i = 0; i < times; i++) {
            SimMachine leader = cluster.machine(cluster.status().rootLeader());
            leader.pause();
            cluster.world().run(ofSeconds(1));
            leader.resume();
            cluster.world().run(ofSeconds(1));
        }
    }

    private void awaitStopped() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));
    }

    /** Returns the voters' latest disks. */
    private List<SimDisk.Backup> rollBackUntilABrokerTells() {
        site.killAll();
        List<SimDisk.Backup> latest = copyVoters();
        startVotersOn(old);
        site.assertRefused(BROKERS.get(0), "forgotten");
        awaitStopped();
        return latest;
    }

    private void acceptTheLoss() {
        BROKERS.forEach(node -> cluster.set(node, "accept.root.loss", "true").start(node));
        cluster.world().run(ofSeconds(5));
        // The forgotten leaders may have deleted checkpoints that the old disks still refer to.
        if (cluster.status().waitingFor().contains("lost all their copies")) {
            cluster.await(cluster.await(site.client().admin().planRecovery(work -> {}))
                    .accept());
        }
        cluster.awaitStatus("it goes on", Status.Report::ready);
        BROKERS.forEach(node -> cluster.set(node, "accept.root.loss", "false"));
    }

    private void assertKeptThroughRestarts(String history, SortedMap<Long, String> acknowledged) {
        cluster.awaitHealthy();
        for (int node : List.of(1, 2, 3, 1, 2)) {
            cluster.stop(node);
            cluster.start(node);
            cluster.awaitHealthy();
            assertThat(site.history()).isEqualTo(history);
        }
        site.restartAll();
        assertThat(site.history()).isEqualTo(history);
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    /** The spare has the log if it took node 3's seat after the copies were made. Otherwise node 3 gets its latest disk back. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aLogThatAnAcceptedRollbackHasGivenUpNeverComesBack(boolean onSpare, boolean coldStart) {
        if (onSpare) {
            cluster.await(site.client().admin().drain(3));
            cluster.awaitStatus(
                    "the spare votes",
                    report -> report.nodes().stream().anyMatch(node -> node.id() == SPARE && node.voter()));
        }
        elect(8);
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        acceptTheLoss();
        site.publish("kept", 20);
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();

        if (!onSpare) {
            cluster.machine(3).kill();
            site.disk(3).restore(latest.get(2));
        }
        if (coldStart) {
            site.killAll();
        }
        cluster.ids().stream()
                .filter(node -> !cluster.machine(node).isRunning())
                .forEach(cluster::start);

        assertKeptThroughRestarts(history, acknowledged);
    }

    /** The relay has joined the root of the old disks, and still runs. The elections decide whose view is the longer. */
    @ParameterizedTest
    @CsvSource({"0, 0", "8, 0", "0, 8"})
    void theLatestDisksGoOnBesideANodeThatFollowedTheOldOnes(int electionsBefore, int electionsAfter) {
        elect(electionsBefore);
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        cluster.machine(RELAY).expectHalt();
        cluster.start(RELAY);
        elect(electionsAfter);
        cluster.world().run(ofSeconds(2));

        startVotersOn(latest);

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        List.of(SPARE, 5, 6, RELAY).forEach(cluster::start);
        assertKeptThroughRestarts(history, acknowledged);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "8, 0", "0, 8"})
    void latestDisksThatComeBackOneByOneAreNotOverwritten(int electionsBefore, int electionsAfter) {
        elect(electionsBefore);
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        elect(electionsAfter);

        cluster.machine(1).kill();
        site.disk(1).restore(latest.get(0));
        site.assertRefused(1, "Stop all voters");

        List.of(2, 3).forEach(node -> {
            cluster.machine(node).kill();
            site.disk(node).restore(latest.get(node - 1));
        });
        cluster.ids().forEach(cluster::start);
        assertKeptThroughRestarts(history, acknowledged);
    }

    @ParameterizedTest
    @ValueSource(ints = {140, 600})
    void norAreTheyAfterManyElections(int elections) {
        latestDisksThatComeBackOneByOneAreNotOverwritten(0, elections);
    }

    @Test
    void norIfNoBrokerHasRunSinceTheRollback() {
        // Two voters commit without the third, and node 1 must have the late entries too.
        cluster.world().run(ofSeconds(1));
        site.killAll();
        List<SimDisk.Backup> latest = copyVoters();
        startVotersOn(old);
        cluster.world().run(ofSeconds(10));
        elect(140);

        cluster.machine(1).kill();
        site.disk(1).restore(latest.get(0));

        site.assertRefused(1, "Stop all voters");
    }

    /** The latest disks have an era and a history that the old ones never reached. */
    @Test
    void norIfTheRollbackHasUndoneAnAcceptedOne() {
        rollBackUntilABrokerTells();
        acceptTheLoss();
        cluster.start(RELAY);
        site.publish("kept", 20);
        cluster.machine(SPARE).kill();
        site.disk(SPARE).wipe();
        cluster.start(SPARE);

        latestDisksThatComeBackOneByOneAreNotOverwritten(0, 0);
    }

    @Test
    void oneOldDiskThatWentOnDoesNotOverwriteTheLatestOnes() {
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        elect(8);
        site.killAll();
        List.of(1, 2).forEach(node -> {
            site.disk(node).restore(latest.get(node - 1));
            cluster.start(node);
        });

        site.assertRefused(3, "Stop all voters");

        site.disk(3).wipe();
        List.of(3, SPARE, 5, 6, RELAY).forEach(cluster::start);
        assertKeptThroughRestarts(history, acknowledged);
    }

    @Test
    void aSpareWhoseRosterTheRootHasForgottenStopsTheLog() {
        site.killAll();
        startVotersOn(old);
        elect(4);
        cluster.machine(SPARE).expectHalt();
        cluster.start(SPARE);

        assertThat(site.awaitHalt(SPARE)).contains("rolled back");

        awaitStopped();
    }

    @Test
    void aSpareThatStartedBesideTheStoppedRootGoesOnWithTheLatestDisks() {
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();
        site.killAll();
        site.disk(SPARE).wipe();
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        cluster.start(SPARE);
        cluster.world().run(ofSeconds(5));
        cluster.machine(SPARE).kill();

        startVotersOn(latest);

        List.of(SPARE, 5, 6, RELAY).forEach(cluster::start);
        assertKeptThroughRestarts(history, acknowledged);
    }

    @Test
    void aStoppedRootSeatsNoSpareForAVoterThatIsAway() {
        String history = site.history();
        SortedMap<Long, String> acknowledged = site.read();
        site.killAll();
        site.disk(SPARE).wipe();
        List<SimDisk.Backup> latest = rollBackUntilABrokerTells();
        cluster.start(SPARE);
        cluster.machine(3).kill();
        cluster.world().run(ofSeconds(90));
        cluster.machine(SPARE).kill();

        startVotersOn(latest);

        List.of(SPARE, 5, 6, RELAY).forEach(cluster::start);
        assertKeptThroughRestarts(history, acknowledged);
    }

    @Test
    void alsoIfTheFollowersAnswerItFirst() {
        site.killAll();
        startVotersOn(old);
        elect(4);
        cluster.world().network().slow(cluster.machine(cluster.status().rootLeader()), Duration.ofMillis(20));
        cluster.machine(SPARE).expectHalt();
        cluster.start(SPARE);

        assertThat(site.awaitHalt(SPARE)).contains("rolled back");

        awaitStopped();
    }

    /** When it wakes, the root's view has a higher version than its own, and the leader's term began after that. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatSleptThroughItStopsHoweverFarTheRootHasGone(boolean accepted) {
        cluster.machine(RELAY).pause();
        cluster.machine(RELAY).expectHalt();
        List.of(SPARE, 5, 6).forEach(node -> cluster.machine(node).kill());
        startVotersOn(old);
        if (accepted) {
            acceptTheLoss();
        }
        elect(24);

        cluster.machine(RELAY).resume();

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        if (accepted) {
            assertThat(cluster.withoutHoles(site.publish("again", 1).firstKey()))
                    .isEqualTo(30);
        } else {
            awaitStopped();
        }
    }
}
