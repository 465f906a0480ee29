package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced trim takes from a kept topic only the messages that no file of the archive has. */
class ForcedTrimOfKeptTopicsTest {
    private static final Failure AWAY = new Failure(Failure.Code.UNREACHABLE, "the store is away");

    private KeptLog log;

    @Test
    void aTopicKeepsWhatOnlyTheWholeLogsFilesHave() {
        archiveHundred();

        assertThat(forceTrim(100)).isEqualTo(100);

        assertThat(log.cluster.status().start()).isEqualTo(100);
        assertThat(log.read(log.weft.reader().topics("audit").from(0))).isEqualTo(log.sent("audit"));
        assertThat(consumeFromEarliest("audit")).isEqualTo(positions(log.sent("audit")));
    }

    @Test
    void whileTheStoreIsAwayTheDisksAreFreedAndOnlyUncopiedMessagesAreLost() {
        archiveHundred();
        List<Sent> kept = new ArrayList<>(log.sent("audit"));
        log.world.objectStore().refuse(AWAY);
        for (long end : List.of(120L, 140L)) {
            log.publish("audit", 20);
            assertThat(forceTrim(end)).isEqualTo(end);
            assertThat(log.cluster.status().archive().localStart()).isEqualTo(end);
        }
        log.publish("audit", 10);
        kept.addAll(log.sent("audit").subList(140, 150));
        List.of(1, 2, 3).forEach(log.cluster::stop);
        List.of(1, 2, 3).forEach(log.cluster::start);
        log.world.objectStore().refuse(null);
        log.cluster.awaitStatus("the log's start has followed", report -> report.start() == 140);

        assertThat(log.read("audit")).isEqualTo(kept);
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("audit").from(110)))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void aTopicWithNoMessageInTheGapLosesNothing() {
        archiveHundred();
        log.world.objectStore().refuse(AWAY);
        log.publish("other", 20);
        log.publish("audit", 10);
        forceTrim(120);
        log.world.objectStore().refuse(null);
        log.cluster.awaitStatus("the log's start has followed", report -> report.start() == 120);

        assertThat(log.read(log.weft.reader().topics("audit").from(0))).isEqualTo(log.sent("audit"));
        assertThat(consumeFromEarliest("audit")).isEqualTo(positions(log.sent("audit")));
    }

    @Test
    void noReaderCrossesTheGapWhileTopicsAreCopied() {
        archiveHundred();
        log.cluster.await(log.weft.admin().topics().create("single", 1, Map.of()));
        log.world.objectStore().refuse(AWAY);
        log.publish("single", 20);
        forceTrim(120);
        log.publish("single", 10);
        log.world.objectStore().setUploadTime(ofSeconds(40));
        log.world.objectStore().refuse(null);
        Reader reader = log.cluster.await(log.weft.reader().from(90).openAsync());
        SimFetching.Fetched fetched = log.cluster
                .await(new SimFetching(log.cluster, 1)
                        .expectGaps()
                        .connect()
                        .fetch(Map.of(new TopicPartition("single", 0), 5L), 30_000, 100))
                .get(0);
        List<Long> got = new ArrayList<>();

        assertThat(log.cluster.status().start()).isZero();
        assertThat(fetched.records()).isEmpty();
        assertThatThrownBy(() -> {
                    for (int polls = 0; polls < 2000; polls++) {
                        log.world.run(Duration.ofMillis(100));
                        reader.poll(Duration.ZERO).forEach(message -> got.add(message.position()));
                    }
                })
                .isInstanceOf(TrimmedException.class);
        assertThat(got).isEqualTo(positions(log.sent("audit").subList(90, 100)));
    }

    @Test
    void norDoesAConsumerOfATopicThatHasPassedItFirst() {
        archiveHundred();
        log.cluster.await(log.weft.admin().topics().create("table", 1, Map.of("compact", "true")));
        log.world.objectStore().refuse(AWAY);
        log.publish("table", 20);
        forceTrim(120);
        log.publish("table", 10);
        log.world.objectStore().setUploadTime(ofSeconds(40));
        log.world.objectStore().refuse(null);

        SimFetching.Fetched fetched = log.cluster
                .await(new SimFetching(log.cluster, 1)
                        .expectGaps()
                        .connect()
                        .fetch(Map.of(new TopicPartition("table", 0), 5L), 30_000, 100))
                .get(0);

        assertThat(log.cluster.status().start()).isZero();
        assertThat(fetched.records()).isEmpty();
    }

    /** Its records in the gap are in its own files alone, while the whole log's have exact counts of the compacted ones before. */
    @Test
    void aConsumerOfACompactedTopicGetsWhatOnlyItsOwnFilesHave() {
        archiveHundred();
        log.cluster.await(log.weft.admin().topics().create("table", 1, Map.of("compact", "true")));
        log.publish("table", 10);
        log.publish("table", 10);
        log.world.run(ofSeconds(120));
        log.awaitArchive("the log is copied", archive -> archive.end() == 120);
        log.publish("table", 1);
        int objects = log.world.objectStore().files().size();
        log.weft.admin().forceTrim(121);
        log.world.runUntil(
                "the table is copied",
                ofSeconds(5),
                () -> log.world.objectStore().files().size() > objects);
        log.world.objectStore().setUploadTime(ofSeconds(40));
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() == 121);

        SimFetching.Fetched fetched = log.cluster
                .await(new SimFetching(log.cluster, 1)
                        .expectGaps()
                        .connect()
                        .fetch(Map.of(new TopicPartition("table", 0), 120L), 30_000, 100))
                .get(0);

        assertThat(log.cluster.status().start()).isLessThan(120);
        assertThat(fetched.records()).extracting(SimFetching.Seen::position).containsExactly(120L);
    }

    @ParameterizedTest
    @CsvSource({"compact, true", "retention.time, unlimited"})
    void aQuietTopicStaysWholeForNewKafkaConsumers(String setting, String value) {
        log = new KeptLog(KeptLog.clusterOf(1, false));
        log.cluster.await(log.weft.admin().topics().create("quiet", 1, Map.of(setting, value)));
        log.publish("quiet", 100);
        log.trimAll();
        log.publish("busy", 20);
        log.send("quiet", "later", 10);
        log.publish("busy", 1);

        forceTrim(110);

        assertThat(consumeFromEarliest("quiet")).isEqualTo(positions(log.sent("quiet")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactedTopicsLastChangesAreCopiedFirst(boolean hasObjectStore) {
        archiveTable(hasObjectStore);

        changeTableAndForceTrim();

        assertThat(KeptLog.live(log.read("table"))).isEqualTo(KeptLog.live(log.sent("table")));
        assertThat(consumeFromEarliest("table")).containsAll(positions(KeptLog.live(log.sent("table"))));
    }

    @Test
    void ifTheyCannotBeANewReaderIsToldOrGetsNoOlderValue() {
        archiveTable(true);
        log.world.objectStore().refuse(AWAY);
        changeTableAndForceTrim();
        log.world.objectStore().refuse(null);

        assertThat(catchThrowable(
                        () -> assertThat(KeptLog.live(log.read("table"))).isSubsetOf(KeptLog.live(log.sent("table")))))
                .matches(thrown -> thrown == null || thrown instanceof TrimmedException);
    }

    @Test
    void aNewReaderIsToldUntilItAcceptsOlderValuesOrNoneIsLeft() {
        archiveTable(true);
        log.world.objectStore().refuse(AWAY);
        changeTableAndForceTrim();
        log.world.objectStore().refuse(null);
        log.cluster.awaitStatus("the log's start has followed", report -> report.start() == 13);

        assertThatThrownBy(() -> log.read("table")).hasMessageContaining("may show older values");
        assertThat(log.read(log.weft.reader().topics("table").fromKept(0))).hasSize(10);
        log.cluster.await(log.weft.groups().resetToStartAsync("g"));
        for (String group : List.of("g", "new")) {
            Reader member = log.cluster.await(
                    log.weft.reader().topics("table").group(group).untilEnd().openAsync());
            TrimmedException told = catchThrowableOfType(TrimmedException.class, () -> poll(member));
            assertThat(told.isCertain()).isFalse();
            member.seek(told.start());
            log.cluster.await(member.commitAsync());
            log.cluster.await(member.closeAsync());
            assertThat(log.read(log.weft.reader().topics("table").group(group))).hasSize(10);
        }

        log.publish("table", 10);
        log.world.run(ofSeconds(60));
        assertThat(log.read("table")).isEqualTo(KeptLog.live(log.sent("table")));
    }

    @Test
    void aTopicThatHadNoOlderValuesStopsNoNewReader() {
        archiveHundred();
        log.cluster.await(log.weft.admin().topics().create("table", 1, Map.of("compact", "true")));
        log.world.objectStore().refuse(AWAY);
        log.publish("table", 20);
        forceTrim(120);
        log.world.objectStore().refuse(null);
        log.cluster.awaitStatus("the log's start has followed", report -> report.start() == 120);
        log.publish("table", 5);
        log.trimAll();

        assertThat(log.read("table")).isEqualTo(log.sent("table").subList(20, 25));
    }

    private void poll(Reader reader) {
        for (int polls = 0; polls < 100; polls++) {
            log.world.run(Duration.ofMillis(100));
            assertThat(reader.poll(Duration.ZERO)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/tools-forced-trim-hides-compacted-topic-from-kafka.md",
            withExceptions = AssertionError.class)
    void aNewKafkaConsumerGetsWhatIsKeptBeforeALoss() {
        archiveHundred();
        log.world.objectStore().refuse(AWAY);
        log.publish("audit", 20);
        forceTrim(120);
        log.world.objectStore().refuse(null);
        log.cluster.awaitStatus("the log's start has followed", report -> report.start() == 120);

        assertThat(consumeFromEarliest("audit"))
                .isEqualTo(positions(log.sent("audit").subList(0, 100)));
    }

    private void archiveTable(boolean hasObjectStore) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        log.cluster.await(log.weft.admin().topics().create("table", 1, Map.of("compact", "true")));
        log.publish("table", 10);
        log.trimAll();
    }

    private void changeTableAndForceTrim() {
        log.send("table", "key-5", 0);
        log.publish("table", 2);
        forceTrim(13);
    }

    private void archiveHundred() {
        log = new KeptLog(KeptLog.clusterOf(1, true));
        log.cluster.await(log.weft.admin().topics().create("audit", 1, KeptLog.FOR_EVER));
        log.publish("audit", 100);
        log.awaitArchive("the log is copied", archive -> archive.end() == 100);
    }

    private long forceTrim(long position) {
        return log.cluster.await(log.weft.admin().forceTrim(position));
    }

    private List<Long> consumeFromEarliest(String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        SimFetching.Connection consumer =
                new SimFetching(log.cluster, 1).expectGaps().connect();
        long offset = log.cluster
                .await(consumer.list(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .offset();
        List<Long> got = new ArrayList<>();
        for (int fetches = 0; fetches < 10; fetches++) {
            SimFetching.Fetched fetched = log.cluster
                    .await(consumer.fetch(Map.of(partition, offset), 30_000, 100))
                    .get(0);
            assertThat(fetched.error()).as("at offset %d", offset).isEqualTo(Errors.NONE);
            fetched.records().forEach(record -> got.add(record.position()));
            offset = fetched.next();
        }
        return got;
    }

    private static List<Long> positions(List<Sent> messages) {
        return messages.stream().map(Sent::position).toList();
    }
}
