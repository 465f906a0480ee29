package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Decision;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.protocol.batch.Routing;
import io.weft.testing.sim.SimMachine;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever may have seen a key's value gets its tombstone or is told. Nobody else is stopped by a dropped one. */
class DroppedTombstonesTest extends OnKeptLog {
    private static final Map<String, String> COMPACT = Map.of("compact", "true", "delete.retention.ms", "1000");

    @Test
    void aReaderThatStandsWhereTheKeptMessagesBeginIsNotNew() {
        publish("t", 20);
        consume(member("t"), 20);
        log.trimAll();
        log.set("t", COMPACT);
        deleteAndDrop(10);

        read(member("t")).assertIs(range(20, 31));
        log.trimAll();
        read(member("t")).assertTold();
        read(reader("t").from(20)).assertTold();
    }

    @Test
    void butAGroupThatBeganThereIsHoweverLongItWaits() {
        publish("t", 20);
        log.trimAll();
        log.set("t", COMPACT);
        read(member("t"));
        publish("t", 10);
        deleteAndDrop(5);
        log.trimAll();

        consume(member("t"), 2).assertIs(range(25, 27));
        read(member("t")).assertIs(List.of(27L, 28L, 29L, 35L));
    }

    @Test
    void aGroupThatReplaysFromPositionZeroCanRestartAfterEachMessage() {
        log.create("t", COMPACT);
        publish("t", 6);
        deleteAndDrop(1);
        log.trimAll();

        for (long position : List.of(1L, 2L, 3L, 4L, 5L, 7L)) {
            consume(member("t").from(0), 1).assertIs(List.of(position));
        }
    }

