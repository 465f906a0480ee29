package io.weft.testing.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Publisher;
import io.weft.client.ReaderBuilder;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Stage;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who is paced as being behind, and how quickly such readers gain on the log. Times are simulated. */
class LateReadersTest {
    private static final long MS = 1_000_000;

    @Test
    void aReaderAtTheTailIsNotHeldWhenALongGapCloses() {
        assertNotHeldWhenAGapCloses(false);
    }

    @Test
    void norIsOneWithAFilter() {
        assertNotHeldWhenAGapCloses(true);
    }

    private static void assertNotHeldWhenAGapCloses(boolean filtered) {
        Scene scene = loaded();
        App app = scene.app("tail", reader -> filtered ? direct(reader).keyShare(0, 2) : direct(reader));
        byte[] lost = "the batch that is lost".getBytes(UTF_8);
        boolean[] losing = {true};
        scene.cluster
                .world()
                .network()
                .intercept(frame -> losing[0]
                                && frame.type() == FrameType.BATCHES
                                && ByteBufUtil.indexOf(Unpooled.wrappedBuffer(lost), frame.body()) >= 0
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        Publisher publisher =
                scene.cluster.await(scene.cluster.client("gap").publisher().openAsync());
        CompletableFuture<Long> last = publisher.publish("t", lost, lost);
        for (int i = 0; i < 5; i++) {
            scene.run(10);
            last = publisher.publish("t", new byte[] {(byte) i}, new byte[200_000]);
        }
        scene.run(5_000);
        assertThat(last).isNotDone();
        spendBudgets(scene.cluster);

        losing[0] = false;
        long position = scene.cluster.await(last);
        scene.run(100);

        assertThat(app.reader.position()).isGreaterThan(position);
    }

    @Test
    void aReaderThatHasLeftTheTailIsPacedAgain() {
        Scene scene = loaded();
        App app = scene.app("tail", reader -> direct(reader).bufferBytes(1 << 20));
        scene.run(1_000);
        app.polling(false);
        scene.run(8_000);
        spendBudgets(scene.cluster);

        app.polling(true);
        scene.run(1_000);

        assertThat(secondsBehind(scene, List.of(app))).isGreaterThan(5);
    }

    @Test
    void eachOfManyLateReadersGainsThreeSecondsASecondThoughTheDisksAreNoisy() {
        Scene scene = loaded();
        stallNowAndThen(scene.cluster);
        scene.run(24_000);
        List<App> apps = IntStream.range(0, 6)
                .mapToObj(i -> scene.app("late-" + i, reader -> direct(reader).from(0)))
                .toList();

        runReading(scene, apps, 8);

        assertThat(secondsBehind(scene, apps)).isLessThan(0.5);
    }

    /** The least budget is enough for one reader of everything to gain. */
    @Test
    void membersThatShareTheKeysAreChargedOnlyForTheirShares() {
        Scene scene = loaded();
        scene.run(10_000);
        onEachBudget(scene.cluster, (loop, budget) -> {
            long beganNs = loop.nowNs();
            loop.every(
                    MS,
                    () -> budget.onDelay(
                            Stage.DISK, (long) (MS * Math.pow(4, (loop.nowNs() - beganNs) / 1e9)), 0, loop.nowNs()));
        });
        List<App> members = IntStream.range(0, 8)
                .mapToObj(i -> scene.app(
                        "member-" + i, reader -> direct(reader).keyShare(i, 8).from(0)))
                .toList();

        runReading(scene, members, 8);

        assertThat(secondsBehind(scene, members)).isLessThan(9);
    }

    /** It takes 4,000 messages of 1,000 bytes a second. */
    private static Scene loaded() {
        Scene scene = new Scene(1, 0).valueBytes(1_000).batchMessages(40);
        scene.cluster.set("segment.bytes", "1MiB").set("push.readers", "0");
        scene.start().startLoad(ofMillis(10));
        return scene;
    }

    private static ReaderBuilder direct(ReaderBuilder reader) {
        return reader.useRelays(false);
    }

    private static void runReading(Scene scene, List<App> apps, int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            scene.run(100);
            apps.forEach(app -> app.messages.clear());
        }
    }

    private static double secondsBehind(Scene scene, List<App> apps) {
        long slowest =
                apps.stream().mapToLong(app -> app.reader.position()).min().orElseThrow();
        return (scene.end() - slowest) / 4_000.0;
    }

    static void stallNowAndThen(SimCluster cluster) {
        cluster.machines().forEach(machine -> machine.disk().stall(ofMillis(40)));
        cluster.world().after(ofMillis(250), () -> stallNowAndThen(cluster));
    }

    static void spendBudgets(SimCluster cluster) {
        onEachBudget(cluster, (loop, budget) -> budget.spend(Work.CATCHING_UP, Long.MAX_VALUE, loop.nowNs()));
    }

    private static void onEachBudget(SimCluster cluster, BiConsumer<Loop, BackgroundBudget> task) {
        cluster.machines().stream()
                .map(machine -> Objects.requireNonNull(machine.host()))
                .forEach(host -> {
                    Loop loop = host.newLoop("readers");
                    loop.execute(() -> task.accept(loop, host.background()));
                });
    }
}
