package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.topic.TopicChange;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A consumer that has lost nothing goes on from its offset after a forced trim or a recovery. If that cannot be known, it is stopped. */
class CaughtUpOffsetsTest extends OnRenumberedLog {
    @Test
    void aRecoveryThatLosesNoMessageChangesNoOffset() {
        start();
        create(COPIED_SOON);
        log.publish("other", 100);
        log.publish("t", 10);
        List<Seen> before = consume(0);

        rollBackVoters();

        assertThat(consume(0)).isEqualTo(before);
        assertThat(offsetAt(LATEST_TIMESTAMP)).isEqualTo(10);
        long holeEnd = cluster.status().end();
        log.publish("t", 5);
        assertThat(consume(10))
                .extracting(seen -> cluster.withoutHoles(seen.offset()))
                .containsExactly(110L, 111L, 112L, 113L, 114L);
        List<Seen> inLog = consume(0);
        log.trimAll();
        assertThat(consume(0)).isEqualTo(inLog);
        assertThat(fetch(holeEnd + 2).records()).startsWith(inLog.get(12));
    }

    @Test
    void itsOffsetOutlastsLaterTrimsOfWhatItHasRead() {
        publishAmongOthers();
        cluster.await(log.weft.admin().forceTrim(220));
        trimTwiceAndRestart();

        assertThat(fetch(99).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(fetch(100).error()).isEqualTo(Errors.NONE);
        log.publish("t", 5);
        assertThat(consume(100))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(100, 105));

        log.trimAll();
        assertThat(fetch(100).error()).as("now it has lost those").isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void soDoesThatOfAnEmptyTopic() {
        start();
        create(Map.of());
        log.publish("other", 200);
        cluster.await(log.weft.admin().forceTrim(100));
        trimTwiceAndRestart();
        log.publish("t", 5);

        assertThat(consume(0)).extracting(Seen::position).isEqualTo(positions());
    }

    @Test
    void andItsCommitIfALostRecordMayHaveTakenTheNumber() {
        publishAmongOthers();
        commit(PARTITION, 100);
        cluster.await(log.weft.admin().forceTrim(50));
        trimTwiceAndRestart();
        log.publish("t", 5);

        assertThat(consume(cluster.await(listener.committed("g", PARTITION))))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(100, 105));
        assertStopsUntilItSeeks(100, 100);
    }

