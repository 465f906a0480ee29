package io.weft.testing.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.TopicAdmin;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How far the floors of a compacted topic's single partitions apply to Weft's readers. */
class FloorReachTest {
    private static final int TOMBSTONE = 0;
    private static final Map<String, String> LAGGING =
            Map.of("compact", "true", "kafka.min.compaction.lag.ms", "3600000");

    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
    private final TopicAdmin topics = log.weft.admin().topics();

    @Test
    void deletingRecordsStartsACleaningAtOnce() {
        start(Map.of("compact", "true"));
        // So much that little that is new would wait for ten seconds more.
        IntStream.range(0, 200).forEach(key -> log.send("t", 0, "key-" + key, 400));
        log.world.runUntil(
                "it is cleaned", ofSeconds(30), () -> log.cluster.metric("weft.archive.written.bytes") > 100_000);
        long floor = splitKey();

        hide(0, floor);
        assertThat(record().floor(1)).isEqualTo(floor);
        assertThat(record().forReaders().floor(1)).isLessThan(floor);
        log.world.run(ofSeconds(7));

        assertThat(record().forReaders().floor(1)).isEqualTo(floor);
        assertThat(log.read("t")).hasSize(200).map(Sent::key).doesNotContain("split");
    }

    @Test
    void aFloorWaitsForAsLongAsTheCleaningDoesAlsoAcrossARestart() {
        start(LAGGING);
        long floor = splitKey();
        hide(0, floor);
        log.world.run(ofSeconds(30));
        log.cluster.machines().forEach(SimMachine::kill);
        log.cluster.ids().forEach(log.cluster::start);
        log.cluster.awaitHealthy();
        log.trimAll();

        assertThat(record().forReaders().floor(1)).isLessThan(floor);
        assertThat(log.read("t")).isEqualTo(log.sent());

        log.set("t", Map.of("kafka.min.compaction.lag.ms", "0"));
        log.world.run(ofSeconds(5));
        assertThat(record().forReaders().floor(1)).isEqualTo(floor);
        assertThat(log.read("t")).isEmpty();
    }

    @Test
    void whatAllPartitionsHideIsHiddenAtOnce() {
        start(LAGGING);
        long floor = splitKey();

        hide(floor - 1, floor);

        assertThat(record().forReaders().floors()).containsExactly(floor - 1, floor - 1);
    }

    @Test
    void floorsApplyInFullOnceCompactionIsSwitchedOff() {
        start(LAGGING);
        long floor = splitKey();
        hide(0, floor);

        log.set("t", Map.of("compact", "false"));

        assertThat(record().forReaders().floor(1)).isEqualTo(floor);
    }

    @Test
    void noneFallsWhenItIsSwitchedOnAndTheKeyStaysDeleted() {
        start(Map.of());
        long floor = splitKey();
        hide(0, floor);

        log.set("t", Map.of("compact", "true"));
        assertThat(record().forReaders().floor(1)).isEqualTo(floor);

        assertThat(KeptLog.live(log.read("t"))).isEmpty();
    }

    private void start(Map<String, String> settings) {
        log.cluster.await(topics.create("t", 2, settings));
    }

    /** Writes a value in partition 0, and its tombstone in 1. Returns the log's end. */
    private long splitKey() {
        log.send("t", 0, "split", 10);
        log.flush();
        log.send("t", 1, "split", TOMBSTONE);
        log.flush();
        return log.acknowledged.lastKey() + 1;
    }

    private void hide(long... floors) {
        log.cluster.await(
                topics.change(List.of(new TopicChange.RaiseFloors("t", record().created(), 0, floors)), false));
    }

    private Topic record() {
        return log.cluster.await(topics.records(List.of("t"))).get(0);
    }
}
