package io.weft.testing.publish;

import static io.weft.testing.publish.ThinCluster.BATCH_BYTES;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Weft;
import io.weft.protocol.admin.QuotaMessages.QuotaLimit;
import io.weft.testing.cluster.NamedUser;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What one user's flood can do to the others. Times are simulated. */
class UserQuotaTest {
    private static final int QUOTA = 2_000_000;
    private static final Map<String, String> LIMITED = Map.of("publish.rate", "2MB");

    static Stream<Arguments> aFloodGetsItsQuotaAndLeavesTheOthersAsQuick() {
        return LoadedCluster.seeds()
                .boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(1, BATCH_BYTES, 21, seed),
                        Arguments.of(100, BATCH_BYTES, 21, seed),
                        Arguments.of(20, 2000, 3, seed),
                        Arguments.of(20, BATCH_BYTES, 3, seed)));
    }

    @ParameterizedTest
    @MethodSource
    void aFloodGetsItsQuotaAndLeavesTheOthersAsQuick(int publishers, int bytes, int moreBrokers, long seed) {
        assertKeptApart(new Flood(QUOTA, 0, publishers, bytes), moreBrokers, ofSeconds(30), seed);
    }

    /** The p99 rises in a cluster's first half minute even without a flood. So this compares the same ten seconds of two runs. */
    @ParameterizedTest
    @MethodSource("aFloodGetsItsQuotaAndLeavesTheOthersAsQuick")
    void soItDoesInItsFirstTenSeconds(int publishers, int bytes, int moreBrokers, long seed) {
        Flood load = new Flood(QUOTA, 0, publishers, bytes);
        Measured alone = measure(load, 0, moreBrokers, ofSeconds(10), seed);

        measure(load, 10, moreBrokers, ofSeconds(10), seed).assertKeptApart(alone.duringNs);
    }

    /** The larger quota takes so much of three brokers that a user who only keeps to it slows the others. So that is what its flood is compared with. */
    @ParameterizedTest
    @CsvSource({"1000000, 0, 1", "1000000, 0, 100", "2000000, 1, 1", "2000000, 1, 100"})
    void soDoesOneThatWouldOverloadThreeBrokers(int quota, int quotasBefore, int publishers) {
        // With no other load at all, the p99 of ten seconds varies by half here.
        Duration time = ofSeconds(quotasBefore == 0 ? 30 : 10);
        LoadedCluster.seeds()
                .forEach(seed ->
                        assertKeptApart(new Flood(quota, quotasBefore, publishers, BATCH_BYTES), 0, time, seed));
    }

    private record Flood(int quota, int quotasBefore, int publishers, int bytes) {
        void offer(List<Sender> senders, double quotas, Duration time) {
            senders.stream()
                    .filter(sender -> quotas > 0)
                    .forEach(sender -> sender.sendFor(time, quotas * quota / bytes / publishers, bytes));
        }
    }

    /** The flood's share of its quota, and the other user's p99. */
    private record Measured(double share, long beforeNs, long duringNs) {
        void assertKeptApart(long usualNs) {
            assertThat(share).isBetween(0.9, 1.1);
            assertThat((double) duringNs / usualNs).isLessThan(1.5);
        }
    }

    private static void assertKeptApart(Flood load, int moreBrokers, Duration time, long seed) {
        Measured flooded = measure(load, 10, moreBrokers, time, seed);
        flooded.assertKeptApart(flooded.beforeNs);
    }

    private static Measured measure(Flood load, int quotas, int moreBrokers, Duration time, long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, moreBrokers);
        List<Sender> quiet = open(thin, new NamedUser("shop"), 10);
        List<Sender> flood = open(
                thin,
                new NamedUser("logs").addTo(thin.cluster, Map.of("publish.rate", String.valueOf(load.quota))),
                load.publishers);
        load.offer(flood, load.quotasBefore, time.plusSeconds(3));
        thin.offer(quiet, QUOTA, time.multipliedBy(2).plusSeconds(4));
        thin.world.run(ofSeconds(3));
        Sender.takeP99Ns(quiet);
        thin.world.run(time);
        long usualNs = Sender.takeP99Ns(quiet);

        load.offer(flood, quotas, time.plusSeconds(1));
        thin.world.run(ofSeconds(1));
        double share = thin.carried(flood, time) / BATCH_BYTES * load.bytes / load.quota;

        long duringNs = Sender.takeP99Ns(quiet);
        double slowdown = (double) duringNs / usualNs;
        System.out.printf(
                "%s, %d more brokers, seed %d: %.3f of the quota, p99 %.2f times %.1f ms, %d resent (simulated)%n",
                load, moreBrokers, seed, share, slowdown, usualNs / 1e6, thin.resends());
        Sender.assertAllOrdered(thin.cluster, thin.senders);
        return new Measured(share, usualNs, duringNs);
    }

    @Test
    void batchesThatTakeSecondsOfABrokersShareGetTheQuotaToo() {
        ThinCluster thin = new ThinCluster(1, 1, 6);
        List<Sender> flood = open(thin, new NamedUser("logs").addTo(thin.cluster, LIMITED), 10);
        flood.forEach(sender -> sender.sendFor(ofSeconds(45), 4, 500_000));
        thin.world.run(ofSeconds(5));

        assertThat(thin.carried(flood, ofSeconds(40)) / BATCH_BYTES * 500_000 / QUOTA)
                .isBetween(0.9, 1.1);
        Sender.assertAllOrdered(thin.cluster, thin.senders);
    }

    @Test
    void aQuotaReachesRunningClientsOutlivesTheLeaderAndCanBeLifted() {
        ThinCluster thin = new ThinCluster(1, 1, 2);
        Admin admin = thin.cluster.client("operator").admin();
        List<Sender> flood = open(thin, new NamedUser("logs"), 10);
        thin.offer(flood, 4 * QUOTA, ofSeconds(30));
        thin.world.run(ofSeconds(2));

        thin.cluster.await(admin.changeQuota("*", LIMITED));
        thin.world.run(ofSeconds(2));
        assertThat(thin.carried(flood, ofSeconds(5)) / QUOTA).isBetween(0.9, 1.1);

        thin.cluster.machine(thin.cluster.status().rootLeader()).cutPower();
        thin.world.run(ofSeconds(5));
        assertThat(thin.carried(flood, ofSeconds(5)) / QUOTA).isBetween(0.9, 1.1);

        thin.cluster.await(admin.changeQuota("*", Map.of("publish.rate", "default")));
        thin.world.run(ofSeconds(1));
        assertThat(thin.carried(flood, ofSeconds(3)) / QUOTA).isGreaterThan(3.5);
    }

    /** The brokers keep 96 MB together, which the flood would fill in ten seconds. */
    @ParameterizedTest
    @CsvSource({"unlimited, true", "2MB, false"})
    void aQuotaKeepsAFloodFromPushingUnreadMessagesOut(String rate, boolean trimmed) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        open(thin, new NamedUser("shop"), 1).get(0).send();
        NamedUser logs = new NamedUser("logs").addTo(thin.cluster, Map.of("publish.rate", rate));

        thin.offer(open(thin, logs, 20), 10 * QUOTA, ofSeconds(25));
        thin.world.run(ofSeconds(25));

        assertThat(thin.cluster.status().start() > 0).isEqualTo(trimmed);
    }

    @Test
    void aUserWithinItsQuotaIsAsQuickAsWithoutOne() {
        ThinCluster thin = new ThinCluster(1, 1, 6);
        List<Sender> senders = open(thin, new NamedUser("shop"), 10);
        thin.offer(senders, QUOTA / 2.0, ofSeconds(45));
        thin.world.run(ofSeconds(20));
        long usualNs = Sender.takeP99Ns(senders);

        new NamedUser("shop").addTo(thin.cluster, LIMITED);
        thin.world.run(ofSeconds(2));
        Sender.takeP99Ns(senders);
        thin.world.run(ofSeconds(20));

        assertThat((double) Sender.takeP99Ns(senders) / usualNs).isLessThan(1.5);
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "default, 90"})
    void aUserCannotUseUpTheTopics(String quota, int created) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        Admin admin = thin.cluster.client("operator").admin();
        thin.cluster.await(admin.changeSettings(Map.of("topics.max", "100")));
        Sender flood = open(thin, new NamedUser("logs").addTo(thin.cluster, Map.of("topics", quota)), 1)
                .get(0);
        Sender other = open(thin, new NamedUser("shop"), 1).get(0);

        for (int i = 0; i < 200; i++) {
            sendTo(flood, "log-" + i);
        }
        thin.world.runUntil("one is refused", ofSeconds(5), () -> !flood.failures.isEmpty());
        sendTo(other, "orders");
        thin.world.run(ofSeconds(3));
        assertThat(flood.positions).hasSize(created);
        assertThat(flood.failures)
                .hasSize(200 - created)
                .allMatch(failure -> failure.getMessage().contains("quota"));
        assertThat(other.positions).hasSize(1);

        thin.cluster.machines().forEach(SimMachine::cutPower);
        thin.cluster.ids().forEach(thin.cluster::start);
        thin.cluster.awaitHealthy();
        thin.cluster.await(admin.topics()
                .delete(thin.cluster
                        .await(thin.cluster.client("operator").topicsAsync())
                        .get(0)));
        thin.cluster.await(admin.topics().delete("orders"));
        sendTo(flood, "one-more");
        sendTo(flood, "two-more");
        thin.cluster.await(flood.publisher.flushAsync());
        assertThat(flood.positions).hasSize(created + 1);
    }

    @Test
    void aUserWhoMayHaveNoTopicsCannotCreateTheFirst() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.clientMachine("app").actAs(new NamedUser("logs").addTo(cluster, Map.of("topics", "0")));
        Sender sender = Sender.open(cluster, cluster.client("app").publisher());

        sendTo(sender, "first");
        cluster.await(sender.publisher.flushAsync());

        assertThat(sender.positions).isEmpty();
        assertThat(sender.failures)
                .singleElement()
                .matches(failure -> failure.getMessage().contains("quota"));
    }

    /** HTTP and the Kafka listener publish as the node, and may not have heard of the deletion yet. */
    @Test
    void aTopicThatANodesMessageCreatesAgainStaysItsOwners() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.clientMachine("app").actAs(new NamedUser("logs").addTo(cluster, Map.of("topics", "1")));
        Sender sender = Sender.open(cluster, cluster.client("app").publisher());
        Weft node = cluster.client("node");
        sendTo(sender, "first");
        cluster.await(sender.publisher.flushAsync());
        cluster.await(node.admin().topics().delete("first"));
        cluster.world().run(ofSeconds(1));

        cluster.await(cluster.await(node.publisher().openAsync()).publish("first", null));
        sendTo(sender, "second");
        cluster.await(sender.publisher.flushAsync());

        assertThat(cluster.await(node.topicsAsync())).containsExactly("first");
    }

    @Test
    void snapshotsKeepQuotasAndWhoCreatedEachTopic() {
        SimCluster cluster =
                new SimCluster(1, 1).set("root.snapshot.entries", "8").start();
        cluster.clientMachine("app").actAs(new NamedUser("logs").addTo(cluster, Map.of("topics", "1")));
        Sender sender = Sender.open(cluster, cluster.client("app").publisher());
        sender.sendFor(ofSeconds(5), 50);
        cluster.world().run(ofSeconds(6));

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        sendTo(sender, "second");
        cluster.await(sender.publisher.flushAsync());

        assertThat(sender.failures)
                .singleElement()
                .matches(failure -> failure.getMessage().contains("quota"));
    }

    @Test
    void onlyAnAdminSetsAQuotaAndOnlyASoundOne() {
        SimCluster cluster = new SimCluster(1, 1).start();
        Admin admin = cluster.client("operator").admin();
        cluster.clientMachine("app").actAs(new NamedUser("logs").addTo(cluster, LIMITED));
        Admin user = cluster.client("app").admin();
        cluster.await(admin.changeQuota("*", Map.of("publish.rate", "1MB", "topics", "7")));

        assertThatThrownBy(() -> cluster.await(user.changeQuota("logs", Map.of("topics", "9"))))
                .hasMessageContaining("admin right");
        assertThatThrownBy(() -> cluster.await(admin.changeQuota("lgos", LIMITED)))
                .hasMessageContaining("no such user");
        assertThatThrownBy(() -> cluster.await(admin.changeQuota("logs", Map.of("topics", "1", "read.rate", "0"))))
                .hasMessageContaining("at least 1000");
        assertThat(cluster.await(admin.quota("logs")).limits())
                .containsExactly(
                        new QuotaLimit("publish.rate", QUOTA, "logs"),
                        new QuotaLimit("read.rate", Long.MAX_VALUE, ""),
                        new QuotaLimit("topics", 7, "*"));
    }

    private static void sendTo(Sender sender, String topic) {
        sender.topic = topic;
        sender.send();
    }

    /** Together they hold no more than the quota carries within their timeout. */
    private static List<Sender> open(ThinCluster thin, NamedUser user, int publishers) {
        return thin.open(
                publishers, machine -> machine.actAs(user), builder -> builder.bufferBytes(4L * QUOTA / publishers));
    }
}
