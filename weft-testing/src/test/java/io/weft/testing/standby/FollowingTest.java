package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.node.http.SimCall;
import io.weft.node.http.SimHttp;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that follows, and what it serves. */
class FollowingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itStaysCloseServesTheSameLogAndEachByteCrossesOnce(int seed) {
        Sites sites = new Sites(new SimCluster(seed, 1), seed);
        sites.east.start();
        SimLoad load = new SimLoad(sites.east);
        sites.world.run(ofSeconds(3));
        sites.west.start();
        sites.awaitCaughtUp(sites.west);
        for (int i = 0; i < 50; i++) {
            sites.world.run(ofMillis(130));
            assertThat(sites.west.status().pairing().behindMs()).isBetween(0L, 1000L);
            assertThat(sites.east.status().pairing().behindMs()).isBetween(0L, 2000L);
        }
        load.finish();
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.readAll(sites.west)).hasSizeGreaterThan(3000).isEqualTo(sites.readAll(sites.east));
        assertThat(sites.west
                        .await(sites.client(sites.west).groups().describeAsync("exclusive"))
                        .position())
                .hasValue(sites.east.status().end());
        assertThat(sites.west.await(sites.client(sites.west).groups().listAsync()))
                .contains("exclusive", "shared");
        assertThat(sites.west.await(sites.client(sites.west).log().topicTotalsAsync()))
                .isNotEmpty()
                .isEqualTo(sites.east.await(sites.client(sites.east).log().topicTotalsAsync()));
        assertThat(sites.fetchedAcross).isLessThan((long) (1.1 * sites.west.metric("weft.standby.received.bytes")));
        assertThat(sites.cuts.compared()).isGreaterThan(60);
        sites.west.awaitHealthy();
    }

    /** Each link takes 12 MiB/s each way, with which the primary's peak is 13.7 MB/s. */
    @Test
    void atSixtyPercentOfThePeakItStaysWithinTwoSeconds() {
        Sites sites = new Sites(new SimCluster(11, 1).set("segment.bytes", "64MiB"), 1).start();
        Stream.concat(sites.east.machines().stream(), sites.west.machines().stream())
                .forEach(machine -> sites.world.network().shape(machine, 12 << 20));
        List<Publisher> publishers = Stream.generate(() ->
                        sites.east.await(sites.client(sites.east).publisher().openAsync()))
                .limit(10)
                .toList();
        Admin standby = sites.client(sites.west).admin();
        List<Long> behindMs = new ArrayList<>();
        int messages = 3000;
        for (int i = 0; i < messages; i++) {
            publishers.get(i % publishers.size()).publish("orders", new byte[16 << 10]);
            sites.world.run(ofMillis(2));
            if (i % 50 == 0) {
                standby.status()
                        .thenAccept(report -> behindMs.add(report.pairing().behindMs()));
            }
        }
        sites.world.run(ofSeconds(1));
        sites.awaitCaughtUp(sites.west);

        assertThat(behindMs).hasSize(60).allMatch(ms -> ms < 2000);
        assertThat(sites.west.status().end()).isEqualTo(messages);
        assertThat(sites.fetchedAcross).isBetween(messages * (16L << 10), (long) (1.1 * messages * (16 << 10)));
    }

    @Test
    void itRefusesEveryChangeWithThePrimarysAddress() {
        Sites sites = new Sites(3).start();
        Weft weft = sites.client(sites.west);
        long sinceNs = sites.world.nowNs();

        List<Supplier<CompletableFuture<?>>> changes = List.of(
                () -> weft.publisher().openAsync(),
                () -> weft.reader().group("billing").openAsync(),
                () -> weft.groups().resetAsync("billing", 0),
                () -> weft.transactor("pay").openAsync(),
                () -> weft.admin().topics().create("orders", 2, Map.of()),
                () -> weft.admin().trim(0));
        changes.forEach(change -> assertThatThrownBy(() -> sites.west.await(change.get()))
                .hasMessageContainingAll("only serves readers", "n1:7400"));
        assertThat(sites.world.nowNs() - sinceNs).isLessThan(ofSeconds(5).toNanos());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void itCatchesUpAfterFaultsOnEitherSide(int seed) {
        Sites sites = new Sites(seed).start();
        SimLoad load = new SimLoad(sites.east, 6, 60, ofSeconds(30));
        sites.world.run(ofSeconds(2));
        sites.west.machines().forEach(SimMachine::cutPower);
        sites.west.ids().forEach(sites.west::start);
        sites.awaitCaughtUp(sites.west);
        sites.west.machine(seed % 3 + 1).cutPower();
        sites.east.machine(sites.east.status().rootLeader()).kill();
        sites.world.run(ofSeconds(2));
        sites.awaitCaughtUp(sites.west);
        for (SimCluster cluster : List.of(sites.east, sites.west)) {
            cluster.ids().stream()
                    .filter(id -> !cluster.machine(id).isRunning())
                    .forEach(cluster::start);
        }
        load.finish();
        sites.awaitCaughtUp(sites.west);
        sites.west.awaitHealthy();
        SortedMap<Long, String> published = sites.readAll(sites.east);

        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.machine((seed + 1) % 3 + 1).cutPower();
        assertThat(sites.readAll(sites.west)).isEqualTo(published);
    }

    @Test
    void anAbsentStandbyHoldsNothingBackOnThePrimary() {
        Sites sites = new Sites(new SimCluster(7, 1).set("retention.bytes", "1MiB"), 1).start();
        Publisher publisher =
                sites.east.await(sites.client(sites.east).publisher().openAsync());
        sites.publish(publisher, "orders", 0, 10);
        sites.awaitCaughtUp(sites.west);
        sites.separate();
        long mostCopies = 0;
        for (int i = 0; i < 300; i++) {
            sites.east.await(publisher.publish("orders", null, new byte[60 << 10]));
            sites.world.run(ofMillis(200));
            mostCopies = Math.max(mostCopies, (long) sites.east.metric("weft.store.segments"));
        }

        assertThat(mostCopies).as("of 300 or more that were written").isLessThan(150);
        assertThat(sites.east.status().pairing().behindMs()).isGreaterThan(60_000);
        assertThat(sites.east.status().pairing().problem()).contains("does not ask");
        assertThat(sites.readAll(sites.west)).hasSize(10);
        sites.world.network().heal();
        sites.world.run(ofSeconds(10));
        sites.awaitCaughtUp(sites.west);
        assertThat(sites.west.status().start()).isGreaterThan(200);
        assertThat(sites.west.status().end()).isEqualTo(310);
        // Retention trims once more when the last segments have closed, but spares the last MiB.
        long spared = 310 - (1 << 20) / (60 << 10);
        assertThat(sites.readFrom(sites.west, spared)).hasSize(17).isEqualTo(sites.readFrom(sites.east, spared));
        // That trim must not fall between the next two reads.
        sites.world.run(ofSeconds(10));
        assertThat(sites.readAll(sites.west)).isNotEmpty().isEqualTo(sites.readAll(sites.east));
    }

    @Test
    void aSecondStandbyWaitsForADetachAndTheFirstIsThenNeverPromoted() {
        Sites sites = new Sites(8).start();
        SimCluster second = sites.east.standby("x", 1).init();
        second.ids().forEach(second::start);
        second.awaitStatus("it is refused", report -> report.waitingFor().contains("has another standby"));

        sites.east.await(sites.client(sites.east).admin().standby().detach());
        sites.awaitRole(sites.west, Role.DETACHED);
        sites.awaitRole(second, Role.STANDBY);
        assertThatThrownBy(() -> sites.west.await(
                        sites.client(sites.west).admin().standby().promote()))
                .hasMessageContaining("has been detached");
    }

    @Test
    void aClusterWithAnObjectStoreTakesNoStandby() {
        Sites sites = new Sites(9);
        sites.east.set("archive.url", "s3://bucket/log").start();
        sites.east.awaitStatus(
                "it uses the store",
                report -> report.archive() != null && !report.archive().url().isEmpty());
        sites.west.init().ids().forEach(sites.west::start);
        sites.world.run(ofSeconds(5));

        assertThat(sites.east.status().pairing()).isNull();
        sites.west.awaitStatus(
                "it says why", report -> report.waitingFor().contains("object store cannot have a standby"));
    }

    @Test
    void aNewStandbyThatCannotReachItsPrimarySaysSoAtOnce() {
        Sites sites = new Sites(11);
        SimHttp http = new SimHttp(sites.west);
        sites.west.init().ids().forEach(sites.west::start);
        Status.Report report = sites.west.awaitStatus(
                "it has tried",
                seen -> seen.pairing() != null && !seen.pairing().problem().isEmpty());
        SimCall post = http.post(1, "/v1/messages?topic=t", "{\"value\":\"v\"}\n");
        sites.world.run(ofSeconds(1));

        assertThat(report.waitingFor()).startsWith("its primary");
        assertThat(report.pairing().partner()).isEqualTo(sites.east.addresses());
        assertThat(post.answer().toString()).contains("n1:7400");
        assertThat(post.status()).isEqualTo(503);
    }

    @Test
    void aNodeThatIsSetToFollowStopsInAClusterThatIsNoStandby() {
        SimCluster cluster = new SimCluster(10, 1).start();
        cluster.stop(3);
        cluster.machine(3).expectHalt();
        cluster.set(3, "follow", "w1:7400").start(3);
        cluster.world().run(ofSeconds(3));

        assertThat(cluster.machine(3).host().haltReason()).contains("it is no standby");
    }
}