    @Test
    void aGroupThatAddsAPlainTopicGetsNoValueWhoseTombstoneItPassesOver() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 10);
        deleteAndDrop(10);
        consume(member("t"), 1).assertIs(List.of(0L));
        publish("plain", 1);
        read(member("t", "plain")).assertIs(List.of(21L, 22L));
        consume(member("t", "plain"), 1).assertIs(List.of(21L));
        log.trimAll();

        read(member("t")).assertIs(List.of());
    }

    @Test
    void norDoesOneOnceCompactionIsOff() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 10);
        deleteAndDrop(10);
        consume(member("t"), 1).assertIs(List.of(0L));
        log.set("t", Map.of("compact", "false", "retention.time", "unlimited"));
        read(member("t")).assertIs(List.of(21L));
        log.trimAll();

        read(member("t")).assertIs(List.of(21L));
    }

    @Test
    void aGroupWhoseMemberNamedNoTopicsNeedsTheTombstonesAgain() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 10);
        deleteAndDrop(10);
        consume(member("t"), 1).assertIs(List.of(0L));
        consume(log.weft.reader().group("g"), 10).assertIs(range(1, 11));
        log.trimAll();

        read(member("t")).assertTold();
    }

    /** It commits without marks. The seek takes it to the log, as that release goes there by itself. */
    @Test
    void soDoesOneWhoseMemberSpokeTheReleaseBefore() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 10);
        deleteAndDrop(10);
        log.cluster.clientMachine("old").speakRelease(4);

        consume(member("t"), 1).assertIs(List.of(0L));
        Reader old =
                open(log.cluster.client("old").reader().topics("t", "plain").group("g"));
        old.seek(1);
        take(old, 10).assertIs(range(1, 11));
        await(old.commitAsync());
        await(old.closeAsync());
        log.trimAll();

        read(member("t", "plain")).assertTold();
    }

    @Test
    void alsoIfThatMemberSoughtAndCommittedOnlyAfterTheTrim() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 10);
        deleteAndDrop(10);
        Reader old = open(olderMember());
        old.seek(1);
        take(old, 10).assertIs(range(1, 11));
        log.trimAll();
        await(old.commitAsync());
        await(old.closeAsync());

        read(member("t")).assertTold();
    }

    @Test
    void suchAMemberCanStillRestartInTheFilesBelowTheLog() {
        log.create("t", COMPACT);
        publish("t", 6);
        deleteAndDrop(1);
        log.trimAll();
        ReaderBuilder old = olderMember();

        for (long position : List.of(1L, 2L, 3L, 4L, 5L, 7L)) {
            consume(old, 1).assertIs(List.of(position));
        }
    }

    @Test
    void aMemberThatCommitsOftenInTheFilesIsNotToldAfterATrim() {
        log.create("t", COMPACT);
        publish("t", 6);
        deleteAndDrop(1);
        Reader member = open(member("t"));
        for (long position : range(1, 4)) {
            take(member, 1).assertIs(List.of(position));
            await(member.commitAsync());
        }
        await(member.closeAsync());
        read(member("t")).assertIs(List.of(4L, 5L, 7L));
        log.trimAll();

        read(member("t")).assertIs(List.of(4L, 5L, 7L));
    }

    @Test
    void aResetToWhatIsKeptAcceptsNoTombstoneThatIsDroppedLater() {
        log.create("t", Map.of("compact", "true"));
        publish("t", 10);
        consume(member("t", "plain"), 10).assertIs(range(0, 10));
        publish("plain", 1);
        delete(10);
        log.trimAll();
        read(member("t", "plain")).assertTold();
        await(log.weft.groups().resetToKeptAsync("g", 10));
        read(member("t", "plain")).assertIs(range(11, 22));
        log.set("t", COMPACT);
        run(60);
        assertDropped();

        read(member("t", "plain")).assertTold();
    }

    @ParameterizedTest
    @CsvSource({"3, false", "0, true", "1, true", "3, true"})
    void theClearPositionGivesEveryLiveKeyOfATopicThatHasLostItsFirstMessage(long position, boolean seeks) {
        publish("t", 1);
        log.trimAll();
        log.set("t", COMPACT);
        publish("t", 3);
        deleteAndDrop(1);
        log.trimAll();
        Reader reader = open(seeks ? reader("t") : reader("t").from(position));
        if (seeks) {
            reader.seek(position);
        }
        Got refused = take(reader);
        refused.assertTold();

        read(reader("t").from(refused.told().clearPosition())).assertIs(List.of(2L, 3L, 5L));
    }

    @Test
    void soItDoesIfOnlyOnePartitionHasLostOne() {
        log.create("t", COMPACT);
        log.send("t", "first", 10);
        publish("t", 6);
        deleteAndDrop(1);
        long[] floors = new long[3];
        floors[Routing.ofKey("first".getBytes(UTF_8)) % 3] = 1;
        hide("t", floors);
        log.trimAll();

        read(reader("t").from(read(reader("t").from(3)).told().clearPosition()))
                .assertIs(read(reader("t")).positions());
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "reset of a new group", "open"})
    void aTimeBeforeEveryKeptMessageIsTheStart(String way) {
        log.create("t", Map.of("compact", "true"));
        if (way.equals("reset")) {
            read(member("t"));
        }
        publish("other", 5);
        publish("t", 2);
        delete(1);
        log.trimAll();
        if (way.startsWith("reset")) {
            await(log.weft.groups().resetToKeptAsync("g", Instant.EPOCH));
        } else {
            await(open(member("t").from(Instant.EPOCH)).closeAsync());
        }
        log.set("t", COMPACT);
        run(60);

        read(member("t")).assertIs(List.of(6L, 8L));
    }

    @Test
    void aNewGroupNeedsNoTombstoneWhoseValueHadGoneWhenItBegan() {
        publish("t", 1);
        log.trimAll();
        log.set("t", Map.of("compact", "true"));
        publish("t", 3);
        delete(1);
        log.trimAll();
        consume(member("t"), 1).assertIs(List.of(2L));
        log.set("t", COMPACT);
        run(60);

        read(member("t")).assertIs(List.of(3L, 5L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConditionFromBeforeADroppedTombstoneNeverWins(boolean trimmed) {
        log.create("t", Map.of("conditional", "true", "compact", "true", "delete.retention.ms", "1000"));
        publishIf("before", 0, new byte[1]);
        publishIf("k", 0, new byte[1]);
        publishIf("k", 2, null);
        publishIf("after", 0, new byte[1]);
        run(60);
        read(reader("t")).assertIs(List.of(0L, 3L));
        if (trimmed) {
            log.trimAll();
        }
        log.cluster.machines().forEach(SimMachine::cutPower);
        log.cluster.ids().forEach(log.cluster::start);
        log.cluster.awaitHealthy();

        for (long seen : List.of(2L, 2L, 0L)) {
            assertThat(publishIf("k", seen, new byte[1]))
                    .contains(trimmed ? "too old" : new Decision(true, 2).toString());
            run(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneFromBeforeAHiddenMessage(boolean restarted) {
        log.create("t", Map.of("conditional", "true"));
        publishIf("k", 0, new byte[1]);
        hideAll("t");
        log.trimAll();
        if (restarted) {
            log.cluster.machines().forEach(SimMachine::cutPower);
            log.cluster.ids().forEach(log.cluster::start);
            log.cluster.awaitHealthy();
        }

        assertThat(publishIf("k", 0, new byte[1])).containsAnyOf("too old", new Decision(true, 0).toString());
        read(reader("t")).assertIs(List.of());
    }

    private String publishIf(String key, long unchangedSince, byte[] value) {
        return await(log.weft
                .publishIf("t", key.getBytes(UTF_8), unchangedSince, value)
                .handle((decision, thrown) -> String.valueOf(thrown == null ? decision : thrown)));
    }

    private ReaderBuilder olderMember() {
        log.cluster.clientMachine("old").speakRelease(4);
        return log.cluster.client("old").reader().topics("t").group("g");
    }

    private void deleteAndDrop(int keys) {
        delete(keys);
        assertDropped();
    }

    /** Deletes the first keys, publishes one more, and waits for compaction. */
    private void delete(int keys) {
        for (int key = 0; key < keys; key++) {
            log.send("t", "key-" + key, 0);
        }
        log.send("t", "last", 10);
        run(60);
    }

    private void assertDropped() {
        assertThat(read(reader("t")).messages()).isNotEmpty().allMatch(message -> message.value() != null);
    }

    private static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
