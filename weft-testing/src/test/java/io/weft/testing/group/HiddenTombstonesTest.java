package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One partition's floor hides a key's last message, and another has an older value. No reader ends on that value untold. With a plain topic
 * too, a reader reads the log.
 */
class HiddenTombstonesTest extends OnKeptLog {
    private static final String STAYS = KeptLog.keyOf(0, 12);
    private static final String MOVES = KeptLog.keyOf(3, 4);
    private static final Map<String, Long> ONLY_THE_FIRST = Map.of(STAYS, 0L);

    @BeforeEach
    void createTopics() {
        log.create("t", Map.of("compact", "true"));
        log.create("plain", Map.of());
        log.create("kept", KeptLog.FOR_EVER);
    }

    @ParameterizedTest
    @CsvSource({"0, t", "1, t", "0, t plain", "1, t plain"})
    void aGroupThatBeginsAfterTheFloorEndsWithoutTheKey(int ownPartition, String topics) {
        sendSplitKey(ownPartition);
        hide("t", 0, 2);

        Got first = consume(member(topics.split(" ")), 1);
        run(20);
        long last = sendLast();

        assertThat(stateAfter(first, read(member(topics.split(" "))))).isEqualTo(Map.of("last", last));
    }

    @ParameterizedTest
    @CsvSource({"0, t", "1, t", "0, t plain", "1, t plain"})
    void alsoIfTheValueIsHiddenMeanwhile(int ownPartition, String topics) {
        sendSplitKey(ownPartition);
        hide("t", 0, 2);
        Got first = consume(member(topics.split(" ")), 1);
        hideAll("t");
        run(20);
        long last = sendLast();

        assertThat(stateAfter(first, read(member(topics.split(" "))))).isEqualTo(Map.of("last", last));
        read(reader(topics.split(" "))).assertIs(List.of(last));
    }

