package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Message;
import io.weft.client.WeftException;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    @Test
    void aStandbyTakesOverAtTheCommittedPosition() {
        Scene scene = new Scene(1, 0).start();
        App active = scene.app("active", reader -> reader.group("g"));
        App standby = scene.app("standby", reader -> reader.group("g"));
        scene.publish(500);
        scene.assertReadAll(active);
        long committed = scene.end();
        scene.cluster.await(active.reader.commitAsync());
        scene.publish(500);
        scene.assertReadAll(active);
        assertThat(standby.reader.isActive()).isFalse();
        assertThat(standby.messages).isEmpty();

        active.machine.kill();

        scene.assertRead(standby, committed, sent -> true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void membersThatComeAndGoInGoodOrderSeeEachMessageOnce(int relays) {
        Scene scene = new Scene(2, relays).start();
        List<App> apps = new ArrayList<>();
        scene.startLoad(Duration.ofMillis(4));
        for (int i = 0; i < 4; i++) {
            apps.add(member(scene, "member-" + i, true));
            scene.run(1_000);
        }
        assertThat(describe(scene, "g").members())
                .extracting(GroupInfo.Member::slots)
                .containsExactly(64, 64, 64, 64);
        scene.cluster.await(apps.get(1).close());
        scene.run(1_000);
        scene.stopLoad();
        awaitNoLag(scene);

        assertThat(apps.stream()
                        .flatMap(app -> app.positions().stream())
                        .sorted()
                        .toList())
                .isEqualTo(List.copyOf(scene.log.keySet()));
        assertThat(apps).allSatisfy(app -> assertThat(app.messages.size()).isGreaterThan(100));
        assertKeysInOrder(apps);
        apps.forEach(scene::assertUnchanged);
    }

    /** Row 18 of the faults, second half. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPausedMemberThatWakesCannotCommit(boolean shared) {
        Scene scene = new Scene(18, 0).start();
        App sleeper = scene.app(
                "sleeper",
                reader -> (shared ? reader.sharedByKey() : reader).group("g").sessionTimeout(TIMEOUT));
        scene.publish(300);
        scene.assertReadAll(sleeper);
        sleeper.polling(false).machine.pause();
        App successor = member(scene, "successor", shared);
        scene.publish(300);
        awaitNoLag(scene);

        sleeper.machine.resume();
        assertThat(sleeper.reader.isActive()).isTrue();
        assertThat(refusal(scene, sleeper.reader.commitAsync()).code()).isEqualTo(Failure.Code.FENCED);
        scene.run(2_000);
        assertThat(refusal(scene, sleeper.reader.commitAsync()).code()).isEqualTo(Failure.Code.FENCED);

        assertThat(describe(scene, "g").position()).hasValue(scene.end());
        assertThat(describe(scene, "g").members()).hasSize(2);
        assertThat(new TreeSet<>(successor.positions())).isEqualTo(scene.log.keySet());
    }

    @Test
    void aMemberThatDoesNotPollLosesTheKeysThatMustMoveAndCannotCommitThem() {
        Scene scene = new Scene(4, 0).start();
        App busy = scene.app("busy", reader -> reader.group("g").sharedByKey().sessionTimeout(TIMEOUT));
        scene.publish(500);
        scene.assertReadAll(busy);
        busy.polling(false);
        App other = member(scene, "other", true);
        scene.runUntil("the newcomer reads", () -> !other.messages.isEmpty());

        assertThat(refusal(scene, busy.reader.commitAsync()).code()).isEqualTo(Failure.Code.FENCED);
        busy.polling(true).committing();
        awaitNoLag(scene);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 12));
    }

    /** Row 18 of the faults: rebalances and node failures, with reads and commits in flight. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noMessageIsSkippedWhateverHappensToMembersAndNodes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean shared = seed % 3 != 0;
        Scene scene = new Scene(seed, seed % 2 == 0 ? 2 : 0).start();
        List<App> all = new ArrayList<>();
        List<App> live = new ArrayList<>();
        scene.startLoad(Duration.ofMillis(15));
        for (int step = 0; step < 20; step++) {
            int action = live.size() < 2 ? 0 : random.nextInt(6);
            App app = live.isEmpty() ? null : live.get(random.nextInt(live.size()));
            switch (action) {
                case 0, 1 -> {
                    live.add(member(scene, "member-" + step, shared));
                    all.add(live.get(live.size() - 1));
                }
                case 2 -> live.remove(live.indexOf(app)).close();
                case 3 -> live.remove(live.indexOf(app)).machine.kill();
                case 4 -> {
                    app.machine.pause();
                    scene.cluster.world().after(Duration.ofMillis(random.nextInt(2_500)), app.machine::resume);
                }
                default -> {
                    int node = 1 + random.nextInt(scene.cluster.ids().size());
                    scene.cluster.machine(node).kill();
                    scene.run(random.nextInt(1_500));
                    scene.cluster.start(node);
                    scene.cluster.awaitHealthy();
                }
            }
            scene.run(random.nextInt(600));
        }
        scene.stopLoad();
        awaitNoLag(scene);

        assertThat(new TreeSet<>(
                        all.stream().flatMap(app -> app.positions().stream()).toList()))
                .isEqualTo(scene.log.keySet());
        assertKeysInOrder(all);
        all.forEach(scene::assertUnchanged);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard", "relay", "cluster"})
    void aGroupCarriesOnAndResumesAfterAKill(String victim) {
        Scene scene = new Scene(6, 1).start();
        App first = scene.app("first", reader -> reader.group("g")).committing();
        scene.startLoad(Duration.ofMillis(10));
        scene.run(3_000);
        List<Integer> nodes = switch (victim) {
            case "shard" -> List.of(shardNode(scene, "g"));
            case "relay" -> scene.relays;
            default -> scene.cluster.ids();
        };
        nodes.stream().map(scene.cluster::machine).forEach(SimMachine::cutPower);
        scene.run(2_000);
        nodes.forEach(scene.cluster::start);
        scene.run(3_000);
        scene.stopLoad();
        scene.assertReadAll(first);
        awaitNoLag(scene);
        long committed = scene.end();
        first.machine.kill();
        scene.cluster.awaitHealthy();

        nodes.stream().map(scene.cluster::machine).forEach(SimMachine::cutPower);
        nodes.forEach(scene.cluster::start);
        scene.publish(200);

        scene.assertRead(scene.app("second", reader -> reader.group("g")), committed, sent -> true);
    }

    @Test
    void groupsAreListedDescribedResetAndDeleted() {
        Scene scene = new Scene(7, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        scene.publish(300);
        List<String> names = IntStream.range(10, 40).mapToObj(i -> "group-" + i).toList();
        names.forEach(name -> scene.cluster.await(groups.resetAsync(name, 120)));
        assertThat(scene.cluster.await(groups.listAsync())).isEqualTo(names);
        assertThat(describe(scene, "group-10").lag()).hasValue(scene.end() - 120);

        App app = scene.app("app", reader -> reader.group("group-10").fromEnd());
        scene.assertRead(app, 120, sent -> true);
        assertThat(refusal(scene, groups.resetAsync("group-10", 0))).hasMessageContaining("has members");
        assertThat(refusal(scene, groups.deleteAsync("group-10"))).hasMessageContaining("has members");
        assertThat(refusal(scene, groups.resetAsync("group-11", scene.end() + 1)))
                .hasMessageContaining("past the end");
        assertThatThrownBy(() ->
                        scene.app("odd", reader -> reader.group("group-10").topics("topic-1")))
                .hasMessageContaining("join on the same terms");

        scene.cluster.await(app.close());
        scene.cluster.await(groups.deleteAsync("group-10"));
        assertThat(refusal(scene, groups.describeAsync("group-10")).code()).isEqualTo(Failure.Code.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic-1,topic-2", ""})
    void aGroupTakesBackADroppedTopicOnlyAfterAResetSaysFromWhere(String wide) {
        Scene scene = new Scene(11, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        List<String> both = wide.isEmpty() ? List.of() : List.of(wide.split(","));
        readOn(scene, "first", both);
        long dropped = scene.end();
        readOn(scene, "second", List.of("topic-1"));
        scene.run(3_000);
        scene.cluster.machine(shardNode(scene, "g")).cutPower();

        assertThatThrownBy(() -> scene.app("third", reader -> reader.group("g").topics(both)))
                .hasMessageContaining("--to " + dropped + " to read all", "--to " + scene.end() + " to pass");
        assertThat(describe(scene, "g").offsets()).isEmpty();

        scene.cluster.await(groups.resetAsync("g", dropped));
        App last = scene.app("last", reader -> reader.group("g").topics(both));
        scene.runUntil("it has read on", () -> last.reader.position() == scene.end());
        assertThat(last.messages).anyMatch(message -> message.topic().equals("topic-2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic-1,topic-2", ""})
    void aResetDoesNotCoverWhatTheGroupGoesOnToSkip(String wide) {
        Scene scene = new Scene(11, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        List<String> both = wide.isEmpty() ? List.of() : List.of(wide.split(","));
        readOn(scene, "first", both);
        readOn(scene, "second", List.of("topic-1"));
        scene.cluster.await(groups.resetAsync("g", 7));
        readOn(scene, "third", List.of("topic-1"));

        assertThatThrownBy(() -> scene.app("fourth", reader -> reader.group("g").topics(both)))
                .hasMessageContaining("--to 7 to read all");

        scene.cluster.await(groups.resetAsync("g", 7));
        readOn(scene, "fifth", List.of("topic-1", "topic-2"));
        List<String> three = List.of("topic-1", "topic-2", "topic-3");
        if (both.isEmpty()) {
            // It once read topic-3 too, and has gone on without it since the reset.
            assertThatThrownBy(() -> readOn(scene, "sixth", three)).hasMessageContaining("--to 7 to read all");
            assertThatThrownBy(() -> readOn(scene, "seventh", both)).hasMessageContaining("--to 7 to read all");
        } else {
            readOn(scene, "sixth", three);
        }
    }

    @Test
    void aGroupAddsANewTopicOrTakesOneBackBeforeItHasMoved() {
        Scene scene = new Scene(12, 0).start();
        readOn(scene, "first", List.of("topic-1"));
        readOn(scene, "second", List.of("topic-1", "topic-2"));
        scene.cluster.await(
                scene.app("slip", reader -> reader.group("g").topics("topic-1")).close());
        readOn(scene, "third", List.of("topic-1", "topic-2"));
        readOn(scene, "fourth", List.of());
    }

    private static void readOn(Scene scene, String name, List<String> topics) {
        App app = scene.app(name, reader -> reader.group("g").topics(topics)).committing();
        scene.publish(200);
        awaitNoLag(scene);
        scene.cluster.await(app.close());
    }

    @Test
    void aForgottenGroupLeavesOnlyAFenceThatItsBucketShares() {
        Scene scene = new Scene(13, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        Map<String, GroupInfo.Offset> forget = Map.of(GroupMessages.FORGET, new GroupInfo.Offset(0, ""));
        scene.cluster.await(groups.commitOffsetsAsync("k", 7, Map.of("orders-0", new GroupInfo.Offset(41, ""))));
        scene.cluster.await(groups.resetAsync("readers", 0));

        assertThat(refusal(scene, groups.commitOffsetsAsync("k", 6, forget)).code())
                .isEqualTo(Failure.Code.FENCED);
        scene.cluster.await(groups.commitOffsetsAsync("k", 8, forget));
        scene.cluster.await(groups.commitOffsetsAsync("readers", 8, forget));
        scene.run(3_000);
        scene.cluster.machine(shardNode(scene, "k")).cutPower();

        assertThat(scene.cluster.await(groups.fenceAsync("k"))).isEqualTo(9);
        assertThat(scene.cluster.await(groups.listAsync())).containsExactly("readers");
        assertThat(refusal(scene, groups.commitOffsetsAsync("k", 8, Map.of())).code())
                .isEqualTo(Failure.Code.FENCED);
        scene.cluster.await(groups.commitOffsetsAsync("k", 9, Map.of()));
    }

    @Test
    void aSeekIsCommittedOnlyIfItStaysInTheLog() {
        Scene scene = new Scene(10, 0).start();
        scene.publish(100);
        App app = scene.app("app", reader -> reader.group("g")).polling(false);

        app.reader.seek(scene.end() + 1);
        assertThat(refusal(scene, app.reader.commitAsync())).hasMessageContaining("past the end");
        assertThat(describe(scene, "g").position()).hasValue(0);

        app.reader.seek(40);
        scene.cluster.await(app.reader.commitAsync());
        assertThat(describe(scene, "g").position()).hasValue(40);
    }

    @Test
    void namedOffsetsAreDurableAndFenced() {
        Scene scene = new Scene(8, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        GroupInfo.Offset kept = new GroupInfo.Offset(41, "note");
        scene.cluster.await(groups.commitOffsetsAsync("k", 3, Map.of("orders-0", kept, "orders-1", kept)));
        scene.run(3_000);
        scene.cluster.await(groups.commitOffsetsAsync("k", 4, Map.of("orders-1", new GroupInfo.Offset(-1, ""))));
        scene.cluster.machine(shardNode(scene, "k")).cutPower();

        assertThat(refusal(scene, groups.commitOffsetsAsync("k", 3, Map.of("late", kept)))
                        .code())
                .isEqualTo(Failure.Code.FENCED);
        assertThat(describe(scene, "k").offsets()).isEqualTo(Map.of("orders-0", kept));
        assertThat(describe(scene, "k").position()).isEmpty();
    }

    @Test
    void aDeletedGroupKeepsItsFence() {
        Scene scene = new Scene(8, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        Map<String, GroupInfo.Offset> offsets = Map.of("orders-0", new GroupInfo.Offset(41, ""));
        scene.cluster.await(groups.commitOffsetsAsync("k", 3, offsets));
        scene.cluster.await(groups.deleteAsync("k"));
        scene.cluster.await(groups.deleteAsync("k"));
        scene.run(3_000);
        scene.cluster.machines().forEach(machine -> machine.cutPower());
        scene.cluster.ids().forEach(scene.cluster::start);

        assertThat(refusal(scene, groups.commitOffsetsAsync("k", 3, offsets)).code())
                .isEqualTo(Failure.Code.FENCED);
        assertThat(scene.cluster.await(groups.listAsync())).isEmpty();
        scene.cluster.await(groups.resetAsync("k", 0));
        assertThat(refusal(scene, groups.commitOffsetsAsync("k", 3, offsets)).code())
                .isEqualTo(Failure.Code.FENCED);
        scene.cluster.await(groups.commitOffsetsAsync("k", 4, offsets));
        assertThat(describe(scene, "k").offsets()).isEqualTo(offsets);
    }

    @Test
    void aBucketHasRoomForSixtyFourGroups() {
        Scene scene = new Scene(9, 0).start();
        Groups groups = scene.cluster.client("admin").groups();
        List<String> names = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "group-" + i)
                .filter(name -> Buckets.ofName(name) == 5)
                .limit(65)
                .toList();
        names.subList(0, 64).forEach(name -> scene.cluster.await(groups.resetAsync(name, 0)));

        assertThat(refusal(scene, groups.resetAsync(names.get(64), 0)).code()).isEqualTo(Failure.Code.FULL);
        scene.cluster.await(groups.deleteAsync(names.get(0)));
        scene.cluster.await(groups.resetAsync(names.get(64), 0));
    }

    private static App member(Scene scene, String name, boolean shared) {
        return scene.app(
                        name,
                        reader -> (shared ? reader.sharedByKey() : reader)
                                .group("g")
                                .sessionTimeout(TIMEOUT))
                .committing();
    }

    /** Across all members, and in time, no message of a key is first seen before an earlier one of that key. */
    private static void assertKeysInOrder(List<App> apps) {
        record Seen(long timeNs, Message message) {}
        List<Seen> seen = apps.stream()
                .flatMap(app -> IntStream.range(0, app.messages.size())
                        .mapToObj(i -> new Seen(app.timesNs.get(i), app.messages.get(i))))
                .sorted(Comparator.comparingLong(Seen::timeNs))
                .toList();
        TreeSet<Long> known = new TreeSet<>();
        Map<Integer, Long> highest = new HashMap<>();
        for (Seen next : seen) {
            if (known.add(next.message.position())) {
                Long before = highest.put(next.message.routing(), next.message.position());
                assertThat(before == null ? -1 : before).isLessThan(next.message.position());
            }
        }
    }

    private static void awaitNoLag(Scene scene) {
        for (int tries = 0; tries < 60 && describe(scene, "g").lag().orElseThrow() > 0; tries++) {
            scene.run(500);
        }
        assertThat(describe(scene, "g").position()).hasValue(scene.end());
    }

    private static GroupInfo describe(Scene scene, String group) {
        return scene.cluster.await(scene.cluster.client("describer").groups().describeAsync(group));
    }

    private static int shardNode(Scene scene, String group) {
        int bucket = Buckets.ofName(group);
        return scene.cluster.status().shards().stream()
                .filter(shard -> shard.firstBucket() <= bucket && bucket < shard.endBucket())
                .findAny()
                .orElseThrow()
                .node();
    }

    private static WeftException refusal(Scene scene, CompletableFuture<?> call) {
        Throwable thrown = scene.cluster.await(call.handle((result, failure) -> failure));
        assertThat(thrown).hasCauseInstanceOf(WeftException.class);
        return (WeftException) thrown.getCause();
    }
}
