package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader has accepted, by a seek or by being new, covers no loss that comes afterwards. */
class LaterLossesTest extends OnKeptLog {
    private static final Map<String, String> BRIEF_TOMBSTONES =
            Map.of("compact", "true", "delete.retention.ms", "1000");

    @Test
    void aSeekPastALossAcceptsNothingThatGoesWhileTheReaderIsCutOff() {
        log.create("t", KeptLog.FOR_EVER);
        publish("t", 10);
        hideAll("t");
        Reader reader = open(log.cluster.client("far").reader().topics("t").from(0));
        Got got = take(reader);
        got.assertTold();

        log.world.network().partition(List.of(log.cluster.clientMachine("far")), log.cluster.machines());
        reader.seek(got.told().start());
        publish("t", 10);
        hideAll("t");
        log.world.network().heal();
        run(10);

        take(reader).assertTold();
    }

    @Test
    void aPollAfterASeekToTheStartUndoesNoCommit() {
        log.create("t", Map.of("compact", "true"));
        List<Long> values = publish("t", 10);
        run(5);
        Reader reader = open(member("t"));
        take(reader).assertIs(values);
        await(reader.commitAsync());
        reader.seek(0);
        take(reader).assertIs(values);
        await(reader.closeAsync());

        read(member("t")).assertIs(List.of());
    }

    @Test
    void aGroupWhoseHandlerThrewIsNotNew() {
        log.create("t", BRIEF_TOMBSTONES);
        publish("t", 10);
        Reader reader = open(member("t"));
        assertThatThrownBy(() -> {
                    for (int polls = 0; polls < 10; polls++) {
                        run(1);
                        reader.poll(Duration.ZERO, message -> {
                            throw new IllegalStateException("its own");
                        });
                    }
                })
                .hasMessage("its own");
        await(reader.closeAsync());

        assertToldOfALaterDeletion();
    }

    @Test
    void aGroupThatSoughtBeforeItsFirstPollIsNotNew() {
        log.create("t", BRIEF_TOMBSTONES);
        log.send("t", "first", 10);
        run(1);
        List<Long> values = publish("t", 10);
        Reader reader = open(member("t"));
        reader.seek(values.get(0));
        take(reader).assertIs(values);
        await(reader.closeAsync());

        assertToldOfALaterDeletion();
    }

    @Test
    void aGroupThatReadBeforeAnyTopicWasKeptIsNotNew() {
        log.create("t", Map.of());
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        log.set("t", BRIEF_TOMBSTONES);

        assertToldOfALaterDeletion();
    }

    @Test
    void aResetThatAcceptsALossAtPositionZeroAcceptsNoLaterOne() {
        log.create("t", BRIEF_TOMBSTONES);
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        dropTombstoneOf("key-1");
        await(log.weft.groups().resetToKeptAsync("g", 0));

        assertToldOfALaterDeletion();
    }

    @Test
    void norDoesOneOfAGroupThatHasCommitted() {
        log.create("t", BRIEF_TOMBSTONES);
        publish("t", 10);
        consume(member("t"), 10);
        dropTombstoneOf("key-1");

        await(log.weft.groups().resetToKeptAsync("g", read(member("t")).told().start()));

        assertToldOfALaterDeletion();
    }

    @Test
    void norDoesACommittedSeekThere() {
        log.create("t", BRIEF_TOMBSTONES);
        publish("t", 10);
        consume(member("t"), 10);
        dropTombstoneOf("key-1");
        Reader reader = open(member("t"));

        reader.seek(take(reader).told().start());
        await(reader.commitAsync());
        await(reader.closeAsync());

        assertToldOfALaterDeletion();
    }

    @Test
    void butATopicThatIsAddedAfterSuchAResetBeginsAnew() {
        log.create("older", BRIEF_TOMBSTONES);
        log.create("t", BRIEF_TOMBSTONES);
        publish("older", 10);
        publish("t", 10);
        consume(member("older"), 2);
        dropTombstoneOf("key-1");

        await(log.weft.groups().resetToKeptAsync("g", 0));

        assertThat(read(member("older", "t")).messages()).hasSize(20);
    }

