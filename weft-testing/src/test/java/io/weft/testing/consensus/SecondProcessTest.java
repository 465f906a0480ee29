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
