package io.weft.testing.group;

import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One partition's floor hides a tombstone, and another keeps its key's value. With a plain topic too, a reader reads the log. */
class HiddenTombstonesTest extends OnKeptLog {
    @BeforeEach
    void createTopics() {
        log.create("t", Map.of("compact", "true"));
        log.create("plain", Map.of());
    }

    @ParameterizedTest
    @CsvSource({"0, t", "1, t", "0, t plain", "1, t plain"})
    void aGroupThatGotTheValueGetsTheTombstoneAfterARestart(int ownPartition, String topics) {
        String key = KeptLog.keyOf(ownPartition, 3);
        log.send("t", 0, key, 10);
        log.send("t", 1, key, 0);
        run(5);
        hide("t", 0, 2);

        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        run(20);

        read(member(topics.split(" "))).assertIs(List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itGetsItInTheLogThoughTheValueHasBeenHiddenSince(int ownPartition) {
        resumeAfterTheValueIsHidden(ownPartition, "t", "plain").assertIs(List.of(1L));
    }

    @Test
    @ExpectedToFail("journal/bugs/floor-hides-tombstone-in-other-partition.md")
    void inTheFilesItThenGetsItOrIsTold() {
        Got got = resumeAfterTheValueIsHidden(0, "t");

        if (got.told() == null) {
            got.assertIs(List.of(1L));
        }
    }

    @Test
    void aReaderThatBeginsAfterBothAreHiddenGetsNeither() {
        resumeAfterTheValueIsHidden(0, "t", "plain");

        read(reader("t", "plain")).assertIs(List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t plain"})
    void oneOfAKeyThatKeepsToItsPartitionStaysHidden(String topics) {
        log.send("t", KeptLog.keyOf(0, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 0);
        run(5);
        hide("t", 0, 2);

        read(reader(topics.split(" "))).assertIs(List.of(0L));
    }

    @Test
    void oneOfAKeyThatAnAddedPartitionHasMovedIsReadInTheLog() {
        String key = KeptLog.keyOf(3, 4);
        log.send("t", key, 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", key, 0);
        run(5);
        hide("t", 0, 0, 0, 2);

        read(reader("t", "plain")).assertIs(List.of(0L, 1L));
        consume(member("t", "plain"), 1).assertIs(List.of(0L));
        read(member("t", "plain")).assertIs(List.of(1L));
    }

    @Test
    void soIsOneOfAKeyThatFurtherPartitionsHaveMovedBack() {
        String key = KeptLog.keyOf(15, 60);
        log.send("t", key, 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", key, 0);
        run(5);
        await(log.weft.admin().topics().setPartitions("t", 5));
        hide("t", 0, 0, 0, 2);

        read(reader("t", "plain")).assertIs(List.of(0L, 1L));
    }

    @ParameterizedTest
    @CsvSource({"0, t", "0, t kept", "30, t kept"})
    void aGroupIsToldOnceACleaningHasDroppedThatOfAMovedKey(int secondsBefore, String topics) {
        log.set("t", Map.of("delete.retention.ms", "1000"));
        hideTheTombstoneOfAMovedKey();
        run(secondsBefore);

        resumeAfterATrim(List.of(0L, 1L), topics.split(" ")).assertTold();
        read(reader(topics.split(" "))).assertIs(List.of(0L));
    }

    @ParameterizedTest
    @CsvSource({"0, t", "0, t kept", "30, t kept"})
    void untilThatHasAgedTheGroupGetsIt(int secondsBefore, String topics) {
        hideTheTombstoneOfAMovedKey();
        run(secondsBefore);

        resumeAfterATrim(List.of(0L, 1L), topics.split(" ")).assertIs(List.of(2L));
        read(reader(topics.split(" "))).assertIs(List.of(0L));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/fifth-kafka-tombstone-of-moved-key-dropped-untold.md",
            withExceptions = AssertionError.class)
    void itAlsoGetsOneThatNamesItsPartitionAndFollowsANewerValue() {
        String key = KeptLog.keyOf(3, 4);
        log.create("kept", KeptLog.FOR_EVER);
        log.send("t", KeptLog.keyOf(0, 12), 10);
        log.send("t", key, 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", key, 10);
        log.send("t", 3, key, 0);
        run(1);
        hide("t", 0, 0, 0, 4);

        resumeAfterATrim(List.of(0L, 1L), "t", "kept").assertIs(List.of(3L));
    }

    @Test
    void aGroupThatHasNotGotTheValueGoesOnWithoutIt() {
        hideTheTombstoneOfAMovedKey();

        resumeAfterATrim(List.of(0L), "t", "kept").assertIs(List.of());
    }

    @Test
    void itExcusesNoEarlierTombstoneThatIsStillKept() {
        log.send("t", KeptLog.keyOf(0, 12), 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        consume(member("t"), 1).assertIs(List.of(0L));
        log.send("t", KeptLog.keyOf(0, 12), 0);
        run(1);
        log.send("t", KeptLog.keyOf(3, 4), 0);
        run(1);
        hide("t", 0, 0, 0, 3);
        run(30);
        log.trimAll();
        await(log.weft.groups().resetToKeptAsync("g", 1));
        log.set("t", Map.of("delete.retention.ms", "1000"));
        run(30);

        read(member("t")).assertTold();
    }

    @Test
    void oneOfAKeyThatAddedPartitionsLeftInPlaceGoesUnnoted() {
        log.create("kept", KeptLog.FOR_EVER);
        log.set("t", Map.of("delete.retention.ms", "1000"));
        log.send("t", KeptLog.keyOf(0, 12), 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", KeptLog.keyOf(1, 12), 0);
        run(1);
        hide("t", 0, 2);

        resumeAfterATrim(List.of(0L), "t", "kept").assertIs(List.of());
    }

    @Test
    void butNotIfNoKeyCanHaveMoved() {
        log.create("kept", KeptLog.FOR_EVER);
        log.send("t", KeptLog.keyOf(0, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 0);
        run(1);
        hide("t", 0, 3);

        resumeAfterATrim(List.of(0L), "t", "kept").assertIs(List.of());
    }

    @Test
    @ExpectedToFail("journal/bugs/overwritten-value-returns-in-the-log.md")
    void aReaderOfTheLogDoesNotEndOnAValueWhoseSuccessorIsHidden() {
        String key = KeptLog.keyOf(3, 4);
        log.send("t", key, 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", key, 10);
        run(30);
        hide("t", 0, 0, 0, 2);

        read(reader("t", "plain")).assertIs(read(reader("t")).positions());
    }

    private void hideTheTombstoneOfAMovedKey() {
        log.create("kept", KeptLog.FOR_EVER);
        log.send("t", KeptLog.keyOf(0, 12), 10);
        log.send("t", KeptLog.keyOf(3, 4), 10);
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
        log.send("t", KeptLog.keyOf(3, 4), 0);
        run(1);
        hide("t", 0, 0, 0, 3);
    }

    private Got resumeAfterATrim(List<Long> first, String... topics) {
        consume(member(topics), first.size()).assertIs(first);
        run(30);
        log.trimAll();
        return read(member(topics));
    }

    private Got resumeAfterTheValueIsHidden(int ownPartition, String... topics) {
        String key = KeptLog.keyOf(ownPartition, 3);
        log.send("t", 0, key, 10);
        log.send("t", 1, key, 0);
        run(5);
        hide("t", 0, 2);
        consume(member(topics), 1).assertIs(List.of(0L));
        hideAll("t");
        run(20);
        return read(member(topics));
    }
}
