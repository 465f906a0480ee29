package io.weft.testing.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TopicTableMemoryTest {
    /** A node stays within its heap only if its shares count what it holds. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/topics-table-runs-nodes-out-of-memory.md",
            withExceptions = AssertionError.class)
    void aShareCountsTheTable() {
        SimCluster cluster = new SimCluster(1, 1).start();
        List<String> names =
                IntStream.range(0, 5_000).mapToObj(i -> "t".repeat(240) + i).toList();
        cluster.world().run(Duration.ofSeconds(5));
        long before = countedBytes(cluster);

        cluster.await(cluster.client("admin").admin().topics().use(names));
        cluster.world().run(Duration.ofSeconds(5));

        assertThat(countedBytes(cluster) - before).isGreaterThan(240L * names.size());
    }

    private static long countedBytes(SimCluster cluster) {
        return Stream.of(MemoryUse.values())
                .mapToLong(use -> cluster.machine(1).host().memory().share(use).usedBytes())
                .sum();
    }
}
