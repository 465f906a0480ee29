package io.weft.client.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CreditRequestsTest {
    @Test
    void aPublisherWithNoBrokerLeftToAskSoonLooksOnceASecond() {
        CreditRequests requests = new CreditRequests(new Idle());
        Latency latency = new Latency();
        int asks = 0;
        for (long nowNs = 0; nowNs < Duration.ofSeconds(15).toNanos(); nowNs = requests.nextAskNs(latency)) {
            requests.onAsked(nowNs);
            asks += nowNs >= Duration.ofSeconds(5).toNanos() ? 1 : 0;
        }

        assertThat(asks).isEqualTo(10);
    }

    private static final class Idle implements Waiters.Waiter {
        @Override
        public void wake() {}

        @Override
        public @Nullable Batch nextBatch(long nowNs) {
            return null;
        }

        @Override
        public void onTurn(Batch batch, Link link, long nowNs) {}
    }
}