    @Test
    void soDoesOneWhoseTombstoneGoesAfterTheReset() {
        log.create("older", BRIEF_TOMBSTONES);
        log.create("t", BRIEF_TOMBSTONES);
        publish("older", 10);
        publish("t", 10);
        consume(member("older"), 2);
        await(log.weft.groups().resetToKeptAsync("g", 0));

        dropTombstoneOf("key-1");

        assertThat(read(member("older", "t")).told()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"t u, u, t u", "t, u, t", "'', '', t", "t, t, t u"})
    void aChangeOfTopicsAfterSuchAResetAcceptsNoLaterLoss(String first, String second, String third) {
        log.create("t", BRIEF_TOMBSTONES);
        log.create("u", BRIEF_TOMBSTONES);
        publish("t", 10);
        consume(memberOf(first), 10);
        publish("u", 1);
        read(memberOf(second));
        log.send("t", "key-0", 0);
        log.world.run(Duration.ofMillis(200));
        await(log.weft.groups().resetToKeptAsync("g", 0));

        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        read(memberOf(third)).assertTold();
    }

    private ReaderBuilder memberOf(String topics) {
        return topics.isEmpty() ? member() : member(topics.split(" "));
    }

    @Test
    void aResetToTheStartBeginsAnew() {
        log.create("t", BRIEF_TOMBSTONES);
        publish("t", 10);
        consume(member("t"), 10);

        await(log.weft.groups().resetToStartAsync("g"));
        dropTombstoneOf("key-1");

        assertGetsLiveKeysUntold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatStandsBeforeATopicsCreationHasSeenWhatItWasHanded(boolean opensFirst) {
        log.create("older", Map.of());
        publish("older", 10);
        consume(member("older", "t"), 10);
        Reader early = opensFirst ? open(member("older", "t")) : null;
        log.create("t", BRIEF_TOMBSTONES);
        List<Long> values = publish("t", 10);
        Reader reader = opensFirst ? early : open(member("older", "t"));
        take(reader).assertIs(values);
        await(reader.closeAsync());

        dropTombstoneOf("key-0");

        read(member("older", "t")).assertTold();
    }

    @Test
    void onlyTheFirstMessageWaitsOfATopicThatIsCreatedAfterTheOpen() {
        Reader reader = open(member("t"));
        publish("t", 50);
        take(reader, 1);
        run(1);

        assertThat(reader.poll(Duration.ZERO)).hasSize(49);
    }

    @Test
    void aGroupNeedsNoTombstoneThatWentBeforeItsFirstMessage() {
        log.create("t", BRIEF_TOMBSTONES);
        publish("t", 10);
        Reader idle = open(member("t"));
        run(2);
        await(idle.closeAsync());
        dropTombstoneOf("key-1");

        assertGetsLiveKeysUntold();
        assertGetsLiveKeysUntold();
    }

    @Test
    void aLossThatASeekHasAcceptedIsToldAgainUntilThatIsCommitted() {
        log.create("t", BRIEF_TOMBSTONES);
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        dropTombstoneOf("key-1");
        Reader reader = open(member("t"));

        reader.seek(take(reader).told().start());
        assertThat(take(reader).messages()).hasSize(10);
        await(reader.closeAsync());

        read(member("t")).assertTold();
    }

    private void assertGetsLiveKeysUntold() {
        Got got = read(member("t"));
        assertThat(got.told()).isNull();
        assertThat(got.messages()).hasSize(10);
    }

    private void dropTombstoneOf(String key) {
        log.send("t", key, 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();
    }

    private void assertToldOfALaterDeletion() {
        dropTombstoneOf("key-0");

        read(member("t")).assertTold();
    }

    @Test
    void aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        dropTombstoneOf("key-0");

        read(member("t")).assertTold();
    }

    @Test
    void norIsOneWhoseMemberCrashedRightAfterItsFirstPoll() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        publish("t", 10);
        Reader first = open(log.cluster.client("doomed").reader().topics("t").group("g"));
        run(2);
        SimMachine doomed = log.cluster.clientMachine("doomed");
        log.world.network().partition(List.of(doomed), log.cluster.machines());
        List<Long> handed = take(first, 1).positions();
        doomed.cutPower();
        dropTombstoneOf("key-0");

        Got next = read(member("t"));

        assertThat(handed.isEmpty() || next.told() != null)
                .as("a group that was handed %s, and then gets %s, is told", handed, next.positions())
                .isTrue();
    }
}
