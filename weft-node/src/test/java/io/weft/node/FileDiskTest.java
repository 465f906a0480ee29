package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
    private static final int[] LENGTHS = {32, 1, 4063, 4096, 0, 4097, (2 << 20) - 1, 2 << 20, 5_000_001, 7};

    @TempDir
    Path folder;

    @Test
    void aFileThatIsWrittenDirectlyHoldsWhatACachedOneDoes() throws IOException {
        assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
        Random random = new Random(3);
        try (Disk.File direct = new DirectFile(folder.resolve("direct"), true);
                Disk.File cached = new CachedFile(folder.resolve("cached"), true)) {
            for (int step = 0; step < 300; step++) {
                byte[] bytes = new byte[1 + random.nextInt(1 << 1 + random.nextInt(19))];
                random.nextBytes(bytes);
                ByteBuf all = Unpooled.wrappedBuffer(bytes);
                long offset = random.nextLong(cached.size() + 1);
                for (Disk.File file : List.of(direct, cached)) {
                    if (step % 4 == 0) {
                        file.truncate(offset);
                    } else {
                        file.write(step % 4 == 1 ? file.size() : offset, all);
                    }
                }

                assertThat(all.readableBytes()).isEqualTo(bytes.length);
                assertThat(Files.mismatch(folder.resolve("direct"), folder.resolve("cached")))
                        .as("step %d", step)
                        .isEqualTo(-1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "xfs, 5.14.0-427.el9, true",
        "xfs, 6.5.13, true",
        "xfs, 6.6.0, false",
        "xfs, 6.12-rc1, false",
        "ext4, 6.1.0, false"
    })
    void onlyOlderKernelsWriteBackWholeFolios(String fileSystem, String kernel, boolean whole) {
        assertThat(DirectFile.writesWholeFolios(fileSystem, kernel)).isEqualTo(whole);
    }

    /** The stream fails as that of {@link Files#list} does. */
    @Test
    void aListingThatFailsHalfWayIsAnErrorLikeAnyOther() {
        IOException error = new IOException("Input/output error");
        Stream<Path> entries = Stream.generate(() -> {
            throw new UncheckedIOException(error);
        });

        assertThatThrownBy(() -> FileDisk.fileNames(entries)).isSameAs(error);
    }

    @Test
    void anEntryThatCannotBeExaminedIsListed() throws IOException {
        Files.createSymbolicLink(folder.resolve("loop"), folder.resolve("loop"));

        assertThat(new FileDisk(folder).list()).containsExactly("loop");
    }

    @Test
    void anUncachedReadGivesAnyRangeAndStopsAtTheEnd() throws IOException {
        byte[] bytes = new byte[1_000_003];
        new Random(2).nextBytes(bytes);
        Files.write(folder.resolve("file"), bytes);
        try (Disk.Reader reader = new FileDisk(folder).openUncached("file")) {
            for (int offset : new int[] {0, 32, 4096, 999_999, bytes.length}) {
                for (int length : LENGTHS) {
                    ByteBuf read = Unpooled.buffer(length);
                    int expected = Math.min(length, bytes.length - offset);
                    assertThat(reader.read(offset, read, length)).isEqualTo(expected);
                    assertThat(read).isEqualTo(Unpooled.wrappedBuffer(bytes, offset, expected));
                }
            }
        }
    }

    /** A thread's first read is of a header, and the JDK's own aligned buffer for that cannot be freed for a larger one. */
    @Test
    void aNewThreadReadsMoreAndMoreUncached() throws Exception {
        Files.write(folder.resolve("file"), new byte[1 << 20]);
        FutureTask<Integer> reads = new FutureTask<>(() -> {
            try (Disk.Reader reader = new FileDisk(folder).openUncached("file")) {
                return reader.read(0, Unpooled.buffer(32), 32) + reader.read(32, Unpooled.buffer(100_000), 100_000);
            }
        });
        new Thread(reads).start();
        assertThat(reads.get()).isEqualTo(100_032);
    }

    @Test
    void anUncachedReadOfCachedBytesReachesTheDevice() throws IOException {
        Path counters = Path.of("/proc/thread-self/io");
        assumeTrue(Files.isReadable(counters)
                && List.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
        Files.write(folder.resolve("file"), new byte[1 << 20]);
        long before = deviceReadBytes(counters);
        try (Disk.Reader reader = new FileDisk(folder).openUncached("file")) {
            reader.read(0, Unpooled.buffer(1 << 20), 1 << 20);
        }
        assertThat(deviceReadBytes(counters) - before).isGreaterThanOrEqualTo(1 << 20);
    }

    /** Opening a pipe blocks until it has a writer. */
    @Test
    void aTimedDiskFailsEveryCallWhileOneHangs() throws Exception {
        Path pipe = folder.resolve("pipe");
        assumeTrue(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() == 0);
        Disk disk = new TimedDisk(Duration.ofSeconds(2)).limit(Disk.class, new FileDisk(folder));
        try (Disk.File file = disk.open("file")) {
            file.write(0, Unpooled.copyLong(7));
            assertThatThrownBy(() -> disk.openUncached("missing")).isInstanceOf(FileNotFoundException.class);

            assertThatThrownBy(() -> disk.openUncached("pipe")).hasMessageContaining("has not answered");
            assertThatThrownBy(() -> file.truncate(0)).hasMessageContaining("has not answered");

            FileChannel writer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
            for (int tries = 0; tries < 6000 && catchThrowable(file::size) != null; tries++) {
                Thread.sleep(10);
            }
            writer.close();
            ByteBuf read = Unpooled.buffer(16);
            assertThat(file.read(0, read, 16)).isEqualTo(Long.BYTES);
            assertThat(read).isEqualTo(Unpooled.copyLong(7));
        }
    }

    private static long deviceReadBytes(Path counters) throws IOException {
        return Long.parseLong(Files.readString(counters).replaceAll("(?s).*read_bytes: (\\d+).*", "$1"));
    }

    @Test
    void aFolderThatHasVanishedIsSaidToBeDeleted() throws IOException {
        Disk disk = new FileDisk(folder).folder("inner");
        Files.delete(folder.resolve("inner"));

        assertThat(List.<ThrowingCallable>of(
                        () -> disk.open("a"),
                        () -> disk.rename("a", "b"),
                        disk::list,
                        disk::syncFolder,
                        disk::freeBytes))
                .allSatisfy(call -> assertThatThrownBy(call)
                        .isInstanceOf(FileNotFoundException.class)
                        .hasMessageEndingWith(" was deleted"));
    }
}
