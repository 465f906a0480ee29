package io.weft.testing.formats;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Weft;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The last node of release 0.2 is dead, and its file alone gave {@code retention.time}. */
class RemovalInAnUpgradeTest {
    private static final int ODD = 4;

    @Test
    void itIsNotRemovedUntilAnAdminHasChosenTheValue() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        int old = cluster.addNode("root");
        cluster.machine(old).speakRelease(2);
        cluster.machine(3).speakRelease(2);
        cluster.set("retention.time", "1h").ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        long start = cluster.status().start();
        cluster.machine(3).speakRelease(3);
        for (int node : List.of(1, 2, 3)) {
            cluster.stop(node);
            cluster.set(node, "retention.time", "10s").start(node);
            cluster.awaitHealthy();
        }
        cluster.stop(old);
        cluster.world().run(ofSeconds(5));
        Admin admin = cluster.client("operator").admin();

        assertThatThrownBy(() -> cluster.await(admin.remove(old)))
                .hasMessageContaining("retention.time from 1h to 10s");

        cluster.await(admin.changeSettings(Map.of("retention.time", "1h")));
        cluster.await(admin.remove(old));
        cluster.world().run(ofSeconds(30));
        assertThat(cluster.node(1).format()).isEqualTo(3);
        assertThat(cluster.status().start()).isEqualTo(start);
    }

    @Test
    void norThroughAnUpgradedNodeWhileAnOlderOneLeads() throws IOException {
        SimCluster cluster = startWithOddNode("retention.time", "1h", "10s");
        int leader = cluster.status().rootLeader();
        int upgraded = leader % 3 + 1;
        upgrade(cluster, upgraded);
        cluster.stop(ODD);
        cluster.world().run(ofSeconds(5));
        Admin admin = Weft.on(List.of(cluster.clientMachine("operator").newLoop()), List.of("n" + upgraded + ":7400"))
                .admin();
        assertThat(cluster.status().rootLeader()).isEqualTo(leader);

        // Only the upgraded node says "could". A simulated leader is of this release in all but its requests.
        assertThatThrownBy(() -> cluster.await(admin.remove(ODD)))
                .hasMessageContaining("could lower retention.time")
                .hasMessageContaining("`weft admin settings retention.time=1h`");
    }

    @Test
    void aRoleThatItDropsLowersNothing() throws IOException {
        SimCluster cluster = startWithOddNode("retention.time", "1h", "10s");
        long start = cluster.status().start();
        upgrade(cluster.set(ODD, "roles", "broker"), ODD);
        cluster.world().run(ofSeconds(30));
        assertThat(values(cluster)).containsEntry("retention.time", "1h");

        List.of(1, 2, 3).forEach(node -> upgrade(cluster, node));
        cluster.world().run(ofSeconds(30));
        assertThat(cluster.node(1).format()).isEqualTo(3);
        assertThat(cluster.status().start()).isEqualTo(start);
        for (int node : List.of(1, 2, 3)) {
            upgrade(cluster.set(node, "retention.time", "2h"), node);
        }
        assertThat(values(cluster)).as("its old file no longer counts").containsEntry("retention.time", "2h");
    }

    /** The value was raised under release 0.2, and the image that new nodes come from still has the earlier line. */
    @Test
    void norDoNodesFromAnOldImageThatReplaceAllOthersLater() throws IOException {
        SimCluster cluster = startWithOddNode("retention.time", "1h", "1h");
        List<Integer> upgraded = List.copyOf(cluster.ids());
        upgraded.forEach(node -> upgrade(cluster, node));
        cluster.world().run(ofSeconds(30));
        assertThat(cluster.node(1).format()).isEqualTo(3);
        for (int added = 0; added < 3; added++) {
            int node = cluster.addNode("root,broker,sequencer");
            cluster.set(node, "retention.time", "10s").start(node);
        }
        cluster.awaitHealthy();
        Admin admin = Weft.on(List.of(cluster.clientMachine("operator").newLoop()), List.of("n5:7400"))
                .admin();

        for (int node : upgraded) {
            cluster.await(admin.drain(node));
            cluster.world().run(ofSeconds(10));
            cluster.stop(node);
            cluster.world().run(ofSeconds(5));
            cluster.await(admin.remove(node));
        }

        assertThat(cluster.await(admin.settings()))
                .filteredOn(setting -> setting.key().equals("retention.time"))
                .extracting(ClusterSetting::value)
                .containsExactly("1h");
    }

    @Test
    void theAdviceKeepsEachBrokersOwnLimit() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
        cluster.addNode("root,broker");
        cluster.machine(ODD).speakRelease(2);
        cluster.set("retention.bytes", "20MB").set(ODD, "retention.bytes", "1GB");
        // Node 3 comes last, which holds the cluster's first values up until the odd node is a member.
        List.of(1, 2, ODD).forEach(cluster::start);
        cluster.world().run(ofSeconds(2));
        cluster.await(cluster.client("rescuer").admin().recover());
        cluster.world().run(ofSeconds(5));
        cluster.start(3);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        cluster.stop(ODD);
        cluster.world().run(ofSeconds(60));
        Map<String, String> before = values(cluster);
        assertThat(before).containsEntry("retention.bytes", "1GB").containsEntry("retention.bytes.2", "20MB");
        Admin admin = cluster.client("operator").admin();

        assertThatThrownBy(() -> cluster.await(admin.remove(ODD)))
                .hasMessageContaining("`weft admin settings retention.bytes.1=20MB`");
        cluster.await(admin.changeSettings(Map.of("retention.bytes.1", "20MB")));
        cluster.await(admin.remove(ODD));
        assertThat(values(cluster)).isEqualTo(before);
    }

    /** All nodes speak release 0.2, and the value is that of the last one's file. */
    private static SimCluster startWithOddNode(String key, String value, String ofOthers) throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        cluster.addNode("root,broker");
        cluster.machines().forEach(machine -> machine.speakRelease(2));
        cluster.set(key, value).ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        for (int node : List.of(1, 2, 3)) {
            restart(cluster.set(node, key, ofOthers), node);
        }
        return cluster;
    }

    private static void upgrade(SimCluster cluster, int node) {
        cluster.machine(node).speakRelease(3);
        restart(cluster, node);
    }

    private static void restart(SimCluster cluster, int node) {
        cluster.stop(node);
        cluster.start(node);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(1));
    }

    private static Map<String, String> values(SimCluster cluster) {
        return cluster.await(cluster.client("watcher").admin().settings()).stream()
                .collect(Collectors.toMap(ClusterSetting::key, ClusterSetting::value));
    }
}
