package io.weft.core.repair;

import io.micrometer.core.instrument.Counter;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.Host;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.protocol.net.Loop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a broker's copies back from the medium within the node's {@link BackgroundBudget}, and tells the keeper of damage.
 *
 * <p>Copies that a reader has complained about go first, at the rate of repair. A complaint alone changes nothing. Next
 * come the copies that have stayed open since the last pass over open ones, for half of the time at most. The rest goes to
 * closed copies, round and round. The first round starts anywhere, so that frequent restarts leave no copy out for good. On a busy broker a round stops short of the last few GiB written, which leaves the disk
 * to the writers until those copies are older.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long IDLE_NS = 250_000_000;
    private static final long BETWEEN_ROUNDS_NS = 10_000_000_000L;
    private static final long BETWEEN_PASSES_NS = 5_000_000_000L;
    private static final long LEAST_PAUSE_NS = 2_000_000;

    /** Further complaints are dropped, and the next round finds the damage. */
    private static final int MAX_SUSPECTS = 1024;

    private final Loop loop;
    private final DiskSet store;
    private final CopyManager manager;
    private final CopyChecker checker;
    private final DiskLoops disk;
    private final BackgroundBudget budget;
    private final long scrubRate;
    private final long suspectRate;
    private final Counter damaged;
    private final Counter rounds;
    private final LongLinkedOpenHashSet suspects = new LongLinkedOpenHashSet();
    /** What is left of the pass over open copies. */
    private final LongLinkedOpenHashSet pass = new LongLinkedOpenHashSet();

    /** The copies that were open when the last pass ended, or null during a pass. */
    private long @Nullable [] nextPass = {};

    private long passSinceNs;
    private long nextPassNs;
    /** Checks that have begun. A later one goes first, and an earlier one goes on afterwards. */
    private @Nullable Check ofRound;

    private @Nullable Check ofPass;
    private @Nullable Check ofSuspect;
    /** The last segment that this round has begun. */
    private long roundAt;

    private Round round = Round.NONE;

    private long nextRoundNs;
    private long writtenBytes;
    private long writtenNs;

    private enum Round {
        NONE,
        FIRST,
        WHOLE
    }

    /** The reading of one copy, as far as it went when that began. */
    private static final class Check {
        final long segment;
        final int length;
        final boolean open;
        int offset;

        Check(long segment, int length, boolean open) {
            this.segment = segment;
            this.length = length;
            this.open = open;
        }
    }

    public Scrubber(Host host, Loop loop, DiskSet store, CopyManager manager, CopyChecker checker, DiskLoops disk) {
        this.loop = loop;
        this.store = store;
        this.manager = manager;
        this.checker = checker;
        this.disk = disk;
        this.budget = host.background();
        this.scrubRate = host.settings().get(StoreSettings.SCRUB_RATE);
        this.suspectRate = Math.max(scrubRate, host.settings().get(StoreSettings.REPAIR_RATE));
        this.damaged = host.metrics().counter("weft.store.damaged");
        this.rounds = host.metrics().counter("weft.store.scrub.rounds");
        this.writtenNs = loop.nowNs();
        this.nextRoundNs = loop.nowNs() + BETWEEN_ROUNDS_NS / 4;
        this.nextPassNs = nextRoundNs;
        loop.schedule(IDLE_NS, this::step);
    }

    public void suspect(long segment) {
        if (suspects.size() < MAX_SUSPECTS) {
            suspects.add(segment);
        }
    }

    private void step() {
        ofSuspect = ofSuspect == null ? nextSuspect() : ofSuspect;
        ofPass = ofPass == null ? nextOfPass() : ofPass;
        ofRound = ofRound == null ? nextOfRound() : ofRound;
        Check check = ofSuspect != null ? ofSuspect : ofPass != null ? ofPass : ofRound;
        long waitNs = check == null ? IDLE_NS : budget.waitNs(Work.SCRUB, loop.nowNs());
        if (check == null || waitNs > 0) {
            loop.schedule(waitNs, this::step);
        } else {
            int from = check.offset;
            disk.submit(
                    () -> checker.check(check.segment, check.length, from),
                    reached -> onChecked(check, reached),
                    failure -> onFailed(check));
        }
    }

    /** A failed disk is for the {@link DiskWatch}. After any other failure, as when handles have run out, the check is tried again. */
    private void onFailed(Check check) {
        if (store.isOnFailedDisk(check.segment)) {
            finish(check);
        }
        loop.schedule(IDLE_NS, this::step);
    }

    private @Nullable Check nextSuspect() {
        suspects.removeIf((long segment) -> !store.has(segment));
        for (long segment : suspects) {
            Check check = begin(segment);
            if (check != null) {
                return check;
            }
        }
        return null;
    }

    /** A copy that fills within seconds is left to the round, so a busy broker does not read back all that it writes. */
    private @Nullable Check nextOfPass() {
        long nowNs = loop.nowNs();
        if (nowNs - nextPassNs < 0) {
            return null;
        }
        if (nextPass != null) {
            pass.addAll(LongArrayList.wrap(nextPass));
            nextPass = null;
            passSinceNs = nowNs;
        }
        while (!pass.isEmpty()) {
            Check check = begin(pass.removeFirstLong());
            if (check != null && check.open) {
                return check;
            }
        }
        nextPass = manager.unclosed().segments();
        nextPassNs = nowNs + Math.max(BETWEEN_PASSES_NS, nowNs - passSinceNs);
        return null;
    }

    private @Nullable Check nextOfRound() {
        if (loop.nowNs() - nextRoundNs < 0 || !manager.isInventoried()) {
            return null;
        }
        if (round == Round.NONE) {
            round = Round.FIRST;
            roundAt = manager.listed().pick(loop.random()) - 1;
        }
        Closed next = manager.listed().after(roundAt);
        if (next != null && !(isBusy() && store.isRecent(next.id()))) {
            roundAt = next.id();
            return begin(next.id());
        }
        rounds.increment(round == Round.WHOLE && next == null ? 1 : 0);
        roundAt = 0;
        nextRoundNs = loop.nowNs() + (round == Round.FIRST ? 0 : BETWEEN_ROUNDS_NS);
        round = Round.WHOLE;
        return null;
    }

    /** Null for a copy that does not count, or whose length the keeper has yet to learn. */
    private @Nullable Check begin(long segment) {
        Closed listed = manager.listed().get(segment);
        int length = listed != null ? listed.length() : manager.unclosed().goodBytes(segment);
        return length == 0 ? null : new Check(segment, length, listed == null);
    }

    /** Whether more has been written since the last call than could have been scrubbed. */
    private boolean isBusy() {
        double rate = (store.writtenBytes() - writtenBytes) * 1e9 / Math.max(1, loop.nowNs() - writtenNs);
        writtenBytes = store.writtenBytes();
        writtenNs = loop.nowNs();
        return rate > scrubRate;
    }

    private void onChecked(Check check, int reached) {
        long pauseNs = (reached - check.offset) * 1_000_000_000L / (check == ofSuspect ? suspectRate : scrubRate);
        budget.spend(Work.SCRUB, Math.max(0, reached - check.offset), loop.nowNs());
        check.offset = reached;
        // An open copy may have been sealed and cut short meanwhile, and any copy may have been deleted.
        boolean current = check.open
                ? manager.unclosed().goodBytes(check.segment) > 0
                : manager.listed().get(check.segment) != null;
        if (reached == CopyChecker.BAD && current) {
            LOG.warn("The copy of segment {} is damaged, and will be made again from the others", check.segment);
            damaged.increment();
            manager.onDamaged(check.segment);
        } else if (reached == check.length && current && !check.open) {
            manager.reconsider(check.segment);
        }
        if (!current) {
            end(check);
        } else if (reached == CopyChecker.BAD || reached == check.length) {
            finish(check);
        }
        loop.schedule(Math.max(LEAST_PAUSE_NS, pauseNs), this::step);
    }

    private void finish(Check check) {
        if (check == ofSuspect) {
            suspects.remove(check.segment);
        }
        end(check);
    }

    /** A suspect stays one, and is checked again if its copy comes to count. */
    private void end(Check check) {
        ofSuspect = check == ofSuspect ? null : ofSuspect;
        ofPass = check == ofPass ? null : ofPass;
        ofRound = check == ofRound ? null : ofRound;
    }
}
