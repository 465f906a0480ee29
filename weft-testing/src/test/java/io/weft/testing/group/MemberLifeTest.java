package io.weft.testing.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.GroupListener;
import io.weft.client.Log;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.testing.read.App;
import io.weft.testing.read.Limited;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a member joins, keeps its lease, commits, hands slots over and leaves. */
class MemberLifeTest {
    private final Scene scene = new Scene(1, 0).start();
    private App newcomer;

    @Test
    void aCommitForEachMessageOfABacklogIsNeverRefusedAndComesBeforeTheLeave() {
        scene.batchMessages(100).publish(6_000);
        App app = member("app");
        scene.awaitEnd(app);

        List<CompletableFuture<Void>> commits = app.positions().stream()
                .map(position -> app.reader.commitAsync(position + 1))
                .toList();
        long startNs = scene.cluster.world().nowNs();
        scene.cluster.await(app.close());

        assertThat(commits).allMatch(commit -> commit.isDone() && !commit.isCompletedExceptionally());
        assertThat(Duration.ofNanos(scene.cluster.world().nowNs() - startNs)).isLessThan(ofSeconds(1));
        assertThat(describe("g").position()).hasValue(scene.end());
    }

    @Test
    void inAnOutageEachCommitFailsFifteenSecondsAfterItWasAskedFor() {
        scene.publish(100);
        App app = member("app");
        scene.awaitEnd(app);
        scene.cluster.world().network().partition(List.of(app.machine), scene.cluster.machines());
        List<Long> waitedMs = new ArrayList<>();

        for (int position = 1; position <= 10; position++) {
            long askedNs = scene.cluster.world().nowNs();
            app.reader.commitAsync(position).exceptionally(failure -> {
                waitedMs.add((scene.cluster.world().nowNs() - askedNs) / 1_000_000);
                return null;
            });
            scene.run(700);
        }
        CompletableFuture<Void> closed = app.close();
        scene.run(19_000);

        assertThat(waitedMs).hasSize(10).allSatisfy(ms -> assertThat(ms).isBetween(14_900L, 15_300L));
        assertThat(closed).isCompleted();
    }

    @Test
    void slotsThatComeBackBeforeTheirCommitHasArrivedGoOnFromThatCommit() {
        scene.publish(300);
        GroupListener listener = new GroupListener() {
            @Override
            public void onRevoked(Reader reader, Set<Integer> slots) {
                if (slots.size() < 256) {
                    // The work in hand takes a while, and meanwhile the newcomer goes away.
                    scene.cluster.await(newcomer.close());
                    scene.run(600);
                    reader.commitAsync();
                }
            }
        };
        App app = scene.app("app", builder -> builder.group("g").sharedByKey().listener(listener));
        scene.awaitEnd(app);
        app.polling(false);
        newcomer = member("newcomer");
        scene.run(500);

        assertThat(app.reader.poll(Duration.ZERO)).isEmpty();
        app.polling(true);
        scene.run(2_000);

        assertThat(app.reader.slots()).hasSize(256);
        assertThat(app.positions()).containsExactlyElementsOf(scene.log.keySet());
    }

    @Test
    void slotsThatAreRevokedLaterGetTheWholeTimeoutAgain() {
        scene.publish(300);
        App busy = member("busy");
        scene.awaitEnd(busy);
        busy.polling(false);
        member("second");
        scene.run(3_400);
        member("third");
        // It has not heard of the third yet, and releases only what the second needs.
        busy.reader.poll(Duration.ZERO);
        assertThat(busy.reader.slots()).hasSize(128);

        scene.run(4_900);

        scene.cluster.await(busy.reader.commitAsync());
        assertThat(describe("g").members().get(0).slots()).isEqualTo(128);
    }

    @Test
    void membersLeaveANodeThatIsCutOffFromTheOthers() {
        List<App> apps = IntStream.range(0, 12)
                .mapToObj(i -> scene.app("app-" + i, builder -> builder.group("g" + i)))
                .toList();
        scene.run(10_000);
        SimMachine shard = scene.cluster.machine(shardNode("g0"));
        List<SimMachine> others = new ArrayList<>(scene.cluster.machines());
        others.remove(shard);

        scene.cluster.world().network().partition(List.of(shard), others);
        scene.run(12_000);

        List<App> standbys = IntStream.range(0, 12)
                .mapToObj(i -> scene.app("standby-" + i, builder -> builder.group("g" + i)))
                .toList();
        scene.run(1_000);
        assertThat(standbys).noneMatch(app -> app.reader.isActive());
        apps.forEach(app -> scene.cluster.await(app.reader.commitAsync()));
    }

