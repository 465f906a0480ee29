package io.weft.core.host;

import io.weft.core.host.PublishDelays.Effort;
import io.weft.core.host.PublishDelays.Verdict;
import io.weft.protocol.net.Loop;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Gives the work that can wait what publishers leave of a node. One {@link BackgroundRate} follows the {@link PublishDelays}. The kinds of
 * work that want it get equal parts, and so do those who queue for one kind. Each kind has a floor, so all such work ends. While nothing is
 * published there is no limit. Any loop may call it.
 *
 * <p>Only a pause shows what delays are without that work. So it rests for a tenth of the time, on all nodes at once by the clock of the log,
 * or each would take the others' work for usual, and they would outbid each other.
 */
public final class BackgroundBudget {
    /** A floor is this, and a share of the node's part of the log: what is appended here, divided by the number of copies. */
    public static final long LEAST_BYTES_PER_S = 384 << 10;

    private static final double UNLIMITED_BYTES_PER_S = 1e11;
    private static final long INTERVAL_NS = PublishDelays.INTERVAL_NS;
    private static final long QUIET_NS = 40 * INTERVAL_NS;
    private static final long REST_NS = 8 * INTERVAL_NS;
    static final long CYCLE_NS = 10 * REST_NS;

    /** Work comes in steps of about this much of its rate, so that no burst is long enough to hold up an append. */
    private static final long STEP_NS = 4_000_000;

    /** What an idle budget saves up, so that a short read does not wait for the rate to grow. */
    private static final int SAVED_BYTES = 224 << 10;

    /** Of the node's part of the log, a standby may always fetch so many times as much. */
    private static final double KEEP_UP_SHARE = 1.05;

    /** As many as a large group of readers has under way. */
    private static final int FEW_TURNS = 16;

    public enum Work {
        REPAIR(1.0 / 3),
        /** It has a rate of its own and never rests, since it never ends, and a disk that bears it says nothing of the link. */
        SCRUB(1.0 / 12),
        REBALANCE(1.0 / 12),
        /** This is half as much again as a reader at the tail takes, so one that is behind gains on it. */
        CATCHING_UP(1.5),
        /** Beside its part it always gets what keeps it up with the log. That never rests, and so counts as usual. */
        STANDBY(0);

        private final double floorShare;

        Work(double floorShare) {
            this.floorShare = floorShare;
        }
    }

    /** What publishers wait for. */
    public enum Stage {
        /** This node's sync of an append. */
        DISK,
        /** Another node's append to this one, as that reports it. Only this shows that the link of a mere replica is full. */
        REPLICA,
        /** This node's append to its replicas. */
        WRITER,
        /** The ordering of a slice. */
        COMMIT
    }

    private final PublishDelays delays = new PublishDelays();
    private final BackgroundRate shared = new BackgroundRate();
    private final BackgroundRate scrub = new BackgroundRate();
    private final Account[] accounts =
            Arrays.stream(Work.values()).map(Account::new).toArray(Account[]::new);
    private final LongAdder appendedBytes = new LongAdder();
    private final LongAdder publishedBytes = new LongAdder();
    private double appendedBytesPerS;
    private double publishedBytesPerS;

    /** The node's part of the log over about a second, since a standby asks for bytes some time after they came. */
    private double lastingBytesPerS;

    private Verdict verdict = Verdict.USUAL;
    private volatile boolean started;
    private volatile long intervalNs;
    private volatile long pressedNs = Long.MIN_VALUE;
    private volatile long saturatedNs = Long.MIN_VALUE;
    private long paidNs;
    private long judgedNs;
    private long lateNs;
    private long grewNs;
    private long workedNs;
    private long logAheadNs;
    private long turnsMade;
    private volatile int copies = 3;

    /** Zero if work may start now. Otherwise a short time after which to ask again. */
    public synchronized long waitNs(Work work, long nowNs) {
        advance(nowNs);
        return account(work).waitNs();
    }

