package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PushTest {
    private final Scene scene = new Scene(1, 0).valueBytes(1024);

    @Test
    void onlySoManyReadersAtTheTailFetchNothing() {
        scene.cluster.set("push.readers", "2");
        scene.start();
        List<App> apps = IntStream.range(0, 3)
                .mapToObj(i -> {
                    App app = scene.app("app-" + i, reader -> reader);
                    scene.run(1_000);
                    return app;
                })
                .toList();
        Map<SimMachine, Integer> fetches = count(FrameType.BYTES);

        scene.publish(3_000);

        apps.forEach(scene::assertReadAll);
        assertThat(apps).map(app -> fetches.containsKey(app.machine)).containsExactly(false, false, true);
        assertThat(apps)
                .allSatisfy(app -> assertThat(app.machine.traffic().bytesReceived(Service.FETCH))
                        .isLessThan(scene.end() * 1024 * 11 / 10));
    }

    @Test
    void aReaderThatStopsPollingIsSentNoMoreUntilItIsBackAtTheTail() {
        App app = scene.start().app("app", reader -> reader.bufferBytes(256 << 10));
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);
        Map<SimMachine, Integer> pushes = count(FrameType.APPEND);

        app.polling(false);
        scene.run(2_000);
        assertThat(pushes.remove(app.machine)).isPositive();
        scene.run(8_000);
        assertThat(pushes).isEmpty();

        app.polling(true);
        scene.run(3_000);
        scene.stopLoad();
        assertThat(pushes).containsKey(app.machine);
        scene.assertReadAll(app);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped", "doubled", "late"})
    void pushesThatGoWrongCostOnlyFetches(String fault) {
        App app = scene.start().app("app", reader -> reader);
        scene.run(1_000);
        Verdict verdict = Map.of(
                        "dropped", Verdict.DROP,
                        "doubled", Verdict.DUPLICATE,
                        "late", Verdict.delay(Duration.ofMillis(30)))
                .get(fault);
        int[] frames = {0};
        scene.cluster
                .world()
                .network()
                .intercept(frame -> isPush(frame) && ++frames[0] % 5 == 0 ? verdict : Verdict.DELIVER);

        scene.publish(3_000);

        scene.assertReadAll(app);
        assertThat(frames[0]).isGreaterThan(100);
    }

    @Test
    void aPushThatComesAfterItsOrderIsAwaitedAndNotFetched() {
        scene.cluster.set("segment.bytes", "16MiB");
        App app = scene.start().app("app", reader -> reader.keyShare(0, 2));
        scene.startLoad(Duration.ofMillis(1));
        scene.run(1_000);
        Map<FrameType, Integer> frames = new HashMap<>();
        scene.cluster.world().network().intercept(frame -> {
            frames.merge(frame.type(), frame.to() == app.machine ? 1 : 0, Integer::sum);
            return isPush(frame) ? Verdict.delay(Duration.ofMillis(30)) : Verdict.DELIVER;
        });

        scene.publish(5_000);

        scene.assertRead(app, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
        assertThat(frames.getOrDefault(FrameType.BYTES, 0)).isLessThan(frames.get(FrameType.APPEND) / 10);
    }

    /** Writers ping only while a sync is late, so the last pings that they know of are slow ones. */
    @Test
    void aSlowMomentDoesNotHoldLaterPushesBack() {
        scene.valueBytes(16).batchMessages(64).start();
        List<App> apps = IntStream.range(0, 32)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.keyShare(i, 32)))
                .toList();
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);
        long usualNs = meanDeliveryNs(apps.get(0));

        scene.cluster.machines().forEach(node -> scene.cluster.world().network().slow(node, Duration.ofMillis(8)));
        scene.run(300);
        scene.cluster.world().network().heal();
        scene.run(700);

        assertThat(meanDeliveryNs(apps.get(0))).isLessThan(usualNs + 500_000);
    }

    private long meanDeliveryNs(App app) {
        int first = app.messages.size();
        scene.run(300);
        int end = app.messages.size();
        scene.run(50);
        return (long) IntStream.range(first, end)
                .mapToLong(i -> app.timesNs.get(i)
                        - scene.log.get(app.messages.get(i).position()).sentNs())
                .average()
                .orElseThrow();
    }

    @Test
    void aPushThatIsDamagedOnTheWayIsNeverDelivered() {
        App app = scene.start().app("app", reader -> reader);
        scene.run(1_000);
        int[] damaged = {0};
        scene.cluster.world().network().expectMalformedFrames();
        scene.cluster.world().network().intercept(frame -> {
            if (isPush(frame)) {
                int index = frame.body().readerIndex() + 500;
                frame.body().setByte(index, ~frame.body().getByte(index));
                damaged[0]++;
            }
            return Verdict.DELIVER;
        });

        scene.publish(1_000);

        scene.assertReadAll(app);
        assertThat(damaged[0]).isPositive();
    }

    @Test
    void aSharedTailKeepsWhatIsPushedWhileTheOrderStalls() {
        scene.cluster.set("segment.bytes", "16MiB");
        scene.start();
        List<App> apps = IntStream.range(0, 8)
                .mapToObj(i -> scene.sibling("app", reader -> reader.bufferBytes(256 << 10)))
                .toList();
        scene.startLoad(Duration.ofMillis(5));
        scene.run(2_000);
        long endNs = scene.cluster.world().nowNs() + Duration.ofMillis(500).toNanos();
        long[] fetched = {0};
        scene.cluster.world().network().intercept(frame -> {
            boolean isOwn = frame.to() == apps.get(0).machine;
            long leftNs = endNs - scene.cluster.world().nowNs();
            fetched[0] +=
                    isOwn && frame.type() == FrameType.BYTES ? frame.body().readableBytes() : 0;
            return isOwn && frame.type() == FrameType.EPOCHS && leftNs > 0
                    ? Verdict.delay(Duration.ofNanos(leftNs))
                    : Verdict.DELIVER;
        });

        scene.run(1_000);
        scene.stopLoad();

        apps.forEach(scene::assertReadAll);
        assertThat(fetched[0]).isLessThan(50_000);
    }

    private static boolean isPush(Frame frame) {
        return frame.type() == FrameType.APPEND && frame.service() == Service.FETCH;
    }

    /** The buffer is too small for all that is pushed during the election, so the frozen node's batches must be fetched. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aReaderWaitsOnlyOnceForAFrozenLeaderThatIsABrokerToo(int seed) {
        Scene busy = new Scene(seed, 0).valueBytes(1024).start();
        App app = busy.app("app", reader -> reader.bufferBytes(256 << 10));
        busy.startLoad(Duration.ofNanos(500_000));
        busy.run(800);

        busy.cluster.machine(busy.cluster.status().rootLeader()).pause();
        busy.run(600);

        System.out.println("Longest wait of a reader: " + app.longestStall().toMillis() + " ms (simulated)");
        assertThat(app.longestStall()).isLessThan(Duration.ofMillis(220));
    }

    /** From now on, how many frames of a type each machine gets. */
    private Map<SimMachine, Integer> count(FrameType type) {
        Map<SimMachine, Integer> counts = new HashMap<>();
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() == type && frame.service() == Service.FETCH) {
                counts.merge(frame.to(), 1, Integer::sum);
            }
            return Verdict.DELIVER;
        });
        return counts;
    }
}
