package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Lag;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka's consumers get the same offsets from the archive as from the log. */
class KafkaArchiveTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 1);

    private KeptLog log;
    private SimFetching.Connection consumer;

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void fetchesAndSearchesCrossTheBorder(boolean hasObjectStore, boolean isKept) {
        start(hasObjectStore, isKept ? KeptLog.FOR_EVER : Map.of());
        for (int round = 0; round < 12; round++) {
            log.publish("t", round % 4 == 3 ? 1 : 400);
            log.publish("other", 800);
            if (isKept && round < 6) {
                log.trimAll();
            }
        }
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 8000);

        List<Seen> all = consume(0);
        assertThat(all).extracting(Seen::position).isEqualTo(positions());
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();
        for (int offset = 0; offset < all.size(); offset += 37) {
            long timeMs = all.get(offset).timestampMs();
            assertThat(consume(offset)).isEqualTo(all.subList(offset, all.size()));
            assertThat(offsetAt(timeMs))
                    .isEqualTo(all.stream()
                            .filter(seen -> seen.timestampMs() < timeMs)
                            .count());
        }
    }

    @Test
    void aCompactedTopicHasGapsAndAConsumerGetsToItsEnd() {
        start(false, Map.of("compact", "true", "delete.retention.ms", "1000"));
        IntStream.range(0, 4).forEach(round -> log.publish("t", 300 - 50 * round));
        IntStream.range(0, 30).forEach(key -> log.send("t", "key-" + key, 0));
        log.world.run(Duration.ofSeconds(60));
        List<Long> live = KeptLog.live(log.sent("t")).stream()
                .map(Sent::position)
                .filter(positions()::contains)
                .toList();

        assertThat(consume(0)).extracting(Seen::position).isEqualTo(live);
        log.trimAll();
        assertThat(consume(0)).extracting(Seen::position).isEqualTo(live);
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();
        assertThat(offsetAt(0)).isEqualTo(positions().indexOf(live.get(0)));
        assertThat(offsetAt(ListOffsetsRequest.MAX_TIMESTAMP))
                .isIn(consume(0).stream().map(Seen::offset).toList());

        int before = positions().size();
        log.publish("t", 30);
        assertThat(consume(before - 2))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(before, positions().size()));
    }

    @Test
    void aConsumerStillGetsTheValueThatAnotherPartitionHasReplaced() {
        start(false, Map.of("compact", "true", "delete.retention.ms", "1000"));
        String key = KeptLog.keyOf(PARTITION.partition(), 3);
        log.send("t", key, 10);
        log.send("t", 0, key, 0);
        log.world.run(Duration.ofSeconds(30));
        log.trimAll();

        assertThat(log.read("t")).isEmpty();
        assertThat(consume(0, 1)).extracting(Seen::position).containsExactly(0L);
    }

    @Test
    void aFloorHoldsForAConsumerBeforeTheCleaningThatWeftsReadersWaitFor() {
        start(false, Map.of("compact", "true", "kafka.min.compaction.lag.ms", "3600000"));
        IntStream.range(0, 12).forEach(round -> {
            log.publish("t", 50);
            log.trimAll();
        });
        long[] floors = {0, positions().get(50), 0};
        log.cluster.await(
                log.weft.admin().topics().change(List.of(new TopicChange.RaiseFloors("t", 0, 0, floors)), false));

        assertThat(fetch(49).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(50);
        assertThat(log.read("t")).isEqualTo(log.sent());
    }

    @Test
    void aFloorInTheArchiveIsTheEarliestOffset() {
        start(false, KeptLog.FOR_EVER);
        log.publish("t", 600);
        log.trimAll();
        log.cluster.await(log.weft
                .admin()
                .topics()
                .change(
                        List.of(new TopicChange.RaiseFloors(
                                "t", 0, 0, new long[] {0, positions().get(50), 0})),
                        false));

        assertThat(fetch(49).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(50);
        assertThat(consume(50)).hasSize(positions().size() - 50);
    }

    @Test
    void theTailDoesNotNeedTheStore() {
        start(true, Map.of());
        log.publish("t", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0);
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "away"));

        assertThat(consume(offsetAt(ListOffsetsRequest.LATEST_TIMESTAMP) - 10)).hasSize(10);
        assertThat(fetch(0).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void offsetsAreCountedOnRightlyFromAPlaceInCompactedFiles() {
        start(true, Map.of("compact", "true", "retention.time", "unlimited"));
        IntStream.range(0, 6).forEach(round -> log.publish("t", 300 - 50 * round));
        log.publish("other", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 1050);
        log.world.run(Duration.ofSeconds(60));
        List<Seen> live = consume(0);
        log.set("t", Map.of("compact", "false"));

        for (long start : List.of(0L, 10L)) {
            log.cluster.await(log.weft.admin().trim(start));
            for (Seen seen : live) {
                assertThat(consume(seen.offset()).get(0)).isEqualTo(seen);
                assertThat(consume(offsetAt(seen.timestampMs())).get(0).timestampMs())
                        .isEqualTo(seen.timestampMs());
            }
        }
    }

    @Test
    void aForcedTrimInTheStoreMovesTheEarliestOffsetAndBoundsLagAndLoss() {
        start(true, KeptLog.FOR_EVER);
        log.cluster.await(log.weft.reader().topics("t").group("g").openAsync());
        log.publish("t", 100);
        log.trimAll();
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isZero();
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        log.publish("t", 100);
        int earliest = positions().size();
        log.cluster.await(log.weft.admin().forceTrim(200));
        log.world.objectStore().refuse(null);
        log.publish("t", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 200);
        log.world.run(Duration.ofSeconds(15));

        assertThat(consume(0, earliest / 2)).hasSize(earliest / 2);
        assertThat(IntStream.range(earliest / 2, earliest))
                .as("the lost offsets")
                .allMatch(lost -> fetch(lost).error() == Errors.OFFSET_OUT_OF_RANGE);
        assertThat(offsetAt(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(200);
        assertThat(consume(200, 200 + positions().size() - earliest, 200 - earliest))
                .hasSize(positions().size() - earliest);
        assertThat(log.read("t")).hasSize(8100);
        Lag lag = log.lag("g");
        assertThat(List.of(lag.messages(), lag.exact(), lag.lost())).containsExactly(8200L, false, 200L);
    }

    private void start(boolean hasObjectStore, Map<String, String> settings) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore).set("retention.bytes", "1MiB"));
        log.create("t", settings);
        consumer = new SimFetching(log.cluster, 1).connect();
    }

    /** By offset. */
    private List<Long> positions() {
        return log.sent("t").stream()
                .filter(sent -> Routing.ofKey(sent.key().getBytes(UTF_8)) % 3 == PARTITION.partition())
                .map(Sent::position)
                .toList();
    }

    private List<Seen> consume(long from) {
        return consume(from, positions().size());
    }

    private List<Seen> consume(long from, long to) {
        return consume(from, to, 0);
    }

    private List<Seen> consume(long from, long to, int offsetsJumped) {
        List<Long> positions = positions();
        List<Seen> all = new ArrayList<>();
        long next = from;
        for (int fetches = 0; next < to; fetches++) {
            Fetched fetched = fetch(next);
            assertThat(fetches).as("stuck at " + fetched).isLessThan(100);
            assertThat(fetched.error()).isEqualTo(Errors.NONE);
            all.addAll(fetched.records());
            next = fetched.next();
        }
        assertThat(all).allMatch(seen -> positions.get((int) seen.offset() - offsetsJumped) == seen.position());
        return all;
    }

    private Fetched fetch(long offset) {
        return log.cluster
                .await(consumer.fetch(Map.of(PARTITION, offset), 30_000, 100))
                .get(0);
    }

    private long offsetAt(long timeMs) {
        return log.cluster.await(consumer.list(PARTITION, timeMs)).offset();
    }
}
