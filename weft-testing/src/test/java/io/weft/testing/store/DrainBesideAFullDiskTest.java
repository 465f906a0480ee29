package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of three brokers, node 4 has no room. */
class DrainBesideAFullDiskTest {
    private final FilledCluster filled =
            new FilledCluster(FilledCluster.withBrokers(3)).publish(60).settle();

    DrainBesideAFullDiskTest() {
        filled.disk(4).setCapacity(filled.disk(4).usedBytes());
        filled.publish(60).run(12);
    }

    @Test
    void theOthersTakePublishes() {
        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void noDrainStopsThat() {
        filled.cluster.await(filled.weft.admin().drain(5).handle((done, refusal) -> true));
        filled.run(12);

        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void theRefusalNamesItAndEndsOnceItHasRoom() {
        assertThat(refusalToDrain(5)).hasMessageContainingAll("too few brokers", "[4]", "full");

        filled.disk(4).setCapacity(Long.MAX_VALUE / 2);
        filled.run(2);
        assertThat(refusalToDrain(5)).isNull();
    }

    @Test
    void itsOwnNodeIsDrained() {
        assertThat(refusalToDrain(4)).isNull();
        assertThat(filled.takesAPublish()).isTrue();
    }

    private @Nullable Throwable refusalToDrain(int node) {
        return filled.cluster.await(filled.weft.admin().drain(node).handle((done, refusal) -> refusal));
    }
}
