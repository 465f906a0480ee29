package io.weft.testing.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Behind;
import io.weft.client.GroupInfo;
import io.weft.client.GroupLag;
import io.weft.client.Groups;
import io.weft.client.KafkaGroups;
import io.weft.client.Message;
import io.weft.client.Trouble;
import io.weft.client.Trouble.Reason;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The age of a group's oldest unread message, and the reason that is given for it. */
class BehindTest {
    private final Scene scene = new Scene(1, 0).topics(batch -> "jobs").start();
    private final Groups groups = scene.cluster.client("operator").groups();

    @Test
    void itIsTheAgeOfTheGroupsOwnMessageAndNotOfItsCommit() {
        scene.publish(10);
        App app = scene.app("app", builder -> builder.group("g").topics("jobs")).committing();
        scene.run(1_000);
        scene.cluster.await(app.close());
        long committed = scene.end();
        scene.topics(batch -> "other").publish(50);
        scene.run(40_000);
        assertThat(counted().behind()).contains(new Behind(OptionalLong.empty(), Duration.ZERO, true, List.of()));

        scene.topics(batch -> "jobs").publish(10);
        scene.run(5_000);

        assertOldest(committed, sent -> sent.topic().equals("jobs"));
        assertThat(counted().trouble()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyMessagesOfTheSlotsThatAreBehindCount(boolean namesTopic) {
        List<String> topics = namesTopic ? List.of("jobs") : List.of();
        List<App> apps = IntStream.range(0, 8)
                .mapToObj(i -> scene.app(
                        "app" + i,
                        builder ->
                                builder.group("g").topics(topics).sharedByKey().memberName("app" + i)))
                .toList();
        scene.run(2_000);
        scene.batchMessages(1);
        scene.publish(1);
        int firstSlot = Message.slotOf(scene.log.get(0L).key());
        int hung = apps.get(0).reader.slots().contains(firstSlot) ? 1 : 0;
        apps.stream().filter(app -> app != apps.get(hung)).forEach(App::committing);
        Set<Integer> slots = apps.get(hung).polling(false).reader.slots();
        for (int i = 0; i < 25; i++) {
            scene.publish(1);
            scene.run(300);
        }
        assertOldest(0, sent -> slots.contains(Message.slotOf(sent.key())));
        scene.run(35_000);

        assertOldest(0, sent -> slots.contains(Message.slotOf(sent.key())));
        assertThat(counted().behind().orElseThrow().position().orElseThrow()).isPositive();
        assertThat(trouble().reason()).isEqualTo(Reason.NOT_POLLING);
        assertThat(trouble().detail()).contains("(app" + hung + " on");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skippedMessagesDoNotCount(boolean namesTopic) {
        scene.publish(5);
        scene.cluster.await(scene.app(
                        "app", builder -> builder.group("g").topics(namesTopic ? List.of("jobs") : List.of()))
                .close());
        scene.cluster.await(groups.skipAsync("g", 0));
        scene.cluster.await(groups.skipAsync("g", 1));
        assertOldest(2, sent -> true);

        scene.log.keySet().forEach(position -> scene.cluster.await(groups.skipAsync("g", position)));

        assertThat(counted().behind().orElseThrow().position()).isEmpty();
    }

    @Test
    void aKafkaGroupIsBehindByTheRecordAtItsOffset() {
        scene.topics(batch -> "other").publish(10);
        long first = scene.end();
        scene.topics(batch -> "jobs").publish(10);
        scene.run(3_000);

        scene.cluster.await(groups.commitOffsetsAsync(
                "g", 1, Map.of(KafkaGroups.IDLE, new GroupInfo.Offset(0, ""), "jobs/0", new GroupInfo.Offset(4, ""))));

        assertOldest(first + 4, sent -> true);
    }

    @Test
    void theReasonFollowsWhatTheMembersDo() {
        scene.publish(100);
        scene.cluster.await(groups.resetAsync("g", 0));
        scene.run(31_000);
        assertThat(trouble().reason()).isEqualTo(Reason.NO_MEMBERS);

        for (int i = 0; i < 3; i++) {
            scene.cluster.await(
                    scene.app("crash" + i, builder -> builder.group("g")).close());
        }
        assertThat(trouble().reason()).isEqualTo(Reason.RESTARTING);

        App app = scene.app("app", builder -> builder.group("g"));
        scene.awaitEnd(app);
        scene.cluster.await(app.reader.commitAsync(1));
        assertThat(trouble().reason()).isEqualTo(Reason.SLOW);

        scene.run(16_000);
        assertThat(trouble().reason()).isEqualTo(Reason.NOT_COMMITTING);

        scene.cluster.await(app.reader.commitAsync());
        assertThat(counted().trouble()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/use-stopped-pool-is-blamed-on-a-message.md",
            withExceptions = AssertionError.class)
    void membersThatLeftWithNothingUnreadAreNotBlamedOnALaterMessage() {
        scene.publish(10);
        List<App> apps = IntStream.range(0, 3)
                .mapToObj(
                        i -> scene.app("app" + i, builder -> builder.group("g").sharedByKey())
                                .committing())
                .toList();
        scene.run(10_000);
        assertThat(counted().behind().orElseThrow().position()).isEmpty();
        apps.forEach(app -> scene.cluster.await(app.close()));

        scene.publish(1);
        scene.run(31_000);

        assertThat(trouble().reason()).isEqualTo(Reason.NO_MEMBERS);
    }

    private void assertOldest(long from, Predicate<Scene.Sent> unread) {
        Map.Entry<Long, Scene.Sent> oldest = scene.log.tailMap(from).entrySet().stream()
                .filter(entry -> unread.test(entry.getValue()))
                .findFirst()
                .orElseThrow();
        Behind behind = counted().behind().orElseThrow();
        assertThat(behind.position()).hasValue(oldest.getKey());
        assertThat(behind.age())
                .isCloseTo(
                        ofNanos(scene.cluster.world().nowNs()
                                - oldest.getValue().sentNs()),
                        ofMillis(100));
    }

    private Trouble trouble() {
        return counted().trouble().orElseThrow();
    }

    private GroupLag counted() {
        return scene.cluster
                .await(groups.describeAsync("g").thenCompose(group -> groups.behindAsync(List.of(group))))
                .get(0);
    }
}
