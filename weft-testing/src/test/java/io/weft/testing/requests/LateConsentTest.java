package io.weft.testing.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator lets one cold start go on without a voter, and the copies of that request arrive at the next. */
class LateConsentTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();

    @ParameterizedTest(name = "in the same history: {0}")
    @ValueSource(booleans = {false, true})
    void consentIsForOneColdStart(boolean keepsHistory) {
        Admin admin = cluster.client("operator").admin();
        coldStartWithoutNode3();
        Tape tape =
                new Tape(cluster, () -> cluster.await(keepsHistory ? admin.startWithout(List.of(3)) : admin.recover()));
        cluster.awaitStatus("the root has a leader", report -> report.rootLeader() != 0);
        cluster.start(3);
        cluster.awaitHealthy();

        coldStartWithoutNode3();
        tape.replay(() -> {});
        cluster.world().run(Duration.ofSeconds(10));

        assertThat(cluster.await(cluster.client("watcher").admin().status()).waitingFor())
                .contains("waits for root voters [3]");
    }

    private void coldStartWithoutNode3() {
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.start(1);
        cluster.start(2);
        cluster.world().run(Duration.ofSeconds(3));
    }
}