    /** Joins the queue of those that share a kind of work. Those who ask for one turn after another get equal bytes. */
    public synchronized Turn queue(Work work, long bytes) {
        Turn turn = new Turn(account(work), bytes);
        turn.account.turns.add(turn);
        return turn;
    }

    /** Counts work of any size. Later work of its kind waits until it is paid for. */
    public synchronized void spend(Work work, long bytes, long nowNs) {
        advance(nowNs);
        account(work).owedBytes += bytes;
    }

    /** How much to do at once. */
    public synchronized long stepBytes(Work work) {
        return (long) (account(work).bytesPerS() * STEP_NS / 1e9);
    }

    /** Messages have been ordered at this time of the root's. Their writers may turn to this node at any moment. */
    public synchronized void onLogGrew(long wallMs, long nowNs) {
        advance(nowNs);
        // News that comes late has waited in a queue, unless the root's clock has stepped back.
        long aheadNs = wallMs * 1_000_000 - nowNs;
        boolean stepped = Math.abs(aheadNs - logAheadNs) > CYCLE_NS;
        logAheadNs = stepped ? aheadNs : Math.max(aheadNs, logAheadNs - (nowNs - grewNs) / 16);
        grewNs = nowNs;
    }

    /** Whether nothing has been appended here for a while, and the log is not growing elsewhere. */
    public synchronized boolean isQuiet(long nowNs) {
        return !started || (!delays.hasHeardSince(nowNs - QUIET_NS) && nowNs - grewNs >= QUIET_NS);
    }

    /** Whether a writer here has lacked headroom in the last ten seconds. */
    public boolean isPressed(long nowNs) {
        return pressedNs > nowNs - 10 * QUIET_NS;
    }

    /** What part of the batches that this node has lately stored it took from publishers itself. */
    public synchronized double publishedShare() {
        return publishedBytesPerS / Math.max(1, appendedBytesPerS);
    }

    /** A stage of some messages took this long. Their bytes count where they reach this node's disk, and where its writer took them. */
    public void onDelay(Stage stage, long delayNs, long bytes, long nowNs) {
        delays.add(stage, delayNs);
        if (bytes > 0) {
            (stage == Stage.DISK ? appendedBytes : publishedBytes).add(bytes);
        }
        if (!started || nowNs - intervalNs >= INTERVAL_NS) {
            synchronized (this) {
                advance(nowNs);
            }
        }
    }

    /** A writer makes so many copies. It is pressed if it lacks headroom. If it is saturated just now, credit holds its delays level, so they do not show what other work takes. */
    public void onWriter(int copiesMade, boolean pressed, boolean saturated, long nowNs) {
        copies = copiesMade;
        if (saturated) {
            saturatedNs = nowNs;
        }
        if (pressed) {
            pressedNs = nowNs;
        }
    }

    private Account account(Work work) {
        return accounts[work.ordinal()];
    }

    private void advance(long nowNs) {
        if (!started) {
            paidNs = nowNs;
            intervalNs = nowNs;
            lateNs = nowNs - 2 * CYCLE_NS;
            grewNs = nowNs - QUIET_NS;
            workedNs = nowNs - CYCLE_NS;
            started = true;
        }
        if (nowNs - paidNs > 0) {
            for (Account account : accounts) {
                account.pay(nowNs - paidNs);
            }
            paidNs = nowNs;
        }
        if (nowNs - intervalNs >= INTERVAL_NS) {
            endInterval(nowNs - intervalNs, nowNs);
            intervalNs = nowNs;
        }
    }

