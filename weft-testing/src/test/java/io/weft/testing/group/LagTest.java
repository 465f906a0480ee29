package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.GroupLag;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's own messages that it has not committed are its lag while they are kept, and its loss once they are deleted. */
class LagTest {
    private static final List<String> TOPICS = List.of("topic-1", "topic-2", "topic-3");

    private final Scene scene = new Scene(1, 0).start();
    private final Weft weft = scene.cluster.client("watcher");

    @Test
    void aStoppedGroupsLagIsExactWhereverItStands() {
        scene.cluster.await(
                scene.app("reader", reader -> reader.group("g").topics(TOPICS)).close());
        scene.publish(20_000);
        long last = scene.log.entrySet().stream()
                .filter(entry -> TOPICS.contains(entry.getValue().topic()))
                .mapToLong(Map.Entry::getKey)
                .max()
                .orElseThrow();
        for (long position : new long[] {0, last, last + 1, 7, 19_000, 12_345}) {
            scene.cluster.await(weft.groups().resetAsync("g", position));
            assertThat(lag()).isEqualTo(new Lag(unread(position, sent -> true), true, Map.of()));
        }

        scene.publish(5_000);
        assertThat(lag().messages()).isEqualTo(unread(12_345, sent -> true));

        scene.cluster.await(weft.admin().trim(15_000));
        assertThat(lag().messages()).isEqualTo(unread(15_000, sent -> true));
    }

    @Test
    void aLagBelowAPositionCountsOnlyWhatATrimThereWouldCost() {
        scene.cluster.await(
                scene.app("reader", reader -> reader.group("g").topics(TOPICS)).close());
        scene.publish(5_000);
        scene.cluster.await(weft.groups().resetAsync("g", 1_000));
        List<GroupInfo> group = List.of(scene.cluster.await(weft.groups().describeAsync("g")));
        long all = lag().messages();
        for (long below : new long[] {0, 1_000, 1_001, 1_002, 1_003, 1_010, 3_000, 5_000}) {
            assertThat(scene.cluster.await(weft.groups().lagsAsync(group, false, below)))
                    .containsEntry("g", new Lag(Math.max(0, all - unread(below, sent -> true)), true, Map.of()));
        }
        assertThat(lag().messages()).isEqualTo(all);
    }

