package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.PlannedRecovery;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of a cluster with kept topics are put back to old disks, while the brokers keep theirs. */
class ArchiveRollbackTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final SimCluster cluster = LossRecoveryTest.cluster(1);
    private final Site site = new Site(cluster);

    @Test
    void aRollbackThatForgetsOnlyAnAdminsChangeIsFound() {
        KeptLog log = new KeptLog(cluster);
        log.create("audit", Map.of("retention.time", "1h"));
        log.publish("audit", 100);
        log.trimAll();
        log.world.run(ofSeconds(120));
        List<SimDisk.Backup> old = copyVoters();
        log.set("audit", KeptLog.FOR_EVER);
        log.world.run(ofSeconds(3));

        cluster.machines().forEach(SimMachine::expectHalt);
        restartOn(old);
        log.world.run(ofSeconds(20));

        assertThat(cluster.status().waitingFor()).contains("rolled back");
    }

    @Test
    void acceptingARollbackKeepsWhatWasCompactedSince() {
        KeptLog log = acceptRollbackOfACompaction();

        assertThat(log.read("table").size()).isEqualTo(100);
    }

    @Test
    void aCompactedTopicInABucketCanBeReadAfterAnAcceptedRollback() {
        cluster.set("archive.url", "s3://bucket/log");
        KeptLog log = acceptRollbackOfACompaction();

        log.publish("table", 100);
        log.weft.admin().trim(cluster.status().end());
        log.world.run(ofSeconds(30));

        assertThat(cluster.status().archive().problem()).isEmpty();
        assertThat(log.read("table").size()).isEqualTo(100);
    }

    @Test
    void aRecoveryOfVotersFromAnOldLogKeepsWhatWasCompactedSince() {
        KeptLog log = new KeptLog(cluster);
        List<SimDisk.Backup> old = copyVotersAndCompact(log);
        site.killAll();
        site.disk(1).restore(old.get(0));
        site.disk(2).wipe();
        site.disk(3).wipe();
        cluster.ids().forEach(cluster::start);
        log.world.run(ofSeconds(10));

        site.client().admin().recover();
        log.world.run(ofSeconds(30));
        new DamagedArchive(log).recover();

        assertThat(log.read("table")).isEqualTo(log.sent().subList(0, 100));
    }

    @Test
    void pagesThatWereReplacedSinceCostNoFile() {
        KeptLog log = new KeptLog(cluster.set("accept.root.loss", "true"));
        String[] topics = IntStream.range(0, 260).mapToObj(i -> "kept-" + i).toArray(String[]::new);
        Stream.of(topics).forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        Runnable archive = () -> {
            Stream.of(topics).forEach(topic -> log.publish(topic, 1));
            log.trimAll();
            log.world.run(ofSeconds(20));
        };
        archive.run();
        List<SimDisk.Backup> old = copyVoters();
        archive.run();
        restartOn(old);
        log.world.run(ofSeconds(20));

        assertThat(new DamagedArchive(log).recover().lostArchiveSegments()).isPositive();

        assertThat(log.read(topics)).isEqualTo(log.sent().subList(0, 260));
    }

    @Test
    void forgottenSegmentsGoOnceTheArchiveIsMended() throws IOException {
        KeptLog log = acceptRollbackOfACompaction();

        assertThat(new DamagedArchive(log).files()).hasSize(1);
    }

    /** A broker with an empty disk is up like any other, so what it has lost must not pass for a trim that the root has forgotten. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void segmentsThatAreLostBesideARollbackTakeNoOthersWithThem(int lostCount) throws IOException {
        KeptLog log = new KeptLog(cluster.set("accept.root.loss", "true"));
        DamagedArchive damaged = new DamagedArchive(log);
        log.create("table", Map.of("compact", "true"));
        log.publish("table", 10);
        List<KeptLog.Sent> lost = new ArrayList<>();
        List<Long> segments = new ArrayList<>();
        for (int i = 0; i < lostCount; i++) {
            log.publish("plain", 100);
            log.world.run(ofSeconds(40));
            log.send("plain", "lost-" + i, 100);
            log.world.run(ofSeconds(20));
            lost.add(log.sent().get(log.sent().size() - 1));
            segments.addAll(damaged.batchesOf(lost.get(i)));
        }
        List<KeptLog.Sent> kept = new ArrayList<>(log.sent("plain"));
        kept.removeAll(lost);
        List<SimDisk.Backup> old = copyVoters();
        log.publish("forgotten", 10);
        log.world.run(ofSeconds(3));
        site.killAll();
        VOTERS.forEach(node -> site.disk(node).restore(old.get(node - 1)));
        damaged.lose(segments);

        PlannedRecovery recovery = damaged.recover();

        assertThat(recovery.plan().lostMessages()).isEqualTo(lostCount);
        assertThat(cluster.status().start()).isZero();
        assertThat(log.read("plain")).isEqualTo(kept);
    }

    private KeptLog acceptRollbackOfACompaction() {
        KeptLog log = new KeptLog(cluster);
        List<SimDisk.Backup> old = copyVotersAndCompact(log);

        cluster.set("accept.root.loss", "true");
        restartOn(old);
        log.world.run(ofSeconds(20));
        new DamagedArchive(log).recover();
        return log;
    }

    private List<SimDisk.Backup> copyVotersAndCompact(KeptLog log) {
        log.create("table", Map.of("compact", "true"));
        log.publish("table", 100);
        log.trimAll();
        log.world.run(ofSeconds(20));
        List<SimDisk.Backup> old = copyVoters();
        log.send("table", "later", 10);
        log.world.run(ofSeconds(40));
        return old;
    }

    private List<SimDisk.Backup> copyVoters() {
        return VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private void restartOn(List<SimDisk.Backup> disks) {
        site.killAll();
        VOTERS.forEach(node -> site.disk(node).restore(disks.get(node - 1)));
        cluster.ids().forEach(cluster::start);
    }
}
