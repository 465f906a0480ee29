package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.protocol.feed.Slots;
import io.weft.testing.archive.KeptLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader is told once of each message that it has lost, and of nothing that it or its group has passed over. */
class AcceptedLossesTest extends OnKeptLog {
    @Test
    void aSeekBeyondTheToldPositionAcceptsNoLoss() {
        log.create("orders", Map.of());
        publish("orders", 50);
        publish("trucks", 1);
        hideAll("orders");
        Reader reader = open(reader("orders", "trucks").from(0));
        assertThat(take(reader).told().start()).isEqualTo(1);

        reader.seek(11);

        take(reader).assertTold();
    }

    @Test
    void aSeekAcceptsNothingForKeysThatAreGainedLater() {
        log.create("t", Map.of());
        Reader stuck = open(member("t").sharedByKey());
        Reader busy = open(member("t").sharedByKey());
        take(stuck);
        publish("t", 100);
        take(busy);
        hideAll("t");
        busy.seekToKept(100);
        take(busy).assertIs(List.of());

        await(stuck.closeAsync());

        take(busy).assertTold();
    }

    @Test
    void aStandbyAcceptsNothingByOpening() {
        log.create("other", KeptLog.FOR_EVER);
        Reader stuck = open(member("orders", "refunds"));
        publish("orders", 50);
        log.trimAll();
        Reader standby = open(member("orders", "refunds"));
        log.create("refunds", KeptLog.FOR_EVER);
        publish("orders", 5);
        run(5);

        await(stuck.closeAsync());

        take(standby).assertTold();
    }

    @Test
    void aGroupIsNotToldOfATrimFromBeforeItBegan() {
        log.create("audit", KeptLog.FOR_EVER);
        publish("orders", 50);
        log.trimAll();
        await(open(member("orders", "audit")).closeAsync());
        log.set("audit", Map.of("retention.time", "default"));
        run(5);
        List<Long> later = publish("orders", 5);

        read(member("orders", "audit")).assertIs(later);
    }

    @Test
    void aSeekOfOneSlotLeavesWhatTheOthersPassOver() {
        List<Long> orders = ordersAroundHiddenClicks();
        Reader member = open(member("orders", "clicks"));
        int unused = Slots.ALL.stream()
                .filter(slot -> log.sent().stream()
                        .noneMatch(sent -> Message.slotOf(sent.key().getBytes(UTF_8)) == slot))
                .findFirst()
                .orElseThrow();

        member.seek(Set.of(unused), 15);

        take(member).assertIs(orders);
    }

    @Test
    void aSeekToWhatIsKeptPassesTheLogsStart() {
        publish("t", 20);
        log.trimAll();
        List<Long> kept = publish("t", 5);
        for (Reader reader : List.of(open(reader("t")), open(reader()))) {
            reader.seekToKept(0);

            take(reader).assertIs(kept);
        }
    }

    @Test
    void anIdleReaderFetchesNoHiddenMessages() {
        log.create("t", Map.of());
        publish("t", 100);
        Reader reader = open(reader("t"));
        take(reader, 1);
        reader.freeBuffers();
        hideAll("t");
        run(10);

        Got got = take(reader);

        assertThat(got.messages()).isEmpty();
        got.assertTold();
    }

    @Test
    void thousandsOfFloorsDoNotShutTheArchive() {
        await(log.weft.admin().topics().create("t", 2500, KeptLog.FOR_EVER));
        publish("t", 100);
        List<Long> kept = publish("t", 5);
        hide(
                "t",
                LongStream.range(0, 2500)
                        .map(partition -> partition == 0 ? 0 : 100)
                        .toArray());
        log.trimAll();

        read(reader("t")).assertIs(kept);
    }

    @Test
    void norDoMoreThanARequestHolds() {
        String name = "t".repeat(249);
        await(log.weft.admin().topics().create(name, 4096, KeptLog.FOR_EVER));
        for (int key = 0; key < 300; key++) {
            log.send(name, "old", 10);
        }
        run(2);
        List<Long> kept = publish(name, 5);
        hide(
                name,
                LongStream.range(0, 4096)
                        .map(partition -> partition == 0 ? 0 : 300)
                        .toArray());
        log.trimAll();
        read(reader(name)).assertIs(kept);

        Reader idle = open(reader(name));
        idle.freeBuffers();
        hide(
                name,
                LongStream.range(0, 4096)
                        .map(partition -> partition == 0 ? 0 : 301)
                        .toArray());
        take(idle).assertTold();
    }

