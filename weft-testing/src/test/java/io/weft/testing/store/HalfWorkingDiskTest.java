package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimDisk.Operation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk fails one kind of call, and does the others. */
class HalfWorkingDiskTest {
    private final FilledCluster filled =
            new FilledCluster(FilledCluster.withBrokers(3)).publish(20).settle();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatGivesNothingBackIsNamedUntilItDoes(boolean isFull) {
        filled.disk(4).takeAllFreeSpace(isFull);
        filled.disk(4).failWhere((operation, path) -> operation == Operation.READ);
        filled.run(15);
        assertThat(filled.cluster.metric("weft.store.failed.disks")).isEqualTo(1);

        filled.disk(4).failWhere((operation, path) -> false);
        filled.run(15);
        assertThat(filled.cluster.metric("weft.store.failed.disks")).isZero();
    }

    @Test
    void oneThatGivesNothingBackGetsNoNewCopies() throws IOException {
        long before = RebalancingTest.heldBytes(filled, 4);
        filled.disk(4).failWhere((operation, path) -> operation == Operation.READ);
        filled.run(30);

        filled.publish(200).readAll();

        filled.cluster.machine(4).kill();
        filled.disk(4).failWhere((operation, path) -> false);
        assertThat(RebalancingTest.heldBytes(filled, 4)).isLessThanOrEqualTo(before);
    }

    @Test
    void votersGoOnIfTheirSpareFileFailsToGrow() {
        List<Integer> voters = List.of(1, 2, 3);
        for (int node : voters) {
            filled.cluster.machine(node).kill();
            int[] opens = {0};
            List<String> before = filled.disk(node).paths();
            filled.disk(node)
                    .failWhere((operation, path) -> operation == Operation.OPEN
                            && path.endsWith("/spare")
                            && filled.disk(node).paths().stream()
                                    .anyMatch(log -> log.contains("/log-") && !before.contains(log))
                            && opens[0]++ == 0);
            filled.cluster.start(node);
        }

        filled.run(5);

        assertThat(voters).allMatch(node -> filled.cluster.machine(node).isRunning());
        assertThat(filled.takesAPublish()).isTrue();
    }
}
