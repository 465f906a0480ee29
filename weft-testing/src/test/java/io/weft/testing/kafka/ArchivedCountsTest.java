package io.weft.testing.kafka;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Lag;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.kafka.SimFetching.Fetched;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets, lag and losses where the archive's files no longer have the messages that were counted. */
class ArchivedCountsTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 0);
    private static final Map<String, String> COMPACT = Map.of("compact", "true", "delete.retention.ms", "1000");

    private KeptLog log;
    private SimFetching listener;
    private SimFetching.Connection consumer;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFetchThatATrimOrAFloorOvertakesSkipsNothing(boolean isKept) {
        start(true, isKept ? KeptLog.FOR_EVER : Map.of());
        for (int round = 0; round < 7; round++) {
            log.publish("t", 2000);
            log.awaitArchive(
                    "a file ends here", archive -> archive.end() == log.sent().size());
            if (isKept) {
                log.trimAll();
            }
        }
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 10_000);
        assertThat(earliest()).isZero();
        log.world.objectStore().setDelay(Duration.ofSeconds(2));
        CompletableFuture<List<Fetched>> overtaken = consumer.fetch(Map.of(PARTITION, 5000L), 30_000, 100);
        log.world.run(Duration.ofMillis(20));
        log.world.objectStore().setDelay(Duration.ofMillis(1));
        if (isKept) {
            log.weft.admin().topics().change(floorAt(8000), false);
        } else {
            log.weft.admin().trim(8000);
        }

        assertThat(List.of(log.cluster.await(overtaken).get(0), fetch(5000)))
                .allSatisfy(fetched ->
                        assertThat(fetched.records().stream().limit(1)).allMatch(first -> first.offset() == 5000));
        settle();
        assertThat(fetch(5000).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aConsumerWithOnlyDroppedRecordsAheadReachesTheEnd(int survivors) {
        start(false, COMPACT);
        IntStream.range(0, survivors).forEach(key -> log.send("t", "live-" + key, 10));
        log.publish("t", 5);
        IntStream.range(0, 5).forEach(key -> log.send("t", "key-" + key, 0));
        settle();
        log.trimAll();
        assertThat(log.read("t")).hasSize(survivors);

        assertThat(fetch(survivors).next()).isEqualTo(survivors + 10);
    }

    @Test
    void aShareOfTheKeysIsToldOfItsLossAfterPartitionsWereAdded() {
        start(false, KeptLog.FOR_EVER);
        log.publish("t", 100);
        log.trimAll();
        assertThat(deleteRecords(100)).isEqualTo(100);
        log.awaitArchive("the file has gone", archive -> archive.bytes() == 0);
        log.cluster.await(log.weft.admin().topics().setPartitions("t", 2));
        log.publish("t", 10);

        assertThatThrownBy(() ->
                        log.read(log.weft.reader().topics("t").keyShare(0, 2).from(10)))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void historiesPartAfterRecordsThatCompactionHasDropped() {
        start(false, COMPACT);
        overwrite(1);
        long fork = log.cluster.status().end();
        overwrite(1);
        log.trimAll();
        settle();

        assertThat(log.cluster.await(listener.offsetAtFork(PARTITION, fork))).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lagAmongDroppedMessagesIsExactOrSaysThatItIsABound(int unreadRounds) {
        start(false, COMPACT);
        overwrite(10);
        long end = log.cluster.status().end();
        log.cluster.await(log.weft.reader().topics("t").group("g").from(end).openAsync());
        overwrite(unreadRounds);
        assertThat(log.lag("g").messages()).isEqualTo(10L * unreadRounds);
        settle();
        log.trimAll();

        Lag lag = log.lag("g");
        assertThat(lag.messages()).isBetween(10L * unreadRounds, lag.exact() ? 10L * unreadRounds : Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsAreDeletedBelowAnOffsetThatCompactionHasDropped(boolean hasObjectStore) {
        start(hasObjectStore, COMPACT);
        overwrite(10);
        settle();
        assertThat(deleteRecords(50)).isEqualTo(50);
        log.trimAll();

        assertThat(earliest()).isBetween(50L, 90L);
        assertThat(deleteRecords(70)).isBetween(70L, 90L);
        settle();
        assertThat(earliest()).isBetween(70L, 90L);
        assertThat(fetch(70).records()).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEarliestOffsetNeverFallsAsAFloorPassesDroppedRecords(boolean hasObjectStore) {
        start(hasObjectStore, COMPACT);
        overwrite(10);
        log.publish("other", hasObjectStore ? 8000 : 0);
        settle();
        List<Long> earliest = new ArrayList<>();
        for (int round = 1; round < 10; round++) {
            log.cluster.await(log.weft
                    .admin()
                    .topics()
                    .change(floorAt(log.sent("t").get(10 * round).position()), false));
            earliest.add(earliest());
            if (round == 2) {
                log.cluster.await(log.weft.admin().trim(log.sent("t").get(55).position()));
                settle();
                earliest.add(earliest());
            }
            assertThat(fetch(10L * round).records()).hasSize(10);
        }

        assertThat(earliest).isSorted().startsWith(10L, 20L).endsWith(60L, 70L, 80L, 90L);
    }

    @Test
    void aLossIsStillToldWhenTheFilesAroundItAreTidied() {
        start(true, KeptLog.FOR_EVER);
        overwrite(1);
        log.trimAll();
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        overwrite(1);
        long lostTo = log.cluster.status().end();
        log.cluster.await(log.weft.admin().forceTrim(lostTo));
        log.world.objectStore().refuse(null);
        for (int round = 0; round < 10; round++) {
            overwrite(1);
            log.trimAll();
        }
        log.set("t", COMPACT);
        settle();

        assertThat(earliest()).isEqualTo(lostTo);
        assertThat(fetch(15).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    private void start(boolean hasObjectStore, Map<String, String> settings) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore).set("retention.bytes", "1MiB"));
        log.cluster.await(log.weft.admin().topics().create("t", 1, settings));
        listener = new SimFetching(log.cluster, 1);
        consumer = listener.connect();
    }

    /** Writes ten keys in each round. Another topic's messages lie between, so that positions do not give offsets away. */
    private void overwrite(int rounds) {
        for (int round = 0; round < rounds; round++) {
            log.publish("other", 40);
            log.publish("t", 10);
        }
    }

    private static List<TopicChange> floorAt(long position) {
        return List.of(new TopicChange.RaiseFloors("t", 0, position, new long[0]));
    }

    private void settle() {
        log.world.run(Duration.ofSeconds(30));
    }

    private long deleteRecords(long below) {
        return log.cluster.await(listener.deleteRecords(PARTITION, below));
    }

    private long earliest() {
        return log.cluster.await(consumer.list(PARTITION, EARLIEST_TIMESTAMP)).offset();
    }

    private Fetched fetch(long offset) {
        return log.cluster
                .await(consumer.fetch(Map.of(PARTITION, offset), 30_000, 100))
                .get(0);
    }
}
