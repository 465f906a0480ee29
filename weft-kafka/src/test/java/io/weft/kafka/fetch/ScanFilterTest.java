package io.weft.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanFilterTest {
    private static final int USUAL_BYTES = 32 << 20;

    private final ScanFilter filter = new ScanFilter();

    @Test
    void anUnfilteredReadGoesFarAheadOnlyOnceItHasPaidOff() {
        assertThat(filter.aheadBytes(USUAL_BYTES)).isEqualTo(USUAL_BYTES);
        readWanted();
        assertThat(filter.aheadBytes(USUAL_BYTES)).isLessThan(USUAL_BYTES / 8);
        readWanted();
        assertThat(filter.aheadBytes(USUAL_BYTES)).isEqualTo(USUAL_BYTES);
    }

    private void readWanted() {
        for (int i = 0; i < 20_000; i++) {
            filter.onMessage(true, 1000);
        }
        filter.onRead(20_000);
    }
}
