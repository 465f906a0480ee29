package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.core.consensus.NewLog;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import io.weft.protocol.wire.Failure;
import io.weft.testing.consensus.Group.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three seeds with {@code faults=2}. */
class TooFewVotersTest {
    private static final String REASON = "faults=2 takes 5 root voters, but seeds names 3";
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    @Test
    void initIsRefused() {
        Group group = new Group(1, 3, 0);
        group.setFaults(2);

        assertThatThrownBy(group.nodes.get(0)::init).hasMessageContaining(REASON);
        assertThat(group.nodes.get(0).machine.disk().paths()).isEmpty();
    }

    @Test
    void initOfRunningNodesIsRefused() {
        Group group = new Group(1, 3, 0);
        group.setFaults(2);
        group.nodes.forEach(Node::start);
        List<Failure> refusals = new ArrayList<>();
        NewLog.declare(
                group.world.machine("operator:0").newLoop(),
                group.nodes.stream().map(node -> node.machine.address()).toList(),
                A_WHILE.toNanos(),
                () -> {},
                refusals::add);
        group.world.run(A_WHILE);

        assertThat(refusals)
                .singleElement()
                .extracting(Failure::message)
                .asString()
                .contains(REASON);
        assertThat(group.committed()).isZero();
    }

    @Test
    void aClusterDoesNotFormIfFaultsWasRaisedAfterInit() {
        Group group = new Group(1, 3, 0);
        group.nodes.forEach(Node::init);
        group.setFaults(2);
        group.nodes.forEach(Node::start);
        group.world.run(A_WHILE);

        assertThat(group.nodes).allMatch(node -> node.consensus().waitingFor().contains(REASON));
    }

    @Test
    void aClusterThatExistsStillOpens() {
        Group group = Group.running(1, 3, 0);
        group.nodes.forEach(node -> node.machine.kill());
        group.setFaults(2);
        group.nodes.forEach(Node::init);
        group.nodes.forEach(Node::start);

        group.awaitHealth();
    }

    @Test
    void statusSaysWhatTheVotersSurvive() {
        assertThat(Survival.of(reportWithVoters(1), UnfitBrokers.NONE).voters()).isZero();
        assertThat(Survival.of(reportWithVoters(3), UnfitBrokers.NONE).voters()).isEqualTo(1);
        assertThat(Survival.of(reportWithVoters(5), UnfitBrokers.NONE).voters()).isEqualTo(2);
        assertThat(Survival.of(reportWithVoters(7), UnfitBrokers.NONE).voters()).isEqualTo(2);
    }

    private static Status.Report reportWithVoters(int voters) {
        List<Status.Node> nodes = IntStream.rangeClosed(1, 7)
                .mapToObj(id -> new Status.Node(id, true, "", List.of(), "", "", id, id <= voters, false, 0))
                .toList();
        return new Status.Report(
                "test", 1, 2, 1, 0, 0, true, "", nodes, List.of(), 1, 0, List.of(), List.of(), null, List.of(), 0,
                false, 0, List.of(), false, List.of(), null, null, null);
    }
}
