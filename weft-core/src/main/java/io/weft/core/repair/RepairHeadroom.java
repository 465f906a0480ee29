package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.CountCopies;
import io.weft.core.context.Cluster;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.time.Times;

/**
 * Keeps room for publishers on a broker that repair has taken beyond its {@code retention.bytes}. Once they have used half of
 * what repair leaves them, it has the catalog count repair's copies, so that retention makes room before the disk is full.
 */
public final class RepairHeadroom {
    /** Repair leaves room for this fraction of what the broker holds. */
    public static final int SHARE = 16;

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
            checkAfter(Times.FAST_TICK_NS);
            return;
        }
        disk.submit(
                () -> store.hasSpare(heldBytes / SHARE / 2),
                spare -> {
                    if (spare) {
                        checkAfter(Times.FAST_TICK_NS);
                    } else {
                        // A trim has freed its files by the next check.
                        cluster.askRoot(
                                new CountCopies(cluster.self().id()),
                                done -> checkAfter(Times.RETRY_NS),
                                failure -> checkAfter(Times.RETRY_NS));
                    }
                },
                failure -> checkAfter(Times.FAST_TICK_NS));
    }

    private void checkAfter(long delayNs) {
        cluster.loop().schedule(delayNs, this::check);
    }
}
