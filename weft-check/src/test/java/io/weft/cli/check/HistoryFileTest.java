package io.weft.cli.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryFileTest {
    private static void record(History history) {
        Random random = new Random(1);
        history.waive(Promise.REAL_TIME_ORDER);
        history.readerOpened(3, "größe", true, History.ALL_TAGS, 9);
        for (int i = 0; i < 10_000; i++) {
            history.published(random.nextLong(), i, 64, 3, Long.MIN_VALUE, Outcome.LOST, -1, random.nextLong(), 5);
            history.read(3, i * 64L, 64, History.FOREIGN, i, random.nextLong());
        }
        history.resumed(1, 2);
        history.finished(1);
        history.damaged(3, 4);
        history.trimmed(3, 5);
        history.reached(3, 6);
        history.endSeen(7, 8, 9);
    }

    private static byte[] file() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (HistoryWriter writer = new HistoryWriter(out, 42)) {
            record(writer.stream());
        }
        return out.toByteArray();
    }

    private static boolean replay(byte[] file, List<String> lines) throws IOException {
        return HistoryReader.replay(new ByteArrayInputStream(file), HistoryText.to(lines::add));
    }

    @Test
    void everyEventComesBack() throws IOException {
        List<String> expected = new ArrayList<>(List.of("clock 42"));
        record(HistoryText.to(expected::add));
        List<String> lines = new ArrayList<>();
        assertThat(replay(file(), lines)).isTrue();
        assertThat(lines).isEqualTo(expected);
    }

    @Test
    void aFileCutShortGivesItsWholeBlocks() throws IOException {
        byte[] file = file();
        List<String> lines = new ArrayList<>();
        assertThat(replay(Arrays.copyOf(file, file.length / 2), lines)).isFalse();
        assertThat(lines).hasSizeBetween(1000, 10_000);
    }

    @Test
    void damageAndOtherFilesAreRefused() throws IOException {
        byte[] file = file();
        file[1000] ^= 1;
        assertThatIOException()
                .isThrownBy(() -> replay(file, new ArrayList<>()))
                .withMessageContaining("checksum");
        file[11] = 2;
        assertThatIOException()
                .isThrownBy(() -> replay(file, new ArrayList<>()))
                .withMessageContaining("version 2");
        assertThatIOException()
                .isThrownBy(() -> replay(new byte[3], new ArrayList<>()))
                .withMessageContaining("not a Weft history");
    }
}
