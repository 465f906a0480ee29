package io.weft.testing.retention;

import static io.weft.testing.retention.TrimRig.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.store.StoredCopies;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker over its {@code retention.bytes} gives copies to others, and costs messages only if they cannot take them. */
class OneBrokersLimitTest {
    private final TrimRig rig = new TrimRig(1).start();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsExcessMovesAndNothingIsTrimmed(boolean leaderChanges) throws IOException {
        int fullest = fill();

        rig.set("retention.bytes." + fullest, "1MiB");
        if (leaderChanges) {
            rig.cluster.stop(rig.cluster.status().rootLeader());
        }
        for (int second = 0; second < 120; second++) {
            rig.publish(20, 1_000);
            rig.run(1_000);
        }

        assertThat(rig.cluster.status().start()).isZero();
        assertThat(heldBytes(fullest)).isLessThan(2 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void theMovesWaitForABrokerThatIsAway(int seconds) throws IOException {
        int fullest = fill();
        int other = fullest == 6 ? 5 : 6;
        rig.cluster.stop(other);

        rig.set("retention.bytes." + fullest, "1MiB");
        rig.run(seconds * 1_000L);
        rig.cluster.start(other);
        rig.run(120_000);

        assertThat(rig.cluster.status().start()).isZero();
        assertThat(heldBytes(fullest)).isLessThan(2 << 20);
    }

    @Test
    void aLimitMayBeLoweredAgainMeanwhile() throws IOException {
        int fullest = fill();

        rig.set("retention.bytes." + fullest, String.valueOf(heldBytes(fullest) - (1 << 20)));
        rig.run(250);
        rig.set("retention.bytes." + fullest, "512KiB");
        rig.run(120_000);

        assertThat(rig.cluster.status().start()).isZero();
    }

    private int fill() throws IOException {
        IntStream.range(0, 160).forEach(round -> rig.publish(50, 1_000));
        rig.run(5_000);
        int fullest = BROKERS.get(0);
        for (int broker : BROKERS) {
            fullest = heldBytes(broker) > heldBytes(fullest) ? broker : fullest;
        }
        assertThat(heldBytes(fullest)).isGreaterThan(5 << 20);
        return fullest;
    }

    private long heldBytes(int broker) throws IOException {
        return StoredCopies.on(rig.cluster.machine(broker).disk()).values().stream()
                .mapToLong(copy -> copy.readableBytes())
                .sum();
    }
}
