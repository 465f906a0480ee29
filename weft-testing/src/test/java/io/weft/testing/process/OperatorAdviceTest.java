package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What commands tell an operator, on real nodes. */
@Timeout(300)
@Isolated
class OperatorAdviceTest {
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

    /** What an operator is told about retention. Node 2 is the only broker. */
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

    @Test
    void aFullBrokerDoesNotCountTowardsWhatTheClusterSurvives(@TempDir Path folder) throws IOException {
        Layout layout = new Layout()
                .nodes(4)
                .faults(1)
                .set(3, "disk.reserved.bytes", "900000GB")
                .set(4, "roles", "broker");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout)) {
            Cli weft = Cli.at(cluster.node(2).address());
            weft.feed("a\n", "publish").expect(0);

            assertThat(weft.run("admin drain 4").expect(0).err())
                    .contains("survives now: only 0", "3 brokers that can store");
        }
    }

    /** The advice of a restore that is refused can be followed as it stands. */
    @Test
    void aWrongIdLeavesTheFolderFitForTheRightOne(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(1).faults(0))) {
            Cli weft = Cli.at(cluster.servers());
            Path backup = folder.resolve("backup");
            weft.feed("kept\n", "publish").expect(0);
            weft.run("admin backup", backup).expect(0);
            LocalNode node = cluster.node(1);
            node.kill();
            node.wipe();
            Path wrong = Files.writeString(
                    cluster.folder().resolve("wrong.conf"),
                    Files.readString(node.settingsFile()).replaceAll("(?m)^node\\.id.*$", "node.id=9"));

            assertThat(weft.run("restore --config", wrong, backup).expect(1).err())
                    .contains("the backup has no node 9");

            weft.run("restore --config", node.settingsFile(), backup).expect(0);
            cluster.up();
            assertThat(weft.run("read").expect(0).lines()).containsExactly("kept");
        }
    }

    private static void await(Callable<String> ask, String wanted) throws Exception {
        while (!ask.call().contains(wanted)) {
            Thread.sleep(100);
        }
    }
}
