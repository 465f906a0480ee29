package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.IndexCheck;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.index.FeedProbe;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.topicindex.MixedLoad;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The topic index after a recovery and after a restore. */
class RecoveredIndexTest {
    private static final String TOPIC = MixedLoad.topic(0);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void noRecordThatIsLeftGetsALowerOffset(int seed) {
        SimCluster cluster = LossRecoveryTest.cluster(seed)
                .set("index.sample.messages", "100")
                .start();
        IndexCheck before = new IndexCheck(cluster);
        MixedLoad load = new MixedLoad(cluster, 3);
        load.publish(500);
        List<SimDisk.Backup> old = cluster.ids().stream()
                .map(id -> cluster.machine(id).disk().backUp())
                .toList();
        load.publish(500);
        before.finish();
        Lookup[] lookups = LongStream.rangeClosed(0, before.position())
                .mapToObj(position -> Lookup.atPosition(0, position))
                .toArray(Lookup[]::new);
        List<Place> given = before.ask(TOPIC, lookups).places();

        if (seed % 2 == 0) {
            LossRecoveryTest.lose(cluster, LossRecoveryTest.Loss.TWO_DISKS_WIPED, false);
        } else {
            for (int broker : cluster.ids().subList(3, cluster.ids().size())) {
                cluster.machine(broker).kill();
                cluster.machine(broker).disk().restore(old.get(broker - 1));
            }
            cluster.ids().subList(3, cluster.ids().size()).forEach(cluster::start);
            cluster.world().run(ofSeconds(3));
        }
        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.world().run(ofSeconds(1));
        IndexCheck after = new IndexCheck(cluster);
        new MixedLoad(cluster, 3).publish(200);

        List<Place> now = after.ask(TOPIC, lookups).places();
        assertThat(plan.lostMessages()).isPositive();
        for (int position = 0; position < lookups.length; position++) {
            if (given.get(position).position() < plan.lostPositions().get(0).first()) {
                assertThat(now.get(position)).isEqualTo(given.get(position));
            } else {
                assertThat(now.get(position).offset())
                        .isGreaterThanOrEqualTo(given.get(position).offset());
            }
        }
        assertThat(now.get(lookups.length - 1).offset()).isEqualTo(plan.end());
        assertThat(after.finish()).isGreaterThan(lookups.length);
    }

    @Test
    void aReaderThatHadReadAllThatWasTrimmedIsToldOfNoLoss() {
        assertQuietReaderOutlastsTheBrokersDisks(List.of());
    }

    @Test
    @ExpectedToFail("journal/bugs/recovery-reader-told-of-false-loss.md")
    void norIfTheIndexersHaveRestartedToo() {
        assertQuietReaderOutlastsTheBrokersDisks(List.of(1, 2, 3));
    }

    private static void assertQuietReaderOutlastsTheBrokersDisks(List<Integer> restarted) {
        SimCluster cluster = LossRecoveryTest.cluster(1);
        KeptLog log = new KeptLog(cluster);
        log.publish("quiet", 10);
        log.publish("other", 10);
        log.trimAll();
        log.publish("other", 10);
        // A failure here is no AssertionError, so it is not the expected one.
        log.read(log.weft.reader().topics("quiet").from(10));

        for (int broker : LossRecoveryTest.BROKERS) {
            cluster.machine(broker).cutPower();
            cluster.machine(broker).disk().wipe();
        }
        restarted.forEach(id -> cluster.machine(id).kill());
        restarted.forEach(cluster::start);
        LossRecoveryTest.BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(15));
        LossRecoveryTest.recover(cluster);
        cluster.awaitHealthy();
        log.reconnect();

        assertThatCode(() -> log.read(log.weft.reader().topics("quiet").from(10)))
                .doesNotThrowAnyException();
    }

    @Test
    void afterARecoveryThatMovesTheBrokersStartRestartsLoseNoSegment() throws IOException {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("root.snapshot.entries", "128"));
        DamagedArchive damaged = new DamagedArchive(log);
        log.publish("plain", 10);
        log.trimAll();
        log.publish("plain", 10);
        log.awaitArchive("it is archived", archive -> archive.end() == 20);
        damaged.lose(damaged.batchesOf(log.sent().get(19)));
        damaged.recover();
        for (int epochs = 0; epochs < 300; epochs++) {
            log.publish("plain", 1);
        }

        for (int restarts = 0; restarts < 3; restarts++) {
            damaged.restartWithout(List.of());
            log.world.run(ofSeconds(60));
            assertThat(log.cluster.status().waitingFor()).isEmpty();
        }
    }

    @Test
    void aRestoreKeepsOffsetsAndWhatWasTrimmed() {
        Site site = new Site(
                new SimCluster(1, 1).set("index.sample.messages", "100").start());
        IndexCheck before = new IndexCheck(site.cluster);
        new MixedLoad(site.cluster, 3).publish(500);
        before.finish();
        site.cluster.await(site.client().admin().trim(1001));
        Lookup[] lookups = {Lookup.start(0), Lookup.atPosition(0, 2000), Lookup.end(0)};
        Answer given = before.ask(TOPIC, lookups);
        site.backUp("one");
        site.wipeAll();

        site.restore("one", 1, 2, 3);
        site.restartAll();

        long holeEnd = site.cluster.status().end();
        Answer after = new IndexCheck(site.cluster).ask(TOPIC, lookups);
        assertThat(after)
                .usingRecursiveComparison()
                .ignoringFields("through", "numbering", "places")
                .isEqualTo(given);
        assertThat(after.through()).isEqualTo(holeEnd);
        assertThat(after.numbering()).isEqualTo(given.numbering().withBaseAt(holeEnd));
        assertThat(after.places())
                .containsExactly(
                        given.places().get(0),
                        given.places().get(1),
                        given.places().get(2).at(holeEnd, after.numbering()));
    }

    /** A feed of digests that has read ahead before a loss, and is pulled after the recovery. */
    @ParameterizedTest
    @ValueSource(strings = {"4KiB", "64"})
    void whatWasGivenUpComesAsHoles(String inlineBytes) {
        SimCluster cluster = LossRecoveryTest.cluster(1)
                .set("shard.inline.bytes", inlineBytes)
                .start();
        FeedProbe probe = new FeedProbe(cluster, 0);
        probe.setPulling(false);
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(4));
        LossRecoveryTest.lose(cluster, LossRecoveryTest.Loss.TWO_DISKS_WIPED, false);
        ledger.stop();

        RecoveryPlan plan = LossRecoveryTest.recover(cluster);
        cluster.world().run(ofSeconds(1));
        new Site(cluster).publish("after", 3);
        probe.setPulling(true);

        probe.assertAgreesWithAReader(0);
        assertThat(probe.lostPositions()).isPositive().isEqualTo(plan.lostMessages());
    }
}
