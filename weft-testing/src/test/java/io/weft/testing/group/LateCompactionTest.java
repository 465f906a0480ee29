package io.weft.testing.group;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader begins below one partition's floor, and the topic is compacted only later. What was hidden stays hidden, and is no loss. */
class LateCompactionTest extends OnKeptLog {
    @ParameterizedTest
    @CsvSource({"t, false", "t, true", "t plain, false", "t plain, true"})
    void aGroupGetsNeitherAHiddenTombstoneNorItsValue(String topics, boolean isKept) {
        fill(isKept);
        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        log.set("t", Map.of("compact", "true"));
        run(30);

        read(member(topics.split(" "))).assertIs(List.of(1L, 4L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAReaderThatHasFetchedTheLogByThen(boolean isKept) {
        fill(isKept);
        Reader reader = open(reader("t"));
        take(reader, 1).assertIs(List.of(0L));
        log.set("t", Map.of("compact", "true"));
        run(30);

        take(reader, 1).assertIs(List.of(1L));
        take(reader).assertIs(List.of(4L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t plain"})
    void norAGroupThatResumesBeforeTheFirstCleaning(String topics) {
        fill(false);
        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        log.set("t", Map.of("compact", "true"));
        Reader reader = open(member(topics.split(" ")));
        run(30);

        take(reader).assertIs(List.of(1L, 4L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilThenItGetsAllThatIsNotHidden(boolean isKept) {
        fill(isKept);

        read(member("t")).assertIs(List.of(0L, 1L, 2L, 4L));
    }

    private void fill(boolean isKept) {
        log.create("t", isKept ? KeptLog.FOR_EVER : Map.of());
        log.create("plain", Map.of());
        send(0, "first", 10);
        send(0, "second", 10);
        send(0, "split", 10);
        send(1, "split", 0);
        send(0, "last", 10);
        hide("t", 0, 4);
    }

    private void send(int partition, String key, int bytes) {
        log.send("t", partition, key, bytes);
        run(1);
    }
}
