package io.weft.core.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One append hangs, and the disk answers every other call. */
class HungAppendTest {
    private final LoneStore lone = new LoneStore(1, "256KiB");

    @Test
    void testsThatPassDoNotHideIt() {
        DiskHealth health = hangAnAppend();
        lone.idle(3000);

        for (int second = 3; second < 20; second++) {
            assertThat(health.obstacle()).as("after %d s", second).isNotNull();
            lone.idle(1000);
        }
        lone.await();
        assertThat(health.obstacle()).isNull();
    }

    @Test
    void norDoTheWritesOfAnotherLane() {
        DiskHealth health = hangAnAppend();
        Loop loop = lone.machine.host().newLoop("other-lane");
        BusyLane other = new BusyLane();
        loop.execute(() -> other.start(loop));
        lone.idle(10_000);

        assertThat(health.obstacle())
                .as(
                        "when the hung lane has stored %d of 200 bytes, and the other %d",
                        lone.confirmed.get(1L), other.stored)
                .isNotNull();
    }

    private DiskHealth hangAnAppend() {
        lone.start();
        SimHost host = lone.machine.host();
        Loop loop = host.newLoop("watch");
        DiskHealth health = lone.store.health();
        loop.execute(() -> health.watch(
                loop, new DiskLoops(host, loop, "probe", 1), host.metrics().timer("test"), () -> {}));
        lone.idle(1000);
        lone.append(1, 100, 1);

        lone.disk.stall(ofSeconds(20));
        lone.send(100, 1);
        lone.idle(1);
        lone.disk.stall(Duration.ZERO);
        return health;
    }

    private final class BusyLane implements SegmentStore.Listener {
        private int stored;

        void start(Loop loop) {
            try {
                SegmentStore.Appender appender =
                        lone.store.lane(loop, Use.BATCHES).begin(2, Use.BATCHES, this);
                loop.every(Duration.ofMillis(100).toNanos(), () -> appender.append(LoneStore.bytesOf(2, 0, 100)));
            } catch (IOException e) {
                onFailure(e);
            }
        }

        @Override
        public void onDurable(int end, long writeNs) {
            stored = end;
        }

        @Override
        public void onFailure(IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
