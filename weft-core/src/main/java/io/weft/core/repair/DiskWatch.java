package io.weft.core.repair;

import io.weft.core.context.Cluster;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.store.DiskSet;
import io.weft.protocol.time.Times;

/**
 * Ends a broker's incarnation when one of its disks fails, hangs or works again. That closes its open segments, and the next
 * incarnation's inventory finds what is left. If nothing works there is no inventory: repair treats the broker as one that is down, its
 * other roles go on, and a disk that recovers has lost nothing.
 */
public final class DiskWatch {
    private final Cluster cluster;
    private final DiskSet disks;
    private boolean worked;

    /** The incarnation whose inventory no longer holds. */
    private long condemned;

    public DiskWatch(Cluster cluster, DiskSet disks) {
        this.cluster = cluster;
        this.disks = disks;
        cluster.loop().every(Times.SLOW_TICK_NS, this::endCondemned);
    }

    public void onHealthChange() {
        condemned = worked ? cluster.self().incarnation() : condemned;
        worked = disks.works();
    }

    private void endCondemned() {
        if (cluster.view().isUp(cluster.self().id(), condemned)) {
            cluster.askRoot(new DeclareDead(cluster.self().id(), condemned), done -> {}, failure -> {});
        }
    }
}
