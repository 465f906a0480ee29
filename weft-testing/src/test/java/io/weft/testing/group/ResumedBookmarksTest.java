package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Bookmark;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program may act on messages beyond its stored bookmark, and then die. So no bookmark counts as having seen nothing. */
class ResumedBookmarksTest extends OnKeptLog {
    private static final Map<String, String> COMPACT = Map.of("compact", "true", "delete.retention.ms", "1000");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFromBeforeTheFirstPollNeedsLaterTombstones(boolean logIsTrimmed) {
        if (logIsTrimmed) {
            publish("other", 5);
            log.trimAll();
        }
        log.create("t", COMPACT);
        List<Long> values = publish("t", 3);
        Reader first = open(reader("t"));
        String stored = first.bookmark().toString();
        take(first).assertIs(values);
        await(first.closeAsync());
        long last = deleteTheFirstKey();

        Reader second = open(from(stored));
        Got got = take(second);
        got.assertTold();
        second.seek(got.told().start());
        take(second).assertIs(List.of(values.get(1), values.get(2), last));
    }

    @Test
    void soDoesOneFromBeforeItsTopicWasCreated() {
        publish("other", 5);
        Reader first = open(reader("other", "t"));
        take(first);
        String stored = first.bookmark().toString();
        log.create("t", COMPACT);
        List<Long> values = publish("t", 3);
        take(first).assertIs(values);
        await(first.closeAsync());
        deleteTheFirstKey();

        read(reader("other", "t").from(Bookmark.parse(stored))).assertTold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNoneThatHadGoneBefore(boolean fromZero) {
        log.create("t", COMPACT);
        publish("t", 3);
        long last = deleteTheFirstKey();
        ReaderBuilder builder = fromZero ? reader("t").from(0) : reader("t");

        for (int restarts = 0; restarts < 3; restarts++) {
            Reader reader = open(builder);
            builder = from(reader.bookmark().toString());
            take(reader).assertIs(List.of(1L, 2L, last));
            await(reader.closeAsync());
        }
    }

    @Test
    void norDoesOneAtItsTopicsCreation() {
        publish("other", 5);
        log.create("t", COMPACT);
        publish("t", 3);
        deleteTheFirstKey();
        Reader first = open(reader("t").from(5));

        assertThat(read(from(first.bookmark().toString())).told()).isNull();
    }

    @Test
    void butThatIsToldOfALaterOne() {
        publish("other", 5);
        log.create("t", COMPACT);
        publish("t", 3);
        deleteTheFirstKey();
        Reader first = open(reader("t").from(5));
        String stored = first.bookmark().toString();
        take(first);
        log.send("t", "key-1", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        read(from(stored)).assertTold();
    }

    @Test
    void aProgramThatWentOnIntoTheLogGotNoValueWhoseTombstoneItsBookmarkExcuses() {
        Reader first = openBelowATombstoneThatOnlyTheLogHas();
        Bookmark stored = first.bookmark();
        Got beyond = take(first, 2);
        log.trimAll();

        assertThat(stateAfter(beyond, read(reader("t", "idle").from(stored))))
                .containsOnlyKeys("old-2", "key-1", "key-2", "last");
    }

    @Test
    void norDidOneThatBeganAtPositionZeroOfTheLog() {
        log.create("t", COMPACT);
        publish("t", 3);
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        Reader first = open(reader("t", "idle").from(0));
        Bookmark stored = first.bookmark();
        Got beyond = take(first, 1);
        log.trimAll();

        assertThat(stateAfter(beyond, read(reader("t", "idle").from(stored))))
                .containsOnlyKeys("key-1", "key-2", "last");
    }

    /** Its bookmark and the cluster are the same as above. */
    @Test
    void aProgramThatStoppedAtThatBookmarkNeedsNone() {
        Bookmark stored = openBelowATombstoneThatOnlyTheLogHas().bookmark();
        log.trimAll();

        assertThat(read(reader("t", "idle").from(stored)).told()).isNull();
    }

    private Reader openBelowATombstoneThatOnlyTheLogHas() {
        log.create("t", COMPACT);
        log.send("t", "old-1", 10);
        log.send("t", "old-2", 10);
        run(1);
        log.trimAll();
        publish("t", 3);
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        Reader reader = open(reader("t", "idle"));
        take(reader, 1);
        return reader;
    }

    private ReaderBuilder from(String bookmark) {
        return reader("t").from(Bookmark.parse(bookmark));
    }

    /** Returns the position of one more message, once the tombstone has left the files and the log. */
    private long deleteTheFirstKey() {
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        long end = log.trimAll();
        assertThat(read(reader("t")).messages()).hasSize(3).allMatch(message -> message.value() != null);
        return end - 1;
    }
}
