package io.weft.testing.retention;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lags and topics' totals after brokers were killed or have lost their disks. */
class CountsAfterFaultsTest {
    private static final List<Integer> BROKERS = List.of(4, 5, 6);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;

    @BeforeEach
    void start() {
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
    }

    @Test
    void aTopicsTotalTakesInWhatKilledBrokersHadNotReported() {
        publishAndKillBrokers();
        cluster.await(weft.log().topicTotalsAsync());
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    @Test
    void aTopicsTotalKeepsWhatWasTrimmedBeforeAnybodyAsked() {
        publishAndKillBrokers();
        cluster.await(weft.admin().trim(1000));
        cluster.await(weft.log().topicTotalsAsync());
        cluster.world().run(ofSeconds(10));

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    @Test
    void aTopicsTotalKeepsWhatALoweredLimitTook() {
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "100s")));
        publishAndKillBrokers();
        cluster.world().run(ofSeconds(40));
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        cluster.world().run(ofSeconds(5));

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    @Test
    void aTopicsTotalKeepsWhatRetentionTookBeforeAnybodyAsked() {
        publishAndKillBrokers();
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        cluster.world().run(ofSeconds(5));

        assertThat(cluster.status().start()).isEqualTo(1000);
        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    @Test
    void aTopicsTotalDoesNotFallWhenTheBrokersRestart() {
        publish(1000);
        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
        BROKERS.forEach(id -> cluster.machine(id).kill());
        BROKERS.forEach(cluster::start);

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    @Test
    void theFirstTotalAfterAFailureIsRight() {
        publishAndKillBrokers();

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 1000L);
    }

    private void publishAndKillBrokers() {
        publish(1000);
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.world().run(ofSeconds(2));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(10));
    }

    /** The lag is asked for before the loss too, since nodes remember what they have counted. */
    @ParameterizedTest
    @ValueSource(longs = {0, 501})
    void aLagLeavesOutWhatARecoveryGaveUp(long position) {
        publish(1000);
        cluster.world().run(ofSeconds(2));
        loseAllBrokersDisks(position, 1000);
        publish(10);

        assertThat(lag(position)).isEqualTo(new Lag(10, true, Map.of()));
        publish(5);
        cluster.world().run(ofSeconds(2));
        assertThat(lag(position)).isEqualTo(new Lag(15, true, Map.of()));
        assertThat(lag(1002)).isEqualTo(new Lag(13, true, Map.of()));

        loseAllBrokersDisks(position, 15);
        assertThat(lag(position)).isEqualTo(new Lag(0, true, Map.of()));
    }

    @Test
    void soDoesALagOverVeryManyMessages() {
        publish(140_000);
        cluster.world().run(ofSeconds(2));
        loseAllBrokersDisks(0, 140_000);
        publish(10);

        assertThat(lag(0)).isEqualTo(new Lag(10, true, Map.of()));
    }

    @Test
    void aTopicWhoseMessagesWereAllGivenUpCanBeDeleted() {
        publish(1000);
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.await(weft.admin().endOfGivenUp())).isZero();
        loseAllBrokersDisks(0, 1000);
        cluster.await(cluster.await(weft.publisher().openAsync()).publish("later", new byte[1]));

        assertThat(cluster.await(weft.admin().endOfGivenUp())).isEqualTo(1000);
        assertThat(cluster.await(weft.admin().deleteEmptyTopics(List.of("orders", "later"))))
                .containsExactly("orders");
    }

    @Test
    void aTopicOfWhichARecoveryLeftAMessageIsNotDeleted() {
        publish(1);
        cluster.world().run(ofSeconds(2));
        List<SimDisk.Backup> old =
                BROKERS.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        publish(1000);
        cluster.world().run(ofSeconds(2));
        for (int id : BROKERS) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().restore(old.get(BROKERS.indexOf(id)));
        }
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(10));
        PlannedRecovery recovery = cluster.await(weft.admin().planRecovery(work -> {}));
        assertThat(recovery.plan().lostMessages()).isEqualTo(1000);
        cluster.await(recovery.accept());
        cluster.awaitHealthy();

        assertThat(cluster.await(cluster.client("after").admin().deleteEmptyTopics(List.of("orders"))))
                .isEmpty();
    }

    private void loseAllBrokersDisks(long position, long kept) {
        assertThat(lag(position).messages()).isEqualTo(kept > position ? kept - position : kept);
        for (int id : BROKERS) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(10));
        PlannedRecovery recovery = cluster.await(weft.admin().planRecovery(work -> {}));
        assertThat(recovery.plan().lostMessages()).isGreaterThanOrEqualTo(kept);
        cluster.await(recovery.accept());
        cluster.awaitHealthy();
        weft = cluster.client("client-after-" + kept);
    }

    private Lag lag(long position) {
        cluster.await(weft.groups().resetAsync("g", position));
        GroupInfo group = cluster.await(weft.groups().describeAsync("g"));
        return cluster.await(weft.groups().lagsAsync(List.of(group), false)).get("g");
    }

    private void publish(int messages) {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        Stream.generate(() -> publisher.publish("orders", new byte[1]))
                .limit(messages)
                .toList()
                .forEach(cluster::await);
    }
}
