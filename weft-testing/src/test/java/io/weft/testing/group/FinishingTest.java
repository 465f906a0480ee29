package io.weft.testing.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Members of a key-sharing group that stop at an end, as the workers of a batch job do. */
class FinishingTest {
    private final Set<Long> seen = new TreeSet<>();
    private Scene scene;
    private int working;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whenAllHaveFinishedEverythingHasBeenRead(long seed) {
        start(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 5; i++) {
            working++;
            work(worker("worker-" + i).reader, random.split());
            scene.run(random.nextInt(1_500));
        }
        scene.runUntil("all have closed", () -> working == 0);

        assertThat(seen).containsExactlyElementsOf(scene.log.keySet());
    }

    @Test
    void aJoinerWaitsForAllOfItsShareButNotForOthersToCommit() {
        start(1);
        List<App> earlier = new ArrayList<>();
        for (String name : List.of("quick", "slow")) {
            earlier.add(worker(name).polling(true));
            scene.run(1_000);
        }
        App slow = earlier.get(1).polling(false);
        App joiner = worker("joiner").polling(true);
        scene.run(1_000);
        assertThat(joiner.reader.position()).isEqualTo(scene.end());
        assertThat(joiner.reader.isFinished()).isFalse();

        slow.polling(true);
        scene.runUntil("it has finished", joiner.reader::isFinished);
        assertThat(joiner.reader.slots()).hasSize(85);
    }

    @Test
    void aRerunOutlastsAllMembersThatWereKilled() {
        start(1);
        App first = worker("first").polling(true);
        App second =
                scene.app("second", builder -> builder.group("g").sharedByKey().sessionTimeout(ofSeconds(15)));
        scene.run(1_000);
        first.machine.kill();
        second.machine.kill();

        App rerun = worker("rerun").polling(true);
        scene.runUntil("it has finished", rerun.reader::isFinished);

        assertThat(rerun.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
    }

    @Test
    void keysThatCameDuringItsLastWorkCount() {
        start(1);
        App leaves = worker("leaves").polling(true);
        App stays = worker("stays").polling(true);
        scene.runUntil("it has finished", stays.reader::isFinished);
        stays.polling(false);

        scene.cluster.await(leaves.close());
        scene.run(1_000);

        assertThat(stays.reader.isFinished()).isFalse();
    }

    @Test
    void aRerunGetsAKilledMembersKeysThoughAFinishedOneStaysOpen() {
        App done = besideAKilledMember();

        assertRerunReadsTheRest(done);
    }

    @Test
    void alsoIfTheyHadGoneToThatOneMeanwhileAndAllNodesHaveRestarted() {
        App done = besideAKilledMember();
        scene.run(10_000);
        scene.cluster.ids().forEach(id -> scene.cluster.machine(id).kill());
        scene.cluster.ids().forEach(scene.cluster::start);
        scene.cluster.awaitHealthy();

        assertRerunReadsTheRest(done);
    }

    @Test
    void aFinishedMemberThatSeeksBackGetsKeysAgain() {
        start(1);
        App again = worker("again").polling(true);
        App leaves = worker("leaves").polling(true);
        scene.app("endless", builder -> builder.group("g").sharedByKey());
        scene.run(2_000);
        assertThat(again.reader.isFinished()).isTrue();
        scene.cluster.await(leaves.close());
        scene.run(1_000);
        assertThat(again.reader.slots()).hasSizeLessThan(128);

        again.polling(false).reader.seek(0);
        assertThat(again.reader.isFinished()).isFalse();
        scene.run(1_000);

        assertThat(scene.cluster
                        .await(scene.cluster.client("admin").groups().describeAsync("g"))
                        .members())
                .allMatch(member -> member.slots() == 128);
    }

    @Test
    void aRerunGetsThemIfTheFinishedOneHasClosed() {
        App done = besideAKilledMember();
        scene.cluster.await(done.close());

        assertRerunReadsTheRest(done);
    }

    /** A member that has finished and committed its half, and polls no more. Nobody has read the other half. */
    private App besideAKilledMember() {
        start(1);
        App done = worker("done");
        App killed = worker("killed");
        scene.run(1_000);
        scene.runUntil("it has finished", done.polling(true).reader::isFinished);
        scene.cluster.await(done.polling(false).reader.commitAsync());
        assertThat(done.messages).hasSizeLessThan(scene.log.size());
        killed.machine.kill();
        return done;
    }

    private void assertRerunReadsTheRest(App done) {
        App rerun = worker("rerun").polling(true);
        scene.runUntil("it has finished", rerun.reader::isFinished);

        seen.addAll(done.positions());
        seen.addAll(rerun.positions());
        assertThat(seen).hasSameSizeAs(scene.log.keySet());
    }

    private void start(long seed) {
        scene = new Scene(seed, 0).start();
        scene.publish(1_000);
    }

    private App worker(String name) {
        return scene.app(name, builder -> builder.group("g").sharedByKey().untilEnd())
                .polling(false);
    }

    /** One turn of {@code while (!isFinished()) { poll; work; commit }}. */
    private void work(Reader reader, SplittableRandom random) {
        if (reader.isFinished()) {
            reader.closeAsync().thenRun(() -> working--);
            return;
        }
        int most = random.nextInt(3) == 0 ? 1_000 : 1;
        int count = reader.poll(Duration.ZERO, most, view -> seen.add(view.position()));
        scene.cluster.world().after(Duration.ofMillis(count == 0 ? 10 : random.nextInt(3_000)), () -> {
            reader.commitAsync();
            work(reader, random);
        });
    }
}
