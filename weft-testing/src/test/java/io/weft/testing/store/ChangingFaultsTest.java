package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.StandbyAdmin;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a cluster has, promises and survives while and after its f changes. */
class ChangingFaultsTest {
    @ParameterizedTest
    @CsvSource({"1,2", "2,1", "0,1", "1,3", "2,4", "3,1", "3,4"})
    void afterwardsItHasTheCopiesAndTheVotersAndSurvivesTheLossOfThatMany(int from, int to) {
        SimCluster cluster = nodes(from, 2 * Math.max(from, to) + 1);
        FilledCluster filled = new FilledCluster(to > 2 * from ? AnyRaise.allowedIn(cluster) : cluster).publish(200);

        change(filled, to);
        awaitChange(filled, to);
        assertThat(voters(filled)).hasSize(2 * to + 1);
        filled.publish(40).run(15);
        assertThat(filled.holders().values()).isNotEmpty().allMatch(holders -> holders.size() == to + 1);

        voters(filled).subList(0, to).forEach(filled::destroy);
        filled.cluster.awaitStatus("it goes on", Status.Report::ready);
        filled.publish(20).readAll();
    }

    /** So many old disks could be all the voters of an earlier time. */
    @ParameterizedTest
    @CsvSource({"0,0,1", "1,1,3", "1,2,3", "1,0,1", "3,1,3"})
    void aRaiseBeyondTwiceTheLowestFIsRefused(int first, int second, int refused) {
        FilledCluster filled = new FilledCluster(nodes(first, 7)).publish(20);
        change(filled, second);
        awaitChange(filled, second);
        restartAll(filled);
        filled.cluster.awaitHealthy();

        assertThatThrownBy(() -> change(filled, refused))
                .hasMessageContaining("has had f = " + Math.min(first, second))
                .hasMessageContaining("standby");
        assertThat(filled.cluster.status().wantedFaults()).isEqualTo(second);
    }

    @Test
    void aLoneNodeGrowsByAStandby() {
        FilledCluster filled = new FilledCluster(nodes(0, 1)).publish(100);
        SimCluster grown = filled.cluster.standby("w", 1).start();
        grown.awaitHealthy();
        StandbyAdmin admin = grown.client("operator").admin().standby();

        grown.await(admin.switchOver(ofSeconds(30), waiting -> {}));
        filled.destroy(1);
        grown.await(admin.detach());
        grown.machine(1).cutPower();

        assertThat(grown.awaitStatus("it goes on", Status.Report::ready).faults())
                .isOne();
        Reader reader = grown.await(grown.client("reader").reader().from(0).openAsync());
        List<Message> read = new ArrayList<>();
        grown.world().runUntil("all is read", ofSeconds(30), () -> {
            read.addAll(reader.poll(Duration.ZERO));
            return read.size() >= 100;
        });
        assertThat(read).hasSize(100);
    }

    /** Its disk and its seeds know of no other node. With a fourth node, a spare has had its seat for a while. */
    @ParameterizedTest
    @CsvSource({"3,0", "3,10300", "4,10100", "4,10400", "4,10700"})
    void theOldLoneVoterOnADiskFromBeforeARaiseFollowsTheOthers(int count, int downMs) {
        FilledCluster filled = raisedWithAnOldFirstDisk(count);
        filled.cluster.world().run(ofMillis(downMs));
        filled.cluster.start(1);

        for (int step = 0; step < 500; step++) {
            filled.cluster.world().run(ofMillis(10));
            assertThat(filled.cluster.metric("weft.root.leader")).isLessThanOrEqualTo(1);
        }
        filled.cluster.awaitHealthy();
        filled.publish(20).readAll();
    }

