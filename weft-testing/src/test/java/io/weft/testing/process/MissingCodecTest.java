package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.batch.Compression;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A node that cannot unpack zstd's native library, and is asked for one key of a compressed batch. */
@Timeout(120)
@Isolated
class MissingCodecTest {
    private static final int MESSAGES = 4096;

    @Test
    void theReadFailsWithTheCauseAndTheNodeCarriesOn(@TempDir Path folder) throws IOException {
        String noFolder = "-DZstdTempFolder=" + Files.createFile(folder.resolve("no-folder"));
        Layout layout = new Layout().nodes(1).faults(0).port(0).set(1, "roles", "broker,sequencer,root,relay");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout.jvmOption(1, noFolder));
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher()
                        .compression(Compression.ZSTD)
                        .linger(Duration.ofMinutes(1))
                        .open()) {
            for (int i = 0; i < MESSAGES; i++) {
                publisher.publish("packed", ("key-" + i).getBytes(), ("value-" + i).getBytes());
            }
            publisher.flush();

            for (boolean relayed : List.of(false, true)) {
                assertThatThrownBy(() -> count(weft.reader().keyShare(0, 256).useRelays(relayed)))
                        .isInstanceOf(WeftException.class)
                        .hasMessageContaining("cannot load ZSTD");
                assertThat(count(weft.reader().useRelays(relayed))).isEqualTo(MESSAGES);
            }
            HttpResponse<String> refused = new HttpUser(cluster.node(1), "").get("topic=packed&count=1");
            assertThat(refused.statusCode()).as(refused.body()).isEqualTo(503);
            assertThat(refused.body()).contains("cannot load");
            assertThat(cluster.node(1).isRunning()).isTrue();
        }
    }

    private static int count(ReaderBuilder builder) {
        try (Reader reader = builder.fromStart().untilEnd().open()) {
            int count = 0;
            while (!reader.isFinished()) {
                count += reader.poll(Duration.ofMillis(100)).size();
            }
            return count;
        }
    }
}
