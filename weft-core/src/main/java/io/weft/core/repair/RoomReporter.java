package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.ReportRoom;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.protocol.time.Times;

/** Tells the root's leader how much room this broker's disks have: once in each leader term, and whenever that has changed by a step. */
public final class RoomReporter {
    private static final int STEPS = 128;
    private static final long LEAST_STEP_BYTES = 16 << 10;

    private final Cluster cluster;
    private final DiskSet store;
    private final CopyManager manager;
    private final DiskLoops disk;
    private final BackgroundBudget background;
    private boolean toldPressed;
    private boolean toldPartial;
    private long toldTerm = -1;
    private long toldBytes;
    private long stepBytes;

    public RoomReporter(
            Cluster cluster, DiskSet store, CopyManager manager, DiskLoops disk, BackgroundBudget background) {
        this.cluster = cluster;
        this.store = store;
        this.manager = manager;
        this.disk = disk;
        this.background = background;
    }

    /** It looks as often as a gigabyte a second could fill a step. Random waits keep a new leader from hearing all brokers at once. */
    public void start() {
        long periodNs = Math.max(Times.FAST_TICK_NS, Math.min(stepBytes, 100 * Times.FAST_TICK_NS));
        cluster.loop().schedule(periodNs / 2 + cluster.loop().random().nextLong(periodNs), () -> {
            if (manager.isInventoried()) {
                boolean lackedADisk = lacksADisk();
                disk.submit(
                        store::spareBytes, bytes -> onMeasured(bytes, lackedADisk || lacksADisk()), failure -> start());
            } else {
                start();
            }
        });
    }

    private boolean lacksADisk() {
        return !store.failedDisks().isEmpty();
    }

    private void onMeasured(long measuredBytes, boolean partial) {
        long heldBytes = manager.listed().bytes();
        long spareBytes = Math.max(-heldBytes, measuredBytes);
        long capacityBytes = heldBytes + Math.max(0, spareBytes);
        long term = cluster.view().leaderTerm();
        stepBytes = Math.max(LEAST_STEP_BYTES, capacityBytes / STEPS);
        boolean pressed = background.isPressed(cluster.loop().nowNs());
        if (term == toldTerm
                && pressed == toldPressed
                && partial == toldPartial
                && Math.abs(spareBytes - toldBytes) < stepBytes) {
            start();
            return;
        }
        cluster.askRoot(
                new ReportRoom(cluster.self().id(), spareBytes, capacityBytes, pressed, partial),
                done -> {
                    toldTerm = term;
                    toldPressed = pressed;
                    toldPartial = partial;
                    toldBytes = spareBytes;
                    start();
                },
                failure -> start());
    }
}
