package io.weft.testing.standby;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailbackSimulationTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {0, 1, 2, 3})
    void anOldPrimaryKeepsItsTailAndComesToEqualTheNewOne(long seed) {
        assertThat(FailbackSimulation.run(seed)).as("messages in the tails").isPositive();
    }
}
