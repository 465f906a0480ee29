package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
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
