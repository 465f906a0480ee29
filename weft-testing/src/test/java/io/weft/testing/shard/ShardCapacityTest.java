package io.weft.testing.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Shards take file descriptors, of which the smallest supported node has 1,024. */
class ShardCapacityTest {
    private static final int SMALL = 1024;
    private static final int FITTING = 34;

    private final SimCluster cluster = new SimCluster(1, 1);
    private final Admin admin = cluster.client("operator").admin();

    @Test
    void tooManyAreRefusedAndTheMostThatAreAllowedFitWithANodeLost() {
        cluster.machines().forEach(machine -> machine.limitFileDescriptors(SMALL));
        cluster.set("shard.inline.bytes", "128").start();
        assertRefused(256);
        assertRefused(FITTING + 1);

        SimLoad load = new SimLoad(cluster);
        cluster.await(admin.reshard(FITTING));
        cluster.awaitStatus("the shards are made", report -> report.shards().size() == FITTING);
        cluster.machine(3).kill();
        cluster.world().run(ofSeconds(5));
        assertThat(cluster.machines())
                .map(machine -> Arrays.stream(Service.values())
                        .mapToInt(machine.traffic()::connections)
                        .sum())
                .allSatisfy(open -> assertThat(open).isLessThan(SMALL / 3));
        cluster.start(3);
        load.finish();
    }

    @Test
    void theNodeWithTheLowestLimitDecidesUntilThatIsRaised() {
        int follower = cluster.start().status().rootLeader() % 3 + 1;
        restartWith(follower, SMALL);
        assertRefused(40);

        restartWith(follower, 65_536);
        cluster.await(admin.reshard(40));
        cluster.awaitStatus("the shards are made", report -> report.shards().size() == 40);

        restartWith(follower, SMALL);
        cluster.await(admin.reshard(39));
    }

    @Test
    void aNewClusterGetsNoMoreThanFit() {
        cluster.machines().forEach(machine -> machine.limitFileDescriptors(SMALL));
        assertThat(cluster.set("shards", "256").start().status().shards()).hasSize(FITTING);
    }

    private void restartWith(int node, long descriptors) {
        cluster.stop(node);
        cluster.machine(node).limitFileDescriptors(descriptors);
        cluster.start(node);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(2));
    }

    private void assertRefused(int shards) {
        assertThatThrownBy(() -> cluster.await(admin.reshard(shards)))
                .hasMessageContaining("file descriptors for " + FITTING + " shards");
    }
}
