package io.weft.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactorRoomTest {
    @ParameterizedTest
    @CsvSource({"P1D,P7D", "P30D,P30D", "PT1H,PT1H"})
    void kafkasIdsLastAWeekUnlessTheExpiryHasBeenLowered(Duration nameExpiry, Duration kept) {
        assertThat(TransactorRoom.kafkasExpiryNs(nameExpiry.toNanos())).isEqualTo(kept.toNanos());
    }
}