    @Test
    void aCommitStoresTheLossThatAMemberHasAccepted() {
        log.create("audit", KeptLog.FOR_EVER);
        read(member("audit", "plain"));
        List<Long> kept = publish("audit", 10);
        publish("plain", 10);
        log.trimAll();
        Reader first = open(member("audit", "plain"));
        first.seek(take(first).told().start());
        take(first, 3);
        await(first.commitAsync());
        await(first.closeAsync());

        read(member("audit", "plain")).assertIs(kept.subList(3, 10));
    }

    @Test
    void butOnlyForThatMembersKeys() {
        log.create("audit", KeptLog.FOR_EVER);
        ReaderBuilder sharing = member("audit", "plain").sharedByKey();
        read(sharing);
        publish("audit", 20);
        publish("plain", 20);
        log.trimAll();
        for (boolean hasAccepted : List.of(false, true)) {
            Reader first = open(sharing);
            Reader second = open(sharing);
            run(1);
            Got got = take(first);
            assertThat(got.told() == null).isEqualTo(hasAccepted);
            if (!hasAccepted) {
                first.seek(got.told().start());
                run(1);
                await(first.commitAsync());
            }
            take(second).assertTold();
            await(second.closeAsync());
            await(first.closeAsync());
        }
    }

    @Test
    void aForgottenTopicIsALossInTheArchive() {
        log.create("audit", KeptLog.FOR_EVER);
        read(member("audit", "old"));
        List<Long> kept = publish("audit", 5);
        trimAndForget("old");
        Reader member = open(member("audit", "old"));

        Got got = take(member);

        got.assertTold();
        member.seek(got.told().start());
        take(member).assertIs(kept);
    }

    @Test
    void soItIsForSharesOfAllTopics() {
        read(member().sharedByKey());
        trimAndForget("old");
        Reader first = open(member().sharedByKey());
        Reader second = open(member().sharedByKey());
        run(2);

        take(first).assertTold();
        take(second).assertTold();
    }

    @Test
    @ExpectedToFail("journal/bugs/groups-key-or-until-reader-told-falsely.md")
    void aReaderOfOneKeyIsNotToldOfOtherKeys() {
        publish("t", 10);
        log.trimAll();
        log.send("t", "mine", 10);
        run(1);
        Reader reader = open(reader("t").key("mine".getBytes(UTF_8)));

        reader.seek(0);

        take(reader).assertIs(List.of(10L));
    }

    @Test
    void norOneWithAnEndOfWhatLayBeyondIt() {
        publish("other", 10);
        Reader reader = open(reader("t").until(10));
        reader.freeBuffers();
        publish("t", 10);
        log.trimAll();
        run(2);

        take(reader).assertIs(List.of());
    }

    @Test
    void norInTheArchiveUnlessItsEndIsBeyondTheFirstLoss() {
        log.create("t", Map.of());
        log.create("audit", KeptLog.FOR_EVER);
        List<Long> kept = publish("audit", 10);
        publish("t", 10);
        log.trimAll();

        read(reader("audit", "t").from(0).until(10)).assertIs(kept);
        read(reader("audit", "t").from(0).until(11)).assertTold();
        read(reader("t").from(0).until(10)).assertIs(List.of());
        consume(member("t").from(0).until(10), 1).assertIs(List.of());
        read(member("t")).assertTold();
    }

    @Test
    void norOneWhoseRangeLiesBetweenTwoTrimmedMessages() {
        publish("t", 1);
        publish("other", 9);
        Reader reader = open(reader("t").from(1).until(10));
        reader.freeBuffers();
        publish("t", 1);
        log.trimAll();
        run(2);

        take(reader).assertIs(List.of());
    }

    @Test
    void butOneIsWhoseRangeHadAMessage() {
        publish("other", 9);
        publish("t", 1);
        Reader reader = open(reader("t").from(1).until(10));
        reader.freeBuffers();
        run(2);
        publish("t", 1);

        log.trimAll();
        run(2);

        take(reader).assertTold();
    }

    private List<Long> ordersAroundHiddenClicks() {
        log.create("clicks", Map.of());
        List<Long> orders = new ArrayList<>(publish("orders", 5));
        publish("clicks", 5);
        hideAll("clicks");
        orders.addAll(publish("orders", 5));
        return orders;
    }

    private void trimAndForget(String topic) {
        publish(topic, 100);
        log.trimAll();
        await(log.weft.admin().topics().delete(topic));
        for (int i = 0; i < 49; i++) {
            await(log.weft.admin().topics().create("wide-" + i, 4096, Map.of()));
            await(log.weft.admin().topics().delete("wide-" + i));
        }
        assertThat(await(log.weft.admin().topics().records(List.of(topic)))).isEmpty();
    }
}
