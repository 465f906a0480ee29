package io.weft.core.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One append hangs, and the disk answers every other call. */
class HungAppendTest {
    private final LoneStore lone = new LoneStore(1, "256KiB");

    @Test
    void testsThatPassDoNotHideIt() {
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
        lone.idle(3000);

        for (int second = 3; second < 20; second++) {
            assertThat(health.obstacle()).as("after %d s", second).isNotNull();
            lone.idle(1000);
        }
        lone.await();
        assertThat(health.obstacle()).isNull();
    }
}
