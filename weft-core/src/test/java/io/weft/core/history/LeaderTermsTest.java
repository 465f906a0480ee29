package io.weft.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Term number n has the leader term 10 n, and the versions from 100 n. */
class LeaderTermsTest {
    private LeaderTerms terms = new LeaderTerms(List.of(new LeaderTerms.Start(10, 100, false)));
    private int count = 1;

    private void elect(int times, boolean keepsOldest) {
        for (int i = 0; i < times; i++) {
            count++;
            terms = terms.plus(10L * count, 100L * count, keepsOldest);
        }
    }

    @Test
    void noViewOfItsOwnIsExcludedWhateverWasLeftOut() {
        for (int times : new int[] {100, 400, 30, 400, 3, 70, 500}) {
            elect(times, times == 400 || times == 70);
            assertThat(terms.starts()).hasSizeLessThanOrEqualTo(256);
            for (int term = 1; term <= count; term++) {
                assertThat(terms.excludes(10L * term, 100L * term + 99, true)).isFalse();
            }
        }
        assertThat(terms.starts()).hasSize(64);
    }

    @Test
    void thePartingIsKnownAfterAnyNumberOfElections() {
        elect(99, false);
        elect(5000, true);

        assertThat(terms.excludes(1005, 10_050, true)).isTrue();
        assertThat(terms.excludes(1000, 10_100, true)).isTrue();
    }
}
