package io.weft.testing.settings;

import static io.weft.testing.settings.OddNodeTest.publish;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.SegmentFiles;
import io.weft.core.store.StoredCopies;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention deletes nothing early, whatever was set before, whichever node starts first and whichever has a limit of its own. */
class EarlyDeletionTest {
    private static void change(SimCluster cluster, String key, String value) {
        cluster.await(cluster.client("admin").admin().changeSettings(Map.of(key, value)));
    }

    private static long startAfter(SimCluster cluster, int seconds) {
        cluster.world().run(ofSeconds(seconds));
        return cluster.status().start();
    }

    @Test
    void messagesDoNotAgeWhileRetentionTimeIsOff() {
        SimCluster cluster = new SimCluster(1, 1).start();
        publish(cluster, 10);
        change(cluster, "retention.time", "10s");
        assertThat(startAfter(cluster, 3)).isZero();
        change(cluster, "retention.time", "unlimited");
        assertThat(startAfter(cluster, 15)).isZero();
        change(cluster, "retention.time", "10s");

        assertThat(startAfter(cluster, 6)).isZero();
        assertThat(startAfter(cluster, 3)).isEqualTo(10);
    }

    @Test
    void norFromATrimBySize() {
        SimCluster cluster = new SimCluster(2, 1).start();
        publish(cluster, 1200);
        change(cluster, "retention.bytes", "512KiB");
        long start = startAfter(cluster, 15);
        assertThat(start).isBetween(1L, 1100L);
        change(cluster, "retention.time", "10s");

        assertThat(startAfter(cluster, 9)).isEqualTo(start);
        assertThat(startAfter(cluster, 3)).isEqualTo(1200);
    }

    @Test
    void norWhileTheClusterIsPaused() {
        SimCluster cluster = new SimCluster(3, 0).set("retention.time", "10s").start();
        publish(cluster, 10);
        assertThat(startAfter(cluster, 1)).isZero();
        cluster.machines().forEach(SimMachine::pause);
        cluster.world().run(ofSeconds(30));
        cluster.machines().forEach(SimMachine::resume);

        assertThat(startAfter(cluster, 5)).isZero();
        assertThat(startAfter(cluster, 10)).isEqualTo(10);
    }

