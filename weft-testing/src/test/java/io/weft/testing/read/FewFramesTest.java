package io.weft.testing.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each frame wakes a subscriber, which costs more than the bytes in it. */
class FewFramesTest {
    private static final int SECONDS = 3;

    private final Scene scene = new Scene(1, 2).topics(batch -> "t").start();
    private final List<Long> chunksNs = new ArrayList<>();
    private int emptyChunks;
    private int answers;

    @Test
    void oneOfACrowdGetsAHundredASecondAndNoHeartbeat() {
        List<App> apps = IntStream.range(0, 80).mapToObj(this::subscriber).toList();
        scene.startLoad(ofMillis(2));

        watch(apps.get(0));

        assertThat(chunksNs).hasSizeBetween(80 * SECONDS, 101 * SECONDS);
        assertThat(emptyChunks).isZero();
        assertThat(answers).as("echoes and advice").isBetween(SECONDS, 15 * SECONDS);
        scene.stopLoad();
        apps.forEach(scene::assertReadAll);
    }

    @Test
    void anIdleOneHearsOfItsServerTenTimesASecond() {
        watch(subscriber(0));

        assertThat(chunksNs).hasSizeBetween(10 * SECONDS - 1, 11 * SECONDS + 1);
        assertThat(IntStream.range(1, chunksNs.size()).mapToLong(i -> chunksNs.get(i) - chunksNs.get(i - 1)))
                .allMatch(gapNs -> gapNs < ofMillis(105).toNanos());
    }

    private App subscriber(int number) {
        return scene.app("app-" + number, reader -> reader.useRelays(true));
    }

    private void watch(App app) {
        scene.run(2_000);
        scene.cluster.world().network().intercept(frame -> {
            if (frame.to() == app.machine && frame.type() == FrameType.CHUNK) {
                chunksNs.add(scene.cluster.world().nowNs());
                emptyChunks += frame.body().readableBytes() < 100 ? 1 : 0;
            } else if (frame.to() == app.machine && frame.service() == Service.FEED) {
                answers++;
            }
            return Verdict.DELIVER;
        });
        scene.run(SECONDS * 1_000);
    }
}
