package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults while and after spares take seats. {@link Group} fails a test as soon as a committed entry is replaced. */
class ChangingVotersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    /** Finer than a tick, and for longer than a replacement takes. */
    static IntStream moments() {
        return IntStream.range(0, 20).map(step -> 15 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aColdStartWaitsForTheSpareOfADeadVoter(int momentMs) {
        loseTheLeadersDiskAfterAReplacement(momentMs, true);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aColdStartWaitsForTheSpareOfADrainedVoter(int momentMs) {
        loseTheLeadersDiskAfterAReplacement(momentMs, false);
    }

    private static void loseTheLeadersDiskAfterAReplacement(int momentMs, boolean dead) {
        Group group = Group.running(1, 3, 1);
        Node leader = group.leader();
        Node old = group.followers().get(0);
        Node behind = group.followers().get(1);
        Node spare = group.nodes.get(3);
        if (dead) {
            old.machine.kill();
        }
        leader.tell(consensus -> consensus.replaceVoter(old.id, spare.asVoter()));
        group.world.run(Duration.ofMillis(momentMs));
        behind.machine.kill();
        group.world.run(Duration.ofSeconds(1));

        group.nodes.forEach(node -> node.machine.kill());
        leader.machine.disk().wipe();
        List.of(leader, old, behind).forEach(Node::start);
        group.world.run(A_WHILE);
        spare.start();
        group.awaitHealth();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void anyNodeMayDieDuringADrain(int momentMs) {
        for (int victim = 0; victim < 4; victim++) {
            Group group = Group.running(1, 3, 1);
            Node drained = group.followers().get(0);
            group.leader()
                    .tell(c -> c.replaceVoter(drained.id, group.nodes.get(3).asVoter()));
            group.world.run(Duration.ofMillis(momentMs));
            group.nodes.get(victim).machine.kill();
            group.world.run(Duration.ofMillis(100));
            group.awaitProgress();
        }
    }

    @Test
    void theOnlyVoterCanBeReplaced() {
        Group group = Group.running(1, 1, 1);
        Node spare = group.nodes.get(1);
        group.replace(group.nodes.get(0), spare);
        assertThat(group.voters()).containsExactly(spare);

        group.nodes.forEach(node -> node.machine.cutPower());
        spare.start();
        group.awaitHealth();
    }

    /** The first to retire is down all along, so only what the second has stored since its disk's fault names the voters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retiredVotersStartNoRootOfTheirOwn(boolean emptied) {
        Group group = Group.running(1, 3, 2);
        Node staying = group.nodes.get(0);
        Node first = group.nodes.get(1);
        Node second = group.nodes.get(2);
        SimDisk.Backup stayingsOld = staying.machine.disk().backUp();
        SimDisk.Backup secondsOld = second.machine.disk().backUp();
        first.machine.kill();
        group.replace(first, group.nodes.get(3));
        group.replace(second, group.nodes.get(4));
        second.machine.kill();
        if (emptied) {
            second.machine.disk().wipe();
        } else {
            second.machine.disk().restore(secondsOld);
        }
        second.start();
        group.world.run(Duration.ofSeconds(1));

        group.nodes.forEach(node -> node.machine.cutPower());
        staying.machine.disk().restore(stayingsOld);
        List.of(staying, first, second).forEach(Node::start);
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();
        assertThat(staying.consensus().waitingFor()).contains("root voters [4, 5]");

        group.nodes.subList(3, 5).forEach(Node::start);
        group.awaitHealth();
    }

    @Test
    void aRetiredVoterThatIsSeatedAgainCountsInFull() {
        Group group = Group.running(1, 3, 1);
        Node back = group.nodes.get(0);
        group.replace(back, group.nodes.get(3));
        group.world.run(A_WHILE);
        group.replace(group.nodes.get(1), back);

        List<Node> voters = group.voters();
        group.nodes.forEach(node -> node.machine.cutPower());
        group.nodes.get(3).machine.disk().wipe();
        voters.forEach(Node::start);
        group.awaitHealth();
    }

    /** The old leader was frozen, so it still believes that it leads when the wiped voters ask it. */
    @RepeatedTest(10)
    void lostLogsStayKnownAsLostAcrossRestarts(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 3, 0);
        Node frozen = group.leader();
        List<Node> wiped = group.followers();
        frozen.machine.pause();
        group.world.network().intercept(frame -> frame.to() == frozen.machine ? Verdict.DROP : Verdict.DELIVER);
        group.world.run(A_WHILE);
        group.awaitProgress();
        for (Node node : wiped) {
            node.machine.cutPower();
            node.machine.disk().wipe();
        }
        group.world.network().intercept(frame -> Verdict.DELIVER);
        wiped.forEach(Node::start);
        group.world.run(Duration.ofMillis(100));
        frozen.machine.resume();
        group.world.run(A_WHILE);

        wiped.forEach(node -> node.machine.kill());
        wiped.forEach(Node::start);
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();
        assertThat(wiped).allMatch(node -> node.consensus().waitingFor().contains("have lost their logs"));
    }
}
