package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardCommandsTest {
    @Test
    void aReshardIsNotDoneWhileItsShardsAreUnequal() {
        Status.Shard half = new Status.Shard(0, 1, 0, 0, 512, 1);

        assertThat(AdminCommand.leftToRecut(List.of(half, new Status.Shard(1, 1, 0, 512, 1024, 2)), 2))
                .isEmpty();
        assertThat(AdminCommand.leftToRecut(
                        List.of(half, new Status.Shard(1, 1, 0, 512, 768, 2), new Status.Shard(2, 1, 0, 768, 1024, 3)),
                        3))
                .isNotEmpty();
    }

    @Test
    void aDrainEndsAMoveThoughItIsCancelled() {
        SimCluster cluster = new SimCluster(1, 1);
        int sequencer = cluster.addNode("sequencer");
        Admin admin = cluster.start().client("operator").admin();
        cluster.await(admin.move(0, sequencer));
        cluster.awaitStatus("it has moved", report -> report.shards().get(0).node() == sequencer);
        cluster.await(admin.drain(sequencer));
        cluster.awaitStatus("it has left", report -> report.shards().get(0).node() != sequencer);

        cluster.await(admin.undrain(sequencer));
        cluster.world().run(Duration.ofSeconds(10));

        assertThat(cluster.status().shards()).noneMatch(shard -> shard.node() == sequencer);
    }
}
