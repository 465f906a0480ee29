package io.weft.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.weft.protocol.quota.Allowance;
import io.weft.protocol.quota.Direction;
import org.junit.jupiter.api.Test;

class UserMetricsTest {
    @Test
    void aLateFloodIsNamedAndTheSeriesStayFew() {
        MeterRegistry registry = new SimpleMeterRegistry();
        UserMetrics metrics = new UserMetrics(registry);

        for (int tick = 0; tick <= UserMetrics.RANKING_TICKS; tick++) {
            for (int user = 0; user < 500; user++) {
                metrics.add("user-" + user, Direction.PUBLISH, new Allowance.Usage(10, 0, 0));
            }
            metrics.add("flood", Direction.PUBLISH, new Allowance.Usage(1000, 0, 0));
            metrics.onTick();
        }

        assertThat(registry.get("weft.user.bytes")
                        .tags("user", "flood", "direction", "publish")
                        .counter()
                        .count())
                .isEqualTo(1000);
        assertThat(registry.getMeters()).hasSize(4 * (UserMetrics.MOST_NAMED + 1));
    }
}
