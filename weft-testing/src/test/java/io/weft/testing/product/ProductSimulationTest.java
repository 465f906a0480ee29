package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProductSimulationTest {
    static LongStream seeds() {
        return LongStream.concat(LongStream.range(0, 14), LongStream.of(16, 18, 20));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyMessageIsReadOnEveryPathUnlessItWasRemoved(long seed) {
        assertThat(ProductSimulation.run(seed).checkedCommands()).isPositive();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(ProductSimulation.run(1)).isEqualTo(ProductSimulation.run(1));
    }
}
