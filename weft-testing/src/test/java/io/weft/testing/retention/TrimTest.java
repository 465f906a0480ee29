package io.weft.testing.retention;

import static io.weft.testing.retention.TrimRig.BROKERS;
import static io.weft.testing.retention.TrimRig.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention and an admin's trims: what they take is known, they keep pace, and nothing keeps a stopped log from being trimmed. */
class TrimTest {
    private final TrimRig rig = new TrimRig(1);
    private final SimCluster cluster = rig.cluster;

    @Test
    void anAdminsTrimStopsAtItsPositionAndKnowsWhatEachPartitionLost() {
        rig.start().publish(20_000, 10);
        for (long position : new long[] {1, 333, 334, 9_999, 20_000}) {
            assertThat(rig.trim(position)).isEqualTo(position);
            rig.assertLossesAreExact();
        }
        assertThat(rig.trim(5)).isEqualTo(20_000);
        assertThatThrownBy(() -> rig.trim(20_001)).hasMessageContaining("past the end");

        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        rig.publish(100, 10);
        rig.assertLossesAreExact();
    }

    @Test
    void aTrimFetchesNoMessages() {
        rig.start();
        IntStream.range(0, 4).forEach(round -> rig.publish(100, 100_000));
        rig.run(2_000);
        long before = fetchedBytes();

        rig.trim(399);

        assertThat(fetchedBytes() - before).as("of 40 MB").isLessThan(100_000);
        rig.assertLossesAreExact();
    }

    @ParameterizedTest
    @CsvSource({"retention.bytes, 256KiB, false", "retention.time, 1s, false", "retention.bytes, 256KiB, true"})
    void retentionKeepsPaceAndSlowsNobody(String key, String limit, boolean leadersChange) {
        rig.start().set(key, limit);
        for (int second = 0; second < 10; second++) {
            for (int round = 0; round < 10; round++) {
                rig.send(500, 200);
                rig.run(100);
            }
            Status.Report report = cluster.status();
            assertThat(report.end()).isEqualTo(5_000 * (second + 1));
            assertThat(report.end() - report.start()).as("of 50,000").isLessThan(12_000);
            if (leadersChange) {
                cluster.stop(report.rootLeader());
                cluster.start(report.rootLeader());
            }
        }
        assertThat(isBehind()).isFalse();
        rig.assertLossesAreExact();
    }

