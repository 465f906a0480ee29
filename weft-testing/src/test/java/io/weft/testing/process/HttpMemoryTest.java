package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.batch.Compression;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Clients of HTTP together ask a node for more than it has memory. */
@Timeout(300)
@Isolated
class HttpMemoryTest {
    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private Weft weft;

    private HttpUser user;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Layout small =
                new Layout().nodes(1).faults(0).jvmOption(1, "-Xmx256m").jvmOption(1, "-XX:MaxDirectMemorySize=192m");
        cluster = LocalCluster.temporary(folder, small);
        weft = cluster.connect();
        user = new HttpUser(cluster.node(1), "");
    }

    @Test
    void readersOfTheArchivesLargestMessagesTakeTurns() {
        weft.admin()
                .topics()
                .create("t", 1, Map.of("retention.time", "unlimited"))
                .join();
        try (Publisher publisher = weft.publisher().maxMessageBytes(8 << 20).open()) {
            publisher.publish("t", "v".repeat(8_000_000).getBytes(UTF_8)).join();
        }
        trimAll();

        assertThat(readAtOnce(60)).as("lines of each reader").containsOnly(1L);
    }

    @Test
    void readersOfALargeCompressedBatchTakeTurns() {
        try (Publisher publisher =
                weft.publisher().compression(Compression.ZSTD).open()) {
            MessageBatch batch = publisher.newBatch();
            IntStream.range(0, 150)
                    .forEach(i -> batch.add("t", null, "v".repeat(100_000).getBytes(UTF_8)));
            publisher.publish(batch, new BatchCallback() {
                @Override
                public void onOrdered(long firstPosition, int messages) {}

                @Override
                public void onFailed(PublishException failure, int messages) {}
            });
            publisher.flush();
        }

        assertThat(readAtOnce(30)).as("lines of each reader").containsOnly(150L);
    }

    @Test
    void conflictsUnderAnIdempotencyKeyLeaveNoReaderBehind() {
        weft.admin()
                .topics()
                .create("t", 1, Map.of("conditional", "true", "retention.time", "unlimited"))
                .join();
        String line = "{\"key\":\"k\",\"value\":\"" + "v".repeat(1000) + "\"}\n";
        for (int position = 0; position < 4000; position += 1000) {
            assertThat(user.post("topic=t&if_unchanged_since=" + position, line.repeat(1000))
                            .statusCode())
                    .isEqualTo(200);
        }
        trimAll();

        for (int i = 0; i < 100; i++) {
            assertThat(user.post("topic=t&if_unchanged_since=0", line, "Idempotency-Key", "request-" + i)
                            .statusCode())
                    .isEqualTo(409);
        }
    }

    private void trimAll() {
        long end = weft.log().bounds().end();
        weft.admin().trim(end).join();
        while (weft.admin().status().join().start() < end) {
            Drill.sleep(ofMillis(100));
        }
    }

    /** A reader whose connection breaks counts as -1. */
    private List<Long> readAtOnce(int readers) {
        List<CompletableFuture<Long>> counts = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> user.get("topic=t", BodyHandlers.ofLines()).body().count(),
                        task -> new Thread(task).start()))
                .limit(readers)
                .toList();
        return counts.stream()
                .map(count -> count.exceptionally(thrown -> -1L).join())
                .toList();
    }
}