    @Test
    void aKafkaGroupCountsItsOwnPartitions() {
        scene.cluster.await(weft.admin().topics().create("orders", 3, Map.of()));
        publishOrders(300, 3);
        commitOffsets("g", Map.of("orders/0", 10L, "orders/1", 70L, "orders/3", 0L, "absent/0", 0L));
        assertThat(lag()).isEqualTo(new Lag(120, true, Map.of("orders/0", 90L, "orders/1", 30L)));

        scene.cluster.await(weft.admin().trim(150));
        assertThat(lag()).isEqualTo(new Lag(80, true, Map.of("orders/0", 50L, "orders/1", 30L), 40, true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossGrowsWithEachTrimAndEndsWhenTheGroupMovesOn(boolean namesTopics) {
        List<String> topics = namesTopics ? TOPICS : List.of();
        LongUnaryOperator from = position -> namesTopics ? unread(position, sent -> true) : scene.end() - position;
        scene.cluster.await(
                scene.app("reader", reader -> reader.group("g").topics(topics)).close());
        scene.publish(6_000);
        scene.cluster.await(weft.groups().resetAsync("g", 1_234));
        for (long start : new long[] {1_000, 1_234, 2_000, 4_321}) {
            scene.cluster.await(weft.admin().trim(start));
            long kept = from.applyAsLong(Math.max(1_234, start));
            assertLag(kept, from.applyAsLong(1_234) - kept);
        }

        scene.cluster.machines().forEach(SimMachine::cutPower);
        scene.cluster.ids().forEach(scene.cluster::start);
        scene.cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        scene.cluster.awaitStatus("all is trimmed", report -> report.start() == scene.end());
        assertLag(0, from.applyAsLong(1_234));

        scene.cluster.await(weft.groups().resetAsync("g", scene.end()));
        assertLag(0, 0);
    }

    @Test
    void whatATopicsFloorsHideIsLostToo() {
        standAt(10);

        raiseFloors(20, new long[0]);
        assertLag(80, 10);
        raiseFloors(20, new long[] {0, 60});
        assertLag(60, 30);
        scene.cluster.await(weft.admin().trim(40));
        assertLag(50, 40);
    }

    @Test
    void aLossStaysExactIfOnePartitionsFloorRisesAfterTheTrim() {
        standAt(10);
        scene.cluster.await(weft.admin().trim(20));
        raiseFloors(0, new long[] {0, 60});

        assertLag(60, 30);
    }

    @Test
    void membersThatShareTheKeysAreCountedExactlyWherePartitionsHaveDifferentFloors() {
        scene.cluster.await(weft.admin().topics().create(TOPICS.get(0), 2, Map.of()));
        App quick = member("quick");
        App stuck = member("stuck");
        scene.run(1_000);
        stuck.polling(false);
        scene.topics(batch -> TOPICS.get(0)).publish(1_000);
        scene.awaitEnd(quick);
        scene.run(100);
        Set<Integer> slots = stuck.reader.slots();
        Predicate<Scene.Sent> isStuck = sent -> slots.contains(Slots.ofRouting(Routing.ofKey(sent.key())));
        Predicate<Scene.Sent> isHidden = sent -> Routing.ofKey(sent.key()) % 2 == 1;
        long lost = 0;
        for (long floor : new long[] {1, 2, 3, 5, 8, 13, 21, 500}) {
            raiseFloors(TOPICS.get(0), 0, new long[] {0, floor});

            lost = unread(0, isStuck.and(isHidden)) - unread(floor, isStuck.and(isHidden));
            assertLag(unread(0, isStuck) - lost, lost);
        }
        assertThat(lost).isPositive();
    }

    @Test
    void membersThatShareTheKeysHaveNotLostWhatWasHiddenBeforeTheirGroupBegan() {
        scene.cluster.await(weft.admin().topics().create(TOPICS.get(0), 2, Map.of()));
        scene.topics(batch -> TOPICS.get(0)).publish(1_000);
        scene.awaitEnd(scene.app("first", reader -> reader.fromStart()));
        raiseFloors(TOPICS.get(0), 0, new long[] {0, 500});
        scene.app("never-commits", reader -> reader.group("g").sharedByKey().topics(TOPICS));
        App quick = member("quick");
        scene.run(1_000);
        Set<Integer> slots = quick.reader.slots();

        assertThat(slots).hasSize(Slots.COUNT / 2);
        Predicate<Scene.Sent> isOpen = sent -> !slots.contains(Slots.ofRouting(Routing.ofKey(sent.key())));
        Predicate<Scene.Sent> isOdd = sent -> Routing.ofKey(sent.key()) % 2 == 1;
        assertLag(unread(0, isOpen.and(isOdd.negate())) + unread(500, isOpen.and(isOdd)), 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void aLossStaysExactWhenATopicsNameIsUsedAgain(int partitions) {
        standAt(4);
        commitOffsets("behind", Map.of("orders/0", 4L));
        commitOffsets("caught-up", Map.of("orders/0", 50L));
        createAgain(partitions);

        assertLag(3, 96);
        assertThat(lag("behind")).isEqualTo(new Lag(3, true, Map.of("orders/0", 3L), 46, true));
        assertThat(lag("caught-up")).isEqualTo(new Lag(3, true, Map.of("orders/0", 3L)));
        assertThat(scene.cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 3L);

        scene.cluster.await(weft.admin().trim(102));
        scene.cluster.machines().forEach(SimMachine::cutPower);
        scene.cluster.ids().forEach(scene.cluster::start);
        scene.cluster.awaitHealthy();
        assertLag(1, 98);
        assertThat(scene.cluster.await(weft.log().topicTotalsAsync())).containsEntry("orders", 3L);
    }

    @Test
    void aGroupThatHadReadAllOfADeletedTopicReadsOnInItsSuccessor() {
        standAt(100);
        scene.topics(batch -> "others").publish(10);
        createAgain(3);
        assertLag(3, 0);

        scene.cluster.await(weft.admin().trim(110));

        App next = scene.app("next", reader -> reader.group("g").topics("orders"));
        scene.runUntil("it has read on", () -> next.positions().size() == 3);
    }

    @Test
    void aDeletedTopicThatTheRootHasForgottenGivesABound() {
        standAt(4);
        scene.cluster.await(weft.admin().topics().delete("orders"));
        scene.cluster.await(weft.admin().trim(100));
        for (int i = 0; i < 49; i++) {
            scene.cluster.await(weft.admin().topics().create("wide-" + i, 4096, Map.of()));
            scene.cluster.await(weft.admin().topics().delete("wide-" + i));
        }
        assertThat(scene.cluster.await(weft.admin().topics().records(List.of("orders"))))
                .isEmpty();
        assertThat(lag()).isEqualTo(new Lag(0, true, Map.of(), 96, false));

        scene.cluster.await(weft.admin().topics().create("orders", 1, Map.of()));
        publishOrders(3, 1);

        assertThat(lag()).isEqualTo(new Lag(3, true, Map.of(), 96, false));
    }

    @Test
    void aCommitThatFollowsTheTrimGetsAnUpperBound() {
        scene.publish(3_000);
        App late = scene.app("reader", reader -> reader.group("g").topics(TOPICS));
        scene.awaitEnd(late);
        scene.cluster.await(weft.admin().trim(2_000));
        long position = late.positions().get(20) + 1;
        scene.cluster.await(late.reader.commitAsync(position));

        assertThat(lag().lostIsExact()).isFalse();
        assertThat(lag().lost())
                .isBetween(unread(position, sent -> true) - unread(2_000, sent -> true), unread(0, sent -> true));
    }

    /** One member last committed before the other's messages came, so the topics have lost messages after its position. */
    @Test
    void aGroupThatLostNothingReadsOn() {
        App early = member("early");
        App other = member("other");
        scene.publish(1_000);
        scene.run(1_000);
        scene.awaitEnd(early);
        early.polling(false);
        Publisher publisher = scene.cluster.await(weft.publisher().openAsync());
        int slot = other.reader.slots().iterator().next();
        long last = scene.cluster.await(publisher.publish(TOPICS.get(0), slot, 0, new byte[1], List.of(), new byte[1]));
        scene.topics(batch -> "others").publish(1_000);
        scene.awaitEnd(other);
        scene.run(100);
        early.machine.kill();
        other.machine.kill();
        scene.run(10_000);
        assertThat(other.positions()).contains(last);

        long start = scene.cluster.await(weft.admin().trim(scene.end() - 10));
        assertLag(0, 0);

        App next = member("next");
        scene.topics(batch -> TOPICS.get(batch % 3)).publish(100);
        scene.assertRead(next, start, sent -> TOPICS.contains(sent.topic()));
        assertThat(next.failure).isNull();
    }

    @Test
    void aReaderOfNamedTopicsIsStoppedOnlyByItsOwnLoss() {
        scene.topics(batch -> "quiet").publish(10);
        long quietEnd = scene.end();
        App paused = scene.app("paused", reader -> reader.topics("quiet"));
        scene.awaitEnd(paused);
        paused.machine.pause();
        scene.topics(batch -> "busy").publish(3_000);
        scene.cluster.await(weft.admin().trim(scene.end()));
        scene.topics(batch -> "quiet").publish(10);

        paused.machine.resume();
        scene.assertRead(paused, 0, sent -> sent.topic().equals("quiet"));
        App late = scene.app("late", reader -> reader.topics("quiet").from(quietEnd));
        scene.assertRead(late, quietEnd, sent -> sent.topic().equals("quiet"));

        assertThatThrownBy(() ->
                        scene.app("early", reader -> reader.topics("quiet").from(quietEnd - 1)))
                .hasCauseInstanceOf(TrimmedException.class);
        late.reader.seek(quietEnd - 1);
        scene.runUntil("it is told", () -> late.failure instanceof TrimmedException);
    }

    @Test
    void afterAForcedTrimEveryGroupBelowItIsTold() {
        App member = member("member");
        scene.publish(100);
        scene.awaitEnd(member);
        scene.run(100);
        scene.cluster.await(member.close());
        scene.topics(batch -> "others").publish(100);
        scene.cluster.await(weft.admin().forceTrim(scene.end()));

        assertThat(lag().lost()).isPositive();
        assertThat(lag().lostIsExact()).isFalse();
        App next = member("next");
        scene.runUntil("it is told", () -> next.failure instanceof TrimmedException);
    }

    @Test
    void membersThatShareTheKeysEachHaveTheirOwnLag() {
        App quick = member("quick");
        App stuck = member("stuck");
        scene.run(1_000);
        Set<Integer> stuckSlots = stuck.reader.slots();
        assertThat(stuckSlots).hasSize(128);
        Predicate<Scene.Sent> isStuck = sent -> stuckSlots.contains(Slots.ofRouting(Routing.ofKey(sent.key())));
        stuck.polling(false);
        scene.publish(1_500);
        scene.awaitEnd(quick);
        scene.run(100);

        Lag lag = lag();
        assertThat(lag.exact()).isTrue();
        assertThat(lag.messages()).isEqualTo(unread(0, isStuck));
        assertThat(lag.shares().values()).containsExactlyInAnyOrder(0L, lag.messages());

        scene.publish(20_000);
        scene.awaitEnd(quick);
        scene.run(100);
        assertThat(lag().messages()).isEqualTo(unread(0, isStuck));

        scene.cluster.await(weft.admin().trim(10_000));
        assertLag(unread(10_000, isStuck), unread(0, isStuck) - unread(10_000, isStuck));
    }

    @Test
    void aLagComesWithTheMembersThatWereCounted() {
        App first = scene.app("first", reader -> reader.group("g").sharedByKey().topics(TOPICS));
        scene.publish(1_500);
        GroupInfo before = scene.cluster.await(weft.groups().describeAsync("g"));
        scene.cluster.await(first.close());
        scene.app("second", reader -> reader.group("g").sharedByKey().topics(TOPICS));
        scene.run(1_000);

        GroupLag counted = withLags(List.of(before)).get(0);

        assertThat(counted.group().members()).hasSize(1).doesNotContainAnyElementsOf(before.members());
        assertThat(counted.lag().orElseThrow().shares())
                .isEqualTo(
                        Map.of(Long.toHexString(counted.group().members().get(0).id()), unread(0, sent -> true)));
    }

    @Test
    void andWithTheOffsetsThatWereCountedForAnyNumberOfGroups() {
        scene.cluster.await(weft.admin().topics().create("orders", 3, Map.of()));
        publishOrders(300, 3);
        List<GroupInfo> before = new ArrayList<>();
        for (long group = 0; group < 70; group++) {
            commitOffsets("g" + group, Map.of("orders/0", 0L));
            before.add(scene.cluster.await(weft.groups().describeAsync("g" + group)));
            commitOffsets("g" + group, Map.of("orders/0", group));
        }

        List<GroupLag> counted = withLags(before);

        assertThat(counted).hasSize(70);
        for (long group = 0; group < 70; group++) {
            GroupLag one = counted.get((int) group);
            assertThat(one.group().partitionOffsets()).isEqualTo(Map.of("orders/0", group));
            assertThat(one.lag().orElseThrow().shares()).isEqualTo(Map.of("orders/0", 100 - group));
        }
    }

    @Test
    void eachTopicsTotalCountsWhatHasBeenTrimmed() {
        scene.publish(3_000);
        scene.cluster.await(weft.admin().trim(2_000));
        assertThat(scene.cluster.await(weft.log().topicTotalsAsync()))
                .isEqualTo(scene.log.values().stream()
                        .collect(Collectors.groupingBy(Scene.Sent::topic, Collectors.counting())));
    }

    private App member(String name) {
        return scene.app(name, reader -> reader.group("g").sharedByKey().topics(TOPICS))
                .committing();
    }

    /** The log begins with 100 orders, which alternate between two partitions, and the group that reads them is at a position. */
    private void standAt(long position) {
        scene.cluster.await(weft.admin().topics().create("orders", 2, Map.of()));
        scene.cluster.await(scene.app("reader", reader -> reader.group("g").topics("orders"))
                .close());
        publishOrders(100, 2);
        scene.cluster.await(weft.groups().resetAsync("g", position));
    }

    private void createAgain(int partitions) {
        scene.cluster.await(weft.admin().topics().delete("orders"));
        scene.cluster.await(weft.admin().topics().create("orders", partitions, Map.of()));
        publishOrders(3, 1);
    }

    private void publishOrders(int count, int partitions) {
        Publisher publisher = scene.cluster.await(weft.publisher().openAsync());
        IntStream.range(0, count)
                .forEach(i -> publisher.publish("orders", i % partitions, 0, new byte[1], List.of(), new byte[1]));
        scene.cluster.await(publisher.flushAsync());
    }

    private void commitOffsets(String group, Map<String, Long> partitions) {
        Map<String, GroupInfo.Offset> offsets = new TreeMap<>(Map.of(KafkaGroups.IDLE, new GroupInfo.Offset(0, "")));
        partitions.forEach((name, offset) -> offsets.put(name, new GroupInfo.Offset(offset, "")));
        scene.cluster.await(weft.groups().commitOffsetsAsync(group, 1, offsets));
    }

    private void raiseFloors(long floor, long[] floors) {
        raiseFloors("orders", floor, floors);
    }

    private void raiseFloors(String topic, long floor, long[] floors) {
        assertThat(scene.cluster.await(weft.admin()
                        .topics()
                        .change(List.of(new TopicChange.RaiseFloors(topic, 0, floor, floors)), false)))
                .isEmpty();
    }

    private void assertLag(long kept, long lost) {
        Lag lag = lag();
        assertThat(lag).isEqualTo(new Lag(kept, true, lag.shares(), lost, true));
    }

    private List<GroupLag> withLags(List<GroupInfo> groups) {
        return scene.cluster.await(weft.groups().withLagsAsync(groups, true, Long.MAX_VALUE));
    }

    private Lag lag() {
        return lag("g");
    }

    private Lag lag(String name) {
        GroupInfo group = scene.cluster.await(weft.groups().describeAsync(name));
        return scene.cluster
                .await(weft.groups().lagsAsync(List.of(group), true))
                .get(name);
    }

    private long unread(long position, Predicate<Scene.Sent> own) {
        return scene.log.tailMap(position).values().stream()
                .filter(own.and(sent -> TOPICS.contains(sent.topic())))
                .count();
    }
}
