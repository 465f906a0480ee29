package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader that is behind fetches from many brokers at once, of which some are always late. */
class ManyBrokersTest {
    private static final Duration LATE = Duration.ofMillis(80);
    private static final int MESSAGE_BYTES = 16 << 10;

    @Test
    void aClientWithOneLoopReadsOnWhileAFewFetchesAreLate() {
        Scene scene = new Scene(1, 0).valueBytes(MESSAGE_BYTES);
        for (int i = 0; i < 9; i++) {
            scene.cluster.addNode("broker");
        }
        scene.cluster.set("segment.bytes", "1MiB").set("index.cache.bytes", "1MiB");
        scene.start().publish(8_000);
        scene.run(3_000);
        SimMachine machine = scene.cluster.clientMachine("app");
        scene.cluster.world().network().cap(machine, 1_000_000_000);
        scene.cluster
                .world()
                .network()
                .intercept(frame -> frame.type() == FrameType.BYTES
                                && frame.to() == machine
                                && scene.cluster.world().random().nextInt(20) == 0
                        ? Verdict.delay(LATE)
                        : Verdict.DELIVER);
        Weft weft = Weft.on(
                List.of(machine.newLoop()), List.of(scene.cluster.machine(2).address()));

        App app = new App(
                scene.cluster.world(),
                machine,
                scene.cluster.await(weft.reader().openAsync()));
        scene.assertReadAll(app);

        long tookNs = app.timesNs.get(app.timesNs.size() - 1) - app.timesNs.get(2_000);
        double bytesPerS = (scene.end() - 2_000.0) * MESSAGE_BYTES / tookNs * 1e9;
        assertThat(bytesPerS).isGreaterThan(2.7e8);
    }
}
