package io.weft.testing.retention;

import static io.weft.testing.retention.TrimRig.BROKERS;
import static io.weft.testing.retention.TrimRig.VOTERS;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        cluster.await(rig.weft().admin().trim(2_002).exceptionally(waits -> 0L));

        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        rig.run(120_000);

        assertThat(cluster.status().start()).isEqualTo(2_002);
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

    private void load(int tenthsOfSeconds, int messagesInEach) {
        for (int round = 0; round < tenthsOfSeconds; round++) {
            rig.send(messagesInEach, 200);
            rig.run(100);
        }
    }

    private void delayFetches(int ms) {
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofMillis(ms)) : Verdict.DELIVER);
    }
}
