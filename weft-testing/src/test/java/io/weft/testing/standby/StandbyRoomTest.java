package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby with its primary's disks, which are over half full, comes back after the log has turned over. */
class StandbyRoomTest {
    private static final int MESSAGE_BYTES = 256 << 10;
    private static final int TURN = 600;
    private static final long DISK_BYTES = 200 << 20;

    private final Sites sites = new Sites(
            new SimCluster(1, 1)
                    .set("retention.bytes", "96MiB")
                    .set("segment.bytes", "1MiB")
                    .set("disk.reserved.bytes", "16MiB"),
            1);

    @Test
    void itCatchesUp() {
        turnOver(DISK_BYTES);
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.west.status().end()).isEqualTo(2 * TURN);
        assertThat(sites.readAll(sites.west).equals(sites.readAll(sites.east))).isTrue();
    }

    @Test
    void promotedMeanwhileItHasLostOnlyWhatThePlanSaysAndThePrimaryHadTrimmed() {
        turnOver(DISK_BYTES);
        Admin admin = sites.client(sites.west).admin();
        sites.east.machines().forEach(machine -> sites.world.network().shape(machine, 4 << 20));
        List<String> said = List.of();
        for (int looks = 0; said.isEmpty(); looks++) {
            assertThat(looks).isLessThan(1000);
            sites.world.run(ofMillis(100));
            said = sites.west.await(admin.standby().planPromotion()).weaknesses().stream()
                    .filter(line -> line.contains("has dropped"))
                    .toList();
        }
        sites.east.machines().forEach(SimMachine::cutPower);
        long freedEnd = Long.parseLong(said.get(0).replaceAll("\\D", ""));
        sites.west.await(admin.standby().promote());
        sites.west.awaitStatus("it has trimmed", report -> report.start() >= freedEnd);

        assertThat(sites.west.status().start()).isEqualTo(freedEnd);
        assertThat(sites.readAll(sites.west).size()).isEqualTo(TURN - (int) freedEnd);
    }

    @Test
    void withRoomForBothItDropsNothingEarly() {
        turnOver(1L << 30);
        Admin admin = sites.client(sites.west).admin();
        while (sites.west.status().end() < 2 * TURN) {
            assertThat(sites.west.await(admin.standby().planPromotion()).weaknesses())
                    .noneMatch(line -> line.contains("has dropped"));
            sites.world.run(ofMillis(20));
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/standby-same-disks-never-catch-up.md")
    void itCatchesUpBesideATopicWhichOutlivesTheLog() {
        turnOverBesideAKeptTopic();
        sites.awaitCaughtUp(sites.west);
    }

    @Test
    void itKeepsTheOnlyCopiesThatItHasOfATopicWhichOutlivesTheLogAndBothSidesSaySo() {
        turnOverBesideAKeptTopic();

        sites.east.awaitStatus(
                "it says why", report -> report.pairing().problem().contains("topics that outlive the log"));
        assertThat(sites.west.status().end()).isEqualTo(TURN);
    }

    private void turnOverBesideAKeptTopic() {
        sites.start()
                .east
                .await(sites.client(sites.east)
                        .admin()
                        .topics()
                        .create("kept", 1, Map.of("retention.time", "unlimited")));
        turnOver(DISK_BYTES * 4 / 5);
    }

    private void turnOver(long diskBytes) {
        if (!sites.east.machine(1).isRunning()) {
            sites.start();
        }
        Stream.concat(sites.east.machines().stream(), sites.west.machines().stream())
                .forEach(machine -> machine.disk().setCapacity(diskBytes));
        Publisher publisher = sites.publisher(sites.east);
        for (int i = 0; i < 2 * TURN; i++) {
            if (i == TURN) {
                sites.world.run(ofSeconds(5));
                sites.awaitCaughtUp(sites.west);
                sites.west.machines().forEach(SimMachine::kill);
            }
            sites.east.await(publisher.publish("orders", new byte[MESSAGE_BYTES]));
            sites.world.run(ofMillis(30));
        }
        sites.world.run(ofSeconds(5));
        sites.west.ids().forEach(sites.west::start);
    }
}