    /** The others stop too, since they hear of a root that lacks what they have seen. */
    @Test
    void ifNoCallReachesItInTimeItsRootStopsOnceTheyMeet() {
        FilledCluster filled = raisedWithAnOldFirstDisk(3);
        SimMachine old = filled.cluster.machine(1);
        SimNetwork network = filled.cluster.world().network();
        network.partition(List.of(old), filled.cluster.machines().subList(1, 3));
        filled.cluster.machines().forEach(SimMachine::expectHalt);
        filled.cluster.start(1);
        filled.run(5);
        network.heal();
        filled.run(3);

        assertThat(filled.takesAPublish()).isFalse();
        old.kill();
        old.disk().wipe();
        filled.cluster.ids().stream()
                .filter(node -> !filled.cluster.machine(node).isRunning())
                .forEach(filled.cluster::start);
        filled.cluster.awaitHealthy();
        filled.publish(20).readAll();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/old-lone-voter-starts-own-root.md", withExceptions = AssertionError.class)
    void itDoesNotLeadEvenIfNoCallReachesIt() {
        FilledCluster filled = raisedWithAnOldFirstDisk(3);
        List<SimMachine> nodes = filled.cluster.machines();
        filled.cluster.world().network().partition(nodes.subList(0, 1), nodes.subList(1, 3));
        filled.cluster.start(1);
        filled.run(5);

        assertThat(filled.cluster.metric("weft.root.leader")).isEqualTo(1);
    }

    private static FilledCluster raisedWithAnOldFirstDisk(int count) {
        SimCluster cluster = AnyRaise.allowedIn(nodes(0, 1)).set("voter.replace.after", "2s");
        FilledCluster filled = new FilledCluster(cluster).publish(20);
        SimDisk.Backup image = filled.disk(1).backUp();
        while (filled.cluster.ids().size() < count) {
            filled.cluster.start(filled.cluster.addNode("broker,sequencer,root"));
        }
        filled.cluster.awaitHealthy();
        filled.run(3);
        change(filled, 1);
        awaitChange(filled, 1);
        filled.publish(20).cluster.machine(1).cutPower();
        filled.disk(1).restore(image);
        return filled;
    }

    @Test
    void aLoneVoterIsLeftAtZero() {
        FilledCluster filled = new FilledCluster(nodes(1, 3)).publish(100);

        change(filled, 0);
        awaitChange(filled, 0);
        restartAll(filled);

        assertThat(voters(filled)).hasSize(1);
        filled.publish(20).readAll();
    }

    @Test
    void thePromiseRisesOnlyWhenEverySegmentHasItsCopiesAndNothingIsCalledShortMeanwhile() {
        SimCluster cluster = nodes(1, 5).set("segment.bytes", "64KiB").set("repair.rate", "32KiB");
        FilledCluster filled = new FilledCluster(cluster).publish(400).settle();

        change(filled, 2);
        filled.run(5);
        Status.Report during = cluster.status();
        assertThat(voters(filled)).hasSize(5);
        assertThat(during.faults()).isOne();
        assertThat(Objects.requireNonNull(during.faultsChange()).waitingFor()).endsWith("segments to get 3 copies");
        assertThat(during.underReplicatedSegments()).isZero();
        assertThat(during.startWaits()).isEmpty();

        restartAll(filled);
        awaitChange(filled, 2);
        filled.destroy(1);
        filled.destroy(2);
        filled.readAll();
    }

    @Test
    void thePromiseDoesNotRiseWhileAVoterIsAwayAndTheChangeCanBeTakenBack() {
        FilledCluster filled = new FilledCluster(nodes(1, 6).set("voter.replace.after", "1h")).publish(100);
        filled.cluster.stop(3);

        change(filled, 2);
        filled.run(20);
        assertThat(filled.cluster.status().faults()).isOne();
        assertThat(Objects.requireNonNull(filled.cluster.status().faultsChange())
                        .waitingFor())
                .contains("Start the voters [3]");

        change(filled, 1);
        awaitChange(filled, 1);
        filled.run(15);
        filled.publish(20).readAll();
        assertThat(voters(filled)).hasSize(3);
    }

    @Test
    void aSpareThatCannotStoreTheLogIsPassedOver() {
        SimCluster cluster = nodes(1, 6).set(4, "roles", "root");
        FilledCluster filled = new FilledCluster(cluster).publish(20).settle();
        filled.disk(4).stall(ofSeconds(600));

        change(filled, 2);
        awaitChange(filled, 2);

        assertThat(voters(filled)).containsExactly(1, 2, 3, 5, 6);
    }

    @Test
    void loweringDropsTheVotersThatAreDown() {
        FilledCluster filled = new FilledCluster(nodes(2, 5)).publish(100);
        filled.cluster.awaitHealthy();
        filled.destroy(1);
        filled.destroy(2);

        change(filled, 1);
        awaitChange(filled, 1);
        filled.cluster.awaitStatus("all is repaired", report -> report.underReplicatedSegments() == 0);

        assertThat(voters(filled)).containsExactly(3, 4, 5);
        filled.destroy(3);
        filled.publish(20).readAll();
    }

    /** With ten brokers the small rack counts for f = 2, and no longer for f = 1. */
    @ParameterizedTest
    @CsvSource({"5,false", "5,true", "10,false"})
    void loweringKeepsTheCopyInTheSecondRack(int count, boolean isAway) {
        SimCluster cluster = nodes(2, 5).set("rack", "large");
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        IntStream.range(0, count).forEach(broker -> cluster.addNode("broker"));
        List<Integer> small = List.of(6, 7);
        small.forEach(node -> cluster.set(node, "rack", "small"));
        FilledCluster filled = new FilledCluster(cluster.set("repair.delay", "1h"))
                .publish(300)
                .settle();
        Set<String> stored = filled.holders().keySet();
        if (isAway) {
            small.forEach(cluster::stop);
        }

        change(filled, 1);
        awaitChange(filled, 1);
        if (isAway) {
            small.forEach(cluster::start);
        }
        filled.run(20);

        Map<String, List<Integer>> left = filled.holders();
        left.keySet().retainAll(stored);
        assertThat(left.values()).isNotEmpty().allMatch(holders -> holders.size() == 2);
        assertThat(left.values()).allMatch(holders -> holders.stream().anyMatch(small::contains));
        // With ten, what is written since may lie in the large rack alone. The index of the older messages can be among
        // that.
        Set<String> inSmall =
                small.stream().flatMap(node -> segmentsOn(filled, node)).collect(Collectors.toSet());
        IntStream.rangeClosed(8, 5 + count)
                .filter(node -> count == 5 || segmentsOn(filled, node).allMatch(inSmall::contains))
                .forEach(filled::destroy);
        assertThat(left.values())
                .anyMatch(holders -> holders.stream()
                        .allMatch(node ->
                                small.contains(node) || !cluster.machine(node).isRunning()));
        filled.readAll();
    }

    private static Stream<String> segmentsOn(FilledCluster filled, int node) {
        return Stream.of(".segment", ".part")
                .flatMap(suffix -> filled.files(node, suffix).stream())
                .map(path -> path.replaceFirst("\\..*", ""));
    }

    @Test
    void aNodeJoinsWhateverItsFileSaysOnceFHasBeenChanged() {
        FilledCluster filled = new FilledCluster(nodes(1, 5)).publish(20);
        change(filled, 2);
        awaitChange(filled, 2);

        filled.cluster.set(5, "faults", "2").set(4, "faults", "0");
        restartAll(filled);
        filled.publish(200).run(15);

        assertThat(filled.holders().values()).allMatch(holders -> holders.size() == 3);
    }

    @ParameterizedTest
    @CsvSource({"1,2", "2,1"})
    void aBackupFromTheMiddleOfAChangeEndsItAfterTheRestore(int from, int to) {
        SimCluster cluster = nodes(from, 5).set("segment.bytes", "64KiB").set("repair.rate", "64KiB");
        FilledCluster filled = new FilledCluster(cluster).publish(200).settle();
        Site site = new Site(cluster);
        change(filled, to);
        site.backUp("during");

        site.wipeAll();
        cluster.ids().forEach(node -> site.restore("during", node));
        site.restartAll();

        awaitChange(filled, to);
        assertThat(voters(filled)).hasSize(2 * to + 1);
        voters(filled).subList(0, to).forEach(filled::destroy);
        cluster.awaitStatus("it goes on", Status.Report::ready);
        filled.readAll();
    }

    @Test
    void tooFewNodesAreRefused() {
        SimCluster cluster =
                nodes(1, 5).set(5, "roles", "broker").set(4, "machine", "m").set(3, "machine", "m");
        FilledCluster filled = new FilledCluster(cluster).settle();

        assertRefused(
                filled,
                2,
                "5 nodes with the role root, where there are 3, and 5 nodes with the role broker, where there are 4");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 5, Integer.MAX_VALUE})
    void anFOutOfRangeIsRefused(int faults) {
        assertRefused(new FilledCluster(nodes(1, 3)).publish(20), faults, "from 0 to 4");
    }

