package io.weft.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchOriginTest {
    @Test
    void onlyABatchThatIsNeverSentAgainCountsAsYoungerThanItsConnection() {
        BatchOrigin origin = new BatchOrigin(() -> 10, () -> 50, () -> {});

        assertThat(origin.follows((short) 0)).isEqualTo(50);
        assertThat(origin.follows((short) 1)).isEqualTo(10);
        assertThat(origin.follows((short) -1)).isEqualTo(10);
    }
}
