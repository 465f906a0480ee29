package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.kafka.common.FencedOffsets;
import io.weft.testing.cluster.SimCluster;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The commits of a Kafka group's members that come while another is being stored. */
class MergedCommitsTest {
    private static final Offset LARGE = new Offset(1, "x".repeat(4000));

    @Test
    void oneThatFindsNoRoomFailsNoOther() {
        SimCluster cluster = new SimCluster(1, 0).start();
        Groups groups = cluster.client("listener").groups();
        FencedOffsets register =
                cluster.await(FencedOffsets.take(groups, "g", 1)).register();
        cluster.await(register.write(Map.of("t/0", new Offset(1, ""))));
        boolean fits = true;
        for (int i = 0; fits; i++) {
            fits = cluster.await(register.write(Map.of("filler/" + i, LARGE)).handle((done, thrown) -> thrown == null));
        }

        register.write(Map.of("t/0", new Offset(2, "")));
        CompletableFuture<Void> before = register.write(Map.of("t/0", new Offset(3, "")));
        CompletableFuture<Void> large = register.write(Map.of("large/0", LARGE, "large/1", LARGE));
        CompletableFuture<Void> after = register.write(Map.of("t/0", new Offset(4, "")));
        cluster.world().run(ofSeconds(5));

        assertThat(before).isCompleted();
        assertThat(large).isCompletedExceptionally();
        assertThat(after).isCompleted();
        assertThat(cluster.await(groups.describeAsync("g")).offsets())
                .containsEntry("t/0", new Offset(4, ""))
                .doesNotContainKey("large/0");
    }
}
