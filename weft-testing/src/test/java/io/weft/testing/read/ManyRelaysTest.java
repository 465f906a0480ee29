package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.view.Tree;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Readers of one topic each, among 256 relays. A message stands for a
 * batch of 64 KiB, and buffers and links are smaller by as much. One relay in sixteen is too slow to take in a topic.
 */
class ManyRelaysTest {
    private static final int RELAYS = 256;
    private static final int READERS = 8;
    private static final int SECONDS = 10;
    private static final int MESSAGES_PER_S = 20_000;
    private static final long LINK_NS_PER_BYTE = 2_000;
    private static final long SLOW_LINK_NS_PER_BYTE = 5_300;

    private final Scene scene = new Scene(1, RELAYS).valueBytes(1024);

    @Test
    void filteredReadersThatStartBehindCatchUpAtLittleCostToThemselvesTheTreeAndTheRoot() {
        scene.cluster.set("segment.bytes", "1MiB").set("relay.threads", "1");
        scene.cluster.set("index.cache.bytes", "256KiB");
        scene.start();
        scene.cluster.world().network().setDelay(Duration.ofMillis(1));
        limitLinks();
        scene.startLoad(Duration.ofNanos(5_500_000_000L / MESSAGES_PER_S));
        SimMachine leader = scene.cluster.machine(scene.cluster.status().rootLeader());
        long rootFrames = leader.traffic().frames(Service.ROOT);
        scene.run(2_000);
        long usualRootFramesPerS = (leader.traffic().frames(Service.ROOT) - rootFrames) / 2;
        rootFrames = leader.traffic().frames(Service.ROOT);
        List<App> apps = IntStream.range(0, READERS)
                .mapToObj(i -> scene.app(
                        "app-" + i,
                        reader -> reader.topics("topic-" + i).useRelays(true).bufferBytes(1 << 20)))
                .toList();

        long leastBehind = Long.MAX_VALUE;
        for (int tenth = 0; tenth < 10 * SECONDS; tenth++) {
            scene.run(100);
            leastBehind = Math.min(leastBehind, most(apps, app -> scene.end() - app.reader.position()));
        }

        assertThat(leastBehind).isLessThan(3 * MESSAGES_PER_S / 2);
        assertThat(most(apps, app -> app.machine.traffic().frames(Service.FEED)) / SECONDS)
                .as("frames a second")
                .isLessThan(1_600);
        assertThat((leader.traffic().frames(Service.ROOT) - rootFrames) / SECONDS)
                .isLessThan(usualRootFramesPerS * 3 / 2);
        assertThat(scene.cluster.metric("weft.relay.pulled.bytes")).isLessThan(1.5 * scene.end() * 1024);
        ToLongFunction<SimMachine> epochBytes = node -> node.traffic().bytesReceived(Service.EPOCHS);
        assertThat(scene.cluster.machines().stream().mapToLong(epochBytes).sum())
                .isLessThan(RELAYS / 8 * most(scene.cluster.machines(), epochBytes));
        scene.stopLoad();
        for (int i = 0; i < READERS; i++) {
            String topic = "topic-" + i;
            scene.assertRead(apps.get(i), 0, sent -> sent.topic().equals(topic));
        }
    }

    private void limitLinks() {
        Map<SimMachine, Long> nsPerByte = new HashMap<>();
        // The index is not scaled down, so the top of the tree, which reads its archive, has no limit.
        scene.relays.stream()
                .filter(relay -> relay > Tree.FANOUT)
                .forEach(relay -> nsPerByte.put(
                        scene.cluster.machine(relay), relay % 16 == 0 ? SLOW_LINK_NS_PER_BYTE : LINK_NS_PER_BYTE));
        Map<SimMachine, Long> busyUntilNs = new HashMap<>();
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() != FrameType.BYTES || !nsPerByte.containsKey(frame.to())) {
                return Verdict.DELIVER;
            }
            long nowNs = scene.cluster.world().nowNs();
            long untilNs = Math.max(nowNs, busyUntilNs.getOrDefault(frame.to(), 0L))
                    + frame.body().readableBytes() * nsPerByte.get(frame.to());
            busyUntilNs.put(frame.to(), untilNs);
            return Verdict.delay(Duration.ofNanos(untilNs - nowNs));
        });
    }

    private static <T> long most(List<T> all, ToLongFunction<T> measure) {
        return all.stream().mapToLong(measure).max().orElseThrow();
    }
}
