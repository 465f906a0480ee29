package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers 4 and 5 are in one rack, and 6 and 7 in another, with f = 1. The voters stand apart. */
class RacksTest {
    private static final List<Integer> NEAR = List.of(4, 5);
    private static final List<Integer> FAR = List.of(6, 7);

    private final SimCluster cluster = FilledCluster.withBrokers(4);

    RacksTest() {
        cluster.ids()
                .forEach(node -> cluster.set(
                        node, "rack", NEAR.contains(node) ? "near" : FAR.contains(node) ? "far" : "voter" + node));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasAcknowledgedWhileTheLinksBetweenRacksWereCongestedSurvivesEitherRack(boolean losesNear) {
        FilledCluster filled = new FilledCluster(cluster).publish(100);
        Map<SimMachine, String> racks = cluster.ids().stream()
                .collect(Collectors.toMap(
                        cluster::machine,
                        node -> cluster.settings(node).values().get("rack")));
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.APPEND
                                && !racks.get(frame.from()).equals(racks.get(frame.to()))
                        ? Verdict.delay(ofMillis(400))
                        : Verdict.DELIVER);

        filled.publish(100);

        assertThat(cluster.status().segmentsInTooFewRacks()).isZero();
        (losesNear ? NEAR : FAR).forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void withOneRackLeftPublishingGoesOnAndStatusSaysSoUntilAllIsSpreadAgain() {
        FilledCluster filled = new FilledCluster(cluster).publish(40);
        assertThat(Survival.rackWarnings(cluster.status())).isEmpty();

        FAR.forEach(filled::destroy);
        Status.Report left = filled.publish(40).cluster.status();
        assertThat(left.ready()).isTrue();
        assertThat(Survival.rackWarnings(left)).hasSize(2).first().asString().contains("ONLY ONE RACK");

        FAR.forEach(cluster::start);
        assertIsSpreadAndSurvivesNear(filled);
    }

    @Test
    void aBrokerThatIsStillStartingDoesNotCostItsRack() {
        FilledCluster filled = new FilledCluster(cluster).publish(40);
        FAR.forEach(filled::destroy);
        cluster.awaitStatus("one rack is left", Status.Report::oneRackLeft);

        cluster.start(6);
        filled.disk(6).stall(ofSeconds(4));
        cluster.awaitStatus(
                "the other is back", report -> report.nodes().stream().anyMatch(node -> node.id() == 6 && node.up()));

        for (int i = 0; i < 30; i++) {
            assertThat(cluster.status().oneRackLeft()).isFalse();
            cluster.world().run(ofMillis(100));
        }
    }

    @Test
    void aRackWhoseDisksAreFullStopsNoPublishAndGetsItsCopiesLater() {
        FilledCluster filled = new FilledCluster(cluster).publish(40);

        FAR.forEach(node -> filled.disk(node).takeAllFreeSpace(true));
        filled.publish(400);
        assertThat(cluster.status().oneRackLeft()).isTrue();
        assertThat(cluster.status().segmentsInTooFewRacks()).isPositive();

        for (int node : FAR) {
            filled.disk(node).takeAllFreeSpace(false);
            filled.disk(node).setCapacity(1L << 40);
        }
        assertIsSpreadAndSurvivesNear(filled);
    }

    @Test
    void theSettingAcknowledgesNothingInOneRackAndYetLetsATrimThrough() {
        FilledCluster filled = new FilledCluster(cluster.set("racks.min", "2")).publish(40);

        FAR.forEach(cluster::stop);
        assertThat(filled.takesAPublish()).isFalse();
        assertThat(cluster.status().waitingFor()).contains("racks.min");
        cluster.await(filled.weft.admin().trim(20));
        assertThat(cluster.status().start()).isEqualTo(20);

        cluster.start(6);
        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void theSettingIsRefusedOrHoldsWithOneCopy() {
        FilledCluster filled = new FilledCluster(new SimCluster(1, 0)).publish(1);

        boolean isSet = filled.cluster.await(filled.weft
                .admin()
                .changeSettings(Map.of("racks.min", "2"))
                .handle((done, refusal) -> refusal == null));

        assertThat(isSet && filled.takesAPublish())
                .as("one rack acknowledges with racks.min=2")
                .isFalse();
    }

    @Test
    void theSettingIsRefusedWhileAMemberHoldsUpTheUpgradeThatBringsIt() throws IOException {
        SimCluster old = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("dropped/c8f3c50e.zip")));
        old.start(1);
        old.start(2);
        old.start(3);
        old.world().run(Duration.ofMillis(1));
        old.world()
                .runUntil("the root has begun", ofSeconds(30), () -> old.node(1).format() == 5);
        old.machine(3).kill();
        old.world().run(ofSeconds(20));
        Admin admin = old.client("operator").admin();

        assertThatThrownBy(() -> old.await(admin.changeSettings(Map.of("racks.min", "2"))))
                .hasMessageContaining("release 0.6");

        old.start(3);
        old.world().runUntil("it is upgraded", ofSeconds(30), () -> old.node(1).format() >= 7);
        old.await(admin.changeSettings(Map.of("racks.min", "2")));
    }

    @Test
    void aDrainKeepsTwoRacks() {
        FilledCluster filled = new FilledCluster(cluster).publish(200);

        cluster.await(filled.weft.admin().drain(6));
        cluster.world().runUntil("node 6 is drained", ofSeconds(60), () -> {
            assertThat(filled.holders().values()).noneMatch(NEAR::equals);
            return filled.holders().values().stream().noneMatch(nodes -> nodes.contains(6));
        });

        filled.settle().destroy(6);
        NEAR.forEach(filled::destroy);
        filled.readAll();
    }

    @Test
    void aRackThatIsTooSmallDoesNotCountAndStatusSaysSo() {
        SimCluster uneven = FilledCluster.withBrokers(8).set("rack", "large").set(4, "rack", "small");

        Status.Report report = new FilledCluster(uneven).publish(200).cluster.status();

        assertThat(report.segmentsInTooFewRacks()).isPositive();
        assertThat(Survival.rackWarnings(report))
                .hasSize(3)
                .last()
                .asString()
                .contains("[1, 2, 3] are the root's majority");
    }

    private void assertIsSpreadAndSurvivesNear(FilledCluster filled) {
        cluster.awaitStatus("all is spread", report -> !report.oneRackLeft() && report.segmentsInTooFewRacks() == 0);
        NEAR.forEach(filled::destroy);
        filled.readAll();
    }
}
