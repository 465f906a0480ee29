package io.weft.core.repair;

import io.weft.core.cluster.Cluster;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskProbe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a broker's copies out of the count while its disk fails or hangs.
 *
 * <p>It ends the node's incarnation, which closes its open segments, and the next one takes no inventory until the disk works.
 * So repair treats the broker as one that is down, its other roles go on, and a disk that recovers has lost nothing.
 */
public final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final long TICK_NS = 500_000_000;

    /** Time is counted in ticks, so that a pause of the process is not held against the disk. */
    private static final int TICKS_BETWEEN_PROBES = 10;

    private static final int MOST_FAILURES = 4;
    private static final int MOST_TICKS_FOR_A_PROBE = 60;

    private final Cluster cluster;
    private final DiskProbe probe;
    private final DiskLoops disk;
    private int ticks;
    private boolean probing;
    private int failures;
    private boolean works;
    /** The incarnation that must end, since the disk has failed under it. */
    private long condemned;

    public DiskWatch(Cluster cluster, DiskProbe probe, DiskLoops disk) {
        this.cluster = cluster;
        this.probe = probe;
        this.disk = disk;
    }

    public void start() {
        cluster.loop().every(TICK_NS, this::tick);
        probe();
    }

    /** Whether the disk has passed a probe, and has not been found failed since. */
    boolean works() {
        return works;
    }

    private void tick() {
        ticks++;
        probe.writes().look();
        if (probing && ticks >= MOST_TICKS_FOR_A_PROBE) {
            onFault("a write has not ended for " + MOST_TICKS_FOR_A_PROBE * TICK_NS / 1_000_000_000 + " s");
        } else if (!probing && (failures > 0 || ticks >= TICKS_BETWEEN_PROBES)) {
            probe();
        }
        if (cluster.view().isUp(cluster.self().id(), condemned)) {
            cluster.askRoot(new DeclareDead(cluster.self().id(), condemned), done -> {}, failure -> {});
        }
    }

    private void probe() {
        probing = true;
        ticks = 0;
        probe.writes().onBegin();
        disk.submit(
                probe::run,
                done -> {
                    probe.writes().onEnd();
                    if (probe.fault() != null) {
                        LOG.info("The disk works again, so this broker checks its copies");
                    }
                    probing = false;
                    failures = 0;
                    probe.setFault(null);
                    works = true;
                },
                failure -> {
                    probe.writes().onEnd();
                    probing = false;
                    if (++failures >= MOST_FAILURES) {
                        onFault(failure.toString());
                    }
                });
    }

    private void onFault(String cause) {
        if (probe.fault() == null) {
            LOG.error("The disk has failed, so this broker's copies count as lost until it works again: {}", cause);
        }
        condemned = works ? cluster.self().incarnation() : condemned;
        works = false;
        probe.setFault(cause);
    }
}
