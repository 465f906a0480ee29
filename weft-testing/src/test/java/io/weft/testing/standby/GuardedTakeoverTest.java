package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover carries out nothing that was called off, and gives no position twice. */
class GuardedTakeoverTest {
    private final Sites sites = new Sites(1);

    @Test
    void aTrimThatWasWithdrawnDoesNotHappenAfterAPromotion() {
        CompletableFuture<Long> trim = stuckTrim();
        sites.separate();
        sites.world.run(ofSeconds(170));
        assertThatThrownBy(() -> trim.getNow(0L)).hasMessageContaining("withdrawn");
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.promote(sites.west);
        sites.world.run(ofSeconds(10));

        assertThat(sites.west.status().start()).isZero();
    }

    @Test
    void aTrimThatASwitchHasRefusedDoesNotHappenAtTheNewPrimary() {
        CompletableFuture<Long> trim = stuckTrim();
        sites.east.clientMachine("admin").kill();
        sites.switchTo(sites.west);
        sites.world.run(ofSeconds(10));

        assertThat(trim).isNotCompleted();
        assertThat(sites.west.status().start()).isZero();
    }

    /** The primary's indexers cannot read what the trim passes. */
    private CompletableFuture<Long> stuckTrim() {
        Publisher publisher = sites.start().publisher(sites.east);
        for (int i = 0; i < 300; i++) {
            sites.publish(publisher, "orders", 10 * i, 10);
        }
        sites.world.run(ofSeconds(2));
        sites.dropIf(frame ->
                frame.type() == FrameType.FETCH && sites.east.machines().contains(frame.from()));
        CompletableFuture<Long> trim = sites.east.client("admin").admin().trim(2_002);
        sites.world.run(ofSeconds(3));
        sites.awaitCaughtUp(sites.west);
        assertThat(sites.east.status().start()).isZero();
        return trim;
    }

    @Test
    void aStandbyThatWasDownWhenItWasDetachedAsksBeforeItIsPromoted() {
        sites.start().west.machines().forEach(SimMachine::pause);
        sites.east.await(sites.client(sites.east).admin().standby().detach());
        sites.setOneWayDelay(ofMillis(200));
        sites.separate();
        sites.west.machines().forEach(SimMachine::resume);
        sites.west.awaitStatus(
                "it has tried",
                report -> report.ready() && !report.pairing().problem().isEmpty());
        sites.world.network().heal();

        assertThatThrownBy(() -> sites.promote(sites.west)).hasMessageContaining("has been detached");
    }

    @Test
    void oneThatCannotAskGoesOnFarAboveItsPrimaryAndThenSaysThatBothOrder() {
        sites.west.set("follow.window", "1000");
        sites.start().separate();
        sites.east.await(sites.client(sites.east).admin().standby().detach());
        long given = sites.publish(sites.publisher(sites.east), "orders", 0, 5000);
        sites.promote(sites.west);

        assertThat(sites.publish(sites.publisher(sites.west), "orders", 0, 1)).isGreaterThan(given + (1L << 39));
        sites.world.network().heal();
        sites.world.run(ofSeconds(15));
        assertThat(sites.west.status().pairing().problem()).isEqualTo(Pairing.BOTH_ORDER);
    }

    @Test
    void aRetiredClusterHasNoSayInAPromotion() {
        moveOnToNorth().machines().forEach(SimMachine::cutPower);

        assertThatCode(() -> sites.promote(sites.west)).doesNotThrowAnyException();
    }

    @Test
    void aRetiredClusterCannotHearOfAPromotionForTheOldPrimary() {
        SimCluster north = moveOnToNorth();
        north.machines().forEach(SimMachine::cutPower);
        sites.promote(sites.west);
        sites.world.run(ofSeconds(60));
        north.ids().forEach(north::start);

        sites.awaitRole(north, Role.SUPERSEDED);
    }

