package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The named offsets of a program that divides the work itself. */
class OwnOffsetsTest {
    private static final Map<String, Offset> OFFSETS = Map.of("part", new Offset(41, ""));

    private final SimCluster cluster = new SimCluster(1, 0).start();
    private final Groups groups = cluster.client("program").groups();

    @ParameterizedTest
    @ValueSource(longs = {0, 1, Long.MAX_VALUE})
    void aDeletedGroupRefusesItsLastFence(long fence) {
        cluster.await(groups.commitOffsetsAsync("job", fence, OFFSETS));
        cluster.await(groups.deleteAsync("job"));

        assertThatThrownBy(() -> cluster.await(groups.commitOffsetsAsync("job", fence, OFFSETS)))
                .hasMessageContaining("deleted under this one");
        assertThat(cluster.await(groups.listAsync())).isEmpty();
    }

    @Test
    void alsoAfterReadersHaveTakenItsNameAndAllNodesHaveRestarted() {
        aDeletedGroupRefusesItsLastFence(0);
        cluster.world().run(Duration.ofSeconds(10));
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        cluster.await(groups.resetAsync("job", 0));

        assertThatThrownBy(() -> cluster.await(groups.commitOffsetsAsync("job", 0, OFFSETS)))
                .hasMessageContaining("later fence");
    }

    @Test
    void aDeletedGroupGivesAFenceThatItTakes() {
        cluster.await(groups.commitOffsetsAsync("job", 1, OFFSETS));
        cluster.await(groups.deleteAsync("job"));

        cluster.await(groups.commitOffsetsAsync("job", cluster.await(groups.fenceAsync("job")), OFFSETS));

        assertThat(cluster.await(groups.describeAsync("job")).offsets()).isEqualTo(OFFSETS);
    }

    @Test
    void aNameThatWouldBeHiddenIsRefused() {
        assertThatThrownBy(() ->
                        cluster.await(groups.commitOffsetsAsync("job", 1, Map.of("#dropped:part", new Offset(41, "")))))
                .hasMessageContaining("#dropped:part");
    }
}
