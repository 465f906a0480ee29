package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    @Test
    void pausesDoubleUpToTheLongestAndStartOverAfterASuccess() {
        Backoff backoff = new Backoff(3, 20);

        assertThat(LongStream.generate(backoff::nextNs).limit(5)).containsExactly(3L, 6L, 12L, 20L, 20L);
        assertThat(LongStream.generate(backoff::nextNs).limit(200)).containsOnly(20L);
        backoff.reset();
        assertThat(backoff.nextNs()).isEqualTo(3);
    }

    @Test
    void jitterTakesOffAtMostHalf() {
        Backoff backoff = new Backoff(4, 4);
        Random random = new Random(1);

        assertThat(LongStream.generate(() -> backoff.nextNs(random)).limit(100)).containsOnly(2L, 3L, 4L);
    }
}
