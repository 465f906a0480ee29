package io.weft.testing.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.core.host.Disk;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups commit, and nothing has been published, so no trim can free what the commits take. */
class EmptyLogTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set("segment.bytes", "1MiB").start();
    private final Weft weft = cluster.client("app");

    /**
     * Six writers have open segments, of up to 1 MiB on two nodes each. The root's six files creep up by a MiB or two to their largest
     * size. So the total swings by up to 24 MiB, and only a long run tells that from growth. Keeping all would take 240 MB.
     */
    @Test
    void whatTheCommitsTakeDoesNotGrowWithoutBound() throws IOException {
        commit30Megabytes();
        long before = usedBytes();
        long openBefore = openBytes();
        for (int round = 0; round < 4; round++) {
            commit30Megabytes();

            long grown = usedBytes() - before;
            assertThat(grown).isLessThan(24 << 20);
            if (round == 0) {
                assertThat(grown - (openBytes() - openBefore))
                        .as("apart from open segments")
                        .isLessThan(10 << 20);
            }
            assertThat(closedCopies()).as("of 60 a round").isLessThan(10);
        }
        assertThat(cluster.await(weft.groups().describeAsync("g")).offsets()).isEqualTo(offsets(599, 50));
    }

    private void commit30Megabytes() {
        for (int i = 0; i < 600; i++) {
            cluster.await(weft.groups().commitOffsetsAsync("g", 0, offsets(i, 50)));
        }
        cluster.world().run(ofSeconds(60));
    }

    private static Map<String, Offset> offsets(long value, int count) {
        return IntStream.range(0, count)
                .boxed()
                .collect(Collectors.toMap(name -> "o" + name, name -> new Offset(value, (value + "x".repeat(990)))));
    }

    private long closedCopies() {
        return cluster.machines().stream()
                .flatMap(node -> node.disk().paths().stream())
                .filter(path -> path.endsWith(".segment"))
                .count();
    }

    private long openBytes() throws IOException {
        long bytes = 0;
        for (SimMachine node : cluster.machines()) {
            for (String path : node.disk().paths()) {
                if (path.endsWith(".part")) {
                    int slash = path.lastIndexOf('/');
                    try (Disk.File file =
                            node.disk().folder(path.substring(0, slash)).open(path.substring(slash + 1))) {
                        bytes += file.size();
                    }
                }
            }
        }
        return bytes;
    }

    private long usedBytes() {
        return cluster.machines().stream()
                .mapToLong(node -> node.disk().usedBytes())
                .sum();
    }
}
