package io.weft.protocol.net.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DialBackoffTest {
    private static final Endpoint FRONT = new Endpoint("a:1", Service.FRONT);
    private static final Failure STARTING = Listener.notServed(Service.FRONT);

    private final DialBackoff backoff = new DialBackoff();

    @Test
    void aClientThatAsksAllTheTimeDialsSeldomAndNeverPausesForLong() {
        List<Integer> dialedMs = refuseFor(30_000);

        assertThat(dialedMs).hasSizeLessThan(60);
        for (int i = 1; i < dialedMs.size(); i++) {
            int before = dialedMs.get(i - 1);
            assertThat(dialedMs.get(i) - before).isLessThanOrEqualTo(10 + Math.min(before / 4, 1000));
        }
    }

    @Test
    void itHoldsBackNoOtherNodeOrService() {
        long lastNs = lastNs(refuseFor(10_000));

        assertThat(backoff.standing(FRONT, lastNs)).isEqualTo(STARTING);
        assertThat(backoff.standing(new Endpoint("b:1", Service.FRONT), lastNs)).isNull();
        assertThat(backoff.standing(new Endpoint("a:1", Service.ROOT), lastNs)).isNull();
    }

    @Test
    void aWelcomeEndsItAndALaterOutageBeginsAnew() {
        long lastNs = lastNs(refuseFor(10_000));

        backoff.onOutcome(FRONT, null, lastNs);
        assertThat(backoff.standing(FRONT, lastNs)).isNull();
        backoff.onOutcome(FRONT, STARTING, lastNs);
        assertThat(backoff.standing(FRONT, lastNs)).isNull();
    }

    private List<Integer> refuseFor(int endMs) {
        List<Integer> dialedMs = new ArrayList<>();
        for (int ms = 0; ms < endMs; ms += 10) {
            if (backoff.standing(FRONT, MILLISECONDS.toNanos(ms)) == null) {
                backoff.onOutcome(FRONT, STARTING, MILLISECONDS.toNanos(ms));
                dialedMs.add(ms);
            }
        }
        return dialedMs;
    }

    private static long lastNs(List<Integer> dialedMs) {
        return MILLISECONDS.toNanos(dialedMs.get(dialedMs.size() - 1));
    }
}
