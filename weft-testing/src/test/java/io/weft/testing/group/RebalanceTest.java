package io.weft.testing.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Receipt;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of chosen positions, and listeners, while keys move. */
class RebalanceTest {
    private Scene scene;

    @Test
    void theNextMemberResumesAtAChosenPosition() {
        start(1, 100);
        App first = member("first", builder -> builder);
        scene.awaitEnd(first);

        scene.cluster.await(first.reader.commitAsync(40));
        scene.cluster.await(first.reader.commitAsync(30));

        assertThatThrownBy(() -> first.reader.commitAsync(scene.end() + 1)).hasMessageContaining("only got to");
        scene.cluster.await(first.close());
        scene.assertRead(member("second", builder -> builder), 40, sent -> true);
    }

    @Test
    void aReceiptFromBeforeKeysWereGainedDoesNotCountForThem() {
        start(2, 0);
        App idle = member("idle", builder -> builder);
        App worker = member("worker", builder -> builder);
        scene.run(1_000);
        Set<Integer> own = worker.reader.slots();
        scene.publish(300);
        scene.awaitEnd(worker);
        scene.cluster.await(idle.close());
        scene.runUntil("it has everything", () -> worker.messages.size() == scene.end());

        Receipt early = worker.messages.get(60).receipt();
        Receipt late = worker.messages.get(250).receipt();
        assertThat(early.slots()).isEqualTo(own);
        scene.cluster.await(worker.reader.commitAsync(early));
        scene.cluster.await(worker.reader.commitAsync(early));
        assertThat(describe().position()).hasValue(0);
        scene.cluster.await(worker.reader.commitAsync(late));
        scene.cluster.await(worker.reader.commitAsync(early));

        scene.cluster.await(worker.close());
        App next = member("next", builder -> builder);
        scene.awaitEnd(next);
        assertThat(next.positions()).isEqualTo(worker.positions().subList(251, scene.log.size()));
    }

    @Test
    void membersThatCommitOnlyWhenKeysAreRevokedSeeEachMessageOnce() {
        start(3, 0);
        List<App> apps = new ArrayList<>();
        List<Recorder> recorders = new ArrayList<>();
        scene.startLoad(ofMillis(4));
        for (int i = 0; i < 3; i++) {
            Recorder recorder = new Recorder();
            recorders.add(recorder);
            apps.add(member("member-" + i, builder -> builder.listener(recorder)));
            scene.run(1_000);
        }
        scene.cluster.await(apps.get(0).close());
        scene.run(1_000);
        scene.stopLoad();
        apps.subList(1, 3).forEach(scene::awaitEnd);

        assertThat(apps.stream().flatMap(app -> app.positions().stream()).sorted())
                .containsExactlyElementsOf(scene.log.keySet());
        assertThat(recorders.get(0).events)
                .startsWith("assigned 256", "revoked 128")
                .hasSize(4);
        assertThat(recorders.get(0).held).isEmpty();
        assertThat(recorders.get(1).held).isEqualTo(apps.get(1).reader.slots()).hasSize(128);
        assertThat(recorders).flatMap(recorder -> recorder.commits).allMatch(done -> !done.isCompletedExceptionally());
    }

    @Test
    void aPausedMemberHearsThatItsKeysAreLostAndCannotCommitThem() {
        start(4, 300);
        Recorder recorder = new Recorder();
        App sleeper = scene.app("sleeper", builder -> inGroup(builder).listener(recorder));
        scene.awaitEnd(sleeper);
        sleeper.machine.pause();
        App successor = scene.app("successor", RebalanceTest::inGroup);
        scene.awaitEnd(successor);
        scene.cluster.await(successor.reader.commitAsync(20));

        sleeper.machine.resume();
        assertFenced(sleeper.reader.commitAsync(100));
        scene.run(1_000);

        assertThat(recorder.events).containsExactly("assigned 256", "lost 256");
        assertFenced(recorder.commits.get(0));
        assertFenced(sleeper.reader.commitAsync(scene.end()));
        assertThat(describe().position()).hasValue(20);
    }

    @Test
    void aSlowMemberLosesOnlyTheKeysThatHadToMove() {
        start(5, 100);
        Recorder recorder = new Recorder();
        App slow = member("slow", builder -> builder.listener(recorder));
        scene.awaitEnd(slow);
        slow.polling(false);
        member("second", builder -> builder);
        scene.run(2_000);
        member("third", builder -> builder);
        scene.run(500);

        slow.polling(true);
        scene.run(500);

        assertThat(recorder.events).hasSize(3).startsWith("assigned 256", "lost 128");
        assertFenced(recorder.commits.get(0));
        assertThat(recorder.commits.get(1)).isCompleted();
    }