    private void endInterval(long tookNs, long nowNs) {
        double intervals = (double) tookNs / INTERVAL_NS;
        double gain = Math.min(1, intervals / 8);
        appendedBytesPerS += (appendedBytes.sumThenReset() * 1e9 / tookNs - appendedBytesPerS) * gain;
        publishedBytesPerS += (publishedBytes.sumThenReset() * 1e9 / tookNs - publishedBytesPerS) * gain;
        lastingBytesPerS += (appendedBytesPerS / copies - lastingBytesPerS) * Math.min(1, (double) tookNs / QUIET_NS);
        double usedBytesPerS = 0;
        double floorBytesPerS = LEAST_BYTES_PER_S;
        for (Account account : accounts) {
            if (account.work != Work.SCRUB && account.paidBytes > 0) {
                usedBytesPerS += account.takePaid() * 1e9 / tookNs;
                floorBytesPerS = Math.max(floorBytesPerS, account.floorBytesPerS());
            }
        }
        double scrubbedBytesPerS = account(Work.SCRUB).takePaid() * 1e9 / tookNs;
        boolean wasQuiet = isQuiet(nowNs);
        workedNs = usedBytesPerS > LEAST_BYTES_PER_S / 2.0 ? nowNs : workedNs;
        boolean rests = restLeftNs() > 0;
        judge(rests ? cycleNs() - 2 * INTERVAL_NS : 0, nowNs);
        if (wasQuiet) {
            shared.follow(usedBytesPerS);
            scrub.follow(scrubbedBytesPerS);
        } else if (rests) {
            shared.onRest();
        } else {
            shared.steer(verdict, usedBytesPerS, floorBytesPerS, intervals);
            scrub.steer(verdict, scrubbedBytesPerS, account(Work.SCRUB).floorBytesPerS(), intervals);
        }
    }

    /** Silence may be that of rare appends, or of a link so full that writers avoid it. So soon after a delay, the rate does not grow on it for long. */
    private void judge(long restedNs, long nowNs) {
        Effort effort = isIdle() ? Effort.NONE : shared.isNearFloor() ? Effort.LITTLE : Effort.MUCH;
        Verdict next = delays.judge(effort, restedNs, nowNs);
        if (next != Verdict.NONE) {
            verdict = saturatedNs > nowNs - 2 * REST_NS ? Verdict.LATE : next;
            lateNs = verdict == Verdict.LATE ? nowNs : lateNs;
            judgedNs = nowNs;
        } else if (verdict != Verdict.USUAL || nowNs - judgedNs > REST_NS / 2) {
            verdict = nowNs - lateNs < 2 * CYCLE_NS ? Verdict.NONE : Verdict.USUAL;
        }
    }

    private boolean isIdle() {
        return paidNs - workedNs >= CYCLE_NS;
    }

    /** The time since the last rest began. That shifts from cycle to cycle, so that rests do not keep missing a periodic stall. */
    private long cycleNs() {
        long logNs = paidNs + logAheadNs;
        long shiftNs = Math.floorDiv(logNs, CYCLE_NS) * 11 % 17 * INTERVAL_NS;
        return Math.floorMod(logNs - shiftNs, CYCLE_NS);
    }

    /** Where appends are slow it takes longer, since some must begin and end within it. So it does while they are far slower than usual. */
    private long wholeRestNs() {
        return delays.isFarOff() ? CYCLE_NS / 4 : Math.max(REST_NS, Math.min(CYCLE_NS / 4, 3 * delays.longestNs()));
    }

    /** A rest would show nothing once publishing has stopped. */
    private long restLeftNs() {
        long restNs = wholeRestNs();
        boolean isPublishing = delays.hasHeardSince(paidNs - restNs) || paidNs - grewNs < restNs;
        return isIdle() || !isPublishing ? 0 : Math.max(0, restNs - cycleNs());
    }

    /** A place in a queue. Its bytes are spent when it comes, so one that is not taken up holds up no other. */
    public final class Turn {
        private final Account account;
        private final long bytes;
        private final long number = turnsMade++;

        /** How many bytes each of those who queue will have had when it comes. */
        private final long dueAtBytes;

        private @Nullable Runnable onCome;
        private boolean over;

        private Turn(Account account, long bytes) {
            this.account = account;
            this.bytes = bytes;
            this.dueAtBytes = account.servedBytes + Math.max(1, bytes);
        }

        public long bytes() {
            return bytes;
        }

