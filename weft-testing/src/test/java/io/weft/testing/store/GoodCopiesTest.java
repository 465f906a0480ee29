package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copies count, and that repair, status and drains all ask for them on enough machines. */
class GoodCopiesTest {
    @Test
    void repairAroundTwoNodesLeavesCopiesOnThreeMachines() {
        SimCluster cluster = new SimCluster(1, 2);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        List<String> machines = List.of("a", "b", "c", "a");
        machines.forEach(machine -> cluster.set(cluster.addNode("broker"), "machine", machine));
        FilledCluster filled = new FilledCluster(cluster).publish(200).settle();

        List.of(6, 7).forEach(cluster::stop);
        filled.run(10);
        List.of(6, 7).forEach(cluster::start);
        filled.settle();

        assertThat(filled.holders().values())
                .allSatisfy(nodes ->
                        assertThat(nodes).map(node -> machines.get(node - 6)).containsExactlyInAnyOrder("a", "b", "c"));
        List.of(6, 8, 9).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void aNodeThatIsAloneInItsRackGetsItsCopiesBack() {
        SimCluster cluster = FilledCluster.withBrokers(3);
        List.of(4, 5, 6).forEach(node -> cluster.set(node, "rack", node == 6 ? "far" : "near"));
        FilledCluster filled = new FilledCluster(cluster).publish(200).settle();
        List<String> far = filled.files(6, ".segment");

        cluster.stop(6);
        filled.run(10);
        cluster.start(6);

        assertThat(filled.settle().files(6, ".segment")).isNotEmpty().containsAll(batchesOf(filled, far));
    }

    @Test
    void whatWasWrittenOrRepairedWhileARackWasAwayIsSpreadOnceItIsBack() {
        SimCluster cluster = FilledCluster.withBrokers(4);
        List.of(4, 5, 6, 7).forEach(node -> cluster.set(node, "rack", node < 6 ? "near" : "far"));
        FilledCluster filled = new FilledCluster(cluster).publish(100).settle();

        List.of(6, 7).forEach(cluster::stop);
        filled.publish(100).run(15);
        filled.destroy(7);
        List.of(6, 7).forEach(cluster::start);
        filled.settle();

        assertThat(filled.holders().values())
                .allSatisfy(nodes -> assertThat(nodes).hasSize(2));
        List.of(4, 5).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void aSmallRackIsGivenNoMoreThanWritersGiveIt() {
        SimCluster cluster = FilledCluster.withBrokers(8).set("rack", "large").set(4, "rack", "small");

        new FilledCluster(cluster).publish(200).settle();

        assertThat(cluster.metric("weft.store.repaired.bytes")).isZero();
    }

    @Test
    void segmentsOnOneMachineAreSpreadOnceAnotherHasJoined() {
        SimCluster cluster = FilledCluster.withBrokers(2).set("machine", "near");
        FilledCluster filled = new FilledCluster(cluster).publish(200).settle();

        int far = cluster.addNode("broker");
        cluster.set(far, "machine", "far").start(far);
        cluster.awaitHealthy();

        List.of(4, 5).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void aLargeBatchIsRepairedOverASlowLink() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(2).set("segment.bytes", "128MiB"));
        SimCluster cluster = filled.cluster;
        cluster.await(
                cluster.await(filled.weft.publisher().maxMessageBytes(8 << 20).openAsync())
                        .publish("t", new byte[8_000_000]));
        filled.settle().destroy(5);

        long receivedBefore = cluster.machine(5).traffic().bytesReceived(Service.FETCH);
        cluster.world().network().cap(cluster.machine(5), 1 << 20);
        cluster.start(5);
        filled.settle();

        assertThat(cluster.metric("weft.store.repaired.bytes")).isBetween(8e6, 9e6);
        assertThat(cluster.machine(5).traffic().bytesReceived(Service.FETCH) - receivedBefore)
                .isLessThan(11_000_000);
    }

    @Test
    void aNodeThatComesBackWithoutItsRoleIsMadeUpFor() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(3).set("repair.delay", "10s"))
                .publish(200)
                .settle();

