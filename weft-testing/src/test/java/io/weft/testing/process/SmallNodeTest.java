package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Row 25 of the faults to survive, on a real node of 1 GiB with the default sizes. {@link Limits} does all at once. */
@Timeout(180)
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class SmallNodeTest {
    private LocalCluster cluster;
    private Weft weft;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Layout layout =
                new Layout().nodes(1).faults(0).set("segment.bytes", "1MiB").jvmOption(1, "-XX:MaxRAM=1g");
        cluster = LocalCluster.temporary(folder, layout);
        weft = cluster.connect();
    }

    @AfterEach
    void stop() throws IOException {
        weft.close();
        cluster.close();
    }

    @Test
    void clientsAreTurnedAwayWhileTheNodeCanStillOpenFiles() throws Exception {
        Footprint.limitDescriptors(cluster.node(1), 640);
        BlockingQueue<String> refusals = new LinkedBlockingQueue<>();
        try (Publisher publisher = weft.publisher().open();
                Transport crowd = new Transport(Credentials.NONE, Throwable::printStackTrace)) {
            publisher.publish("t", new byte[1]).join();
            Loop loop = crowd.newLoop("crowd");
            Endpoint broker = new Endpoint(cluster.node(1).address(), Service.BROKER);
            Routes routes = new Routes().onClose((session, why) -> refusals.add(why.message()));
            // One at a time until the node has noticed its new limit, and then a flood.
            do {
                loop.execute(() -> Session.connect(loop, broker, routes));
                Thread.sleep(10);
            } while (refusals.isEmpty());
            IntStream.range(0, 800).forEach(i -> loop.execute(() -> Session.connect(loop, broker, routes)));
            for (int i = 0; i < 800; i++) {
                assertThat(refusals.take()).contains("no file descriptors", "ulimit -n");
            }
            IntStream.range(0, 100)
                    .forEach(i -> publisher.publish("t", new byte[500_000]).join());
        }
        assertThat(Files.readString(cluster.node(1).log())).doesNotContain("Too many open files");
    }

    @Test
    void filteredReadersOfTheLargestBatchesTakeTurns() throws IOException {
        cluster.add(Map.of("roles", "broker")).start();
        cluster.awaitReady();
        int readers = 64;
        int apart = Batches.MAX_MESSAGES / 8;
        try (Publisher publisher = weft.publisher().open()) {
            IntStream.range(0, readers / 8).forEach(i -> NativeCrowd.publishFullBatch(publisher));
        }
        List<CompletableFuture<Reader>> opened = IntStream.range(0, readers)
                .mapToObj(i -> weft.reader()
                        .topics(NativeCrowd.LARGE_TOPIC)
                        .from((long) i * apart)
                        .until((i + 1L) * apart)
                        .openAsync())
                .toList();
        int read = 0;
        for (CompletableFuture<Reader> each : opened) {
            try (Reader reader = each.join()) {
                while (!reader.isFinished() && cluster.node(1).isRunning()) {
                    read += reader.poll(Duration.ofMillis(100)).size();
                }
            }
        }
        assertThat(read).isEqualTo(apart * readers);
    }

    @Test
    void theMostGroupsFitAndAreListed() throws IOException {
        long made = 0;
        for (int first = 0; first < 60_000; first += 500) {
            made += IntStream.range(first, first + 500)
                    .mapToObj(i -> weft.groups().resetAsync("group-" + i, 0).handle((done, full) -> full == null))
                    .toList()
                    .stream()
                    .filter(CompletableFuture::join)
                    .count();
            assertThat(cluster.node(1).isRunning()).isTrue();
        }
        assertThat(made).as("all but those of the fullest buckets").isGreaterThan(58_000);
        assertThat(Cli.at(cluster.servers())
                        .run("groups list")
                        .expect(0)
                        .lines()
                        .size())
                .isEqualTo(1 + made);
    }
}
