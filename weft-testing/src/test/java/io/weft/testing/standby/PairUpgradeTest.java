package io.weft.testing.standby;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.view.Upgrade;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Connection;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair keeps one format, whichever side is upgraded first. The east has the disks of release 0.6. */
class PairUpgradeTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neitherSideIsRaisedUntilBothCanBeAndSwitchesWorkMeanwhile(boolean isPrimaryFirst) throws IOException {
        Sites sites = ofRelease6();
        SimCluster first = isPrimaryFirst ? sites.east : sites.west;
        SimCluster second = isPrimaryFirst ? sites.west : sites.east;
        upgrade(first);
        sites.world.run(ofSeconds(5));

        assertThat(formats(sites)).containsOnly(6);
        assertThat(first.status().warnings()).extracting(Status.Warning::kind).contains("upgrade");
        sites.switchTo(sites.west);
        sites.awaitCaughtUp(sites.east);
        sites.switchTo(sites.east);
        assertThat(formats(sites)).containsOnly(6);

        upgrade(second);
        sites.world.run(ofSeconds(5));
        assertThat(formats(sites)).containsOnly(Upgrade.NEWEST_FORMAT);
        sites.switchTo(sites.west);
        StoredCluster.check(sites.west);
    }

    @Test
    void aPromotionEndsTheWait() throws IOException {
        Sites sites = ofRelease6();
        upgrade(sites.west);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.promote(sites.west);
        sites.world.run(ofSeconds(3));

        assertThat(sites.west.node(1).format()).isEqualTo(Upgrade.NEWEST_FORMAT);
    }

    private static Sites ofRelease6() throws IOException {
        Sites sites =
                new Sites(StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0beb6ea7.zip"))), 1);
        List.of(sites.east, sites.west).forEach(site -> site.machines().forEach(machine -> machine.speakRelease(6)));
        sites.east.ids().forEach(sites.east::start);
        sites.east.awaitHealthy();
        sites.west.start();
        return sites;
    }

    private static void upgrade(SimCluster site) {
        for (int node : site.ids()) {
            site.stop(node);
            site.machine(node).speakRelease(Connection.RELEASE);
            site.start(node);
            site.awaitHealthy();
        }
    }

    private static Stream<Integer> formats(Sites sites) {
        return Stream.of(sites.east, sites.west).map(site -> site.node(1).format());
    }
}
