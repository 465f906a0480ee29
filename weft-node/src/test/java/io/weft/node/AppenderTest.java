package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppenderTest {
    private static final int[] LENGTHS = {32, 1, 4063, 4096, 0, 4097, (2 << 20) - 1, 2 << 20, 5_000_001, 7};

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderSeesEachAppendOverTheOldBytesThatItHasCached(boolean cached) throws IOException {
        byte[] bytes = new byte[12 << 20];
        Files.write(folder.resolve("used"), bytes);
        new Random(1).nextBytes(bytes);
        Disk disk = new FileDisk(folder);
        int end = 0;
        try (Disk.Appender appender = disk.overwrite("used", cached);
                Disk.File reader = disk.open("used")) {
            for (int length : LENGTHS) {
                ByteBuf all = Unpooled.wrappedBuffer(bytes);
                ByteBuf second = all.duplicate().setIndex(end + length / 3, end + length);
                appender.appendAndSync(List.of(all.slice(end, length / 3), second));
                end += length;

                ByteBuf read = Unpooled.buffer(end);
                reader.read(0, read, end);
                assertThat(read).as("the first %d bytes", end).isEqualTo(all.slice(0, end));
                assertThat(second.readableBytes()).isEqualTo(length - length / 3);
            }
        }
    }

    @Test
    void aFileThatHasVanishedIsNotCreatedAgain() throws IOException {
        Disk disk = new FileDisk(folder);
        assertThatThrownBy(() -> disk.overwrite("gone", false)).isInstanceOf(NoSuchFileException.class);
    }
}
