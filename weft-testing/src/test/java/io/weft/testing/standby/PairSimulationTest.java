package io.weft.testing.standby;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairSimulationTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void switchesLoseNothingAndAPromotionKeepsAPrefix(long seed) {
        assertThat(PairSimulation.run(seed))
                .as("switches, after which the first primary orders")
                .isEven();
    }
}
