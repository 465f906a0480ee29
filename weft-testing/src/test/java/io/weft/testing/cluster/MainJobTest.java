package io.weft.testing.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.check.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainJobTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void everyMessageIsAcknowledgedAndReadInOneOrder(int faults) {
        SimCluster cluster = new SimCluster(1, faults).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(5));
        Verdict verdict = load.finish();
        assertThat(verdict.acknowledged())
                .isGreaterThan(2000)
                .isEqualTo(cluster.status().end());
    }

    @Test
    void theLogCarriesOnAfterAPowerCutEverywhere() {
        SimCluster cluster = new SimCluster(2, 2).start();
        SimLoad load = new SimLoad(cluster);
        cluster.world().run(ofSeconds(5));
        long before = load.acknowledged();
        cluster.machines().forEach(machine -> machine.cutPower());
        cluster.ids().forEach(cluster::start);
        assertThat(cluster.awaitHealthy().end()).isGreaterThanOrEqualTo(before);
        assertThat(load.finish().acknowledged()).isGreaterThan(before);
    }
}
