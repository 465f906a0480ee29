package io.weft.testing.topic;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TopicAdmin;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A topic's retention, its deletion and the deletion of records raise floors, and readers that name the topic heed them. */
class HiddenMessagesTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("app");
    private final TopicAdmin topics = weft.admin().topics();
    private final Publisher publisher = cluster.await(weft.publisher().openAsync());

    @Test
    void aMessageIsHiddenAtItsTopicsAgeAndTheWholeLogKeepsIt() {
        cluster.await(topics.create("brief", Map.of("retention.time", "10s")));
        long old = publish("brief", 0);
        long other = publish("other", 0);
        cluster.world().run(ofSeconds(6));
        long young = publish("brief", 0);
        cluster.world().run(ofMillis(3500));
        assertThat(read(weft.reader().topics("brief"))).containsExactly(old, young);

        cluster.world().run(ofSeconds(2));

        assertThat(read(weft.reader().topics("brief"))).containsExactly(young);
        assertThat(read(weft.reader().topics("brief", "other"))).containsExactly(other, young);
        assertThat(read(weft.reader())).containsExactly(old, other, young);
    }

    @Test
    void itDoesNotAgeWhileTheClusterIsDown() {
        cluster.await(topics.create("brief", Map.of("retention.time", "30s")));
        long position = publish("brief", 0);
        cluster.world().run(ofSeconds(10));
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.world().run(ofSeconds(100));
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(read(weft.reader().topics("brief"))).containsExactly(position);

        cluster.world().run(ofSeconds(22));
        assertThat(read(weft.reader().topics("brief"))).isEmpty();
    }

    @Test
    void aRetentionThatIsRaisedInTimeSparesIt() {
        cluster.await(topics.create("brief", Map.of("retention.time", "5s")));
        long position = publish("brief", 0);
        cluster.world().run(ofSeconds(4));
        cluster.await(topics.set("brief", Map.of("retention.time", "1h")));
        cluster.world().run(ofSeconds(20));

        assertThat(read(weft.reader().topics("brief"))).containsExactly(position);
    }

    @Test
    void eachPartitionKeepsItsBytes() {
        cluster.await(topics.create("small", 2, Map.of("retention.bytes", "10000")));
        long quiet = publish("small", 1);
        List<Long> busy =
                LongStream.range(0, 50).mapToObj(i -> publish("small", 0)).toList();
        cluster.world().run(ofSeconds(5));

        List<Long> kept = read(weft.reader().topics("small"));
        assertThat(kept).hasSize(1 + 10).startsWith(quiet).endsWith(busy.get(49));
    }

    @Test
    void aReaderIsToldOnlyIfItHasLostAMessageAndThenGoesOnWithAllThatIsKept() {
        cluster.await(topics.create("t", 2, Map.of()));
        List<Long> at =
                LongStream.range(0, 6).mapToObj(i -> publish("t", (int) i % 2)).toList();
        hideInFirstPartition("t", at.get(3));

        assertThat(read(weft.reader().topics("t").from(at.get(3)))).isEqualTo(at.subList(3, 6));
        Reader behind = cluster.await(
                weft.reader().topics("t").from(at.get(1)).untilEnd().openAsync());
        List<Long> got = new ArrayList<>();
        TrimmedException told = catchThrowableOfType(TrimmedException.class, () -> drain(behind, got));
        assertThat(got).containsExactly(at.get(1));
        assertThatThrownBy(() -> behind.poll(Duration.ZERO)).hasMessageContaining("of t at position " + at.get(2));

        behind.seek(told.start());
        assertThat(drain(behind, got)).containsExactly(at.get(1), at.get(3), at.get(4), at.get(5));
    }

    @Test
    void soIsOneThatSeeksBackOrWhoseGroupStandsThere() {
        long first = publish("t", 0);
        Reader seeking = cluster.await(weft.reader().topics("t").untilEnd().openAsync());
        assertThat(drain(seeking, new ArrayList<>())).containsExactly(first);
        Reader member = cluster.await(
                weft.reader().topics("t").group("behind").untilEnd().openAsync());
        drain(member, new ArrayList<>());
        cluster.await(member.commitAsync());
        cluster.await(member.closeAsync());
        long unread = publish("t", 0);
        long kept = publish("t", 0);
        hideInFirstPartition("t", unread + 1);

        seeking.seek(first);
        assertThatThrownBy(() -> drain(seeking, new ArrayList<>())).isInstanceOf(TrimmedException.class);
        assertThatThrownBy(() -> read(weft.reader().topics("t").group("behind")))
                .isInstanceOf(TrimmedException.class);
        assertThat(read(weft.reader().topics("t").group("new"))).containsExactly(kept);
    }

    @Test
    void aGroupHasNotLostWhatWasHiddenBeforeItBegan() {
        List<Long> kept = keepUnevenly();
        ReaderBuilder member = weft.reader().topics("t", "u").group("g");
        Reader first = cluster.await(member.untilEnd().openAsync());
        drain(first, new ArrayList<>());
        cluster.await(first.commitAsync(kept.get(1)));
        cluster.await(first.closeAsync());
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(lag()).isEqualTo(new Lag(kept.size() - 1, true, Map.of()));
        assertThat(cluster.await(weft.groups().describeAsync("g")).offsets()).isEmpty();
        assertThat(read(member)).isEqualTo(kept.subList(1, kept.size()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norBeforeItWasResetToWhatIsKept(boolean hasRead) {
        ReaderBuilder member = weft.reader().topics("t", "u").group("g");
        if (hasRead) {
            cluster.await(cluster.await(member.openAsync()).closeAsync());
        }
        List<Long> kept = keepUnevenly();

        cluster.await(weft.groups().resetToKeptAsync("g", 0));

        assertThat(read(member)).isEqualTo(kept);
    }

    @Test
    void butWhatIsHiddenLaterAndWhatAResetToAPositionAsksFor() {
        List<Long> kept = keepUnevenly();
        ReaderBuilder member = weft.reader().topics("t", "u").group("g");
        cluster.await(cluster.await(member.openAsync()).closeAsync());
        hideInFirstPartition("t", 9);

        assertThat(lag()).isEqualTo(new Lag(kept.size() - 1, true, Map.of(), 1, true));

        cluster.await(weft.groups().resetToKeptAsync("g", 0));
        assertThat(lag()).isEqualTo(new Lag(kept.size() - 1, true, Map.of()));
        cluster.await(weft.groups().resetAsync("g", 0));
        assertThat(lag()).isEqualTo(new Lag(kept.size() - 1, true, Map.of(), 6, true));
        assertThatThrownBy(() -> read(member)).isInstanceOf(TrimmedException.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4, 5, 6, 7})
    void aTrimIsALossOnlyIfItTakesMoreThanWhatWasHiddenBeforeTheGroupBegan(long trimmed) {
        cluster.await(topics.create("t", 3, Map.of()));
        List.of(0, 0, 0, 0, 1, 0, 0, 2).forEach(routing -> publish("t", routing));
        hideInFirstPartition("t", 6);
        ReaderBuilder member = weft.reader().topics("t").group("g").sharedByKey();
        cluster.await(cluster.await(member.openAsync()).closeAsync());

        trim(trimmed);

        if (trimmed <= 4) {
            assertThat(read(member)).containsExactly(4L, 6L, 7L);
        } else {
            assertThatThrownBy(() -> read(member)).isInstanceOf(TrimmedException.class);
        }
    }

    @Test
    void soItIsForAShareOfTheKeysUnlessItSeeksThere() {
        Reader even = idleReaderOfEvenSlots();
        trim(1);
        assertThat(drain(even, new ArrayList<>())).containsExactly(2L);

        even.seek(0);
        assertThatThrownBy(() -> drain(even, new ArrayList<>())).isInstanceOf(TrimmedException.class);
    }

    @Test
    void aShareIsToldWhenAMessageGoesThatWasKeptAsItBegan() {
        Reader even = idleReaderOfEvenSlots();
        trim(3);
        assertThatThrownBy(() -> drain(even, new ArrayList<>())).isInstanceOf(TrimmedException.class);
    }

    @Test
    @ExpectedToFail("journal/bugs/groups-share-told-of-message-hidden-before.md")
    void butNotWhenThatMessageWasAnotherShares() {
        Reader even = idleReaderOfEvenSlots();
        trim(2);
        assertThatCode(() -> drain(even, new ArrayList<>())).doesNotThrowAnyException();
    }

    @Test
    void aRunningReaderThatIsFarBehindHearsOfItSoon() {
        LongStream.range(0, 100).forEach(i -> publish("t", 0));
        Reader slow = cluster.await(weft.reader().topics("t").openAsync());
        cluster.await(topics.delete("t"));

        assertThatThrownBy(() -> {
                    for (int i = 0; i < 20; i++) {
                        slow.poll(Duration.ZERO, 1);
                        cluster.world().run(ofMillis(100));
                    }
                })
                .isInstanceOf(TrimmedException.class);
    }

    @Test
    void aDeletedTopicsMessagesStayHiddenWhenItsNameIsUsedAgain() {
        publish("t", 0);
        cluster.await(topics.delete("t"));
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.await(weft.topicsAsync())).isEmpty();
        assertThat(read(weft.reader().topics("t"))).isEmpty();

        long later = publish("t", 0);

        assertThat(cluster.await(weft.topicsAsync())).containsExactly("t");
        assertThat(read(weft.reader().topics("t"))).containsExactly(later);
    }

    /** Returns the positions that are kept. Both topics hide messages after the first of those, and one only in one partition. */
    private List<Long> keepUnevenly() {
        cluster.await(topics.create("t", 2, Map.of()));
        LongStream.range(0, 10).forEach(i -> publish("t", (int) i % 2));
        publish("u", 0);
        cluster.await(topics.delete("u"));
        hideInFirstPartition("t", 7);
        return List.of(1L, 3L, 5L, 7L, 8L, 9L, publish("u", 0));
    }

    /** Of its own messages, position 0 is hidden and position 2 is kept. Position 1 is kept too, and is another's. */
    private Reader idleReaderOfEvenSlots() {
        cluster.await(topics.create("t", 3, Map.of()));
        List.of(0, 1, 4, 3).forEach(routing -> publish("t", routing));
        hideInFirstPartition("t", 4);
        Reader reader = cluster.await(
                weft.reader().topics("t").keyShare(0, 2).untilEnd().openAsync());
        reader.freeBuffers();
        return reader;
    }

    private void trim(long position) {
        cluster.await(weft.admin().trim(position));
        cluster.world().run(ofSeconds(2));
    }

    private Lag lag() {
        GroupInfo group = cluster.await(weft.groups().describeAsync("g"));
        return cluster.await(weft.groups().lagsAsync(List.of(group), false)).get("g");
    }

    private void hideInFirstPartition(String topic, long below) {
        long created = cluster.await(topics.records(List.of(topic))).get(0).created();
        assertThat(cluster.await(topics.change(
                        List.of(new TopicChange.RaiseFloors(topic, created, 0, new long[] {below})), false)))
                .isEmpty();
    }

    private long publish(String topic, int routing) {
        return cluster.await(publisher.publish(topic, routing, 0, null, List.of(), new byte[1000]));
    }

    private List<Long> read(ReaderBuilder reader) {
        return drain(cluster.await(reader.untilEnd().openAsync()), new ArrayList<>());
    }

    private List<Long> drain(Reader reader, List<Long> positions) {
        cluster.world().runUntil("all is read", ofSeconds(20), () -> {
            reader.poll(Duration.ZERO).stream().map(Message::position).forEach(positions::add);
            return reader.isFinished();
        });
        return positions;
    }
}
