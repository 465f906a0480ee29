package io.weft.testing.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** Every closed segment takes room in the catalog, however little it holds. */
class TrickleTest {
    private final SimCluster cluster =
            new SimCluster(1, 0).set("segment.bytes", "128MiB").start();

    private long closedSegments() {
        return cluster.machine(1).disk().paths().stream()
                .filter(path -> path.endsWith(".segment"))
                .count();
    }

    @Test
    void aMessageEveryTwelveSecondsDoesNotTakeASegmentEach() {
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        for (int i = 0; i < 40; i++) {
            cluster.await(publisher.publish("readings", new byte[10]));
            cluster.world().run(ofSeconds(12));
        }

        assertThat(closedSegments()).isBetween(1L, 12L);
    }
}
