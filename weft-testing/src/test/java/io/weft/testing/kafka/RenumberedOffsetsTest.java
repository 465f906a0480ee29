package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Forced trims and recoveries give records their positions as offsets. A consumer that goes on from any offset then skips nothing. */
class RenumberedOffsetsTest extends OnRenumberedLog {
    @Test
    void afterAForcedTrimARecordHasOneOffsetInTheLogAndInItsFile() {
        archiveAfterOthers(COPIED_SOON);
        cluster.await(log.weft.admin().forceTrim(10));
        List<Seen> inLog = consume(0);
        log.trimAll();

        assertThat(fetch(inLog.get(20).offset()).records()).startsWith(inLog.get(20));
        assertThat(consume(0)).isEqualTo(inLog);
    }

    @Test
    void afterAForcedTrimBelowATopicsFirstFileLaterTrimsTakeNothingFromIt() {
        start();
        create(COPIED_SOON);
        log.publish("other", 30);
        log.world.run(ofSeconds(15));
        log.publish("t", 100);
        log.world.run(ofSeconds(15));
        cluster.await(log.weft.admin().forceTrim(10));
        long earliest = offsetAt(EARLIEST_TIMESTAMP);
        assertThat(earliest).isZero();
        log.trimAll();

        assertThat(offsetAt(EARLIEST_TIMESTAMP)).isEqualTo(earliest);
        assertThat(consume(earliest)).extracting(Seen::position).isEqualTo(positions());
    }

    @Test
    void afterAForcedTrimATimeIsFoundInTheFiles() {
        archiveAfterOthers(COPIED_SOON);
        long latest = offsetAt(MAX_TIMESTAMP);
        cluster.await(log.weft.admin().forceTrim(130));

        assertThat(offsetAt(1)).isEqualTo(positions().get(0));
        assertThat(offsetAt(MAX_TIMESTAMP)).isEqualTo(positions().get((int) latest));
    }

    @Test
    void afterAForcedTrimAQuietCompactedTopicIsRead() {
        archiveAfterOthers(Map.of("compact", "true"));
        cluster.await(log.weft.admin().forceTrim(10));

        assertThat(consume(0)).extracting(Seen::position).isEqualTo(positions());
    }

