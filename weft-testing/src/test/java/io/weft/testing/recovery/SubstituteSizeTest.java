package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import io.weft.testing.archive.KeptLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a recovery puts back into the log must not make retention trim other messages. */
class SubstituteSizeTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false).set("retention.bytes", "1MiB"));
    private final DamagedArchive damaged = new DamagedArchive(log);

    @Test
    void compressedBatchesComeBackWithoutATrim() throws IOException {
        recoverCompressedBatchesOf(List.of("audit"));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/third-substitutes-make-retention-trim-log.md",
            withExceptions = AssertionError.class)
    void soDoThoseWhoseTopicsAlternate() throws IOException {
        recoverCompressedBatchesOf(List.of("audit", "orders"));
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

        assertThat(damaged.recover().plan().lostMessages()).isZero();

        log.world.run(ofSeconds(30));
        assertThat(log.cluster.status().start()).as("the log's start").isZero();
        assertThat(log.read().size()).isEqualTo(601);
    }
}
