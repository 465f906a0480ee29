package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.consensus.Group.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process with the id of a voter that still runs, and with an address of its own or with the voter's, gets no vote. */
class SecondProcessTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void besideTheLeader(boolean sameAddress) {
        Group group = Group.running(1, 3, 0);
        assertKeptOut(group, twinOf(group, group.leader(), sameAddress));
        group.awaitHealth();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void besideAFollower(boolean sameAddress) {
        Group group = Group.running(1, 3, 0);
        assertKeptOut(group, twinOf(group, group.followers().get(0), sameAddress));
        group.awaitHealth();
    }

    /** The follower that restarts cannot reach the leader either, so no majority is seen to run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void besideALeaderThatItCannotReach(boolean sameAddress) {
        Group group = Group.running(1, 3, 0);
        Node leader = group.leader();
        Node restarting = group.followers().get(0);
        Node twin = twinOf(group, leader, sameAddress);
        restarting.machine.kill();
        group.world.network().partition(List.of(leader.machine), List.of(twin.machine, restarting.machine));
        restarting.start();
        assertKeptOut(group, twin);
        group.awaitProgress();
    }

    /** Neither of the two runs yet, so a leader that the others elect may admit either. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void atAColdStart(boolean sameAddress) {
        Group group = Group.running(1, 3, 0);
        Node twin = twinOf(group, group.nodes.get(0), sameAddress);
        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.forEach(Node::start);
        twin.start();
        List<Node> both = List.of(group.nodes.get(0), twin);
        for (int i = 0; i < 1000; i++) {
            group.world.run(Duration.ofMillis(10));
            assertThat(both).anyMatch(node -> !node.consensus().waitingFor().isEmpty());
        }
        assertThat(both).anyMatch(node -> node.consensus().waitingFor().contains("Check node.id"));

        twin.machine.kill();
        group.awaitHealth();
    }

    /** Nobody answers at the address, so the second process finds no objection there. */
    @Test
    void atAColdStartBeforeTheFirstProcessRuns() {
        Group group = Group.running(1, 3, 0);
        Node twin = twinOf(group, group.nodes.get(0), true);
        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.subList(1, 3).forEach(Node::start);

        twin.start();
        group.world.run(A_WHILE);

        assertThat(twin.machine.disk().paths()).as("what it has stored").isEmpty();
        group.nodes.get(0).start();
        group.awaitHealth();
    }

    /** It has an address of its own, and is paused before the others have heard that it runs. */
    @Test
    void afterTheOtherProcessHasTakenTheSeat() {
        Group group = Group.running(1, 3, 0);
        Node real = group.nodes.get(0);
        Node twin = twinOf(group, real, false);
        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.subList(1, 3).forEach(Node::start);
        group.world.run(Duration.ofSeconds(1));
        twin.start();
        group.world.runUntil(
                "it has the seat", A_WHILE, () -> twin.consensus().waitingFor().isEmpty());
        twin.machine.pause();

        real.start();
        group.awaitHealth();
        twin.machine.resume();
        group.world.run(A_WHILE);

        assertThat(twin.consensus().waitingFor()).contains("Check node.id");
        group.awaitHealth();
    }

    /** The first process sleeps through a cold start, in which its address leads to the second. Later it leads back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void behindAnAddressThatLeadsToBothInTurn(boolean othersRestartSince) {
        Group group = Group.running(1, 3, 0);
        Node real = group.nodes.get(0);
        Node twin = twinOf(group, real, true);
        List<Node> others = group.nodes.subList(1, 3);
        real.machine.pause();
        others.forEach(node -> node.machine.kill());
        group.world.name(real.advertised, twin.machine);
        // With the log at hand it is as quick as the others, and does not join through their leader.
        twin.machine.disk().restore(real.machine.disk().backUp());
        others.forEach(node -> group.world.network().slow(node.machine, Duration.ofMillis(20)));
        twin.start();
        others.forEach(Node::start);
        group.world.runUntil("it votes", A_WHILE, twin::votes);
        group.world.network().heal();
        for (Node other : othersRestartSince ? others : List.<Node>of()) {
            group.world.run(Duration.ofSeconds(1));
            other.machine.kill();
            other.start();
            group.world.runUntil("it is back", A_WHILE, other::votes);
        }
        group.awaitProgress();

        real.machine.resume();
        assertOneRootThoughEachHasAPartner(group, real, twin);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void whenBothStartAtOnceBehindSuchAnAddress(int seed) {
        Group group = Group.running(seed, 3, 0);
        Node real = group.nodes.get(0);
        Node twin = twinOf(group, real, true);
        group.nodes.forEach(node -> node.machine.kill());
        twin.machine.disk().restore(real.machine.disk().backUp());
        group.world.network().partition(List.of(real.machine), List.of(twin.machine));
        group.nodes.subList(1, 3).forEach(node -> group.world.network().slow(node.machine, Duration.ofMillis(20)));
        group.world.name(real.advertised, twin.machine);
        twin.start();
        group.world.run(Duration.ofMillis(100));
        group.nodes.forEach(Node::start);
        for (int turn = 0; turn < 40; turn++) {
            group.world.run(Duration.ofMillis(60L * seed));
            group.world.name(real.advertised, (turn % 2 == 0 ? real : twin).machine);
        }
        group.world.network().heal();

        assertOneRootThoughEachHasAPartner(group, real, twin);
    }

    private static void assertOneRootThoughEachHasAPartner(Group group, Node real, Node twin) {
        boolean thirdLeads = group.nodes.get(2).consensus().isLeader();
        List<Node> first = List.of(real, group.nodes.get(thirdLeads ? 1 : 2));
        List<Node> second = List.of(twin, group.nodes.get(thirdLeads ? 2 : 1));
        group.world
                .network()
                .partition(
                        first.stream().map(node -> node.machine).toList(),
                        second.stream().map(node -> node.machine).toList());
        group.world.name(real.advertised, real.machine);
        group.world.run(Duration.ofSeconds(5));

        assertThat(List.of(first, second))
                .anyMatch(
                        side -> side.stream().noneMatch(node -> node.consensus().isLeader()));
        twin.machine.kill();
        group.world.network().heal();
        group.awaitHealth();
    }

    private static Node twinOf(Group group, Node real, boolean sameAddress) {
        Node twin = group.new Node(real.id, "elsewhere:7400");
        if (sameAddress) {
            twin.advertised = real.advertised;
        }
        return twin;
    }

    private static void assertKeptOut(Group group, Node twin) {
        twin.start();
        group.world.run(A_WHILE);
        assertThat(twin.machine.disk().paths()).as("what it has stored").isEmpty();
        assertThat(twin.consensus().waitingFor()).contains("Check node.id");
    }
}
