package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProductSimulationTest {
    private static final LongAccumulator MOST_THROUGH_HEADS = new LongAccumulator(Math::max, 0);

    static LongStream seeds() {
        return Stream.of(
                        LongStream.range(0, 14),
                        LongStream.of(16, 18, 20),
                        LongStream.of(0, 1, 2, 16).map(seed -> Stage.FIRST_WASTEFUL_SEED + seed))
                .flatMapToLong(some -> some);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyMessageIsReadOnEveryPathUnlessItWasRemoved(long seed) {
        assertThat(run(seed).checkedCommands()).isPositive();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(1)).isEqualTo(run(1));
    }

    /** No seed chooses that path. Readers are advised to take it, so a change of the advice could leave it untested. */
    @AfterAll
    static void readersHaveReadThroughHeadsInSomeSeed() {
        assertThat(MOST_THROUGH_HEADS.get()).isGreaterThan(10_000);
    }

    private static ProductSimulation.Result run(long seed) {
        ProductSimulation.Result result = ProductSimulation.run(seed);
        MOST_THROUGH_HEADS.accumulate(result.bytesThroughHeads());
        return result;
    }
}