    @Test
    void afterAForcedTrimWithNoSampleOnlyItsConnectionKnowsThatItHasLostNothing() {
        publishAmongOthers();
        SimFetching.Connection caughtUp = listener.connect();
        SimFetching.Connection behind = listener.connect();
        assertThat(fetch(caughtUp, 0, 1 << 20).next()).isEqualTo(100);
        assertThat(fetch(behind, 0, 1).next()).isEqualTo(1);
        forceTrimWithNoSample(220);

        assertThat(fetch(caughtUp, 100, 1 << 20).records())
                .extracting(Seen::position)
                .isEqualTo(positions().subList(20, 100));
        assertThat(fetch(behind, 1, 1 << 20).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertStopsUntilItSeeks(100, 20);
    }

    @Test
    void aTrimThatOvertakesItWhileItRepeatsRecordsDoesNotSendItToTheEnd() {
        publishAmongOthers();
        cluster.await(log.weft.admin().forceTrim(220));
        log.publish("t", 5);
        long repeating = fetch(listener.connect(), 100, 1).next();
        assertThat(repeating).isEqualTo(221);
        cluster.await(log.weft.admin().trim(250));

        assertStopsUntilItSeeks(repeating, 50);
    }

    @Test
    void itIsStoppedAfterARecoveryAfterWhichNoNodeKnowsTheCounts() {
        publishAmongOthers();
        log.trimAll();
        log.publish("other", 10);
        cluster.machines().forEach(SimMachine::cutPower);
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        cluster.ids().forEach(cluster::start);
        recover();
        log.publish("t", 5);

        assertStopsUntilItSeeks(100, 100);
    }

    @Test
    void andATrimAfterARecoveryHasGivenUpRecordsOnBothSidesOfIt() throws IOException {
        start();
        create(Map.of());
        DamagedArchive damaged = new DamagedArchive(log);
        for (String topic : List.of("other", "t", "t", "t")) {
            log.publish(topic, topic.equals("t") ? 20 : 200);
            damaged.restartWithout(List.of());
            cluster.awaitHealthy();
        }
        damaged.lose(damaged.batchesOf(log.sent("t").get(10)));
        damaged.lose(damaged.batchesOf(log.sent("t").get(50)));
        recover();
        listener.expectGaps();

        cluster.await(listener.deleteRecords(PARTITION, positions().get(30)));

        assertThat(fetch(30).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(fetch(offsetAt(EARLIEST_TIMESTAMP)).records())
                .extracting(Seen::position)
                .startsWith(positions().get(30));
    }

    @Test
    void andIfNoFileIsLeftBetweenItsFloorAndTheLostCounts() {
        cluster.set("archive.url", "s3://bucket/log").set("retention.bytes", "1MiB");
        publishAmongOthers();
        log.publish("other", 8000);
        log.awaitArchive("only the bucket has them", archive -> archive.localStart() > 400 && archive.end() == 8300);
        TopicChange floor = new TopicChange.RaiseFloors("t", 0, 400, new long[0]);
        cluster.await(log.weft.admin().topics().change(List.of(floor), false));
        cluster.machines().forEach(SimMachine::cutPower);
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        cluster.ids().forEach(cluster::start);
        recover();
        log.publish("t", 5);

        assertStopsUntilItSeeks(100, 100);
    }

    @Test
    void aPositionThatWasCommittedWithoutAStampIsNotTakenForAnOldOffset() {
        publishAmongOthers();
        cluster.await(log.weft.admin().forceTrim(220));
        commit(PARTITION, 230);
        cluster.await(log.weft.admin().trim(250));

        assertStopsUntilItSeeks(cluster.await(listener.committed("g", PARTITION)), 50);
    }

    @Test
    void inDoubtItSkipsNoFileFromBeforeAForcedTrimsLoss() {
        start();
        create(COPIED_SOON);
        log.publish("other", 200);
        log.publish("t", 100);
        log.world.run(ofSeconds(15));
        cluster.await(listener.deleteRecords(PARTITION, 5));
        log.publish("t", 10);
        log.publish("other", 10);
        forceTrimWithNoSample(315);
        listener.expectGaps();

        SimFetching.Connection connection = listener.connect();
        List<Seen> got = new ArrayList<>();
        for (long next = 50; next < 300; ) {
            Fetched fetched = cluster.await(connection.fetch(Map.of(PARTITION, next), 1, 2000))
                    .get(0);
            assertThat(fetched.error()).isEqualTo(Errors.NONE);
            assertThat(fetched.next()).isGreaterThan(next);
            got.addAll(fetched.records());
            next = fetched.next();
        }

        assertThat(got).extracting(Seen::position).containsAll(positions().subList(50, 100));
        assertThat(fetch(4).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    private void publishAmongOthers() {
        start();
        create(Map.of());
        log.publish("other", 200);
        log.publish("t", 100);
    }

    private void trimTwiceAndRestart() {
        for (int i = 0; i < 2; i++) {
            log.publish("other", 10);
            log.trimAll();
        }
        cluster.machines().forEach(SimMachine::kill);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        listener = new SimFetching(cluster, 1).expectGaps();
    }

    private void forceTrimWithNoSample(long position) {
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.await(log.weft.admin().forceTrim(position));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private Fetched fetch(SimFetching.Connection connection, long offset, int bytes) {
        return cluster.await(connection.fetch(Map.of(PARTITION, offset), bytes, 100))
                .get(0);
    }

    /** They forget only that a topic was created. */
    private void rollBackVoters() {
        log.world.run(ofSeconds(15));
        List<SimDisk.Backup> old =
                VOTERS.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        cluster.await(log.weft.admin().topics().create("forgotten", 1, Map.of()));
        commit(PARTITION, 10);
        log.world.run(ofSeconds(90));
        cluster.machines().forEach(SimMachine::kill);
        VOTERS.forEach(id -> cluster.machine(id).disk().restore(old.get(id - 1)));
        BROKERS.forEach(id -> cluster.set(id, "accept.root.loss", "true"));
        cluster.ids().forEach(cluster::start);
        recover();
    }
}