    @Test
    void aListenerCanSeekItsNewKeysAndWhatItThrowsReachesThePoll() {
        start(6, 300);
        GroupListener listener = new GroupListener() {
            @Override
            public void onAssigned(Reader reader, Set<Integer> slots) {
                slots.forEach(slot -> reader.seek(Set.of(slot), slot));
                throw new WeftException(Failure.Code.FULL, "mine");
            }
        };
        App app = member("app", builder -> builder.listener(listener)).polling(false);

        assertThatThrownBy(() -> app.reader.poll(Duration.ZERO)).hasMessage("mine");

        scene.awaitEnd(app.polling(true));
        assertThat(app.positions())
                .isEqualTo(scene.log.keySet().stream()
                        .filter(at -> at >= Message.slotOf(scene.log.get(at).key()))
                        .toList());
        assertThatThrownBy(() -> app.reader.seek(Set.of(256), 0)).hasMessageContaining("does not have");
    }

    /** Members work far behind their polls, and commit each message. No committed position may pass unfinished work. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void laggingCommitsSkipNothingWhileMembersComePauseAndDie(long seed) {
        start(seed, 0);
        SplittableRandom random = new SplittableRandom(seed);
        Set<Long> worked = new TreeSet<>();
        List<App> apps = new ArrayList<>();
        scene.startLoad(ofMillis(20));
        for (int step = 0; step < 16; step++) {
            if (apps.size() < 3) {
                apps.add(member("member-" + step, builder -> builder));
                work(apps.get(apps.size() - 1), 0, ofMillis(5 + random.nextInt(20)), apps, worked);
            } else if (random.nextInt(3) == 0) {
                App sleeper = apps.get(random.nextInt(3));
                sleeper.machine.pause();
                scene.run(1_600);
                sleeper.machine.resume();
            } else if (random.nextBoolean()) {
                apps.remove(random.nextInt(3)).machine.kill();
            } else {
                scene.cluster.await(apps.remove(random.nextInt(3)).close());
            }
            scene.run(300 + random.nextInt(1_200));
        }
        scene.stopLoad();
        apps.forEach(app -> app.machine.kill());
        apps.clear();
        scene.run(2_000);

        App last = member("last", builder -> builder);
        scene.awaitEnd(last);

        assertThat(last.messages.size()).isLessThan(scene.log.size() * 9 / 10);
        worked.addAll(last.positions());
        assertThat(worked).isEqualTo(scene.log.keySet());
    }

    private void work(App app, int next, Duration pace, List<App> running, Set<Long> worked) {
        if (running.contains(app)) {
            boolean has = next < app.messages.size();
            if (has) {
                worked.add(app.messages.get(next).position());
                app.reader.commitAsync(app.messages.get(next).position() + 1);
            }
            scene.cluster.world().after(pace, () -> work(app, has ? next + 1 : next, pace, running, worked));
        }
    }

    private void start(long seed, int messages) {
        scene = new Scene(seed, 0).start();
        if (messages > 0) {
            scene.publish(messages);
        }
    }

    private App member(String name, UnaryOperator<ReaderBuilder> more) {
        return scene.app(name, builder -> more.apply(inGroup(builder).sharedByKey()));
    }

    private static ReaderBuilder inGroup(ReaderBuilder builder) {
        return builder.group("g").sessionTimeout(Duration.ofSeconds(1));
    }

    private GroupInfo describe() {
        return scene.cluster.await(scene.cluster.client("describer").groups().describeAsync("g"));
    }

    private void assertFenced(CompletableFuture<Void> commit) {
        assertThatThrownBy(() -> scene.cluster.await(commit))
                .cause()
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.FENCED));
    }

    /** Commits whenever keys go, and checks that each slot comes and goes in turn. */
    private static final class Recorder implements GroupListener {
        final List<String> events = new ArrayList<>();
        final Set<Integer> held = new HashSet<>();
        final List<CompletableFuture<Void>> commits = new ArrayList<>();

        @Override
        public void onAssigned(Reader reader, Set<Integer> slots) {
            assertThat(slots).doesNotContainAnyElementsOf(held.isEmpty() ? Set.of(-1) : held);
            events.add("assigned " + slots.size());
            held.addAll(slots);
        }

        @Override
        public void onRevoked(Reader reader, Set<Integer> slots) {
            onGone("revoked ", reader, slots);
        }

        @Override
        public void onLost(Reader reader, Set<Integer> slots) {
            onGone("lost ", reader, slots);
        }

        private void onGone(String how, Reader reader, Set<Integer> slots) {
            assertThat(held).containsAll(slots);
            events.add(how + slots.size());
            held.removeAll(slots);
            commits.add(reader.commitAsync(reader.receipt()));
        }
    }
}