    @ParameterizedTest
    @CsvSource({"t, false", "t, true", "t plain, false", "t plain, true"})
    void aGroupThatHadGotTheValueBeforeIsTold(String topics, boolean valueIsHiddenToo) {
        String key = KeptLog.keyOf(0, 3);
        log.send("t", 0, key, 10);
        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        log.send("t", 1, key, 0);
        run(1);
        hide("t", valueIsHiddenToo ? 2 : 0, 2);
        run(20);

        read(member(topics.split(" "))).assertTold();
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t plain"})
    void whileALagHoldsUpTheCleaningAGroupGetsBoth(String topics) {
        log.set("t", Map.of("kafka.min.compaction.lag.ms", "3600000"));
        sendSplitKey(0);
        hide("t", 0, 2);

        consume(member(topics.split(" ")), 1).assertIs(List.of(0L));
        run(20);
        assertThat(log.lag("g").messages()).isEqualTo(1);
        read(member(topics.split(" "))).assertIs(List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t plain"})
    void aTombstoneOfAKeyThatKeepsToItsPartitionStaysHidden(String topics) {
        log.send("t", KeptLog.keyOf(0, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 0);
        run(5);
        hide("t", 0, 2);

        read(reader(topics.split(" "))).assertIs(List.of(0L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatAddedPartitionsHaveMovedStaysDeletedInTheLog(boolean movesBack) {
        String key = KeptLog.keyOf(15, 60);
        log.send("t", key, 10);
        addPartition();
        log.send("t", key, 0);
        run(5);
        if (movesBack) {
            await(log.weft.admin().topics().setPartitions("t", 5));
        }
        hide("t", 0, 0, 0, 2);
        long last = sendLast();

        assertThat(stateAfter(read(reader("t", "plain")))).isEqualTo(Map.of("last", last));
        assertThat(stateAfter(consume(member("t", "plain"), 1), read(member("t", "plain"))))
                .isEqualTo(Map.of("last", last));
    }

    @ParameterizedTest
    @CsvSource({"0, t, 1", "0, t kept, 1", "30, t kept, 1", "0, t, 2", "0, t kept, 2", "30, t kept, 2"})
    void andAfterATrim(int secondsBefore, String topics, int taken) {
        log.set("t", Map.of("delete.retention.ms", "1000"));
        log.send("t", STAYS, 10);
        log.send("t", MOVES, 10);
        addPartition();
        log.send("t", MOVES, 0);
        run(1);
        hide("t", 0, 0, 0, 3);
        run(secondsBefore);

        assertThat(stateAroundATrim(taken, topics.split(" "))).isEqualTo(ONLY_THE_FIRST);
        read(reader(topics.split(" "))).assertIs(List.of(0L));
    }

    @Test
    void alsoIfItsTombstoneNamesItsPartitionAndFollowsANewerValue() {
        log.send("t", STAYS, 10);
        log.send("t", MOVES, 10);
        addPartition();
        log.send("t", MOVES, 10);
        log.send("t", 3, MOVES, 0);
        run(1);
        hide("t", 0, 0, 0, 4);

        assertThat(stateAroundATrim(2, "t", "kept")).isEqualTo(ONLY_THE_FIRST);
    }

    @Test
    void aHiddenTombstoneExcusesNoEarlierOneThatIsStillKept() {
        log.send("t", STAYS, 10);
        addPartition();
        consume(member("t"), 1).assertIs(List.of(0L));
        log.send("t", STAYS, 0);
        run(1);
        log.send("t", MOVES, 0);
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
        log.set("t", Map.of("delete.retention.ms", "1000"));
        log.send("t", STAYS, 10);
        addPartition();
        log.send("t", KeptLog.keyOf(1, 12), 0);
        run(1);
        hide("t", 0, 2);

        resumeAfterATrim(List.of(0L), "t", "kept").assertIs(List.of());
    }

    @Test
    void soDoesOneThatIsHiddenWithItsValue() {
        log.send("t", KeptLog.keyOf(0, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 10);
        log.send("t", KeptLog.keyOf(1, 3), 0);
        run(1);
        hide("t", 0, 3);

        resumeAfterATrim(List.of(0L), "t", "kept").assertIs(List.of());
    }

    @Test
    void aReaderOfTheLogDoesNotEndOnAValueWhoseSuccessorIsHidden() {
        log.send("t", MOVES, 10);
        addPartition();
        log.send("t", MOVES, 10);
        run(30);
        hide("t", 0, 0, 0, 2);
        long last = sendLast();

        read(reader("t", "plain")).assertIs(List.of(last));
        read(reader("t")).assertIs(List.of(last));
    }

    @Test
    void manyMovedKeysBringNoHiddenTombstoneAndLeaveABookmarkShort() {
        List<Long> values = publish("t", 200);
        addPartition();
        for (int key = 0; key < 50; key++) {
            log.send("t", 3, "other-" + key, 0);
        }
        run(1);
        hide("t", 0, 0, 0, 250);
        Reader reader = open(reader("t", "plain"));

        take(reader, 199).assertIs(values.subList(0, 199));
        assertThat(reader.bookmark().toString()).hasSizeLessThan(200);
        take(reader).assertIs(values.subList(199, 200));
    }

    @Test
    void aPlainTopicArrivesWholeAmongTheSurvivors() {
        List<Long> expected = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            log.send("t", 0, "key-" + round, 2000);
            log.send("plain", "key-" + round, 2000);
            log.send("t", 1 + round % 2, "key-" + round, 2000);
            expected.addAll(round % 2 == 0 ? List.of(3L * round + 1) : List.of(3L * round + 1, 3L * round + 2));
        }
        run(1);
        hide("t", 0, 900);
        run(20);

        read(reader("t", "plain")).assertIs(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTombstoneThatNoFloorHidesIsNotLostWhenOnePassesItsValue(boolean byTime) {
        log.set("t", Map.of("delete.retention.ms", "1000", "retention.time", byTime ? "200s" : "unlimited"));
        log.send("t", 0, STAYS, 10);
        run(byTime ? 140 : 0);
        log.send("t", 1, STAYS, 0);
        log.send("t", 2, "last", 10);
        run(45);
        log.trimAll();
        Got first = consume(member("t"), 1);
        if (!byTime) {
            hide("t", 1);
        }
        run(85);

        assertThat(stateAfter(first, read(member("t")))).isEqualTo(Map.of("last", 2L));
    }

    private void sendSplitKey(int ownPartition) {
        String key = KeptLog.keyOf(ownPartition, 3);
        log.send("t", 0, key, 10);
        log.send("t", 1, key, 0);
        run(5);
    }

    /** Without it, a reader that waits for ever would end on the right state too. */
    private long sendLast() {
        log.send("t", "last", 10);
        run(1);
        return await(log.weft.log().boundsAsync()).end() - 1;
    }

    private void addPartition() {
        run(1);
        await(log.weft.admin().topics().setPartitions("t", 4));
    }

    private Map<String, Long> stateAroundATrim(int taken, String... topics) {
        Got first = consume(member(topics), taken);
        run(30);
        log.trimAll();
        return stateAfter(first, read(member(topics)));
    }

    private Got resumeAfterATrim(List<Long> first, String... topics) {
        consume(member(topics), first.size()).assertIs(first);
        run(30);
        log.trimAll();
        return read(member(topics));
    }
}
