package io.weft.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrickleSharesTest {
    private static final long MS = 1_000_000;
    private static final int BYTES_PER_S = 4096;

    private final Trickle trickle = new Trickle();

    TrickleSharesTest() {
        trickle.setRate(BYTES_PER_S);
    }

    /** Its link is slow, or it asks other brokers in between. */
    @ParameterizedTest
    @CsvSource({"2500, false", "2500, true", "8000, false", "8000, true"})
    void aPublisherThatSeldomAsksGetsThrough(int periodMs, boolean besideALoudOne) {
        int refusals = 0;
        for (int ms = 0; ms % periodMs != 0 || !trickle.take(1, 5000, ms * MS); ms += 100) {
            refusals += ms % periodMs == 0 ? 1 : 0;
            assertThat(refusals).isLessThanOrEqualTo(2);
            if (besideALoudOne) {
                trickle.take(2, 1000, ms * MS);
            }
        }
    }

    @Test
    void publishersThatComeAndGoStayWithinTheRate() {
        Random random = new Random(1);
        long taken = 0;
        for (long ms = 0; ms < 3_600_000; ms += random.nextInt(random.nextInt(50) == 0 ? 5000 : 100)) {
            int bytes = 1 + random.nextInt(3000);
            taken += trickle.take(ms / 20_000 + random.nextInt(30), bytes, ms * MS) ? bytes : 0;
            assertThat(taken).isLessThanOrEqualTo(ms * BYTES_PER_S / 1000);
        }
        assertThat(taken).isGreaterThan(3600L * BYTES_PER_S / 10);
    }
}
