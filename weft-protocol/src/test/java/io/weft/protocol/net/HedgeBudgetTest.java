package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
    private static final long MS = 1_000_000;
    private static final int BYTES = 64 << 10;

    private final HedgeBudget budget = new HedgeBudget(0);

    @Test
    void ifEveryBatchIsLateFewAreHedged() {
        int hedges = 0;
        for (int ms = 0; ms < 100_000; ms++) {
            budget.onFirstSend(BYTES, ms * MS);
            hedges += budget.trySpend(BYTES, ms * MS) ? 1 : 0;
        }

        assertThat(hedges).isBetween(3000, 3300);
    }

    @Test
    void aLongCalmSavesUpAQuarterOfASecond() {
        for (int ms = 0; ms < 100_000; ms++) {
            budget.onFirstSend(BYTES, ms * MS);
        }
        int hedges = 0;
        while (budget.trySpend(BYTES, 100_000 * MS)) {
            hedges++;
        }

        assertThat(hedges).isBetween(200, 300);
    }
}
