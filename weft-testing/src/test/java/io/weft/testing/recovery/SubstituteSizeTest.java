package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.batch.Compression;
import io.weft.testing.archive.KeptLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a recovery puts back into the log must not make retention trim other messages. */
class SubstituteSizeTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("retention.bytes", "1MiB"));
    private final DamagedArchive damaged = new DamagedArchive(log);

    @Test
    void compressedBatchesComeBackWithoutATrim() throws IOException {
        recoverCompressedBatchesOf(List.of("audit"));
    }

    @Test
    void soDoThoseWhoseTopicsAlternate() throws IOException {
        recoverCompressedBatchesOf(List.of("audit", "orders"));
    }

    @Test
    void norDoTheirCopiesCountAfterARestartARepairOrAMove() throws IOException {
        recoverCompressedBatchesOf(List.of("audit", "orders"));
        Site site = new Site(log.cluster);
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        List.of(log.cluster.addNode("broker,sequencer"), log.cluster.addNode("broker,sequencer"))
                .forEach(log.cluster::start);
        log.cluster.awaitHealthy();
        log.reconnect();
        limitAddedBrokers("64MiB");

        for (int node : List.of(1, 2, 3)) {
            log.cluster.await(log.weft.admin().drain(node));
            log.cluster.awaitStatus(
                    "it is empty", report -> report.nodes().get(node - 1).segments() == 0);
        }
        limitAddedBrokers("1MiB");

        assertNothingIsTrimmed();
    }

    /** Publishers' bytes would count on a broker with more room than the others. */
    private void limitAddedBrokers(String bytes) {
        log.cluster.await(log.weft
                .admin()
                .changeSettings(
                        Map.of(StoreSettings.retentionBytesKey(4), bytes, StoreSettings.retentionBytesKey(5), bytes)));
    }

    private void recoverCompressedBatchesOf(List<String> topics) throws IOException {
        topics.forEach(topic -> log.create(topic, Map.of("retention.time", "unlimited", "index.keys", "true")));
        log.publish("plain", 1);
        damaged.restartWithout(List.of());
        Publisher publisher = log.cluster.await(
                log.weft.publisher().compression(Compression.ZSTD).openAsync());
        byte[] value = new byte[4000];
        log.world.random().nextBytes(value);
        for (int round = 0; round < 10; round++) {
            log.cluster.await(CompletableFuture.allOf(IntStream.range(0, 60)
                    .mapToObj(i -> publisher.publish(topics.get(i % topics.size()), new byte[1], value))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        log.world.run(ofSeconds(20));
        damaged.lose(damaged.compressedBatches());

        PlannedRecovery recovery = damaged.recover();

        assertThat(recovery.plan().lostMessages()).isZero();
        // The value is stored once for each batch, or for each message if topics alternate.
        long values = topics.size() == 1 ? 10 : 600;
        assertThat(requireNonNull(recovery.archive()).putBackBytes())
                .isBetween(values * value.length, 5 * values * value.length);
        assertNothingIsTrimmed();
    }

    private void assertNothingIsTrimmed() {
        log.world.run(ofSeconds(30));
        assertThat(log.cluster.status().start()).as("the log's start").isZero();
        assertThat(log.read().size()).isEqualTo(601);
    }
}