    /** Nodes 1 to 3 are no brokers. Broker 4 alone has the line. */
    @ParameterizedTest
    @CsvSource({"4, 5, 6, retention.bytes, 64KiB", "5, 4, 6, retention.bytes, 64KiB", "4, 5, 6, batch.max.bytes, 64"})
    void oneFileDecidesNothingInAnyOrderOfStarting(int first, int second, int third, String key, String value) {
        SimCluster cluster = new SimCluster(4, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List.of(4, 5, 6).forEach(node -> cluster.addNode("broker"));
        cluster.set(4, key, value).init();
        for (int node : List.of(1, 2, 3, first, second, third)) {
            cluster.start(node);
            cluster.world().run(ofMillis(700));
        }
        publish(cluster, 300);

        assertThat(startAfter(cluster, 3)).isZero();
    }

    @Test
    void removingTheBrokerWithTheLargestDiskLeavesItsLimitToLaterOnes() {
        SimCluster cluster = new SimCluster(6, 1).set("retention.bytes", "20MiB");
        cluster.set(cluster.addNode("broker"), "retention.bytes", "1GiB");
        cluster.start();
        publish(cluster, 10);
        Admin admin = cluster.client("operator").admin();
        cluster.await(admin.drain(4));
        cluster.world().run(ofSeconds(10));
        cluster.stop(4);
        cluster.world().run(ofSeconds(5));

        cluster.await(admin.remove(4));

        assertThat(cluster.await(admin.settings()))
                .filteredOn(setting -> setting.key().equals("retention.bytes"))
                .singleElement()
                .satisfies(setting -> assertThat(setting.value()).isEqualTo("1GiB"));
    }

    /** Broker 4's file gave the limit. Neither its removal nor a later node with the others' file is a decision to lower it. */
    @Test
    void removingTheNodeWithTheLargestLimitDeletesNothing() {
        SimCluster cluster = new SimCluster(6, 1).set("retention.time", "20s");
        cluster.set(cluster.addNode("root,broker"), "retention.time", "1h");
        cluster.start();
        publish(cluster, 10);
        assertThat(startAfter(cluster, 30)).isZero();

        Admin admin = cluster.client("operator").admin();
        cluster.await(admin.drain(4));
        cluster.world().run(ofSeconds(10));
        cluster.stop(4);
        cluster.world().run(ofSeconds(5));
        cluster.await(admin.remove(4));
        assertThat(startAfter(cluster, 30)).isZero();
        cluster.start(cluster.addNode("root,broker"));
        assertThat(startAfter(cluster, 30)).isZero();

        change(cluster, "retention.time", "10s");
        assertThat(startAfter(cluster, 15)).isEqualTo(10);
    }

    /** Node 4 alone has the long time. The others' short one came after the first message, and has never been overruled. */
    @Test
    void norDoesANodeThatGivesUpItsSay() {
        SimCluster cluster = new SimCluster(6, 1).set("retention.time", "1h");
        int spare = cluster.addNode("root,broker");
        cluster.start();
        publish(cluster, 10);
        for (int node : List.of(1, 2, 3)) {
            cluster.stop(node);
            cluster.set(node, "retention.time", "10s").start(node);
            cluster.world().run(ofSeconds(5));
        }
        assertThat(startAfter(cluster, 30)).isZero();

        cluster.stop(spare);
        cluster.set(spare, "roles", "broker").start(spare);

        assertThat(startAfter(cluster, 30)).isZero();
    }

    @Test
    void norDoBrokersThatComeWithALowerLimitButTheyAreNamed() {
        SimCluster cluster = new SimCluster(6, 0).set(1, "roles", "sequencer,root");
        int old = cluster.addNode("broker");
        cluster.set(old, "retention.bytes", "1GiB").start();
        publish(cluster, 10);
        int small = cluster.addNode("broker");
        cluster.set(small, "retention.bytes", "20MiB").start(small);
        cluster.awaitHealthy();
        Admin admin = cluster.client("operator").admin();
        cluster.await(admin.drain(old));
        cluster.world().run(ofSeconds(10));
        cluster.stop(old);
        cluster.world().run(ofSeconds(5));
        cluster.await(admin.remove(old));
        cluster.stop(small);
        cluster.start(small);
        cluster.world().run(ofSeconds(5));

        assertThat(cluster.await(admin.settings()))
                .filteredOn(setting -> setting.key().equals("retention.bytes"))
                .singleElement()
                .isEqualTo(new ClusterSetting("retention.bytes", "1GiB", false, List.of(small)));
    }

    @Test
    void norDoesTheOnlyFirstVoterThatIsABroker() {
        SimCluster cluster = new SimCluster(5, 1).set(1, "retention.bytes", "64KiB");
        List.of(2, 3).forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        List.of(4, 5).forEach(node -> cluster.addNode("broker"));
        cluster.init();
        for (int node : cluster.ids()) {
            cluster.start(node);
            cluster.world().run(ofMillis(700));
        }
        publish(cluster, 300);

        assertThat(startAfter(cluster, 3)).isZero();
    }

    /** There are two brokers, so each holds every segment, whichever writes it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void oneBrokersLimitIsKeptAndSoIsTheRestOfTheLog(int small) throws IOException {
        SimCluster cluster = new SimCluster(6, 1)
                .set("segment.bytes", "128MiB")
                .set(1, "roles", "sequencer,root")
                .start();
        change(cluster, "retention.bytes." + small, "2MiB");
        cluster.world().run(ofMillis(100));
        long emptyBytes = segmentBytesOn(cluster, small);
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        for (int i = 0; i < 1500; i++) {
            cluster.await(publisher.publish("topic", new byte[8 << 10]));
            if (i % 100 == 99) {
                cluster.world().run(ofMillis(500));
                assertThat(segmentBytesOn(cluster, small) - emptyBytes).isBetween(1L, 3L << 20);
            }
        }

        assertThat(startAfter(cluster, 30)).isBetween(1L, 1500L - 200);
    }

    /** Without padding, and the extents that wait to be used again. */
    private static long segmentBytesOn(SimCluster cluster, int node) throws IOException {
        return StoredCopies.on(cluster.machine(node).disk()).values().stream()
                .mapToLong(copy -> SegmentFiles.HEADER_BYTES + copy.readableBytes())
                .sum();
    }

    @ParameterizedTest
    @ValueSource(strings = {"6M", "0.5 M"})
    void aUnitThatMayMeanMonthsIsRefused(String value) {
        SimCluster cluster = new SimCluster(7, 1).start();

        assertThatThrownBy(() -> change(cluster, "retention.time", value)).hasMessageContaining("months");
        assertThatThrownBy(() -> new Settings(Map.of("retention.time", value)).get(StoreSettings.RETENTION_TIME))
                .hasMessageContaining("retention.time")
                .hasMessageContaining("months");
    }

    @ParameterizedTest
    @CsvSource({"6m, PT6M", "7D, P7D", "12H, PT12H", "250MS, PT0.25S", "30S, PT30S"})
    void otherUnitsAreTakenInEitherCase(String value, Duration meant) {
        assertThat(new Settings(Map.of("retention.time", value)).get(StoreSettings.RETENTION_TIME))
                .isEqualTo(meant.toNanos());
    }

    @Test
    void aValueThatAnEarlierReleaseStoredKeepsItsMeaning() {
        ClusterView view = ClusterView.EMPTY.with(
                ViewChange.FactSet.of(new SettingsInForce(List.of(new SettingText("retention.time", "90M")))));

        assertThat(SettingsInForce.of(view).get(StoreSettings.RETENTION_TIME))
                .isEqualTo(Duration.ofMinutes(90).toNanos());
    }
}
