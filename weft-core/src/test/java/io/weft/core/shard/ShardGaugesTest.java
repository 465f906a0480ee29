package io.weft.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardGaugesTest {
    /** One loop starts and stops generation 1, and another starts generation 2 at any point of that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aShardThatMovesBetweenLoopsShowsItsLatestGeneration(int point) {
        MeterRegistry registry = new SimpleMeterRegistry();
        ShardGauges gauges = new ShardGauges(registry);
        Runnable[] steps = {() -> gauges.show(0, 1, () -> 10, () -> 11), () -> gauges.hide(0, 1), () -> {}};

        for (int i = 0; i < steps.length; i++) {
            if (i == point) {
                gauges.show(0, 2, () -> 20, () -> 21);
            }
            steps[i].run();
        }

        assertThat(registry.getMeters()).map(meter -> ((Gauge) meter).value()).containsExactlyInAnyOrder(20.0, 21.0);
        gauges.hide(0, 2);
        assertThat(registry.getMeters()).isEmpty();
    }
}
