package io.weft.testing.settings;

import static io.weft.testing.settings.OddNodeTest.publish;
import static io.weft.testing.settings.OddNodeTest.restart;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.core.Node;
import io.weft.core.host.Setting;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Where the cluster's settings come from, and how they change. */
class ClusterSettingsTest {
    private static final List<String> RISING = List.of(
            "1us", "1ms", "10ms", "20ms", "50ms", "100ms", "1s", "10s", "30s", "1m", "10m", "1h", "1d", "unlimited");

    @Test
    void aChangeWorksAtOnceAndOutlastsFilesAndAPowerCut() {
        SimCluster cluster = new SimCluster(1, 1).set("retention.time", "1h").start();
        publish(cluster, 10);
        change(cluster, "retention.time", "2s");
        cluster.world().run(ofSeconds(3));
        assertThat(cluster.status().start()).isEqualTo(10);

        change(cluster, "retention.time", "unlimited");
        // Enough entries for the root to take a snapshot.
        publish(cluster, 300);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.set("retention.time", "1s").ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.status().start()).isEqualTo(10);
        assertThat(settings(cluster).get("retention.time"))
                .isEqualTo(new ClusterSetting("retention.time", "unlimited", true, List.of(1, 2, 3)));
    }

    @Test
    void aLongerRetentionSavesWhatWasAboutToGo() {
        SimCluster cluster = new SimCluster(2, 1).set("retention.time", "4s").start();
        publish(cluster, 10);
        cluster.world().run(ofMillis(3500));
        change(cluster, "retention.time", "10s");
        cluster.world().run(ofSeconds(6));
        assertThat(cluster.status().start()).isZero();
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.status().start()).isEqualTo(10);
    }

    /** The third broker is drained, so nobody can take the excess. */
    @Test
    void aLowerSizeTrimsAQuietLogAndCanBeGivenToOneBroker() {
        SimCluster cluster = new SimCluster(3, 1).start();
        cluster.await(cluster.client("operator").admin().drain(3));
        publish(cluster, 1200);
        assertThat(cluster.status().start()).isZero();
        change(cluster, "retention.bytes.2", "512KiB");
        cluster.world().run(ofSeconds(3));
        long start = cluster.status().start();
        assertThat(start).isBetween(1L, 900L);

        change(cluster, "retention.bytes", "unlimited");
        assertThat(settings(cluster)).doesNotContainKey("retention.bytes.2");
        publish(cluster, 500);
        assertThat(cluster.status().start()).isEqualTo(start);
    }

    @Test
    void filesChangeNothingOnceTheLogHasAMessage() {
        SimCluster cluster = new SimCluster(4, 1).start();
        publish(cluster, 10);
        cluster.ids().forEach(node -> restart(cluster.set(node, "retention.time", "1s"), node));
        cluster.world().run(ofSeconds(5));

        assertThat(cluster.status().start()).isZero();
        assertThat(settings(cluster).get("retention.time"))
                .isEqualTo(new ClusterSetting("retention.time", "unlimited", false, List.of(1, 2, 3)));
    }

    @Test
    void aFileSeedsTheNumberOfPartitionsWithoutAListener() {
        SimCluster cluster =
                new SimCluster(4, 1).set(2, "kafka.partitions", "6").start();
        publish(cluster, 1);

        assertThat(value(cluster, "kafka.partitions")).isEqualTo("6");
    }

    @Test
    void aKeyNeedsToBeOnlyInTheFilesOfTheNodesThatUseIt() {
        SimCluster cluster = new SimCluster(5, 1);
        cluster.ids().forEach(node -> cluster.set(node, "roles", "sequencer,root"));
        cluster.set(cluster.addNode("broker"), "retention.bytes", "1GB");
        cluster.set(cluster.addNode("broker"), "retention.bytes", "2GB");
        publish(cluster.start(), 1);
        assertThat(value(cluster, "retention.bytes")).isEqualTo("2GB");
        assertThat(value(cluster, "retention.bytes.4")).isEqualTo("1GB");
        assertThat(settings(cluster)).doesNotContainKey("kafka.partitions");

        for (String partitions : List.of("12", "3")) {
            int listener = cluster.addNode("kafka");
            cluster.set(listener, "kafka.port", "9092").set(listener, "kafka.partitions", partitions);
            cluster.start(listener);
            cluster.awaitHealthy();
        }
        cluster.world().run(ofMillis(100));
        assertThat(settings(cluster).get("kafka.partitions"))
                .isEqualTo(new ClusterSetting("kafka.partitions", "12", false, List.of(7)));
    }

    @Test
    void anUpgradeKeepsWhatAnyLeaderWouldHaveKeptAndEachBrokersLimit() throws IOException {
        SimCluster cluster = StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("2a076a4.zip")));
        cluster.machines().forEach(SimMachine::kill);
        cluster.set("retention.time", "1s").set(3, "retention.time", "1h").set(2, "retention.bytes", "1GB");
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        assertThat(value(cluster, "retention.time")).isEqualTo("1h");
        assertThat(value(cluster, "retention.bytes")).isEqualTo("unlimited");
        assertThat(value(cluster, "retention.bytes.2")).isEqualTo("1GB");
        StoredCluster.check(cluster);
    }

    @Test
    void limitsChangeUnderARunningPublisher() {
        SimCluster cluster = new SimCluster(6, 1)
                .set("topics.max", "1")
                .set("batch.max.bytes", "1KiB")
                .start();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        cluster.await(publisher.publish("first", new byte[1]));
        assertThatThrownBy(() -> cluster.await(publisher.publish("first", new byte[2000])))
                .hasMessageContaining("batch.max.bytes");
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 20; i++) {
                        cluster.await(publisher.publish("other-" + i, new byte[1]));
                    }
                })
                .hasMessageContaining("topics.max");

        cluster.await(admin(cluster).changeSettings(Map.of("topics.max", "100", "batch.max.bytes", "1MiB")));
        cluster.world().run(ofMillis(100));
        for (int i = 0; i < 20; i++) {
            assertThat(cluster.await(publisher.publish("other-" + i, new byte[2000])))
                    .isPositive();
        }
    }

    @Test
    void changesUnderLoadBreakNoPromise() {
        SimCluster cluster = new SimCluster(7, 1);
        cluster.addNode("relay");
        cluster.addNode("relay");
        SimLoad load = new SimLoad(cluster.start());
        for (String value : List.of("7", "64", "3")) {
            change(cluster, "failure.timeout", value + "00ms");
            change(cluster, "retention.bytes", value + "GB");
            restart(cluster, value.equals("64") ? 4 : 5);
            cluster.world().run(ofSeconds(1));
        }
        assertThat(load.finish().acknowledged()).isGreaterThan(1000);
    }

    @Test
    void aWrongChangeChangesNothing() {
        SimCluster cluster = new SimCluster(8, 1).start();
        Map.of(
                        "lanes=2", "not one of the cluster's settings",
                        "retention.time=5", "expected a duration",
                        "retention.bytes.9=1GB", "there is no broker 9")
                .forEach((change, message) -> assertThatThrownBy(() -> cluster.await(admin(cluster)
                                .changeSettings(Map.of("topics.max", "5", change.split("=")[0], change.split("=")[1]))))
                        .hasMessageContaining(message));
        assertThat(value(cluster, "topics.max")).isEqualTo("10000");
    }

    /**
     * A duration that a node accepts must not break it. This covers every such setting, at both ends of what it
     * accepts.
     */
    @ParameterizedTest
    @MethodSource
    void withExtremeDurationsTheClusterStartsAndOutlivesANode(String key, String value) {
        SimCluster cluster = new SimCluster(1, 1).set(key, value).start();
        publish(cluster, 10);
        int follower = cluster.awaitHealthy().rootLeader() % 3 + 1;
        cluster.machine(follower).kill();
        publish(cluster, 10);
        cluster.start(follower);
        cluster.awaitHealthy();

        double epochs = cluster.metric("weft.root.epochs");
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.metric("weft.root.epochs") - epochs)
                .as("epochs of an idle cluster, on its three voters")
                .isLessThan(3 * 2 * 1000);
        assertThat(cluster.metric("weft.root.deaths")).isLessThanOrEqualTo(1);
        assertThat(cluster.status().end()).isEqualTo(20);
    }

    private static void change(SimCluster cluster, String key, String value) {
        cluster.await(admin(cluster).changeSettings(Map.of(key, value)));
    }

    private static String value(SimCluster cluster, String key) {
        return settings(cluster).get(key).value();
    }

    private static Map<String, ClusterSetting> settings(SimCluster cluster) {
        Map<String, ClusterSetting> byKey = new TreeMap<>();
        cluster.await(admin(cluster).settings()).forEach(setting -> byKey.put(setting.key(), setting));
        return byKey;
    }

    private static Admin admin(SimCluster cluster) {
        return cluster.client("admin").admin();
    }

    static Stream<Arguments> withExtremeDurationsTheClusterStartsAndOutlivesANode() {
        return Node.SETTINGS.stream()
                .filter(setting -> accepts(setting, "1s") && !accepts(setting, "1"))
                .flatMap(setting -> {
                    List<String> accepted = RISING.stream()
                            .filter(text -> accepts(setting, text))
                            .toList();
                    return Stream.of(accepted.get(0), accepted.get(accepted.size() - 1))
                            .map(text -> Arguments.of(setting.key(), text));
                });
    }

    private static boolean accepts(Setting<?> setting, String text) {
        try {
            setting.parser().apply(text);
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
