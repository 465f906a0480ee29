package io.weft.core.cluster;

import io.weft.protocol.net.History;
import io.weft.protocol.wire.Tag;

/**
 * The view's fact that names the cluster's history.
 *
 * @param era that of the root's log when this log began. It rises when a recovery may have dropped committed entries
 * @param firstSerial publishers' identities are numbered from here, so that those of other histories mean nothing
 * @param earlier the history that a recovery ended, or none
 * @param sharedEnd the positions below this mean what they did in the earlier history, unless they were given up
 */
@Tag(0x6DC3EC6B)
public record Lineage(History history, int era, long firstSerial, History earlier, long sharedEnd) {
    /** A cluster that release 0.1 created has no such fact until its upgrade has ended. */
    public static Lineage of(ClusterView view, String clusterId) {
        Lineage fact = view.fact(Lineage.class);
        return fact != null ? fact : new Lineage(History.inherited(clusterId), 0, 0, History.NONE, 0);
    }
}
