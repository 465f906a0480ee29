package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Elections, handing over and catching up. Times are the simulator's, so they do not depend on the machine. */
class LeadershipTest {
    @RepeatedTest(20)
    void aSilentLeaderIsReplacedWithin400Ms(RepetitionInfo info) {
        failOver(info.getCurrentRepetition(), SimMachine::pause, Duration.ofMillis(400));
    }

    @RepeatedTest(20)
    void aKilledLeaderIsReplacedWithoutWaitingForTheTimeout(RepetitionInfo info) {
        failOver(info.getCurrentRepetition(), SimMachine::kill, Duration.ofMillis(200));
    }

    private static void failOver(long seed, Consumer<SimMachine> fault, Duration limit) {
        Group group = Group.running(seed, 5, 0);
        group.world.run(Duration.ofMillis(500 + group.world.random().nextInt(100)));
        Node old = group.leader();
        fault.accept(old.machine);
        long before = group.acknowledged();
        group.world.runUntil("an entry commits again", limit, () -> group.acknowledged() > before);
        old.machine.resume();
        group.awaitProgress();
        assertThat(group.leader()).isNotSameAs(old);
    }

    @RepeatedTest(10)
    void handingOverNeedsNoTimeout(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0);
        group.world.run(Duration.ofMillis(500));
        Node old = group.leader();
        List<Boolean> outcome = new ArrayList<>();
        old.tell(consensus -> consensus.handOver(outcome::add));
        group.world.runUntil("it has handed over", Duration.ofMillis(100), () -> !outcome.isEmpty());
        assertThat(outcome).containsExactly(true);
        assertThat(group.leader()).isNotSameAs(old);
        group.awaitHealth();
    }

    /** At worst an acknowledgement is awaited, and the last entries follow. That crosses the link three times. */
    @RepeatedTest(10)
    void aSuccessorThatLacksEntriesNeedsNoSecondRequest(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 3, 0);
        Node old = group.leader();
        Duration delay = Duration.ofMillis(30);
        group.world.network().slow(old.machine, delay);
        group.world.run(Duration.ofMillis(500 + group.world.random().nextInt(100)));
        assertThat(group.leader()).isSameAs(old);

        old.tell(consensus -> consensus.handOver(done -> {}));

        group.world.runUntil(
                "another leads",
                delay.multipliedBy(3).plusMillis(20),
                () -> group.leaders().stream().anyMatch(node -> node != old));
        group.awaitHealth();
    }

    @RepeatedTest(5)
    void twoFollowersOfABusyLogSyncSeldomAndStepInForSlowOnes(RepetitionInfo info) {
        Group group = Group.running(info.getCurrentRepetition(), 5, 0, 2048);
        group.nodes.forEach(node -> node.machine.disk().setSyncTime(Duration.ofMillis(4)));
        group.world.run(Duration.ofSeconds(1));
        List<Node> followers = group.followers();
        long before = followers.stream().mapToLong(Node::syncs).sum();
        long leadersBefore = group.leader().syncs();
        group.world.run(Duration.ofSeconds(2));
        long leaders = group.leader().syncs() - leadersBefore;
        assertThat(followers.stream().mapToLong(Node::syncs).sum() - before).isLessThan(leaders * 7 / 2);

        for (int first = 0; first < 3; first++) {
            List<Node> stopped = followers.subList(first, first + 2);
            stopped.forEach(node -> node.machine.pause());
            long wanted = group.committed() + 8;
            group.world.runUntil("entries commit", Duration.ofMillis(100), () -> group.committed() >= wanted);
            stopped.forEach(node -> node.machine.resume());
            group.world.run(Duration.ofMillis(500));
        }
    }

    @Test
    void aLeaderThatWasLateOnceIsAllowedTheWholeTimeout() {
        Group group = Group.running(1, 5, 0);
        SimMachine leader = group.leader().machine;
        assertLeaderStays(group, () -> {
            for (int pauseMs : new int[] {80, 115, 165, 200}) {
                leader.pause();
                group.world.run(Duration.ofMillis(pauseMs));
                leader.resume();
                group.world.run(Duration.ofSeconds(1));
            }
        });
    }

    @Test
    void slowDisksCauseNoElection() {
        Group group = Group.running(1, 5, 0);
        group.nodes.forEach(node -> node.machine.disk().setSyncTime(Duration.ofMillis(600)));
        assertLeaderStays(group, () -> group.world.run(Duration.ofSeconds(20)));
    }

    @Test
    void anElectionEndsEvenIfSyncsTakeLongerThanTheTimeout() {
        Group group = Group.running(1, 5, 0);
        group.nodes.forEach(node -> node.machine.disk().setSyncTime(Duration.ofMillis(400)));
        group.leader().machine.kill();
        group.awaitProgress();
    }

    @Test
    void aFollowerThatWasCutOffOrPausedDoesNotDisturbTheLeader() {
        Group group = Group.running(1, 5, 0);
        List<Node> followers = group.followers();
        assertLeaderStays(group, () -> {
            group.partition(followers.subList(0, 1));
            followers.get(1).machine.pause();
            group.world.run(Duration.ofSeconds(5));
            group.world.network().heal();
            followers.get(1).machine.resume();
            group.awaitHealth();
        });
    }

    private static void assertLeaderStays(Group group, Runnable trouble) {
        Node leader = group.leader();
        List<Boolean> leading = new ArrayList<>(List.of(true));
        leader.tell(consensus -> consensus.onChange(() -> leading.add(consensus.isLeader())));
        trouble.run();
        group.awaitProgress();
        assertThat(leading).containsOnly(true);
    }

    @Test
    void aLeaderThatHearsNobodyIsReplaced() {
        Group group = Group.running(1, 3, 0);
        Node deaf = group.leader();
        group.followers().forEach(node -> group.world.network().cut(node.machine, deaf.machine));
        group.world.run(Duration.ofSeconds(2));
        group.awaitProgress();
        assertThat(group.leader()).isNotSameAs(deaf);
    }

    @Test
    void nothingCommitsBeforeAMajorityHasSynced() {
        Group group = Group.running(1, 3, 0);
        group.leader().machine.disk().setSyncTime(Duration.ofSeconds(20));
        group.followers().get(0).machine.disk().setSyncTime(Duration.ofSeconds(20));
        group.world.run(Duration.ofMillis(100));
        long before = group.acknowledged();
        group.world.run(Duration.ofSeconds(5));
        assertThat(group.acknowledged()).isEqualTo(before);
    }

    @Test
    void aFollowerCatchesUpFromAnImageOfManyPages() {
        Group group = Group.running(1, 3, 0);
        group.setEntryBytes(100_000);
        group.padSnapshots(3 << 20);
        Node behind = group.followers().get(0);
        behind.machine.pause();
        group.world.run(Duration.ofSeconds(2));
        behind.machine.resume();
        group.awaitHealth();
        group.nodes.forEach(node -> node.machine.cutPower());
        group.nodes.forEach(Node::start);
        group.awaitHealth();
    }

    @Test
    void largeEntriesBringSnapshotsForward() {
        Group group = Group.running(1, 3, 0);
        group.setEntryBytes(100_000);
        group.world.run(Duration.ofSeconds(2));
        // Two files of 64 such entries would take 12.8 MB, besides the 4 MiB of headroom in each.
        assertThat(group.leader().machine.disk().usedBytes() - (8 << 20)).isLessThan(4_000_000);
    }

    @Test
    void snapshotsKeepTheFolderFromGrowing() {
        Group group = Group.running(1, 3, 0);
        group.world.run(Duration.ofSeconds(2));
        long early = group.nodes.get(0).machine.disk().usedBytes();
        group.world.run(Duration.ofSeconds(30));
        assertThat(group.nodes.get(0).machine.disk().usedBytes()).isEqualTo(early);
    }
}
