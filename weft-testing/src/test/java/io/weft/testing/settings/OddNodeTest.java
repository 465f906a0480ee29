package io.weft.testing.settings;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node has other settings in its file than the rest. Nothing is deleted, kept or refused because of that. */
class OddNodeTest {
    @ParameterizedTest
    @CsvSource({"1, retention.time, 1s", "2, retention.time, 1s", "1, retention.bytes, 64KiB"})
    void aNodeWithLessRetentionDeletesNothing(int faults, String key, String value) {
        SimCluster cluster = new SimCluster(1, faults).start();
        publish(cluster, 200);
        restart(cluster.set(2, key, value), 2);
        letLead(cluster, 2);
        publish(cluster, 200);
        cluster.world().run(ofSeconds(8));
        assertThat(cluster.status().start()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesOneThatFoundedTheCluster(int odd) {
        SimCluster cluster = new SimCluster(2, 1)
                .set(odd, "retention.time", "1s")
                .set(odd, "retention.bytes", "64KiB")
                .start();
        letLead(cluster, odd);
        publish(cluster, 300);
        cluster.world().run(ofSeconds(8));
        assertThat(cluster.status().start()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimmingGoesOnUnderANewNodeWithoutTheSetting(boolean logIsEmpty) {
        SimCluster cluster = new SimCluster(3, 1);
        cluster.ids().forEach(node -> cluster.set(node, "retention.time", "2s"));
        cluster.start();
        publish(cluster, logIsEmpty ? 0 : 10);
        int added = cluster.addNode("broker,sequencer,root");
        cluster.start(added);
        cluster.awaitHealthy();
        cluster.await(cluster.client("admin").admin().drain(1));
        cluster.awaitStatus(
                "the new node votes", report -> report.nodes().get(added - 1).voter());
        letLead(cluster, added);
        publish(cluster, 10);
        cluster.world().run(ofSeconds(4));
        assertThat(cluster.status().start())
                .isPositive()
                .isEqualTo(cluster.status().end());
    }

    @ParameterizedTest
    @CsvSource({"batch.max.bytes, 64", "topics.max, 1", "shard.names, 0", "shard.publishers, 1"})
    void aNodeWithLowerLimitsRefusesNothing(String key, String value) {
        SimCluster cluster = new SimCluster(4, 1).start();
        publish(cluster, 1);
        restart(cluster.set(2, key, value), 2);
        Weft weft = cluster.client("many");
        cluster.status().shards().forEach(shard -> cluster.await(weft.admin().move(shard.id(), 2)));
        cluster.awaitStatus(
                "node 2 has the shards", report -> report.shards().stream().allMatch(shard -> shard.node() == 2));
        for (int i = 0; i < 30; i++) {
            Publisher named = cluster.await(weft.publisher().name("name-" + i).openAsync());
            assertThat(cluster.await(named.publish("topic-" + i, new byte[200])))
                    .isEqualTo(i + 1);
        }
        assertThat(cluster.await(weft.topicsAsync())).hasSize(31);
    }

    @Test
    void aNodeThatTrustsForLongerStillGivesUpOnTheDeadInTime() {
        SimCluster cluster = new SimCluster(5, 1).start();
        publish(cluster, 1);
        restart(cluster.set(2, "failure.timeout", "30s"), 2);
        letLead(cluster, 2);
        cluster.machine(3).cutPower();
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.status().nodes().get(2).up()).isFalse();
    }

    /** Publishes so many messages of 1 KiB, one after the other. */
    static void publish(SimCluster cluster, int messages) {
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        for (int i = 0; i < messages; i++) {
            cluster.await(publisher.publish("topic", new byte[1024]));
        }
        cluster.await(publisher.closeAsync());
    }

    static void restart(SimCluster cluster, int node) {
        cluster.stop(node);
        cluster.start(node);
        cluster.awaitHealthy();
    }

    private static void letLead(SimCluster cluster, int node) {
        List<Integer> leaders = new ArrayList<>();
        for (int leader = cluster.awaitHealthy().rootLeader();
                leader != node;
                leader = cluster.status().rootLeader()) {
            leaders.add(leader);
            assertThat(leaders).hasSizeLessThan(60);
            cluster.machine(leader).kill();
            cluster.status();
            cluster.start(leader);
            cluster.awaitHealthy();
        }
    }
}
