package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crowd on thin links uploads large batches to an idle cluster. */
class SlowUploadsTest {
    private static final int QUICK_BYTES = 3 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuickClientDoesNotWaitForThem(boolean isNew) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        Sender quick = thin.open(1, machine -> {}, builder -> builder.maxMessageBytes(8 << 20))
                .get(0);
        List<Sender> slow = thin.open(
                80,
                machine -> thin.world.network().shape(machine, 1_000_000),
                builder -> builder.maxMessageBytes(8 << 20));
        if (!isNew) {
            quick.send(QUICK_BYTES);
        }
        thin.world.run(ofSeconds(2));
        slow.forEach(sender -> sender.send(6 << 20));
        thin.world.run(ofSeconds(3));

        quick.send(QUICK_BYTES);
        thin.world.run(ofSeconds(2));

        assertThat(quick.outstanding()).isZero();
    }
}
