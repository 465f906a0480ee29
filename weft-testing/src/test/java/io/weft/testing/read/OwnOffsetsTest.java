package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.testing.cluster.SimCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The named offsets of a program that divides the work itself. */
class OwnOffsetsTest {
    private static final Map<String, Offset> OFFSETS = Map.of("part", new Offset(41, ""));

    private final SimCluster cluster = new SimCluster(1, 0).start();
    private final Groups groups = cluster.client("program").groups();

    @ParameterizedTest
    @ValueSource(longs = {1, Long.MAX_VALUE})
    void aDeletedGroupRefusesItsLastFence(long fence) {
        cluster.await(groups.commitOffsetsAsync("job", fence, OFFSETS));
        cluster.await(groups.deleteAsync("job"));

        assertThatThrownBy(() -> cluster.await(groups.commitOffsetsAsync("job", fence, OFFSETS)))
                .hasMessageContaining("deleted under this one");
        assertThat(cluster.await(groups.listAsync())).isEmpty();
    }

    @Test
    @ExpectedToFail("core6-deleted-group-takes-its-old-fence")
    void alsoIfThatIsZero() {
        aDeletedGroupRefusesItsLastFence(0);
    }

    /** A fence is kept for good, so jobs that use none would in the end leave no room for any group. */
    @Test
    void aJobThatUsesNoFenceLeavesNothingBehind() {
        cluster.await(groups.commitOffsetsAsync("job", 0, OFFSETS));
        cluster.await(groups.deleteAsync("job"));

        assertThat(cluster.await(groups.fenceAsync("job"))).isZero();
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
