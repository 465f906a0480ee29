package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.consensus.Group.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How far an operator's word goes that a voter's process has ended. */
class EndedVotersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Group group = Group.running(1, 5, 0);
    private final Node dead = group.nodes.get(4);
    private final Node late = group.nodes.get(3);
    private final List<Node> early = group.nodes.subList(0, 3);

    @Test
    void itIsNeitherStoredNorPassedOn() {
        tellTheEarlyOnes();
        for (Node node : early.subList(0, 2)) {
            node.machine.kill();
            node.start();
        }
        late.start();
        group.world.run(A_WHILE);

        assertThat(group.leaders()).isEmpty();
        assertThat(List.of(early.get(0), early.get(1), late))
                .allMatch(node -> node.consensus().waitingFor().contains("root voters [5]"));
    }

    @Test
    void itEndsWhenThatVoterIsHeardFrom() {
        tellTheEarlyOnes();
        dead.start();
        group.world.run(A_WHILE);
        group.partition(List.of(dead));
        late.start();
        group.world.run(A_WHILE);

        assertThat(early).allMatch(node -> node.consensus().waitingFor().contains("root voters [5]"));
    }

    @Test
    void thatVoterCountsAsALostDiskBesideThoseThatShowLater() {
        early.get(0).machine.cutPower();
        early.get(0).machine.disk().wipe();
        tellTheEarlyOnes();
        late.machine.disk().wipe();
        late.start();
        group.world.run(A_WHILE);

        assertThat(early).allMatch(node -> node.consensus().waitingFor().contains("[1, 4, 5] have lost their logs"));
    }

    @Test
    void aProcessThatRunsAfterAllHasNoVote() {
        List<Node> others = group.nodes.subList(0, 4);
        dead.machine.pause();
        others.forEach(node -> node.machine.cutPower());
        startAndTell(others);
        group.awaitProgress();
        group.world.run(A_WHILE);

        Node leader = group.leader();
        List<Node> two = others.stream().filter(node -> node != leader).limit(2).toList();
        group.partition(List.of(two.get(0), two.get(1), dead));
        dead.machine.resume();
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();

        group.world.network().heal();
        group.awaitHealth();
    }

    private void tellTheEarlyOnes() {
        group.nodes.forEach(node -> node.machine.cutPower());
        startAndTell(early);
    }

    private void startAndTell(List<Node> nodes) {
        nodes.forEach(Node::start);
        group.world.run(A_WHILE);
        nodes.forEach(node -> node.tell(consensus ->
                assertThat(consensus.startWithout(List.of(dead.id))).isNull()));
        group.world.run(A_WHILE);
    }
}
