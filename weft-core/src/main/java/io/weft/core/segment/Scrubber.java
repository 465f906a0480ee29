package io.weft.core.segment;

import io.micrometer.core.instrument.Counter;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.Host;
import io.weft.protocol.net.Loop;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a broker's closed copies back, round and round at a paced rate, and tells the keeper of damage. Copies that a
 * reader has complained about go first, at the rate of repair. A complaint alone changes nothing. On a busy broker a
 * round stops short of the last few GiB written, which leaves the disk to the writers until those copies are older.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long IDLE_NS = 250_000_000;
    private static final long BETWEEN_ROUNDS_NS = 10_000_000_000L;
    private static final long LEAST_PAUSE_NS = 2_000_000;

    /** Further complaints are dropped, and the next round finds the damage. */
    private static final int MAX_SUSPECTS = 1024;

    private final Loop loop;
    private final Shelf shelf;
    private final Keeper keeper;
    private final CopyChecker checker;
    private final DiskLoops disk;
    private final long scrubRate;
    private final long suspectRate;
    private final Counter damaged;
    private final LongLinkedOpenHashSet suspects = new LongLinkedOpenHashSet();
    private @Nullable Closed checking;
    private int offset;
    private boolean urgent;
    /** The last segment that this round has finished. */
    private long roundAt;

    private long nextRoundNs;
    private long writtenBytes;
    private long writtenNs;

    Scrubber(Host host, Loop loop, Shelf shelf, Keeper keeper, CopyChecker checker, DiskLoops disk) {
        this.loop = loop;
        this.shelf = shelf;
        this.keeper = keeper;
        this.checker = checker;
        this.disk = disk;
        this.scrubRate = host.settings().get(StoreSettings.SCRUB_RATE);
        this.suspectRate = Math.max(scrubRate, host.settings().get(StoreSettings.REPAIR_RATE));
        this.damaged = host.metrics().counter("weft.store.damaged");
        this.writtenNs = loop.nowNs();
        this.nextRoundNs = loop.nowNs() + BETWEEN_ROUNDS_NS / 4;
        loop.schedule(IDLE_NS, this::step);
    }

    /** A segment that is still open is checked when it has closed. */
    void suspect(long segment) {
        if (suspects.size() < MAX_SUSPECTS) {
            suspects.add(segment);
        }
    }

    private void step() {
        Closed suspect = urgent ? null : nextSuspect();
        if (suspect != null) {
            start(suspect, true);
        } else if (checking == null && loop.nowNs() - nextRoundNs >= 0) {
            Closed next = keeper.listed().after(roundAt);
            start(next == null || (isBusy() && shelf.isRecent(next.id())) ? null : next, false);
            if (checking == null) {
                roundAt = 0;
                nextRoundNs = loop.nowNs() + BETWEEN_ROUNDS_NS;
            }
        }
        Closed segment = checking;
        if (segment == null) {
            loop.schedule(IDLE_NS, this::step);
        } else {
            int from = offset;
            disk.submit(
                    () -> checker.check(segment, from),
                    reached -> onChecked(segment, reached),
                    failure -> onUnopened(segment));
        }
    }

    /** Whether more has been written since the last call than could have been scrubbed. */
    private boolean isBusy() {
        double rate = (shelf.writtenBytes() - writtenBytes) * 1e9 / Math.max(1, loop.nowNs() - writtenNs);
        writtenBytes = shelf.writtenBytes();
        writtenNs = loop.nowNs();
        return rate > scrubRate;
    }

    private void start(@Nullable Closed segment, boolean isUrgent) {
        checking = segment;
        urgent = isUrgent;
        offset = 0;
    }

    private @Nullable Closed nextSuspect() {
        suspects.removeIf((long segment) -> !shelf.has(segment));
        for (long segment : suspects) {
            Closed listed = keeper.listed().get(segment);
            if (listed != null) {
                return listed;
            }
        }
        return null;
    }

    private void onChecked(Closed segment, int reached) {
        long pauseNs = (reached - offset) * 1_000_000_000L / (urgent ? suspectRate : scrubRate);
        offset = reached;
        boolean stillListed = keeper.listed().get(segment.id()) != null;
        if (reached == CopyChecker.BAD && stillListed) {
            LOG.warn("The copy of segment {} is damaged, and will be made again from the others", segment.id());
            damaged.increment();
            keeper.onDamaged(segment.id());
        } else if (reached == segment.length() && stillListed) {
            keeper.reconsider(segment.id());
        }
        if (reached == CopyChecker.BAD || reached == segment.length() || !stillListed) {
            finish(segment);
        }
        loop.schedule(Math.max(LEAST_PAUSE_NS, pauseNs), this::step);
    }

    /** The process may merely be out of file handles, so the copy is left for the next round. */
    private void onUnopened(Closed segment) {
        finish(segment);
        loop.schedule(IDLE_NS, this::step);
    }

    private void finish(Closed segment) {
        if (urgent) {
            suspects.remove(segment.id());
        } else {
            roundAt = segment.id();
        }
        start(null, false);
    }
}
