package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of three brokers, node 4 is up but can store nothing. */
class DrainBesideADeadDiskTest {
    private final FilledCluster filled =
            new FilledCluster(FilledCluster.withBrokers(3)).publish(60).settle();

    DrainBesideADeadDiskTest() {
        filled.disk(4).failWhere((operation, path) -> true);
        filled.settle().settle();
    }

    @Test
    void aWorkingBrokerIsNotDrainedUntilThatDiskWorksAgain() {
        assertThat(refusalToDrain(5)).hasMessageContainingAll("too few brokers", "[4]");
        assertThat(filled.takesAPublish()).isTrue();

        filled.disk(4).failWhere((operation, path) -> false);
        filled.settle();
        assertThat(refusalToDrain(5)).isNull();
    }

    @Test
    void itsOwnNodeIsDrained() {
        assertThat(refusalToDrain(4)).isNull();
        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void itIsListedForTheStatusUntilItsDiskWorksAgain() {
        assertThat(filled.unfitBrokers().nodes()).containsExactly(4);

        filled.disk(4).failWhere((operation, path) -> false);
        filled.settle();
        assertThat(filled.unfitBrokers().nodes()).isEmpty();
    }

    private @Nullable Throwable refusalToDrain(int node) {
        return filled.cluster.await(filled.weft.admin().drain(node).handle((done, refusal) -> refusal));
    }
}
