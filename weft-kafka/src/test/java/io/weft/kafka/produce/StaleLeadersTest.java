package io.weft.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.produce.StaleLeaders.Step;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StaleLeadersTest {
    private static final long MS = 1_000_000;

    private final StaleLeaders connection = new StaleLeaders();

    @Test
    void theHomeRefusesTheFirstSendAndThoseBesideItButNotTheRetry() {
        assertThat(connection.next(true, 15_000, 0)).isEqualTo(Step.REFUSE);
        assertThat(connection.holdNs(0)).isEqualTo(500 * MS);
        assertThat(connection.next(true, 15_600, 600 * MS)).isEqualTo(Step.REFUSE);
        assertThat(connection.holdNs(600 * MS)).isZero();
        assertThat(connection.next(true, 15_740, 740 * MS)).isEqualTo(Step.ANSWER);
        assertThat(connection.next(true, 75_000, 60_000 * MS)).isEqualTo(Step.ANSWER);
    }

    @Test
    void itGivesABusyClientTimeToFinishElsewhere() {
        assertThat(connection.next(true, 5, 0)).isEqualTo(Step.REFUSE);
        assertThat(connection.holdNs(0)).isEqualTo(4_000 * MS);
    }

    @Test
    void aSlowRetryIsRefusedAgainButNotForEver() {
        for (int round = 0; round < 4; round++) {
            assertThat(connection.next(true, 15_000, round * 30_000 * MS)).isEqualTo(Step.REFUSE);
        }
        assertThat(connection.next(true, 15_000, 120_000 * MS)).isEqualTo(Step.ANSWER);
    }

    @Test
    @ExpectedToFail("fix18-kafkajs-runs-out-of-retries-after-upgrade")
    void aSendThatReachesANewHomeAtItsFourthAttemptIsAnsweredByItsSixth() {
        // The new home is its seed, and it fetches metadata elsewhere.
        // Each error is held for 500 ms, and kafkajs then pauses for 2.4 s and 4.8 s.
        Step fourth = connection.next(true, 25_000, 0);
        Step fifth = connection.next(true, 27_900, 2_900 * MS);
        Step sixth = connection.next(true, 33_200, 8_200 * MS);
        assertThat(new Step[] {fourth, fifth, sixth}).contains(Step.ANSWER);
    }

    @Test
    void anotherListenerStoresWhatItFails() {
        assertThat(connection.next(false, 15_000, 0)).isEqualTo(Step.STORE_AND_FAIL);
        assertThat(connection.next(false, 16_000, 1_000 * MS)).isEqualTo(Step.ANSWER);
    }

    @Test
    void itFailsNothingThatTheHomeMayHaveAcknowledgedAPartOf() {
        assertThat(connection.next(false, 5, 0)).isEqualTo(Step.ANSWER);
        assertThat(connection.next(false, 15_000, 15_000 * MS)).isEqualTo(Step.ANSWER);
    }

    @Test
    void nothingIsRefusedLongAfterAnUpgradeOrWithoutOne() {
        assertThat(connection.next(true, 1_800_000, 0)).isEqualTo(Step.ANSWER);
        assertThat(connection.next(true, System.currentTimeMillis(), 0)).isEqualTo(Step.ANSWER);
    }
}
