package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SlowHttpReadersTest {
    private static final int STEP_BYTES = 64 << 10;

    /** Each line takes such a reader five seconds, and a few of them fill the memory for lines. */
    @Test
    void readersThatKeepMovingAreNotClosedWhileOthersWait(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.temporary(folder, HttpApiTest.small());
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open()) {
            IntStream.range(0, 3)
                    .forEach(i -> publisher.publish("t", new byte[512 << 10]).join());
            HttpUser user = new HttpUser(cluster.node(1), "");

            List<CompletableFuture<Long>> readers = IntStream.range(0, 4)
                    .mapToObj(i ->
                            CompletableFuture.supplyAsync(() -> readSlowly(user), task -> new Thread(task).start()))
                    .toList();

            assertThat(readers.stream().map(CompletableFuture::join)).allMatch(bytes -> bytes > 9 << 20);
        }
    }

    /** The kernel takes more only every four seconds from such a reader. */
    @Test
    void norAreThoseThatMoveInSmallerStepsThanTheKernelShows(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.temporary(folder, HttpApiTest.small());
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open();
                Socket slow = new Socket()) {
            publisher.publish("t", new byte[1_000_000]).join();
            slow.setReceiveBufferSize(STEP_BYTES / 8);
            slow.connect(Addresses.resolve(Addresses.parse(cluster.node(1).address())));
            slow.getOutputStream()
                    .write("GET /v1/messages?topic=t HTTP/1.1\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            long bytes = slow.getInputStream().readNBytes(STEP_BYTES).length;
            try (Socket waiting = new HttpUser(cluster.node(1), "").begin("GET", "topic=t", "Connection: close")) {
                for (int step = 0; step < 60; step++) {
                    bytes += slow.getInputStream().readNBytes(STEP_BYTES / 10).length;
                    Drill.sleep(Duration.ofMillis(100));
                }

                assertThat(bytes + slow.getInputStream().readAllBytes().length).isGreaterThan(6_000_000);
                assertThat(waiting.getInputStream().readAllBytes().length).isGreaterThan(6_000_000);
            }
        }
    }

    private static long readSlowly(HttpUser user) {
        try (Socket socket = user.begin("GET", "topic=t", "Connection: close")) {
            long bytes = 0;
            for (int step; (step = socket.getInputStream().readNBytes(STEP_BYTES).length) > 0; bytes += step) {
                Drill.sleep(Duration.ofMillis(100));
            }
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