        filled.cluster.stop(4);
        filled.cluster.set(4, "roles", "relay").start(4);
        filled.settle();

        filled.destroy(5);
        filled.readAll();
    }

    @Test
    void aRecoveryGivesUpWhatOnlyANodeWithoutItsRoleHas() {
        FilledCluster filled =
                new FilledCluster(FilledCluster.withBrokers(2)).publish(40).settle();
        SimCluster cluster = filled.cluster;
        filled.destroy(5);
        cluster.stop(4);
        cluster.set(4, "roles", "relay").start(4);
        cluster.start(5);
        cluster.start(cluster.addNode("broker"));
        filled.run(5);

        cluster.await(
                cluster.await(filled.weft.admin().planRecovery(work -> {})).accept());

        filled.run(2);
        cluster.ids().stream()
                .filter(node -> !cluster.machine(node).isRunning())
                .forEach(cluster::start);
        cluster.awaitHealthy();
    }

    @Test
    void aNodeThatRestartsMoreOftenThanTheDelayIsMadeUpFor() {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(3).set("repair.delay", "5s"))
                .publish(200)
                .settle();
        for (int i = 0; i < 20; i++) {
            filled.cluster.start(stopped(filled, 4));
            filled.cluster.world().run(ofMillis(300));
        }

        List.of(4, 5).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void statusIsNotReadyWhileTheBrokersThatAreUpShareAMachine() {
        FilledCluster filled = onMachines("a", "a", "b");
        filled.cluster.stop(6);

        assertThat(filled.takesAPublish()).isFalse();
        assertThat(filled.cluster.status().waitingFor()).contains("2 machines");
    }

    @Test
    void statusIsNotReadyWhileTheBrokersWithRoomShareAMachine() {
        FilledCluster filled = onMachines("a", "a", "b", "b");
        List.of(6, 7)
                .forEach(node -> filled.disk(node).setCapacity(filled.disk(node).usedBytes() + (200 << 20)));
        filled.run(1);

        assertThat(filled.takesAPublish()).isFalse();
        assertThat(filled.cluster.status().waitingFor()).contains("[6, 7] are full");
    }

    @Test
    void aDrainThatWouldLeaveTooFewMachinesUpIsRefused() {
        FilledCluster filled = onMachines("a", "a", "b", "c");
        filled.cluster.stop(7);

        assertThatThrownBy(() -> filled.cluster.await(filled.weft.admin().drain(6)))
                .hasMessageContaining("2 machines");
        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void theNodesOfADeadMachineCanBeDrainedOneByOne() {
        FilledCluster filled = onMachines("a", "a", "b", "b");
        List.of(6, 7).forEach(filled.cluster::stop);

        List.of(6, 7).forEach(node -> filled.cluster.await(filled.weft.admin().drain(node)));

        assertThat(filled.takesAPublish()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"broker", "sequencer"})
    void aDrainOfAStoppedNodeThatIsNeededIsRefused(String role) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.set(1, "roles", role.equals("broker") ? "root,sequencer" : "root,broker");
        cluster.set(2, "roles", "root,broker");
        FilledCluster filled = new FilledCluster(cluster);
        cluster.stop(3);

        assertThatThrownBy(() -> cluster.await(filled.weft.admin().drain(3))).hasMessageContaining(role);
        cluster.start(3);
        cluster.awaitHealthy();
        assertThat(filled.takesAPublish()).isTrue();
    }

    private static int stopped(FilledCluster filled, int node) {
        filled.cluster.stop(node);
        filled.run(2);
        return node;
    }

    /** Checkpoints are released meanwhile. */
    private static List<String> batchesOf(FilledCluster filled, List<String> paths) {
        return paths.stream().filter(filled.holders()::containsKey).toList();
    }

    private static FilledCluster onMachines(String... machines) {
        SimCluster cluster = FilledCluster.withBrokers(0);
        List.of(machines).forEach(machine -> cluster.set(cluster.addNode("broker"), "machine", machine));
        return new FilledCluster(cluster);
    }
}
