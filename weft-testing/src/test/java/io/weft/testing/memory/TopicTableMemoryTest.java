package io.weft.testing.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopicTableMemoryTest {
    /** A node stays within its heap only if its shares count what it holds. */
    @Test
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

    @Test
    void firstMessagesCreateNoTopicsBeyondTheShare() {
        SimCluster cluster = new SimCluster(1, 0).set("topics.max", "100000").start();
        Weft weft = cluster.client("app");
        List<String> names = IntStream.range(10_000, 80_000)
                .mapToObj(i -> "t".repeat(240) + i)
                .toList();
        cluster.await(weft.admin().topics().use(names));

        Publisher publisher = cluster.await(weft.publisher().openAsync());
        assertThatThrownBy(() -> cluster.await(publisher.publish("u".repeat(245), new byte[1])))
                .hasMessageContaining("weft topics delete");
        assertThat(cluster.await(publisher.publish(names.get(0), new byte[1]))).isZero();
        MemoryShare share = cluster.machine(1).host().memory().share(MemoryUse.TOPICS);
        assertThat(share.usedBytes()).isBetween(share.limitBytes() - 512, share.limitBytes());
    }

    private static long countedBytes(SimCluster cluster) {
        return Stream.of(MemoryUse.values())
                .mapToLong(use -> cluster.machine(1).host().memory().share(use).usedBytes())
                .sum();
    }
}