    @Test
    void afterAForcedTrimAnOlderCommitAboveAFloorInAFileStaysInRange() {
        archiveAfterOthers(COPIED_SOON);
        cluster.await(listener.deleteRecords(PARTITION, 5));
        cluster.await(log.weft.admin().forceTrim(10));
        log.trimAll();

        assertThat(consume(10))
                .extracting(Seen::position)
                .containsAll(positions().subList(10, 100));
        assertThat(fetch(4).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void aNewOffsetThatAKeptRecordHadBeforeIsToldOfALaterLoss() {
        archiveAfterOthers(COPIED_SOON);

        assertThat(resumeAfterRenumberingAndLoss(40, 60).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    @Test
    void aNewOffsetIsToldOfALaterLossOfRecordsThatLayAmongOthers() {
        start();
        create(COPIED_SOON);
        log.publish("other", 30);
        log.publish("t", 20);
        log.publish("other", 100);
        log.publish("t", 80);
        log.world.run(ofSeconds(15));

        assertThat(resumeAfterRenumberingAndLoss(15, 30).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    @Test
    void theEarliestOffsetAfterARenumberingIsToldOfALaterLoss() {
        start();
        create(COPIED_SOON);
        log.publish("other", 30);
        log.publish("t", 5);
        log.publish("other", 100);
        log.publish("t", 95);
        log.world.run(ofSeconds(15));
        cluster.await(log.weft
                .admin()
                .topics()
                .change(List.of(new TopicChange.RaiseFloors("t", 0, 100, new long[0])), false));
        cluster.await(log.weft.admin().forceTrim(10));
        long earliest = offsetAt(EARLIEST_TIMESTAMP);
        assertThat(consume(earliest)).hasSize(95);
        cluster.await(listener.deleteRecords(PARTITION, positions().get(10)));
        log.trimAll();

        assertThat(fetch(earliest).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(consume(12)).as("from an older commit").hasSize(90);
    }

    @Test
    void afterAForcedTrimAnOlderCommitOfATopicWithoutFilesIsOutOfRangeOnlyIfItHasLostARecord() {
        start();
        create(Map.of());
        log.publish("other", 200);
        log.publish("t", 100);
        publishUpToASample();
        cluster.await(log.weft.admin().forceTrim(220));

        assertThat(consume(20)).extracting(Seen::position).isEqualTo(positions().subList(20, 100));
        assertThat(fetch(19).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);

        cluster.await(log.weft.admin().forceTrim(230));
        cluster.await(log.weft.admin().trim(240));
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        listener = new SimFetching(cluster, 1);

        assertThat(consume(40)).extracting(Seen::position).isEqualTo(positions().subList(40, 100));
        assertThat(fetch(39).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertStopsUntilItSeeks(225, 40);
    }

    @Test
    void norIsOneOfAPartitionWhoseFilesHaveNothingAboveItsFloor() {
        start();
        create(Map.of("compact", "true"));
        log.publish("other", 200);
        log.publish("t", 20);
        log.publish("other", 100);
        cluster.await(log.weft
                .admin()
                .topics()
                .change(List.of(new TopicChange.RaiseFloors("t", 0, 0, new long[] {220})), false));
        log.world.run(ofSeconds(15));
        log.publish("t", 10);
        publishUpToASample();
        cluster.await(log.weft.admin().forceTrim(300));

        assertThat(consume(22))
                .extracting(Seen::position)
                .containsAll(positions().subList(22, 30));
        assertThat(fetch(19).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void norIsOneAfterAForcedTrimPastTheNewestSample() {
        start();
        create(Map.of());
        log.publish("other", 200);
        log.publish("t", 100);
        cluster.await(log.weft.admin().forceTrim(220));

        assertThat(fetch(20).error()).isEqualTo(Errors.NONE);
    }

    @Test
    void aSecondForcedTrimExcusesNoOffsetOfTheFirst() {
        archiveAfterOthers(COPIED_SOON);
        cluster.await(log.weft.admin().forceTrim(10));
        cluster.await(listener.deleteRecords(PARTITION, positions().get(30)));
        cluster.await(log.weft.admin().forceTrim(20));
        log.trimAll();

        assertThat(fetch(positions().get(15)).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    @Test
    void afterARecoveryAnOlderCommitOutlastsTheRecordsThatItHasRead() throws IOException {
        loseEarlierMessages(Map.of(), () -> {});
        cluster.await(listener.deleteRecords(PARTITION, positions().get(5)));

        assertThat(consume(10))
                .extracting(Seen::position)
                .containsAll(positions().subList(10, 30));
        assertThat(fetch(4).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void afterARecoveryThatLosesTheCountsAtTheStartALaterSampleTellsWhoHasLostRecords() throws IOException {
        start();
        create(Map.of());
        log.publish("other", 100);
        log.publish("t", 10);
        log.trimAll();
        cluster.machines().forEach(SimMachine::kill);
        Set<Long> early = new HashSet<>();
        for (int id : BROKERS) {
            early.addAll(StoredCopies.on(cluster.machine(id).disk()).keySet());
        }
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        log.publish("t", 10);
        publishUpToASample();
        cluster.machines().forEach(SimMachine::kill);
        for (int id : BROKERS) {
            StoredCopies.lose(cluster.machine(id).disk(), early);
        }
        cluster.ids().forEach(cluster::start);
        recover();

        assertThat(offsetAt(EARLIEST_TIMESTAMP)).isEqualTo(110);
        assertThat(consume(10)).extracting(Seen::position).isEqualTo(positions().subList(10, 20));
        assertThat(fetch(9).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void afterARecoveryThatLosesTheCountsAnOlderCommitStaysInRangeUntilARecordIsLost() {
        start();
        create(Map.of());
        log.publish("other", 100);
        log.publish("t", 10);
        log.trimAll();
        log.publish("other", 10);
        BROKERS.forEach(id -> cluster.machine(id).cutPower());
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        recover();
        log.publish("t", 10);
        List<Seen> later = consume(10);
        assertThat(later).extracting(Seen::position).isEqualTo(positions().subList(10, 20));

        cluster.await(listener.deleteRecords(PARTITION, later.get(1).offset()));

        assertThat(fetch(10).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void afterARecoveryThatGivesUpItsRecordsAnOlderCommitIsToldOfALoss() throws IOException {
        start();
        create(Map.of());
        DamagedArchive damaged = new DamagedArchive(log);
        for (String topic : List.of("other", "t", "t")) {
            log.publish(topic, topic.equals("t") ? 20 : 200);
            damaged.restartWithout(List.of());
            cluster.awaitHealthy();
        }
        damaged.lose(damaged.batchesOf(log.sent("t").get(10)));
        recover();

        cluster.await(listener.deleteRecords(PARTITION, positions().get(30)));

        assertThat(fetch(9).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertStopsUntilItSeeks(20, 30);
        assertThat(consume(30)).extracting(Seen::position).isEqualTo(positions().subList(30, 40));
    }

    /** librdkafka reports the end of a partition only when the watermark is its own offset. */
    @Test
    @ExpectedToFail(value = "journal/bugs/kafka-consumer-in-gap-never-at-end.md", withExceptions = AssertionError.class)
    void afterARecoveryAConsumerBeyondTheLastRecordIsAtTheWatermark() throws IOException {
        start();
        create(Map.of());
        DamagedArchive damaged = new DamagedArchive(log);
        for (String topic : List.of("other", "t", "t")) {
            log.publish(topic, 20);
            damaged.restartWithout(List.of());
            cluster.awaitHealthy();
        }
        damaged.lose(damaged.batchesOf(log.sent("t").get(30)));
        recover();

        SimFetching.Fetched fetched = fetch(40);
        fetched.error().maybeThrow();
        assertThat(fetched.watermark()).isEqualTo(40);
    }

    @Test
    void afterARecoveryAQuietCompactedTopicIsRead() throws IOException {
        loseEarlierMessages(Map.of("compact", "true"), () -> {});

        assertThat(consume(0)).extracting(Seen::position).isEqualTo(positions());
    }

    @Test
    void afterARecoveryARecordHasOneOffsetInTheLogAndInItsFile() throws IOException {
        loseEarlierMessages(COPIED_SOON, () -> {});
        List<Seen> inLog = consume(0);
        log.publish("t", 1);
        log.trimAll();

        assertThat(fetch(inLog.get(10).offset()).records()).startsWith(inLog.get(10));
    }

    @Test
    void afterARecoveryAnOlderCommitAboveTheFloorStaysInRange() throws IOException {
        loseEarlierMessages(Map.of(), () -> cluster.await(listener.deleteRecords(PARTITION, 5)));
        long earliest = offsetAt(EARLIEST_TIMESTAMP);

        assertThat(consume(10))
                .extracting(Seen::position)
                .containsAll(positions().subList(10, 30));
        assertThat(fetch(4).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertStopsUntilItSeeks(earliest - 1, 5);
    }

    @Test
    void afterARecoveryThatLosesTheIndexConsumersGetWhatIsInTheBucket() {
        cluster.set("archive.url", "s3://bucket/log").set("retention.bytes", "1MiB");
        start();
        create(KeptLog.FOR_EVER);
        log.publish("t", 100);
        log.publish("other", 8000);
        log.awaitArchive("only the bucket has them", archive -> archive.localStart() > 100 && archive.end() == 8100);
        BROKERS.forEach(id -> cluster.machine(id).cutPower());
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        recover();

        assertThat(consume(offsetAt(EARLIEST_TIMESTAMP), Math.min(100, offsetAt(LATEST_TIMESTAMP))))
                .extracting(Seen::position)
                .isEqualTo(positions());
        assertThat(offsetAt(1)).isZero();
        assertThat(cluster.await(log.weft.admin().deleteEmptyTopics(List.of("t"))))
                .isEmpty();
    }

    @Test
    void aCommitInATopicThatARollbackHasForgottenSkipsNothing() {
        start();
        log.publish("other", 1000);
        commit(new TopicPartition("other", 0), 1);
        log.trimAll();
        log.world.run(ofSeconds(12));
        List<SimDisk.Backup> old =
                VOTERS.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        create(Map.of());
        log.publish("t", 50);
        commit(PARTITION, 50);
        log.world.run(ofSeconds(90));
        cluster.machines().forEach(SimMachine::kill);
        VOTERS.forEach(id -> cluster.machine(id).disk().restore(old.get(id - 1)));
        BROKERS.forEach(id -> cluster.set(id, "accept.root.loss", "true"));
        cluster.ids().forEach(cluster::start);
        recover();
        create(Map.of());
        log.publish("t", 80);

        assertThat(consume(cluster.await(listener.committed("g", PARTITION)))).hasSize(80);
    }

    private void archiveAfterOthers(Map<String, String> settings) {
        start();
        create(settings);
        log.publish("other", 30);
        log.publish("t", 100);
        log.world.run(ofSeconds(15));
    }

    /** The brokers lose the segment of another topic's messages, and keep the topic's 30 later ones. */
    private void loseEarlierMessages(Map<String, String> settings, Runnable beforeTheLoss) throws IOException {
        start();
        create(settings);
        log.publish("other", 1000);
        log.publish("t", 30);
        log.world.run(ofSeconds(15));
        beforeTheLoss.run();
        cluster.machines().forEach(SimMachine::kill);
        ByteBuf first = Unpooled.copiedBuffer(log.sent("other").get(0).value(), UTF_8);
        for (int id : BROKERS) {
            SimDisk disk = cluster.machine(id).disk();
            Map<Long, ByteBuf> copies = StoredCopies.on(disk);
            copies.values().removeIf(bytes -> ByteBufUtil.indexOf(first, bytes) < 0);
            StoredCopies.lose(disk, copies.keySet());
        }
        cluster.ids().forEach(cluster::start);
        recover();
    }

    private Fetched resumeAfterRenumberingAndLoss(int read, int deleted) {
        cluster.await(log.weft.admin().forceTrim(10));
        List<Seen> renumbered = consume(0);
        cluster.await(listener.deleteRecords(PARTITION, renumbered.get(deleted).offset()));
        log.trimAll();
        return fetch(renumbered.get(read).offset());
    }
}
