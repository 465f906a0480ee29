package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The advice of a restore that is refused can be followed as it stands. */
@Timeout(300)
@Isolated
class RefusedRestoreTest {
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
}
