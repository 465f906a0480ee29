package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.client.Publisher;
import io.weft.kafka.ClusterLiveness;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How old a listener takes a new connection to be. */
class ClusterLivenessTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();

    /** It hears of the log's new end long before it has accepted all that waited in its backlog. */
    @Test
    void oneThatMayHaveWaitedOutAPauseIsOlderThanWhatWasWrittenMeanwhile() {
        Publisher successor =
                cluster.await(cluster.client("successor").publisher().openAsync());
        SimMachine machine = cluster.clientMachine("listener");
        Loop loop = machine.newLoop();
        ClusterLiveness liveness = new ClusterLiveness(
                loop,
                Internals.on(List.of(loop), List.of(cluster.machine(1).address()))
                        .log());
        cluster.world().run(ofSeconds(2));

        machine.pause();
        long written = cluster.await(successor.publish("t", 0, 0, null, List.of(), null));
        cluster.world().run(ofSeconds(3));
        machine.resume();

        for (int ms = 0; ms < 900; ms += 10) {
            assertThat(liveness.endBeforeAccept()).as("after %d ms", ms).isLessThanOrEqualTo(written);
            cluster.world().run(ofMillis(10));
        }
        cluster.world().run(ofMillis(500));
        assertThat(liveness.endBeforeAccept()).isGreaterThan(written);
    }
}
