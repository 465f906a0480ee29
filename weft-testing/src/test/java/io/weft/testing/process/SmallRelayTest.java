package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A relay with the default sizes on a small machine. */
@Timeout(180)
@Isolated
class SmallRelayTest {
    private static final int RANGES = 32;
    private static final int POSITIONS = 4096;

    @Test
    void readersAtManyPlacesDoNotMakeItReadAheadMoreThanItsMemory(@TempDir Path folder) throws IOException {
        Layout layout = new Layout()
                .nodes(2)
                .faults(0)
                .port(0)
                .set("relay.threads", "1")
                .set(2, "roles", "relay")
                .jvmOption(2, "-XX:MaxDirectMemorySize=128m");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open()) {
            IntStream.range(0, RANGES * POSITIONS).forEach(i -> publisher.publish("large", new byte[2000]));
            publisher.flush();

            List<CompletableFuture<Reader>> readers = IntStream.range(0, RANGES)
                    .mapToObj(range -> weft.reader()
                            .from((long) range * POSITIONS)
                            .until((range + 1L) * POSITIONS)
                            .bufferBytes(256 << 10)
                            .openAsync())
                    .toList();
            int read = 0;
            for (CompletableFuture<Reader> opened : readers) {
                try (Reader reader = opened.join()) {
                    while (!reader.isFinished()) {
                        read += reader.poll(Duration.ofMillis(100)).size();
                    }
                }
            }

            assertThat(read).isEqualTo(RANGES * POSITIONS);
            assertThat(cluster.node(2).isRunning()).isTrue();
        }
    }
}