    @Test
    void aPrimaryThatHasHandedOverToAnotherStillSaysThatItHasDetachedItsStandby() {
        sites.start().west.machines().forEach(SimMachine::pause);
        sites.east.await(sites.client(sites.east).admin().standby().detach());
        SimCluster north = sites.east.standby("wx", 1).start();
        sites.switchTo(north);
        north.machines().forEach(SimMachine::cutPower);
        sites.west.machines().forEach(SimMachine::resume);

        assertThatThrownBy(() -> sites.promote(sites.west)).hasMessageContaining("has been detached");
    }

    /** West ends as the standby of a third cluster. Its files still name east, which runs. */
    private SimCluster moveOnToNorth() {
        sites.start().switchTo(sites.west);
        sites.west.await(sites.client(sites.west).admin().standby().detach());
        SimCluster north = sites.west.standby("wx", 1).start();
        sites.switchTo(north);
        sites.awaitCaughtUp(sites.west);
        return north;
    }

    @Test
    void aPromotedClusterWithANewStandbyStillTellsItsOldPrimary() {
        sites.start().separate();
        sites.promote(sites.west);
        SimCluster next = sites.west.standby("wx", 1).start();
        sites.west.stop(sites.west.status().rootLeader());
        sites.world.run(ofSeconds(5));
        sites.world.network().heal();

        sites.awaitRole(sites.east, Role.SUPERSEDED);
        sites.awaitCaughtUp(next);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothSidesOfABrokenSwitchDoNotGiveTheSamePositions(boolean canAsk) {
        sites.publish(sites.start().publisher(sites.east), "orders", 0, 5);
        sites.awaitCaughtUp(sites.west);
        Weft operator = sites.client(sites.west);
        operator.admin().standby().switchOver(ofSeconds(3), waiting -> {});
        sites.awaitRole(sites.east, Role.STANDBY);
        sites.separate();
        sites.world.run(ofSeconds(10));
        sites.promote(sites.west);
        long first = sites.publish(sites.publisher(sites.west), "orders", 0, 1);

        if (canAsk) {
            sites.world.network().heal();
            assertThatThrownBy(() -> sites.promote(sites.east)).hasMessageContaining("weft admin failback");
        } else {
            sites.promote(sites.east);
            assertThat(sites.publish(sites.publisher(sites.east), "orders", 0, 1))
                    .isGreaterThan(first + (1L << 40));
        }
    }

    @Test
    void aStandbyThatHasLostSegmentsFetchesThemAgainBeforeASwitch() {
        Sites uneven = withABrokerDown();
        uneven.west.machine(2).disk().wipe();
        uneven.west.start(2);
        uneven.switchTo(uneven.west);
        uneven.east.machines().forEach(SimMachine::cutPower);

        assertThat(uneven.readAll(uneven.west)).hasSize(40);
        assertThat(uneven.publish(uneven.publisher(uneven.west), "orders", 0, 1))
                .isEqualTo(40);
    }

    @Test
    void noSwitchHappensWhileTheOnlyCopiesAreDownAndBothSidesSayWhy() {
        Sites uneven = withABrokerDown();

        assertThatThrownBy(() -> uneven.switchTo(uneven.west)).hasMessageContaining("no copy on its running brokers");
        assertThat(uneven.east.status().pairing().problem()).contains("no copy on its running brokers");
        assertThat(uneven.east.status().pairing().role()).isEqualTo(Role.PRIMARY);
    }

    /** The standby has f = 0 and two brokers, of which the second has just been killed. */
    private static Sites withABrokerDown() {
        Sites uneven = new Sites(new SimCluster(2, 1), 0);
        uneven.west.addNode("broker");
        Publisher publisher = uneven.start().publisher(uneven.east);
        for (int i = 0; i < 40; i++) {
            uneven.east.await(publisher.publish("orders", new byte[60 << 10]));
        }
        // Open segments would simply be copied again.
        uneven.world.run(ofSeconds(10));
        uneven.west.machine(2).kill();
        uneven.world.run(ofSeconds(5));
        assertThat(uneven.west.status().underReplicatedSegments()).isPositive();
        return uneven;
    }
}
