package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer that has lost nothing goes on from its offset after a forced trim or a recovery. */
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
        log.publish("t", 5);
        assertThat(consume(10)).extracting(Seen::offset).containsExactly(110L, 111L, 112L, 113L, 114L);
        List<Seen> inLog = consume(0);
        log.trimAll();
        assertThat(consume(0)).isEqualTo(inLog);
        assertThat(fetch(112).records()).startsWith(inLog.get(12));
    }

    /** After the lower trim, its offset is also one that a lost record has had since. */
    @ParameterizedTest
    @ValueSource(longs = {220, 50})
    void itsOffsetOutlastsALaterTrimOfWhatItHasRead(long forcedTo) {
        publishAmongOthers();
        cluster.await(log.weft.admin().forceTrim(forcedTo));
        log.publish("other", 10);
        log.trimAll();
        listener.expectGaps();

        assertThat(fetch(100).error()).isEqualTo(Errors.NONE);
        log.publish("t", 5);
        assertThat(consume(100))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(100, 105));

        log.trimAll();
        assertThat(fetch(100).error()).as("now it has lost those").isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void andAForcedTrimWhileNoSampleCanBeStored() {
        publishAmongOthers();
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.await(log.weft.admin().forceTrim(220));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(consume(100))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(20, 100));
    }

    @Test
    void andARecoveryAfterWhichNoNodeKnowsTheCounts() {
        publishAmongOthers();
        log.trimAll();
        log.publish("other", 10);
        cluster.machines().forEach(SimMachine::cutPower);
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        cluster.ids().forEach(cluster::start);
        recover();
        log.publish("t", 5);

        assertThat(consume(100))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(100, 105));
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

        assertThat(fetch(30).records())
                .extracting(Seen::position)
                .startsWith(positions().get(30));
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
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.await(log.weft.admin().forceTrim(315));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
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