        /** Zero once it has come. Otherwise a short time after which to ask again. */
        public long waitNs(long nowNs) {
            synchronized (BackgroundBudget.this) {
                advance(nowNs);
                account.grantTurns();
                return over ? 0 : account.waitNs();
            }
        }

        /** Runs a task on the caller's loop once it has come, and not within this call. A crowd that waits so shares one timer. */
        public void await(Loop loop, Runnable task) {
            synchronized (BackgroundBudget.this) {
                if (over) {
                    loop.execute(task);
                    return;
                }
                onCome = () -> loop.execute(task);
                if (!account.isTimed) {
                    account.grantFrom(loop);
                }
            }
        }

        public void cancel() {
            synchronized (BackgroundBudget.this) {
                over = true;
                account.turns.remove(this);
            }
        }
    }

    private final class Account {
        final Work work;
        final TreeSet<Turn> turns = new TreeSet<>(
                Comparator.<Turn>comparingLong(turn -> turn.dueAtBytes).thenComparingLong(turn -> turn.number));
        long servedBytes;
        double owedBytes;
        double paidBytes;
        boolean isTimed;

        Account(Work work) {
            this.work = work;
        }

        /** It makes up for the rests. A crowd would not gain on the log by its share, and that would only delay publishers. */
        double floorBytesPerS() {
            double share = work.floorShare * FEW_TURNS / Math.max(FEW_TURNS, turns.size());
            return (LEAST_BYTES_PER_S + share * appendedBytesPerS / copies) * CYCLE_NS / (CYCLE_NS - wholeRestNs());
        }

        double bytesPerS() {
            if (isQuiet(paidNs)) {
                return UNLIMITED_BYTES_PER_S;
            }
            int kinds = 1;
            for (Account other : accounts) {
                kinds += other != this && other.work != Work.SCRUB && other.owedBytes > 0 ? 1 : 0;
            }
            double part = work == Work.SCRUB ? scrub.bytesPerS() : shared.bytesPerS() / kinds;
            return keepUpBytesPerS()
                    + (work == Work.STANDBY && restLeftNs() > 0 ? 0 : Math.max(floorBytesPerS(), part));
        }

        /** Its floor makes up the rest. More than that would fill links on which a standby only just fits. */
        double keepUpBytesPerS() {
            return work == Work.STANDBY ? Math.max(1, KEEP_UP_SHARE * lastingBytesPerS - LEAST_BYTES_PER_S) : 0;
        }

        long restNs() {
            return work == Work.SCRUB || work == Work.STANDBY ? 0 : restLeftNs();
        }

        long waitNs() {
            long owedNs = (long) (owedBytes * 1e9 / bytesPerS());
            return Math.min(INTERVAL_NS, Math.max(restNs(), owedNs > STEP_NS ? owedNs - STEP_NS / 2 : 0));
        }

        void pay(long elapsedNs) {
            double bytes = Math.min(owedBytes + (isIdle() ? SAVED_BYTES : 0), bytesPerS() * elapsedNs / 1e9);
            if (bytes > 0 && restNs() == 0) {
                paidBytes += Math.max(0, Math.min(owedBytes, bytes) - keepUpBytesPerS() * elapsedNs / 1e9);
                owedBytes -= bytes;
            }
        }

        double takePaid() {
            double bytes = paidBytes;
            paidBytes = 0;
            return bytes;
        }

        void grantTurns() {
            while (!turns.isEmpty() && waitNs() == 0) {
                Turn turn = Objects.requireNonNull(turns.pollFirst());
                turn.over = true;
                servedBytes = turn.dueAtBytes;
                owedBytes += turn.bytes;
                if (turn.onCome != null) {
                    turn.onCome.run();
                }
            }
        }

        void grantFrom(Loop loop) {
            synchronized (BackgroundBudget.this) {
                advance(loop.nowNs());
                grantTurns();
                isTimed = !turns.isEmpty();
                if (isTimed) {
                    loop.schedule(waitNs(), () -> grantFrom(loop));
                }
            }
        }
    }
}
