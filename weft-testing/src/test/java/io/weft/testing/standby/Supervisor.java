package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;

/** Has a simulated cluster fail back, and starts each node that stops for that again, as systemd would. */
public final class Supervisor {
    private static final String REASON = "failing back";

    private Supervisor() {}

    /** It leaves alone the nodes that are down for another reason. */
    public static void watch(SimCluster cluster, int node) {
        SimMachine machine = cluster.machine(node);
        machine.expectHalt();
        cluster.world().after(ofMillis(300), () -> {
            SimHost host = machine.host();
            String reason = host == null ? null : host.haltReason();
            if (reason != null && (reason.contains(REASON) || !machine.disk().hasFailed())) {
                assertThat(reason).contains(REASON);
                cluster.start(node);
            }
            watch(cluster, node);
        });
    }

    /** Runs until the cluster is a standby, which may not have made its first copy. */
    public static void failBack(SimCluster old, Weft operator) {
        old.ids().forEach(node -> watch(old, node));
        old.await(operator.admin().standby().failBack());
    }
}
