package io.weft.testing.recovery;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters' clocks go back with their disks, so their next leader term is lower than one that a running node knows. */
class RollbackWithClocksTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5);
    private static final int RELAY = 6;

    private final SimCluster cluster = new SimCluster(35, 1).set("segment.bytes", "16MiB");
    private final Site site = new Site(cluster);
    private final SortedMap<Long, String> acknowledged = new TreeMap<>();
    private List<SimDisk.Backup> old = List.of();

    @BeforeEach
    void publishAndCopyTheVoters() {
        VOTERS.forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        BROKERS.forEach(node -> cluster.addNode("broker"));
        cluster.addNode("relay");
        cluster.start().awaitHealthy();
        acknowledged.putAll(site.publish("early", 10));
        cluster.world().run(ofSeconds(5));
        old = copyVoters();
    }

    private void publishAndElect(int seconds) {
        for (int i = 0; i < seconds; i++) {
            acknowledged.putAll(site.publish("late" + i, 1));
            cluster.world().run(ofSeconds(1));
        }
        int leader = cluster.status().rootLeader();
        cluster.stop(leader);
        cluster.start(leader);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(2));
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void startVotersOn(List<SimDisk.Backup> disks, Duration clockStep) {
        for (int node : VOTERS) {
            cluster.machine(node).kill();
            cluster.machine(node).stepClock(clockStep);
            site.disk(node).restore(disks.get(node - 1));
        }
        VOTERS.forEach(cluster::start);
    }

    private void elect(int wanted) {
        for (int i = 0; i < 50 && cluster.status().rootLeader() != wanted; i++) {
            SimMachine leader = cluster.machine(cluster.status().rootLeader());
            leader.pause();
            cluster.world().run(ofSeconds(1));
            leader.resume();
            cluster.world().run(ofSeconds(2));
        }
        assertThat(cluster.status().rootLeader()).isEqualTo(wanted);
    }

    private void awaitStopped() {
        cluster.awaitStatus("it names the cause", report -> report.waitingFor().contains("rolled back"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nodesThatRanThroughItStopTheLog(int formerLeader) {
        publishAndElect(60);
        elect(formerLeader);
        cluster.machines().forEach(SimMachine::expectHalt);

        startVotersOn(old, ofMinutes(-10));

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        awaitStopped();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theLatestDisksGoOnBesideANodeThatFollowedOldOnesWhoseClocksWereAhead(int formerLeader) {
        publishAndElect(1);
        site.killAll();
        List<SimDisk.Backup> latest = copyVoters();
        startVotersOn(old, ofMinutes(5));
        site.assertRefused(BROKERS.get(0), "forgotten");
        awaitStopped();
        // The view of the old disks becomes the longer one.
        for (int i = 0; i < 12; i++) {
            elect(cluster.status().rootLeader() % 3 + 1);
        }
        elect(formerLeader);
        cluster.machine(RELAY).expectHalt();
        cluster.start(RELAY);
        cluster.world().run(ofSeconds(2));

        startVotersOn(latest, ofMinutes(-5));

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        BROKERS.forEach(cluster::start);
        cluster.start(RELAY);
        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @Test
    void theyStopItAlsoWhileTheForgottenLeaderIsDown() {
        publishAndElect(60);
        elect(1);
        cluster.machines().forEach(SimMachine::expectHalt);
        List<SimMachine> witnesses = List.of(cluster.machine(4), cluster.machine(5), cluster.machine(RELAY));
        witnesses.forEach(SimMachine::pause);
        startVotersOn(old, ofMinutes(-10));
        cluster.world().run(ofSeconds(5));
        cluster.machine(1).kill();
        cluster.world().run(ofSeconds(2));

        witnesses.forEach(SimMachine::resume);

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        awaitStopped();
    }

    private void replaceMostVotersAndLoseThem() {
        List<Integer> later = List.of(cluster.addNode("root,sequencer"), cluster.addNode("root,sequencer"));
        later.forEach(cluster::start);
        cluster.awaitHealthy();
        Weft weft = site.client();
        List.of(2, 3).forEach(node -> cluster.await(weft.admin().drain(node)));
        cluster.awaitStatus(
                "they vote",
                report -> report.nodes().stream()
                        .filter(node -> later.contains(node.id()))
                        .allMatch(Status.Node::voter));
        publishAndElect(60);
        cluster.machines().forEach(SimMachine::expectHalt);
        later.forEach(node -> cluster.machine(node).kill());
    }

    @Test
    void andIfMostVotersWereReplacedSinceTheCopies() {
        replaceMostVotersAndLoseThem();

        startVotersOn(old, ofMinutes(-10));

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        awaitStopped();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void soDoThoseOfALeaderThatWasElectedWithItsClockBehindAlready(int formerLeader) {
        VOTERS.forEach(node -> cluster.machine(node).stepClock(ofMinutes(-10)));
        publishAndElect(1);
        cluster.machines().forEach(SimMachine::expectHalt);
        List<SimMachine> witnesses = List.of(cluster.machine(4), cluster.machine(5), cluster.machine(RELAY));
        witnesses.forEach(SimMachine::pause);
        startVotersOn(old, Duration.ZERO);
        cluster.world().run(ofSeconds(5));
        for (int i = 0; i < 2 * formerLeader; i++) {
            cluster.stop(i % 3 + 1);
            cluster.start(i % 3 + 1);
            cluster.world().run(ofSeconds(3));
        }

        witnesses.forEach(SimMachine::resume);

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        awaitStopped();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNodeThatWakesAfterTheLossWasAcceptedHidesNoLeader(int formerLeader) {
        String history = site.history();
        publishAndElect(60);
        elect(formerLeader);
        cluster.machine(RELAY).pause();
        BROKERS.forEach(node -> cluster.machine(node).kill());
        startVotersOn(old, ofMinutes(-10));
        cluster.set(4, "accept.root.loss", "true").start(4);
        cluster.awaitStatus("a new history begins", report -> !site.history().equals(history));
        cluster.start(5);
        cluster.world().run(ofSeconds(5));

        cluster.machine(RELAY).expectHalt();
        cluster.machine(RELAY).resume();

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        cluster.start(RELAY);
        cluster.awaitStatus(
                "every node has joined",
                report -> report.nodes().stream().filter(Status.Node::up).count() == RELAY);
        assertThat(cluster.status().waitingFor()).doesNotContain("rolled back");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesOneOfTheOldDisksThatWakesBesideTheLatest(int formerLeader) {
        publishAndElect(30);
        site.killAll();
        List<SimDisk.Backup> latest = copyVoters();
        startVotersOn(old, ofMinutes(5));
        site.assertRefused(BROKERS.get(0), "forgotten");
        awaitStopped();
        elect(formerLeader);
        cluster.start(RELAY);
        cluster.world().run(ofSeconds(2));
        cluster.machine(RELAY).pause();
        startVotersOn(latest, ofMinutes(-5));
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("it goes on", Status.Report::ready);

        cluster.machine(RELAY).expectHalt();
        cluster.machine(RELAY).resume();

        assertThat(site.awaitHalt(RELAY)).contains("has lost changes");
        cluster.start(RELAY);
        cluster.awaitHealthy();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theLeaderIsFoundThoughTheNodesThatNamedTheForgottenOneHaveRestarted(int formerLeader) {
        publishAndElect(60);
        elect(formerLeader);

        assertFoundThoughTheWitnessesRestart();
    }

    @Test
    void alsoIfMostVotersWereReplaced() {
        replaceMostVotersAndLoseThem();

        assertFoundThoughTheWitnessesRestart();
    }

    private void assertFoundThoughTheWitnessesRestart() {
        startVotersOn(old, ofMinutes(-10));
        cluster.machine(3).kill();
        cluster.world().run(ofSeconds(5));
        List.of(4, 5, RELAY).forEach(node -> cluster.machine(node).kill());
        cluster.start(3);

        cluster.machine(4).expectHalt();
        cluster.start(4);

        assertThat(site.awaitHalt(4)).contains("forgotten");
        awaitStopped();
    }

    @Test
    void aDeposedLeaderThatHearsOfAMuchHigherTermStopsNothing() {
        elect(1);
        List.of(2, 3).forEach(node -> cluster.machine(node).stepClock(ofMinutes(10)));

        elect(2);
        elect(1);

        cluster.awaitHealthy();
        acknowledged.putAll(site.publish("late", 5));
        assertThat(site.read()).isEqualTo(acknowledged);
    }
}
