package io.weft.testing.retention;

import static io.weft.testing.retention.TrimRig.BROKERS;
import static io.weft.testing.retention.TrimRig.VOTERS;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.context.ShardRequests.ListBatches;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trims get on, and know what they take, though the index can read only slowly or not at all for a while. */
class SlowTrimTest {
    private final TrimRig rig = new TrimRig(1);
    private final SimCluster cluster = rig.cluster;

    @ParameterizedTest
    @CsvSource({"retention.bytes, 256KiB", "retention.time, 1s"})
    void retentionKeepsPaceThoughEachFetchTakesASecond(String key, String limit) {
        rig.start().set(key, limit);
        delayFetches(1_000);

        for (int second = 0; second < 15; second++) {
            load(10, 200);
            Status.Report report = cluster.status();
            assertThat(report.end() - report.start()).as("of 30,000").isLessThan(12_000);
        }
        rig.assertLossesAreExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {2 << 20, 512 << 10})
    void retentionKeepsPaceThoughTheIndexersLinksAreThin(int bytesPerS) {
        rig.start().set("retention.time", "1s");
        VOTERS.forEach(id -> cluster.world().network().cap(cluster.machine(id), bytesPerS));

        load(200, 500);

        assertThat(cluster.status().start()).as("of 100,000").isGreaterThan(75_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_200, 6_000})
    void retentionGetsOnHoweverLongAFetchTakes(int fetchMs) {
        rig.start().publish(90_000, 100);
        rig.run(2_000);
        delayFetches(fetchMs);

        rig.set("retention.time", "1s");
        rig.run(5_000 + 12L * fetchMs);

        assertThat(cluster.status().start()).isEqualTo(90_000);
        delayFetches(0);
        rig.assertLossesAreExact();
    }

    @Test
    void aTrimThatWaitsIsCarriedOutThoughTheBrokersComeBackEmpty() {
        rig.start().publish(3_000, 10);
        rig.run(2_000);
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
        CompletableFuture<Long> trim = rig.weft().admin().trim(2_002);
        rig.run(9_000);

        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        rig.run(120_000);

        assertThat(cluster.status().start()).isEqualTo(2_002);
        assertThat(trim).isCompletedWithValue(2_002L);
    }

    /** Brokers 7 and 8 lose later messages, while those that have the due ones are away for a moment. */
    @Test
    void retentionKnowsWhatItTakesThoughOtherSegmentsAreLost() {
        rig.start().set("retention.time", "60s");
        rig.publish(27_000, 1);
        rig.run(32_000);
        BROKERS.forEach(id -> cluster.machine(id).kill());
        List<Integer> later = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        later.forEach(cluster::start);
        rig.run(10_000);
        cluster.await(cluster.await(rig.weft().publisher().openAsync()).publish("later", new byte[1]));
        for (int id : later) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        later.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));

        rig.run(28_000);
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("they are trimmed", report -> report.start() >= 27_000);

        rig.assertLossesAreExact();
    }

    @Test
    void anAdminWaitsForATrimThatIsOnlySlow() {
        rig.start().publish(3_000, 10);
        rig.run(2_000);
        delayFetches(20_000);
        CompletableFuture<Long> trim = rig.weft().admin().trim(2_002);
        rig.run(40_000);
        delayFetches(0);

        assertThat(cluster.await(trim)).isEqualTo(2_002);
    }

    @Test
    void anAdminDoesNotWaitForEver() {
        rig.start().publish(3_000, 10);
        rig.run(2_000);
        cluster.world().network().intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.DROP : Verdict.DELIVER);
        CompletableFuture<Long> trim = rig.weft().admin().trim(2_002);
        rig.run(170_000);

        assertThatThrownBy(() -> trim.getNow(0L)).hasMessageContaining("withdrawn");
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        rig.run(60_000);
        assertThat(cluster.status().start()).isZero();
    }

    @Test
    void fullDisksDoNotWaitForAShardThatCannotBeSurveyed() {
        cluster.set("shard.gather.batches", "0");
        rig.start().publish(6_000, 2_000);
        rig.run(10_000);
        rig.fillDisks(3 << 20);
        List<Integer> asked = dropSurveysOfOneShard();
        rig.set("retention.time", "1s");
        rig.run(15_000);

        assertThat(asked).isNotEmpty();
        assertThat(cluster.status().start()).isPositive();
    }

    @Test
    void onlyTheShardThatFailsIsSurveyedAgain() {
        cluster.set("shard.gather.batches", "0");
        rig.start().publish(100, 10);
        rig.run(10_000);
        List<Integer> asked = dropSurveysOfOneShard();
        CompletableFuture<Long> trim = rig.weft().admin().trim(100);
        rig.run(40_000);
        assertThat(trim).isNotDone();
        delayFetches(0);

        assertThat(cluster.await(trim)).isEqualTo(100);
        assertThat(asked)
                .filteredOn(bucket -> !bucket.equals(asked.get(0)))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void retentionGetsOnThoughFetchesAreSlowAndSequencersRestart() {
        rig.start().set("retention.time", "20s");
        load(300, 100);
        delayFetches(1_000);
        for (int round = 0; round < 15; round++) {
            load(40, 100);
            int leader = cluster.status().rootLeader();
            cluster.stop(leader);
            cluster.start(leader);
        }

        assertThat(cluster.status().start()).as("of 90,000").isGreaterThan(35_000);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/retention-lags-through-constant-restarts.md",
            withExceptions = AssertionError.class)
    void itKeepsPaceThoughTheLeaderRestartsAfterEachSecond() {
        for (int seed = 1; seed <= 12; seed++) {
            TrimRig each = new TrimRig(seed).start();
            each.set("retention.bytes", "256KiB");
            delayFetches(each.cluster, 1_000);
            for (int second = 0; second < 15; second++) {
                load(each, 10, 200);
                Status.Report report = each.cluster.status();
                assertThat(report.end() - report.start()).as("of 30,000").isLessThan(12_000);
                each.cluster.stop(report.rootLeader());
                each.cluster.start(report.rootLeader());
            }
        }
    }

    /** Returns the first buckets of the shards that are asked from now on. */
    private List<Integer> dropSurveysOfOneShard() {
        ByteBuf tag = Unpooled.copyInt(Wire.tag(ListBatches.class));
        int requestBytes = 2 * Integer.BYTES + 2 * Long.BYTES;
        List<Integer> asked = new ArrayList<>();
        cluster.world().network().intercept(frame -> {
            int at = frame.service() == Service.SHARD ? ByteBufUtil.indexOf(tag, frame.body()) : -1;
            if (at < 0) {
                return Verdict.DELIVER;
            }
            int bucket = Wire.read(
                            frame.body().duplicate().readerIndex(frame.body().writerIndex() - requestBytes),
                            ListBatches.class)
                    .firstBucket();
            asked.add(bucket);
            return bucket == asked.get(0) ? Verdict.DROP : Verdict.DELIVER;
        });
        return asked;
    }

    private void load(int tenthsOfSeconds, int messagesInEach) {
        load(rig, tenthsOfSeconds, messagesInEach);
    }

    private static void load(TrimRig rig, int tenthsOfSeconds, int messagesInEach) {
        for (int round = 0; round < tenthsOfSeconds; round++) {
            rig.send(messagesInEach, 200);
            rig.run(100);
        }
    }

    private void delayFetches(int ms) {
        delayFetches(cluster, ms);
    }

    private static void delayFetches(SimCluster cluster, int ms) {
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofMillis(ms)) : Verdict.DELIVER);
    }
}