    @Test
    void whatRacksMinCannotBearIsRefused() {
        SimCluster cluster = nodes(1, 5)
                .set("racks.min", "2")
                .set("rack", "a")
                .set(4, "rack", "b")
                .set(5, "rack", "b");
        FilledCluster filled = new FilledCluster(cluster).settle();

        assertRefused(filled, 0, "racks.min=1");
        assertRefused(filled, 2, "3 brokers outside each rack");
    }

    @Test
    void copiesThatRetentionWouldTrimForAreRefusedUntilItIsRaised() {
        FilledCluster filled = new FilledCluster(nodes(1, 5).set("retention.bytes", "2MiB"))
                .publish(1500)
                .settle();
        long start = filled.cluster.status().start();
        assertRefused(filled, 2, "retention.bytes leaves room for");

        filled.cluster.await(filled.weft.admin().changeSettings(Map.of("retention.bytes", "3MiB")));
        change(filled, 2);
        awaitChange(filled, 2);
        filled.run(15);

        assertThat(filled.cluster.status().start()).isEqualTo(start);
    }

    @Test
    void copiesThatTheDisksCannotHoldAreRefused() {
        SimCluster cluster = nodes(1, 5).set("disk.reserved.bytes", "4MiB");
        FilledCluster filled = new FilledCluster(cluster).publish(1500).settle();
        cluster.ids()
                .forEach(node -> filled.disk(node).setCapacity(filled.disk(node).usedBytes() + (3500 << 10)));
        filled.run(5);

        assertRefused(filled, 2, "the brokers' disks have room for");
    }

