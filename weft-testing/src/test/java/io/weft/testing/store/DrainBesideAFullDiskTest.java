package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("drain-counts-full-disk")
    void noDrainStopsThat() {
        filled.cluster.await(filled.weft.admin().drain(5).handle((done, refusal) -> true));
        filled.run(12);

        assertThat(filled.takesAPublish()).isTrue();
    }
}
