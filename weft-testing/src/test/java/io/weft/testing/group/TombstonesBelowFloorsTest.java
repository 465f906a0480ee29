package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A floor passes where a tombstone was dropped. No count tells on which side of the floor it lay. */
class TombstonesBelowFloorsTest extends OnKeptLog {
    private static final long FLOOR = 5;

    @BeforeEach
    void writeValue() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        log.create("plain", Map.of());
        log.send("t", 0, "deleted", 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t plain"})
    void aGroupThatHasTheValueIsToldWhereItStands(String topics) {
        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        long last = deleteAndPass();

        assertToldOnce(open(member(topics.split(" "))), last);
    }

    @Test
    void soIsAReaderThatResumesFromABookmark() {
        Reader first = open(reader("t"));
        take(first, 1).assertIs(List.of(0L));
        ReaderBuilder resumed = reader("t").from(first.bookmark());
        await(first.closeAsync());
        long last = deleteAndPass();

        assertToldOnce(open(resumed), last);
    }

    @Test
    void andOneThatSeeksThere() {
        run(1);
        long last = deleteAndPass();
        Reader reader = open(reader("t").fromEnd());
        reader.seek(1);

        assertToldOnce(reader, last);
    }

    @Test
    void aReaderThatHasSeenNothingOrStandsBeyondTheTombstoneIsNotTold() {
        run(1);
        long last = deleteAndPass();

        read(reader("t")).assertIs(List.of(last));
        read(reader("t").from(2)).assertIs(List.of(last));
    }

    private void assertToldOnce(Reader reader, long last) {
        Got got = take(reader);
        got.assertTold();
        assertThat(got.told()).hasMessageContaining("tombstones");
        assertThat(reader.position()).isEqualTo(1);

        reader.seek(got.told().start());
        take(reader).assertIs(List.of(last));
    }

    /** The tombstone is at 1. Returns the position of the topic's next message, which is far above the floor. */
    private long deleteAndPass() {
        log.send("t", 0, "deleted", 0);
        run(1);
        publish("other", 20);
        log.send("t", 0, "last", 10);
        run(60);
        long end = log.trimAll();
        hide("t", FLOOR, FLOOR, FLOOR);
        return end - 1;
    }
}
