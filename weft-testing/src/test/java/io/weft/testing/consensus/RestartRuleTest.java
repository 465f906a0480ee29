package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.consensus.Consensus;
import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Voters that come back with less than they had. {@link Group} fails a test as soon as a committed entry is replaced. */
class RestartRuleTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    @Test
    void emptyFoldersNeverStartALog() {
        Group group = new Group(1, 3, 0);
        group.nodes.forEach(Node::start);
        group.world.run(A_WHILE);
        group.nodes.forEach(node -> node.tell(Consensus::recover));
        group.world.run(A_WHILE);

        assertThat(group.committed()).isZero();
        for (Node node : group.nodes) {
            assertThat(node.consensus().waitingFor()).contains("[1, 2, 3] have none", "weft init");
            assertThat(node.machine.disk().paths()).isEmpty();
        }
    }

    @Test
    void aSlowFirstStartAdvisesNoRecovery() {
        Group group = new Group(1, 3, 0);
        group.nodes.forEach(Node::init);
        group.nodes.subList(0, 2).forEach(Node::start);
        group.world.run(A_WHILE);

        assertThat(group.nodes.get(0).consensus().waitingFor()).contains("[3]").doesNotContain("recover");
    }

    @Test
    void initLeavesAnExistingLogAlone() {
        Group group = Group.running(1, 3, 0);
        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.forEach(Node::init);
        group.nodes.forEach(Node::start);
        group.awaitHealth();
    }

    /** As when pods that run `weft init` at every start lose their volumes. */
    @RepeatedTest(10)
    void initOnLostDisksDoesNotHideTheirLoss(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 3, 0);
        Node survivor = group.followers().get(0);
        List<Node> wiped = group.nodes.stream().filter(node -> node != survivor).toList();
        group.partition(List.of(survivor));
        group.awaitProgress();
        for (Node node : wiped) {
            node.machine.kill();
            node.machine.disk().wipe();
            node.init();
        }
        if (info.getCurrentRepetition() % 2 == 0) {
            survivor.machine.kill();
            survivor.start();
        }
        group.world.network().heal();
        wiped.forEach(Node::start);
        group.world.run(A_WHILE);

        assertThat(group.leaders()).isEmpty();
        assertThat(wiped).allMatch(node -> node.consensus().waitingFor().contains("have lost their logs"));
    }

    @RepeatedTest(10)
    void aSingleVoterKeepsItsLogThroughPowerCuts(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 1, 0);
        for (int i = 0; i < 10; i++) {
            Node only = group.nodes.get(0);
            only.machine.disk().cutPowerAfter(group.world.random().nextInt(200));
            group.world.runUntil("the power is cut", Group.PATIENCE, () -> !only.isRunning());
            only.start();
            group.awaitHealth();
        }
    }

    @RepeatedTest(20)
    void aVoterWithAnEmptyDiskDoesNotVote(RepetitionInfo info) {
        forgetWhileTheLeaderIsCutOff(threeOrFive(info), disk -> disk::wipe);
    }

    @RepeatedTest(20)
    void aVoterWithAnOldDiskDoesNotVote(RepetitionInfo info) {
        forgetWhileTheLeaderIsCutOff(threeOrFive(info), disk -> {
            SimDisk.Backup old = disk.backUp();
            return () -> disk.restore(old);
        });
    }

    private static Group threeOrFive(RepetitionInfo info) {
        return Group.running(info.getCurrentRepetition(), info.getCurrentRepetition() <= 10 ? 3 : 5, 0);
    }

    /** Entries commit on the leader and f followers, which forget them and can then reach only the other voters. */
    private static void forgetWhileTheLeaderIsCutOff(Group group, Function<SimDisk, Runnable> prepare) {
        Node leader = group.leader();
        List<Node> forgetful = group.followers().subList(0, group.nodes.size() / 2);
        List<Runnable> forget = forgetful.stream()
                .map(node -> prepare.apply(node.machine.disk()))
                .toList();
        group.partition(Stream.concat(Stream.of(leader), forgetful.stream()).toList());
        group.awaitProgress();
        forgetful.forEach(node -> node.machine.cutPower());
        forget.forEach(Runnable::run);
        List<List<String>> files =
                forgetful.stream().map(node -> node.machine.disk().paths()).toList();
        group.world.network().heal();
        group.partition(List.of(leader));
        forgetful.forEach(Node::start);
        group.world.run(A_WHILE);

        assertThat(group.leaders()).isEmpty();
        assertThat(forgetful)
                .allMatch(node -> node.consensus().waitingFor().contains("root voters [" + leader.id + "]"));
        assertThat(forgetful).map(node -> node.machine.disk().paths()).isEqualTo(files);
        group.world.network().heal();
        group.awaitHealth();
    }

    @RepeatedTest(20)
    void powerCutsEverywhereNeedNoOperator(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0);
        for (int cut = 0; cut < 6; cut++) {
            group.nodes.forEach(node ->
                    node.machine.disk().cutPowerAfter(group.world.random().nextInt(10)));
            group.world.run(Duration.ofMillis(30));
            group.nodes.forEach(node -> node.machine.cutPower());
            group.nodes.forEach(Node::start);
            if (cut % 2 == 1) {
                group.awaitHealth();
            }
        }
        assertThat(group.nodes).allMatch(node -> damagedLogs(node) == 0, "a torn write is not damage");
    }

    @RepeatedTest(20)
    void damageOnAMinorityIsDetectedAndRepaired(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0);
        group.world.run(Duration.ofSeconds(1));
        group.nodes.forEach(node -> node.machine.kill());
        List<Node> damaged = group.nodes.subList(0, 2);
        for (Node node : damaged) {
            String log = node.machine.disk().paths().stream()
                    .filter(path -> path.contains("log-"))
                    .reduce((older, newer) -> newer)
                    .orElseThrow();
            node.machine.disk().flipBit(log, group.world.random().nextInt(400));
        }
        group.nodes.forEach(Node::start);
        group.awaitHealth();
        assertThat(damaged).allMatch(node -> damagedLogs(node) == 1);

        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.subList(2, 4).forEach(node -> node.machine.disk().wipe());
        group.nodes.forEach(Node::start);
        group.awaitHealth();
        assertThat(damaged).allMatch(node -> damagedLogs(node) == 0);
    }

    private static double damagedLogs(Node node) {
        return Objects.requireNonNull(node.machine.host())
                .metrics()
                .counter("weft.root.damaged.logs")
                .count();
    }

    @RepeatedTest(10)
    void aColdStartWaitsForAllVotersUntilOneIsToldToRecover(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0);
        group.nodes.forEach(node -> node.machine.cutPower());
        group.nodes.subList(0, 3).forEach(Node::start);
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();
        assertThat(group.nodes.get(0).consensus().waitingFor()).contains("[4, 5]", "weft admin recover");

        group.nodes.get(0).tell(Consensus::recover);
        group.awaitProgress();
        group.nodes.subList(3, 5).forEach(Node::start);
        group.awaitHealth();
    }

    @Test
    void theOperatorsWordDoesNotOutliveItsOutage() {
        Group group = Group.running(1, 5, 0);
        group.nodes.forEach(node -> node.machine.kill());
        group.nodes.subList(0, 2).forEach(Node::start);
        group.world.run(A_WHILE);
        group.nodes.get(0).tell(Consensus::recover);
        group.world.run(Duration.ofSeconds(30));
        group.nodes.get(2).start();
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();
    }

    @Test
    void theLogStopsWhenAMajorityHasLostItsDisks() {
        Group group = Group.running(1, 3, 0);
        for (Node node : group.followers()) {
            node.machine.kill();
            node.machine.disk().wipe();
            node.start();
        }
        group.world.run(A_WHILE);
        assertThat(group.leaders()).isEmpty();
        Node empty = group.nodes.stream()
                .filter(node -> node.consensus().waitingFor().contains("have lost their logs"))
                .findAny()
                .orElseThrow();

        empty.tell(Consensus::recover);
        group.awaitHealth();
    }

    @RepeatedTest(10)
    void aVoterThatARecoveryLeftOutGivesUpItsLog(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 3, 0);
        Node leader = group.leader();
        Node wiped = group.followers().get(0);
        Node behind = group.followers().get(1);
        behind.machine.kill();
        group.world.run(Duration.ofSeconds(2));
        leader.machine.kill();
        wiped.machine.kill();
        wiped.machine.disk().wipe();
        wiped.start();
        behind.start();
        group.world.run(A_WHILE);

        group.allowLoss();
        behind.tell(Consensus::recover);
        group.awaitProgress();
        leader.start();
        group.awaitHealth();
    }

    @RepeatedTest(10)
    void aRollingRestartNeedsNoColdStart(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0);
        // A cold start would wait for this one.
        group.nodes.get(4).machine.kill();
        for (Node node : group.nodes.subList(0, 4)) {
            node.machine.kill();
            node.start();
            group.world.runUntil("it votes again", Group.PATIENCE, node::votes);
            group.awaitProgress();
        }
        group.nodes.get(4).start();
        group.awaitHealth();
    }

    @RepeatedTest(10)
    void sparesTakeTheSeatsOfADeadVoterAndOfTheLeader(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 3, 2);
        Node dead = group.followers().get(0);
        dead.machine.cutPower();
        group.replace(dead, group.nodes.get(3));
        Node leader = group.leader();
        group.replace(leader, group.nodes.get(4));
        assertThat(group.voters()).hasSize(3).contains(group.nodes.get(3), group.nodes.get(4));

        // The new voters start cold without the old ones, and one of them without its disk.
        List<Node> voters = group.voters();
        group.nodes.forEach(node -> node.machine.cutPower());
        group.nodes.get(4).machine.disk().wipe();
        voters.forEach(Node::start);
        group.awaitHealth();
        dead.start();
        leader.start();
        group.world.run(A_WHILE);
        assertThat(group.voters()).isEqualTo(voters);
        assertThat(dead.consensus().waitingFor()).isEmpty();
    }

    @Test
    void aSecondProcessWithAVotersIdTakesItsSeatOnlyOnceItIsGone() {
        Group group = Group.running(1, 3, 0);
        Node real = group.followers().get(0);
        Node twin = group.new Node(real.id, "elsewhere:7400");
        twin.start();
        group.world.run(A_WHILE);
        assertThat(real.votes()).isTrue();
        assertThat(twin.consensus().waitingFor()).contains("Check node.id");

        real.machine.cutPower();
        group.nodes.set(real.id - 1, twin);
        group.awaitHealth();
    }

    @Test
    void seedsNeedNotBeTheFirstVoters() {
        Group group = Group.running(1, 3, 1);
        Node spare = group.nodes.get(3);
        group.replace(group.nodes.get(0), spare);
        group.setSeeds(group.nodes.subList(1, 4));
        group.nodes.forEach(node -> node.machine.kill());
        spare.machine.disk().wipe();
        group.nodes.subList(1, 4).forEach(Node::start);
        group.awaitHealth();
    }

    @Test
    void votersStartColdAtNewAddresses() {
        Group group = Group.running(1, 3, 0);
        for (Node old : List.copyOf(group.nodes)) {
            old.machine.cutPower();
            Node moved = group.new Node(old.id, "moved" + old.id + ":7400");
            moved.machine.disk().restore(old.machine.disk().backUp());
            group.nodes.set(old.id - 1, moved);
        }
        group.setSeeds(group.nodes);
        group.nodes.forEach(Node::start);
        group.awaitHealth();
        assertThat(group.leader().consensus().voters())
                .allMatch(voter -> voter.address().startsWith("moved"));
    }
}
