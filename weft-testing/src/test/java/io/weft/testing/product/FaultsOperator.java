package io.weft.testing.product;

import io.weft.protocol.front.Status;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;

/** Changes f between 1 and 2 amid the other commands, and then holds the cluster to what its status promises. */
final class FaultsOperator {
    private final Stage stage;
    private final Operator operator;
    private int wanted = 1;

    FaultsOperator(Stage stage, Operator operator) {
        this.stage = stage;
        this.operator = operator;
    }

    void change() {
        int next = 3 - wanted;
        if (operator.command("change f to " + next, () -> stage.admin().changeFaults(next))) {
            wanted = next;
        }
    }

    /** Call it when the faults have healed. */
    void destroyAsManyAsPromised() {
        stage.cluster.awaitStatus("f has changed", report -> report.ready() && report.faultsChange() == null);
        Status.Report whole = stage.cluster.awaitHealthy();
        List<Integer> spared = new ArrayList<>(stage.cluster.ids());
        for (int i = 0; i < whole.faults(); i++) {
            int node = spared.remove(stage.random.nextInt(spared.size()));
            stage.note("node %d is destroyed, at f = %d", node, whole.faults());
            SimMachine machine = stage.cluster.machine(node);
            machine.cutPower();
            machine.disk().wipe();
        }
        stage.cluster.awaitStatus("the others go on", Status.Report::ready);
        stage.cluster.ids().stream().filter(node -> !spared.contains(node)).forEach(stage.cluster::start);
    }
}
