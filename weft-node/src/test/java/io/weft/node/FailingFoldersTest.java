package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opening a pipe hangs until its other end is opened, and a folder in a file's place takes no write. */
class FailingFoldersTest {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    @TempDir
    private Path path;

    @Test
    void aStartDoesWithoutADiskThatHangs() throws Exception {
        Path pipe = pipe("hung/lock");
        try (DataFolders folders = take("hung,good", DataDisk.CALL_LIMIT)) {
            assertThat(folders.disks())
                    .extracting(disk -> disk.folder() != null)
                    .containsExactly(false, true);
        } finally {
            release(pipe);
        }
    }

    @Test
    void aFileThatHangsOnALoneDiskFailsAloneAndUntilItIsReplaced() throws Exception {
        try (DataFolders folders = take("lone", LIMIT)) {
            Disk segments =
                    Objects.requireNonNull(folders.disks().get(0).folder()).folder("segments");
            Path pipe = pipe("pipe");
            Files.createLink(path.resolve("lone/segments/bad"), pipe);
            segments.open("good").close();

            assertThatThrownBy(() -> segments.openUncached("bad")).hasMessageContaining("has not answered");
            assertThatThrownBy(() -> segments.openToRead("bad")).hasMessageContaining("has not ended");
            segments.openUncached("good").close();
            segments.rename("good", "bad");
            segments.openUncached("bad").close();
            release(pipe);
        }
    }

    @Test
    void theRootsFilesLeaveADiskThatTakesNoWritesAndDoNotReturn() throws IOException {
        try (DataFolders folders = take("a,b", DataDisk.CALL_LIMIT)) {
            folders.root().folder("raft");
            Files.writeString(path.resolve("a/root/raft/log"), "entries");
            folders.home().folder(DataFolders.REVOKED_KEYS).open("key").close();
        }
        Files.deleteIfExists(path.resolve("a/write-test"));
        Files.createDirectory(path.resolve("a/write-test"));

        for (String written : List.of("while it fails", "once it works")) {
            try (DataFolders folders = take("a,b", DataDisk.CALL_LIMIT)) {
                folders.root().open(written).close();
                assertThat(path.resolve("b/root").resolve(written)).exists();
                assertThat(path.resolve("b/root/raft/log")).hasContent("entries");
                assertThat(folders.home().folder(DataFolders.REVOKED_KEYS).list())
                        .containsExactly("key");
            }
            Files.deleteIfExists(path.resolve("a/write-test"));
        }
        assertThat(path.resolve("a")).isDirectoryRecursivelyContaining("glob:**/root.before-*/log");
    }

    @Test
    void norDoTheyReturnWhenTheClockGoesBack() throws IOException {
        Path old = path.resolve("a/root/raft/log");
        try (DataFolders folders = take("a,b", DataDisk.CALL_LIMIT)) {
            folders.root().folder("raft").open("log").close();
        }
        FileTime written = Files.getLastModifiedTime(old);
        Files.deleteIfExists(path.resolve("a/write-test"));
        Files.createDirectory(path.resolve("a/write-test"));
        take("a,b", DataDisk.CALL_LIMIT).close();

        // A disk that takes no writes cannot put its log aside.
        Files.delete(path.resolve("a/write-test"));
        Files.createDirectories(old.getParent());
        Files.setLastModifiedTime(Files.createFile(old), written);
        Files.setLastModifiedTime(
                Files.writeString(path.resolve("b/root/raft/log"), "later entries"),
                FileTime.from(written.toInstant().minus(Duration.ofHours(1))));

        try (DataFolders folders = take("a,b", DataDisk.CALL_LIMIT)) {
            folders.root().open("next").close();
        }
        assertThat(path.resolve("b/root/next")).exists();
    }

    private Path pipe(String name) throws Exception {
        Path pipe = path.resolve(name);
        Files.createDirectories(pipe.getParent());
        assumeTrue(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() == 0);
        return pipe;
    }

    private static void release(Path pipe) throws IOException {
        FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)
                .close();
    }

    private DataFolders take(String dataDir, Duration limit) throws IOException {
        return new DataFolders(DataFolderTest.configuration(path, dataDir), new SimpleMeterRegistry(), limit);
    }
}
