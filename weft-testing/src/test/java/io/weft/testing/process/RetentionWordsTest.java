package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What an operator is told about retention. Node 2 is the only broker. */
@Timeout(300)
@Isolated
class RetentionWordsTest {
    private static final String BEHIND = "RETENTION IS BEHIND";

    @TempDir
    private Path folder;

    private LocalCluster start() throws IOException {
        return LocalCluster.temporary(
                folder,
                new Layout()
                        .nodes(2)
                        .faults(0)
                        .set(1, "roles", "root,sequencer")
                        .set(2, "roles", "broker"));
    }

    @Test
    void statusSaysWhileRetentionIsBehind() throws Exception {
        try (LocalCluster cluster = start()) {
            Cli weft = Cli.at(cluster.node(1).address());
            weft.run("admin settings kafka.partitions=5").expect(0);
            weft.feed("a\nb\nc\n", "publish").expect(0);
            assertThat(weft.run("status").expect(0).out()).doesNotContain(BEHIND);

            cluster.node(2).kill();
            weft.run("admin settings retention.time=1s").expect(0);
            await(() -> weft.run("status").out(), BEHIND);
            assertThat(weft.run("status --json").out()).contains("\"retention_behind\":true");

            cluster.up();
            await(() -> weft.run("status --json").out(), "\"retention_behind\":false");
            assertThat(cluster.status().start()).isEqualTo(3);
            await(() -> weft.run("topics --rates --json").out(), "\"total\":3,\"exact\":true");
        }
    }

    private static void await(Callable<String> ask, String wanted) throws Exception {
        while (!ask.call().contains(wanted)) {
            Thread.sleep(100);
        }
    }
}
