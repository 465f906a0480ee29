package io.weft.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The epoch 0 is that of a history which release 0.1 began, and also what some programs commit when they have none. */
class LeaderEpochsTest {
    @ParameterizedTest
    @EnumSource(Software.class)
    void noClientCommitsBeyondWhatIsLeftOfTheHistoryWithEpoch0(Software software) {
        LeaderEpochs recoveredTwice = new LeaderEpochs(9, Map.of(7, 500L, 0, 100L));

        assertThat(recoveredTwice.sharedEndOfCommit(0, software)).isEqualTo(100);
        assertThat(recoveredTwice.sharedEndOfCommit(-1, software)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void whereNoHistoryHadItItCountsAsUnset() {
        LeaderEpochs recovered = new LeaderEpochs(9, Map.of(7, 500L));

        assertThat(recovered.sharedEndOfCommit(0, Software.SARAMA_OR_PYTHON)).isEqualTo(Long.MAX_VALUE);
        assertThat(recovered.sharedEndOfCommit(0, Software.JAVA)).isZero();
    }
}