    /** Each trim then takes seconds, and so takes more. */
    @Test
    void retentionKeepsPaceThoughTheIndexersAreFarFromTheBrokers() {
        rig.start().set("retention.bytes", "256KiB");
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.FETCH ? Verdict.delay(Duration.ofMillis(300)) : Verdict.DELIVER);
        for (int round = 0; round < 300; round++) {
            rig.send(200, 200);
            rig.run(100);
        }
        assertThat(cluster.status().end() - cluster.status().start())
                .as("of 60,000")
                .isLessThan(12_000);
        rig.assertLossesAreExact();
    }

    @ParameterizedTest
    @CsvSource({"retention.bytes, 1TiB, 128KiB", "retention.time, 1h, 1s"})
    void aLimitThatIsLoweredFarIsMetAtOnce(String key, String before, String after) {
        rig.start().set(key, before);
        rig.publish(30_000, 200);
        rig.run(11_000);

        rig.set(key, after);
        rig.run(3_000);

        assertThat(cluster.status().start()).isGreaterThan(28_000);
        rig.assertLossesAreExact();
    }

    @Test
    void boundsAreExactAtEveryMomentMeanwhile() {
        rig.start().publish(80_000, 20);

        rig.set("retention.bytes", "256KiB");
        for (int round = 0; round < 20; round++) {
            rig.run(100);
            rig.assertLossesAreExact();
        }
        assertThat(cluster.status().start()).isPositive();
    }

    @Test
    void andInEachOfTensOfThousandsOfPartitions() {
        rig.start().sendToWidest(2500);
        rig.run(1000);

        assertThat(rig.trim(1234)).isEqualTo(1234);
        rig.assertLossesAreExact();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void whatTrimsTakeStaysKnownThroughCrashes(long seed) {
        TrimRig crashing = new TrimRig(seed).start();
        SplittableRandom random = new SplittableRandom(seed);
        crashing.set("retention.bytes", "512KiB");
        for (int round = 0; round < 8; round++) {
            crashing.send(3_000, 100);
            CompletableFuture<Long> trim = crashing.weft().admin().trim(random.nextLong(1 + 3_000L * round));
            crashing.run(random.nextInt(100));
            int victim = 1 + random.nextInt(6);
            crashing.cluster.machine(victim).cutPower();
            crashing.run(random.nextInt(2_000));
            crashing.cluster.start(victim);
            crashing.cluster.await(trim);
            crashing.assertLossesAreExact();
            crashing.cluster.awaitHealthy();
        }
        assertThat(crashing.cluster.status().start()).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullDisksAreTrimmedAndNothingIsForgotten(boolean byAdmin) {
        rig.start().publish(6_000, 2_000);
        rig.run(2_000);
        rig.fillDisks(3 << 20);

        if (byAdmin) {
            rig.trim(6_000);
        } else {
            rig.set("retention.time", "1s");
        }

        cluster.awaitStatus("there is room", report -> report.ready() && report.start() == 6_000);
        rig.publish(10, 10);
        rig.assertLossesAreExact();
    }

    @Test
    void theTrimOfAFullLogWaitsForIndexersThatAreOnlySlow() {
        rig.start().publish(3_000, 2_000);
        rig.run(2_000);
        rig.fillDisks(3 << 20);
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.FETCH ? Verdict.delay(Duration.ofSeconds(20)) : Verdict.DELIVER);

        CompletableFuture<Long> trim = rig.weft().admin().trim(2_002);
        rig.run(15_000);
        cluster.world().network().intercept(frame -> Verdict.DELIVER);

        assertThat(cluster.await(trim)).isEqualTo(2_002);
        cluster.awaitStatus("there is room", report -> report.ready() && report.start() == 2_002);
        rig.assertLossesAreExact();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksWithoutAByteForTheIndexAreTrimmedToo(boolean byAdmin) {
        rig.start().publish(6_000, 2_000);
        rig.run(15_000);
        rig.fillDisks(0);

        if (byAdmin) {
            assertThat(rig.trim(5_999)).isEqualTo(5_999);
        } else {
            rig.set("retention.bytes", "64KiB");
        }

        cluster.awaitStatus("there is room", report -> report.ready() && report.start() > 5_000);
        rig.publish(10, 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesThatAreLostAreTrimmed(boolean byAdmin) {
        rig.start().publish(1_000, 10);
        rig.loseBrokersDisks();

        if (byAdmin) {
            assertThat(rig.trim(500)).isEqualTo(500);
        } else {
            rig.set("retention.time", "1s");
            rig.awaitStart(1_000);
        }
    }

    /** The disks are lost before the messages are counted, or after. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void trimsPassWhatARecoveryGaveUp(int beforeLossMs) {
        rig.start().publish(3_000, 10);
        rig.run(beforeLossMs);
        rig.loseBrokersDisks();
        rig.recover();

        assertThat(rig.trim(1_500)).isGreaterThanOrEqualTo(1_500);
        rig.publish(1, 1);
        rig.set("retention.time", "1s");
        rig.run(5_000);

        assertThat(cluster.status().start()).isEqualTo(3_001);
    }

    @Test
    void aTrimWaitsForBrokersThatAreDownAndOutlivesItsLeader() {
        rig.start().publish(3_000, 10);
        stopBrokers();

        CompletableFuture<Long> trim = rig.weft().admin().trim(1_234);
        rig.run(9_000);
        assertThat(cluster.status().start()).isZero();
        assertThat(isBehind()).isTrue();

        VOTERS.forEach(id -> cluster.machine(id).cutPower());
        cluster.ids().forEach(cluster::start);
        rig.awaitStart(1_234);
        assertThat(cluster.await(trim)).isEqualTo(1_234);
        assertThat(isBehind()).isFalse();
        rig.assertLossesAreExact();
    }

    /** An admin who still waits asks again, which would hide a root that had forgotten the request. */
    @Test
    void soDoesOneWhoseAdminHasDied() {
        rig.start().publish(3_000, 10);
        stopBrokers();
        CompletableFuture<Long> trim = cluster.client("dies").admin().trim(1_234);
        rig.run(9_000);
        assertThat(trim).isNotDone();
        cluster.clientMachine("dies").kill();

        VOTERS.forEach(id -> cluster.machine(id).cutPower());
        cluster.ids().forEach(cluster::start);

        rig.awaitStart(1_234);
        rig.assertLossesAreExact();
    }

    @Test
    void aForcedTrimWaitsForNobodyAndItsTotalsSaySo() {
        rig.start().publish(3_000, 10);
        stopBrokers();

        assertThat(cluster.await(rig.weft().admin().forceTrim(1_234))).isEqualTo(1_234);

        BROKERS.forEach(cluster::start);
        cluster.await(cluster.await(rig.weft().publisher().openAsync()).publish("later", new byte[1]));
        Map<String, TopicTotal> totals = cluster.await(rig.weft().log().topicCountsAsync());
        assertThat(totals.get("busy").exact()).isFalse();
        assertThat(totals).containsEntry("later", new TopicTotal(1, true));
        assertThatThrownBy(() -> cluster.await(rig.weft().log().topicTotalsAsync()))
                .hasMessageContaining("'busy'");
        assertThat(rig.trim(2_000)).isEqualTo(2_000);
    }

    @Test
    void aRecoveryGivesUpNothingThatWasTrimmedAndSetsNoNameBackForIt() {
        rig.start();
        for (String name : List.of("trimmed", "lost")) {
            Publisher publisher =
                    cluster.await(rig.weft().publisher().name(name).openAsync());
            for (int i = 0; i < 100; i++) {
                cluster.await(publisher.publish("topic", new byte[1]));
            }
        }
        stopBrokers();
        cluster.await(rig.weft().admin().forceTrim(130));
        rig.loseBrokersDisks();

        PlannedRecovery recovery = cluster.await(rig.weft().admin().planRecovery(work -> {}));
        cluster.await(recovery.accept());
        cluster.awaitHealthy();

        assertThat(recovery.plan().start()).isEqualTo(130);
        assertThat(recovery.plan().lostMessages()).isEqualTo(70);
        Weft after = cluster.client("after");
        assertThat(List.of("trimmed", "lost"))
                .map(name ->
                        cluster.await(after.publisher().name(name).openAsync()).orderedBefore())
                .containsExactly(100L, 30L);
    }

    private void stopBrokers() {
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
    }

    private long fetchedBytes() {
        return BROKERS.stream()
                .mapToLong(id -> cluster.machine(id).traffic().bytesSent(Service.FETCH))
                .sum();
    }

    private boolean isBehind() {
        return cluster.ask(cluster.status().rootLeader(), new AskRetention()).behind();
    }
}
