package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.CountCopies;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;

/**
 * Keeps room for publishers on a broker that repair has taken beyond its {@code retention.bytes}. Once they have used half of
 * what repair leaves them, it has the catalog count repair's copies, so that retention makes room before the disk is full.
 */
public final class RepairHeadroom {
    /** Repair leaves room for this fraction of what the broker holds. */
    static final int SHARE = 16;

    static final long TICK_NS = 50_000_000;

    /** A trim has freed its files by then. */
    private static final long AFTER_ASKING_NS = 200_000_000;

    private final Cluster cluster;
    private final SegmentStore store;
    private final CopyManager manager;
    private final DiskLoops disk;
    private long limitBytes = Setting.UNLIMITED;

    public RepairHeadroom(Cluster cluster, SegmentStore store, CopyManager manager, DiskLoops disk) {
        this.cluster = cluster;
        this.store = store;
        this.manager = manager;
        this.disk = disk;
    }

    public void start(Settings settings) {
        SettingsInForce.follow(
                cluster,
                settings,
                inForce -> limitBytes =
                        StoreSettings.retentionBytes(inForce, cluster.self().id()));
        check();
    }

    private void check() {
        long heldBytes = manager.listed().batchBytes();
        if (heldBytes <= limitBytes) {
            checkAfter(TICK_NS);
            return;
        }
        disk.submit(
                () -> store.hasSpare(heldBytes / SHARE / 2),
                spare -> {
                    if (spare) {
                        checkAfter(TICK_NS);
                    } else {
                        cluster.askRoot(
                                new CountCopies(cluster.self().id()),
                                done -> checkAfter(AFTER_ASKING_NS),
                                failure -> checkAfter(AFTER_ASKING_NS));
                    }
                },
                failure -> checkAfter(TICK_NS));
    }

    private void checkAfter(long delayNs) {
        cluster.loop().schedule(delayNs, this::check);
    }
}
