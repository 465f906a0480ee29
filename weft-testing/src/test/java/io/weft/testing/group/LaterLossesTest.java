package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Reader;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("journal/bugs/away-handed-group-still-misses-tombstones.md")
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
    @ExpectedToFail("journal/bugs/away-handed-group-still-misses-tombstones.md")
    void aGroupThatReadBeforeAnyTopicWasKeptIsNotNew() {
        log.create("t", Map.of());
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        log.set("t", BRIEF_TOMBSTONES);

        assertToldOfALaterDeletion();
    }

    @Test
    @ExpectedToFail("journal/bugs/away-reset-to-kept-hides-later-tombstones.md")
    void aResetThatAcceptsALossAtPositionZeroAcceptsNoLaterOne() {
        log.create("t", BRIEF_TOMBSTONES);
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        log.send("t", "key-1", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();
        await(log.weft.groups().resetToKeptAsync("g", 0));

        assertToldOfALaterDeletion();
    }

    private void assertToldOfALaterDeletion() {
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        read(member("t")).assertTold();
    }

    @Test
    void aGroupThatWasHandedValuesIsNotNewThoughItHasNotCommitted() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        List<Long> values = publish("t", 10);
        read(member("t")).assertIs(values);
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        read(member("t")).assertTold();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/groups-crash-at-first-delivery-misses-tombstones.md",
            withExceptions = AssertionError.class)
    void norIsOneWhoseMemberCrashedRightAfterItsFirstPoll() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        publish("t", 10);
        Reader first = open(log.cluster.client("doomed").reader().topics("t").group("g"));
        run(2);
        SimMachine doomed = log.cluster.clientMachine("doomed");
        log.world.network().partition(List.of(doomed), log.cluster.machines());
        List<Long> handed = take(first, 1).positions();
        doomed.cutPower();
        log.send("t", "key-0", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        Got next = read(member("t"));

        assertThat(handed.isEmpty() || next.told() != null)
                .as("a group that was handed %s, and then gets %s, is told", handed, next.positions())
                .isTrue();
    }
}
