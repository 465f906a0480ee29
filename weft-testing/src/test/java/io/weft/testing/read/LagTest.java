package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.feed.Slots;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A group's lag is the number of its own messages that it has not committed. */
class LagTest {
    private static final List<String> TOPICS = List.of("topic-1", "topic-2", "topic-3");

    private final Scene scene = new Scene(1, 0).start();
    private final Weft weft = scene.cluster.client("watcher");

    @Test
    void aStoppedGroupsLagIsExactWhereverItStandsAndIsReadOnlyOnce() {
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
        double scanned = scene.cluster.metric("weft.summary.scanned");
        assertThat(scanned).isLessThan(10_000);

        scene.publish(5_000);
        assertThat(lag().messages()).isEqualTo(unread(12_345, sent -> true));
        assertThat(scene.cluster.metric("weft.summary.scanned")).isEqualTo(scanned);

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
    void aKafkaTopicWhosePartitionsAreNotKnownCountsAsAnEstimate() {
        scene.publish(1_000);
        Map<String, GroupInfo.Offset> offsets = new TreeMap<>(Map.of(KafkaGroups.IDLE, new GroupInfo.Offset(0, "")));
        TOPICS.forEach(topic -> offsets.put(topic + "/0", new GroupInfo.Offset(400, "")));
        TOPICS.forEach(topic -> offsets.put(topic + "/1", new GroupInfo.Offset(700, "")));
        offsets.put(KafkaGroups.WHOLE_LOG + "/0", new GroupInfo.Offset(scene.log.size(), ""));
        scene.cluster.await(weft.groups().commitOffsetsAsync("g", 1, offsets));

        assertThat(lag().messages()).isPositive().isEqualTo(unread(400, sent -> true));
        assertThat(lag().exact()).isFalse();

        scene.cluster.await(weft.admin().trim(scene.log.size()));
        assertThat(lag().messages()).isZero();
        assertThat(lag().exact()).isTrue();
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
        assertThat(lag().messages()).isCloseTo(unread(0, isStuck), withinPercentage(20));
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

    private Lag lag() {
        GroupInfo group = scene.cluster.await(weft.groups().describeAsync("g"));
        return scene.cluster
                .await(weft.groups().lagsAsync(List.of(group), true))
                .get("g");
    }

    private long unread(long position, Predicate<Scene.Sent> own) {
        return scene.log.tailMap(position).values().stream()
                .filter(own.and(sent -> TOPICS.contains(sent.topic())))
                .count();
    }
}
