package io.weft.testing.store;

import io.weft.core.host.NodeSettings;
import io.weft.core.root.RootState;
import io.weft.core.view.LowestFaults;
import io.weft.core.view.ViewChange;
import io.weft.testing.cluster.SimCluster;

/** Lets a cluster raise f without limit, as release 0.6 did, whose raised clusters live on. */
public final class AnyRaise {
    private static final LowestFaults UNBOUND = new LowestFaults(NodeSettings.MOST_FAULTS);

    private AnyRaise() {}

    public static SimCluster allowedIn(SimCluster described) {
        described.onEachRoot(root -> root.inspect(parts -> forgetLowest(root.state())));
        return described;
    }

    private static void forgetLowest(RootState root) {
        if (root.view().hasFormat(7) && !UNBOUND.equals(root.view().fact(LowestFaults.class))) {
            root.change(ViewChange.FactSet.of(UNBOUND));
        }
    }
}
