package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    private Path path;

    @Test
    void aFolderBelongsToOneNodeOfOneClusterAndOneFormat() throws IOException {
        new DataFolder(path, "ours", 1).close();
        new DataFolder(path, "ours", 1).close();
        assertThatThrownBy(() -> new DataFolder(path, "ours", 2)).hasMessageContaining("belongs to node 1");
        assertThatThrownBy(() -> new DataFolder(path, "theirs", 1)).hasMessageContaining("of cluster ours");
        Files.move(path.resolve("weft.v1.ours.node1"), path.resolve("weft.v2.ours.node1"));
        assertThatThrownBy(() -> new DataFolder(path, "ours", 1)).hasMessageContaining("format 2");
    }

    @Test
    void theRootsFilesAreFoundWhateverTheOrderOfTheDisks() throws IOException {
        try (DataFolders folders = take("a")) {
            folders.root().open("log").close();
        }
        try (DataFolders folders = take("b, a")) {
            assertThat(folders.root().list()).containsExactly("log");
        }
    }

    @Test
    void aNodeDoesWithoutABrokenDiskButNotWithAnotherNodesOrWithNone() throws IOException {
        Files.createFile(path.resolve("broken"));
        try (DataFolders folders = take("broken,good")) {
            assertThat(folders.disks())
                    .extracting(disk -> disk.folder() != null)
                    .containsExactly(false, true);
        }
        new DataFolder(path.resolve("theirs"), "theirs", 1).close();

        assertThatThrownBy(() -> take("theirs,good")).hasMessageContaining("of cluster theirs");
        assertThatThrownBy(() -> take("broken")).isInstanceOf(IOException.class);
    }

    private DataFolders take(String dataDir) throws IOException {
        return new DataFolders(configuration(path, dataDir), new SimpleMeterRegistry());
    }

    static Configuration configuration(Path folder, String dataDir) {
        Settings settings = new Settings(Map.of(
                "cluster.id", "ours", "node.id", "1", "faults", "0", "seeds", "127.0.0.1:7400", "data.dir", dataDir));
        return new Configuration(settings, folder);
    }

    /** They take no mark of a later format. */
    @Test
    void earlierReleasesAreShutOutForGood() throws IOException {
        for (int format : new int[] {4, 5}) {
            try (DataFolder folder = new DataFolder(path, "ours", 1)) {
                folder.shutOutEarlierReleases(format);
                folder.shutOutEarlierReleases(format - 1);
            }
            new DataFolder(path, "ours", 1).close();

            assertThat(new FileDisk(path).list()).containsExactly("lock", "weft.v" + format + ".ours.node1");
        }
        assertThatThrownBy(() -> new DataFolder(path, "ours", 2)).hasMessageContaining("belongs to node 1");
    }

    @Test
    void filesBehaveAsTheDiskInterfaceSays() throws IOException {
        Disk disk = new FileDisk(path.resolve("missing/too")).folder("inner");
        try (Disk.File file = disk.open("b")) {
            ByteBuf pieces = Unpooled.wrappedBuffer("xab".getBytes(UTF_8), "cd".getBytes(UTF_8))
                    .skipBytes(1);
            file.write(2, pieces);
            file.sync();
            assertThat(pieces.readableBytes()).isEqualTo(4);
            disk.open("c").close();
            disk.rename("b", "a");
            disk.folder("not a file");
            assertThat(disk.list()).containsExactly("a", "c");
            disk.delete("a");
            disk.delete("a");

            ByteBuf read = Unpooled.buffer(0);
            assertThat(file.read(2, read, 100)).isEqualTo(4);
            assertThat(read.toString(UTF_8)).isEqualTo("abcd");
            file.truncate(3);
            assertThat(file.size()).isEqualTo(3);
        }
    }
}
