package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimDisk;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A history that begins from an older state gives none of the lost one's offsets or positions again. */
class NoOffsetTwiceTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 0);
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private KeptLog log;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesASecondRestoreOfOneBackup(boolean hasObjectStore) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        Site site = new Site(log.cluster);
        begin();
        site.backUp("one");
        log.publish("t", 2);

        for (int restores = 0; restores < 2; restores++) {
            long offset = latestOffset();
            long position = log.cluster.status().end();
            log.world.run(ofSeconds(2));
            site.wipeAll();
            site.restore("one", 1, 2, 3);
            site.restartAll();

            assertNothingIsSkipped(offset, position);
        }
    }

    @Test
    void norDoesAnAcceptedRollback() {
        log = new KeptLog(rootsAndBrokers());
        begin();
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> log.cluster.machine(node).disk().backUp())
                .toList();
        log.publish("t", 2);
        long offset = latestOffset();
        log.world.run(ofSeconds(5));

        new Site(log.cluster).killAll();
        VOTERS.forEach(node -> log.cluster.machine(node).disk().restore(old.get(node - 1)));
        List.of(4, 5).forEach(node -> log.cluster.set(node, "accept.root.loss", "true"));
        log.cluster.ids().forEach(log.cluster::start);
        log.weft.closeAsync();
        log.world.run(ofSeconds(15));
        new DamagedArchive(log).recover();

        assertNothingIsSkipped(offset, offset);
    }

    private static SimCluster rootsAndBrokers() {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        VOTERS.forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        List.of(4, 5).forEach(node -> cluster.addNode("broker"));
        return cluster;
    }

    private void begin() {
        log.cluster.await(log.weft.admin().topics().create("t", 1, KeptLog.FOR_EVER));
        log.publish("t", 1);
        log.world.run(ofSeconds(12));
    }

    /** From the log, and then from the archive. */
    private void assertNothingIsSkipped(long offset, long position) {
        log.reconnect();
        log.publish("t", 3);
        List<Sent> all = log.sent("t");
        List<Sent> later = all.subList(all.size() - 3, all.size());
        Runnable check = () -> {
            Fetched fetched = log.cluster
                    .await(connect().fetch(Map.of(PARTITION, offset), 30_000, 100))
                    .get(0);
            assertThat(fetched.records())
                    .extracting(Seen::position)
                    .isEqualTo(later.stream().map(Sent::position).toList());
            assertThat(log.read(log.weft.reader().topics("t").from(position))).isEqualTo(later);
        };
        check.run();
        log.trimAll();
        check.run();
    }

    private long latestOffset() {
        return log.cluster
                .await(connect().list(PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .offset();
    }

    private SimFetching.Connection connect() {
        return new SimFetching(log.cluster, 1).expectGaps().connect();
    }
}
