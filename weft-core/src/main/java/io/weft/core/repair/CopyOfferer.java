package io.weft.core.repair;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopyFound;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.Host;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.protocol.net.Loop;

/**
 * Has the catalog list the copies that this broker still has and the catalog wants, as after an outage that repair made up
 * for. It reads each through first, one at a time and at the pace of repair.
 */
public final class CopyOfferer {
    private static final long IDLE_NS = 250_000_000;

    private final Cluster cluster;
    private final Loop loop;
    private final CopyManager manager;
    private final CopyChecker checker;
    private final DiskLoops managerDisk;
    private final DiskLoops bulkDisk;
    private final BackgroundBudget budget;
    private final long bytesPerSecond;

    public CopyOfferer(
            Host host,
            Cluster cluster,
            CopyManager manager,
            CopyChecker checker,
            DiskLoops managerDisk,
            DiskLoops bulkDisk) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.manager = manager;
        this.checker = checker;
        this.managerDisk = managerDisk;
        this.bulkDisk = bulkDisk;
        this.budget = host.background();
        this.bytesPerSecond = host.settings().get(StoreSettings.REPAIR_RATE);
    }

    public void start() {
        Closed segment = manager.claimWanted();
        if (segment == null) {
            loop.schedule(IDLE_NS, this::start);
        } else {
            check(segment, 0);
        }
    }

    private void check(Closed segment, int offset) {
        long waitNs = budget.waitNs(Work.REPAIR, loop.nowNs());
        if (offset == CopyChecker.BAD) {
            end(segment, false);
        } else if (offset == segment.length()) {
            managerDisk.submit(() -> checker.adopt(segment), done -> offer(segment), failure -> end(segment, false));
        } else if (waitNs > 0) {
            loop.schedule(waitNs, () -> check(segment, offset));
        } else {
            bulkDisk.submit(
                    () -> checker.check(segment.id(), segment.length(), offset),
                    reached -> {
                        long bytes = Math.max(0, reached - offset);
                        budget.spend(Work.REPAIR, bytes, loop.nowNs());
                        loop.schedule(bytes * 1_000_000_000L / bytesPerSecond, () -> check(segment, reached));
                    },
                    failure -> end(segment, false));
        }
    }

    private void offer(Closed segment) {
        cluster.askRoot(
                new CopyFound(manager.nextTurn(), segment.id()),
                done -> end(segment, true),
                failure -> end(segment, true));
    }

    private void end(Closed segment, boolean whole) {
        manager.onOfferEnded(segment.id(), whole);
        start();
    }
}
