package io.weft.core.summary;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log of six batches, each of which a step must read whole. */
class LargeBatchStepsTest {
    private static final int BATCH = 15_000;

    @Test
    @ExpectedToFail("fix17-large-batches-stall-retention")
    void stepsGrowThoughOneBatchTakesOverASecond() {
        assertThat(steps(1_200_000_000L)).isLessThan(40);
    }

    @Test
    @ExpectedToFail("fix17-large-batches-stall-retention")
    void andThoughItTakesLongerThanAStepMay() {
        assertThat(steps(6_000_000_000L)).isLessThan(40);
    }

    private static int steps(long nsForEachBatch) {
        StepSize size = new StepSize();
        int steps = 0;
        for (long from = 0; from < 6 * BATCH; steps++) {
            long taken = size.positions();
            long tookNs = ((from + taken - 1) / BATCH - from / BATCH + 1) * nsForEachBatch;
            boolean done = tookNs < StepSize.LONGEST_NS || !StepSize.mayBeGivenUp(taken);
            size.onStep(taken, done, done ? tookNs : StepSize.LONGEST_NS);
            from += done ? taken : 0;
        }
        return steps;
    }
}