    @Test
    void aBusyClientLeavesANodeThatIsCutOffButStillAnswersSomeOfItsQuestions() {
        List<Reader> readers = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            Weft weft = scene.cluster.client("app-" + i);
            readers.add(scene.cluster.await(weft.reader().group("g" + i).openAsync()));
            Loop loop = scene.cluster.clientMachine("app-" + i).newLoop();
            loop.execute(() -> loop.every(100_000_000, weft::describeAsync));
        }
        scene.run(10_000);
        SimMachine shard = scene.cluster.machine(shardNode("g0"));
        List<SimMachine> others = new ArrayList<>(scene.cluster.machines());
        others.remove(shard);

        scene.cluster.world().network().partition(List.of(shard), others);
        scene.run(12_000);

        readers.forEach(reader -> scene.cluster.await(reader.commitAsync()));
    }

    @Test
    void aMemberIsNotDroppedWhileItsHeartbeatWaitsForTheRoot() {
        List<SimMachine> others = new ArrayList<>(scene.cluster.machines());
        others.remove(scene.cluster.machine(shardNode("g")));
        App app = scene.app("app", builder -> builder.group("g").sessionTimeout(ofSeconds(2)));
        // Its heartbeats must go through the node that stays up.
        scene.cluster.world().network().partition(List.of(app.machine), others);
        scene.run(8_000);
        List<GroupInfo.Member> before = describe("g").members();
        assertThat(before).hasSize(1);

        others.forEach(SimMachine::pause);
        scene.run(20_000);
        others.forEach(SimMachine::resume);
        scene.cluster.world().network().heal();
        scene.run(5_000);

        assertThat(describe("g").members()).isEqualTo(before);
        assertThat(app.reader.isActive()).isTrue();
    }

    @Test
    void idleMembersCauseNoEpochs() {
        double ofCheckpoints = epochsInTwentySeconds();
        IntStream.range(0, 4).forEach(i -> member("app-" + i));

        // One for each of their heartbeats would be about 300.
        assertThat(epochsInTwentySeconds()).isLessThan(ofCheckpoints + 20);
    }

    static Stream<Throwable> throwables() {
        return Stream.of(new IOException("checked"), new StackOverflowError("an error"));
    }

    @ParameterizedTest
    @MethodSource("throwables")
    void slotsMoveAndTheMemberLeavesWhateverItsListenerThrows(Throwable thrown) {
        GroupListener listener = new GroupListener() {
            @Override
            public void onRevoked(Reader reader, Set<Integer> slots) {
                LaggingMember.<RuntimeException>throwUnchecked(thrown);
            }
        };
        App app = scene.app("app", builder -> builder.group("g").sharedByKey().listener(listener));
        scene.run(100);
        app.polling(false);
        App other = member("other");
        scene.run(500);

        assertThatThrownBy(() -> app.reader.poll(Duration.ZERO)).isSameAs(thrown);
        assertThat(app.reader.slots()).hasSize(128);
        assertThatThrownBy(() -> scene.cluster.await(app.close())).hasCause(thrown);

        scene.run(500);
        assertThat(other.reader.slots()).hasSize(256);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenThatNobodyWaitsForLeavesNoMember(boolean interrupted) {
        Weft weft = scene.cluster.client("app");
        ReaderBuilder builder = weft.reader().group("g");
        if (interrupted) {
            Thread.currentThread().interrupt();
            assertThatThrownBy(builder::open).isInstanceOf(WeftException.class);
            assertThat(Thread.interrupted()).isTrue();
        } else {
            builder.openAsync().cancel(false);
        }
        scene.run(1_000);

        assertThat(scene.cluster.await(builder.openAsync()).isActive()).isTrue();
    }

    @Test
    void aStandbyFinishesOnceItsGroupHasCommittedUpToItsEnd() {
        scene.publish(300);
        App active = scene.app("active", builder -> builder.group("g"));
        App standby = scene.app("standby", builder -> builder.group("g").untilEnd());
        scene.awaitEnd(active);
        scene.cluster.await(active.reader.commitAsync(scene.end() - 1));
        scene.run(2_000);
        assertThat(standby.reader.isFinished()).isFalse();

        scene.cluster.await(active.reader.commitAsync());
        scene.run(2_000);

        assertThat(standby.reader.isFinished()).isTrue();
        assertThat(standby.positions()).isEmpty();
    }

    @Test
    void aFormerStandbyIsNotFinishedByWhatItsGroupHadCommittedBeforeARewind() {
        scene.publish(300);
        App first = scene.app("first", builder -> builder.group("g"));
        App second =
                scene.app("second", builder -> builder.group("g").untilEnd().sessionTimeout(ofSeconds(2)));
        scene.awaitEnd(first);
        scene.cluster.await(first.reader.commitAsync());
        scene.runUntil("the standby has finished", second.reader::isFinished);

        first.polling(false).reader.seek(0);
        scene.cluster.await(first.reader.commitAsync());
        scene.cluster.await(first.close());
        scene.runUntil("the standby reads", () -> !second.positions().isEmpty());
        scene.app("third", builder -> builder.group("g"));
        scene.cluster.world().network().partition(List.of(second.machine), scene.cluster.machines());
        scene.run(8_000);
        scene.cluster.world().network().heal();
        scene.run(5_000);

        assertThat(second.reader.isActive()).isFalse();
        assertThat(second.reader.isFinished())
                .as("the group has committed nothing")
                .isFalse();
    }

    @Test
    void theEarliestAndLatestInstantsAreTheEndsOfTheLog() {
        scene.publish(300);
        Log log = scene.cluster.client("app").log();

        assertThat(scene.cluster.await(log.positionAtAsync(Instant.MIN))).isZero();
        assertThat(scene.cluster.await(log.positionAtAsync(Instant.MAX))).isEqualTo(scene.end());
    }

    @Test
    void aReaderThatGoesThroughAFeedServerDoesNotStallOnAnIdleLog() {
        scene.topics(batch -> "topic-3").publish(10);
        scene.cluster.clientMachine("app").actAs(new Limited("topic-3", "mine"));
        App app =
                scene.app("app", builder -> builder.topics("topic-3").fromEnd().stallTimeout(ofSeconds(1)));

        scene.run(10_000);
        assertThat(app.failure).isNull();

        scene.cluster.world().network().partition(List.of(app.machine), scene.cluster.machines());
        scene.run(3_000);
        assertThat(app.failure).hasMessageContaining("could not read");
    }

    @Test
    void aResetDoesNotCoverATopicThatAMemberWithFewerRightsGoesOnWithout() {
        scene.topics(batch -> "topic-" + batch % 2);
        readOn("both", "topic-0", "topic-1");
        readOn("one", "topic-0");
        scene.cluster.await(scene.cluster.client("admin").groups().resetAsync("g", scene.end()));
        scene.cluster.clientMachine("limited").actAs(new Limited("topic-0", "g"));
        readOn("limited");

        assertThatThrownBy(() -> readOn("other", "topic-1")).hasMessageContaining("stopped reading the topic topic-1");
    }

    private void readOn(String name, String... topics) {
        App app = scene.app(name, builder -> builder.group("g").topics(topics));
        scene.publish(50);
        scene.awaitEnd(app);
        scene.cluster.await(app.reader.commitAsync());
        scene.cluster.await(app.close());
    }

    private App member(String name) {
        return scene.app(name, builder -> builder.group("g").sharedByKey());
    }

    private GroupInfo describe(String group) {
        return scene.cluster.await(scene.cluster.client("describer").groups().describeAsync(group));
    }

    private double epochsInTwentySeconds() {
        scene.run(5_000);
        double before = scene.cluster.metric("weft.root.epochs");
        scene.run(20_000);
        return (scene.cluster.metric("weft.root.epochs") - before)
                / scene.cluster.ids().size();
    }

    private int shardNode(String group) {
        int bucket = Buckets.ofName(group);
        return scene.cluster.status().shards().stream()
                .filter(shard -> shard.firstBucket() <= bucket && bucket < shard.endBucket())
                .findAny()
                .orElseThrow()
                .node();
    }
}