    private static void assertRefused(FilledCluster filled, int faults, String reason) {
        assertThatThrownBy(() -> change(filled, faults)).hasMessageContaining(reason);
        assertThat(filled.cluster.status().wantedFaults()).isOne();
    }

    private static SimCluster nodes(int faults, int count) {
        SimCluster cluster = new SimCluster(1, faults);
        while (cluster.ids().size() < count) {
            cluster.addNode("broker,sequencer,root");
        }
        return cluster;
    }

    private static void change(FilledCluster filled, int faults) {
        filled.cluster.await(filled.weft.admin().changeFaults(faults));
    }

    private static void awaitChange(FilledCluster filled, int faults) {
        Status.Report report =
                filled.cluster.awaitStatus("f has changed", now -> now.rootLeader() != 0 && now.faultsChange() == null);
        assertThat(report.faults()).isEqualTo(faults);
    }

    private static void restartAll(FilledCluster filled) {
        filled.cluster.machines().forEach(machine -> machine.cutPower());
        filled.cluster.ids().forEach(filled.cluster::start);
        filled.cluster.world().run(ofMillis(100));
        filled.cluster.awaitStatus("it is back", Status.Report::ready);
    }

    private static List<Integer> voters(FilledCluster filled) {
        return filled.cluster.status().nodes().stream()
                .filter(Status.Node::voter)
                .map(Status.Node::id)
                .toList();
    }
}
