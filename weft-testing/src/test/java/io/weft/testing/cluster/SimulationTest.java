package io.weft.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void aFixedSetOfSeedsKeepsEveryPromiseAndRecovers() {
        assertThat(LongStream.range(0, 60).parallel().mapToObj(Simulation::run))
                .allSatisfy(
                        result -> assertThat(result.verdict().acknowledged()).isPositive());
    }

    @Test
    void soDoesOneInWhichVotersChange() {
        assertThat(LongStream.range(-20, 0).parallel().mapToObj(Simulation::run))
                .allSatisfy(
                        result -> assertThat(result.verdict().acknowledged()).isPositive());
    }

    @Test
    void soDoesOneInWhichAllDisksGarbleTornBlocks() {
        assertThat(LongStream.range(0, 20)
                        .parallel()
                        .mapToObj(seed -> Simulation.run(Simulation.FIRST_GARBLING_SEED + seed)))
                .allSatisfy(
                        result -> assertThat(result.verdict().acknowledged()).isPositive());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed : new long[] {1, 2}) {
            assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
        }
    }
}
