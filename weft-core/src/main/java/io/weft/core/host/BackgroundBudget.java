package io.weft.core.host;

import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The bytes a second that a node spends on work that can wait. They halve when appends take longer than they do without that
 * work, and grow while they do not. Somebody waits for readers, so those yield only to delays above the {@link UsualPeak}. There is a floor, so all such work ends. With no appends there is no limit, except
 * for readers while the log grows elsewhere. Any loop may call it.
 */
public final class BackgroundBudget {
    /** The floor is this, and a share of what is appended. */
    public static final long LEAST_BYTES_PER_S = 384 << 10;

    /**
     * On a noisy machine delays come whatever repair does, and would hold it at its floor for hours while copies are missing.
     * So once it has gone on for this long, its floor doubles each second, up to {@link #URGENT_BYTES_PER_S}.
     */
    private static final long PATIENCE_NS = 10_000_000_000L;

    private static final double URGENT_BYTES_PER_S = 16 << 20;
    /** A broker that writes less than this is taken to have headroom, until delays say otherwise. */
    public static final double LIGHT_BYTES_PER_S = 64 << 20;

    private static final double MOST_BYTES_PER_S = 1e11;
    private static final long INTERVAL_NS = 50_000_000;
    private static final long QUIET_NS = 20 * INTERVAL_NS;

    /** Work comes in steps of about this much of its rate, so that no burst is long enough to hold up an append. */
    private static final long STEP_NS = 5_000_000;

    /** Readers may raise the delay to so many times its usual peak. */
    private static final double PEAK_MARGIN = 1.25;

    private final Map<Work, Account> accounts = new EnumMap<>(Work.class);
    private double appendedBytesPerS;
    private long appendedBytes;
    private double publishedBytesPerS;
    private long publishedBytes;
    private boolean started;
    private volatile long pressedUntilNs = Long.MIN_VALUE;
    private long paidNs;
    private long intervalNs;
    private long appendedNs;

    /** When every signal will have been silent for twice as long as its last report took. After that there is a lull. */
    private long lullNs;

    /** Until when the log counts as growing. */
    private long growingNs;

    private long grewNs;

    /** Each kind starts from the floor, since a disk that bears the scrub says nothing of a link that repair needs. */
    public enum Work {
        REPAIR(1.0 / 32),
        SCRUB(1.0 / 32),
        REBALANCE(0),
        /** With three copies this is half as much again as a reader at the tail takes, so one that is behind gains on it. */
        CATCHING_UP(0.5);

        private final double floorShare;

        Work(double floorShare) {
            this.floorShare = floorShare;
        }
    }

    public BackgroundBudget() {
        for (Work work : Work.values()) {
            accounts.put(work, new Account(work));
        }
    }

    /** Zero if work may start now. Otherwise a short time after which to ask again. */
    public synchronized long waitNs(Work work, long nowNs) {
        advance(nowNs);
        return account(work).waitNs();
    }

    /** Joins the queue of those that share a kind of work. Turns come in the order in which they were asked for. */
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

    /** How much to do at once, for work that takes one step at a time, the last of which took so long. */
    public synchronized long stepBytes(Work work, long lastStepNs) {
        return (long) (account(work).bytesPerS * Math.max(STEP_NS, Math.min(lastStepNs, INTERVAL_NS)) / 1e9);
    }

    /** Messages have been ordered. Their writers may turn to this node at any moment, so its own silence is no lull. */
    public synchronized void onLogGrew(long nowNs) {
        advance(nowNs);
        long pauseNs = Math.min(QUIET_NS, 2 * Math.max(INTERVAL_NS, nowNs - grewNs));
        grewNs = nowNs;
        growingNs = nowNs + Math.max(growingNs - nowNs, pauseNs);
        // This tells of a lull sooner than a signal that gets few of the appends.
        lullNs = growingNs;
    }

    /** Whether nothing has been appended here for a while, and the log is not growing elsewhere. */
    public synchronized boolean isQuiet(long nowNs) {
        return !started || (nowNs - appendedNs >= QUIET_NS && nowNs - growingNs > 0);
    }

    /** Whether a writer here has lately lacked headroom. */
    public boolean isPressed(long nowNs) {
        return nowNs < pressedUntilNs;
    }

    /** What part of the batches that this node has lately stored it took from publishers itself. */
    public synchronized double publishedShare() {
        return publishedBytesPerS / Math.max(1, appendedBytesPerS);
    }

    /** Whether readers that are behind take a good part of their floor, or more. */
    public synchronized boolean isPacingReaders() {
        Account readers = account(Work.CATCHING_UP);
        return readers.usedBytesPerS > readers.floorBytesPerS() / 2;
    }

    /** A new source of delays, for one loop. */
    public Signal signal() {
        return new Signal();
    }

    private Account account(Work work) {
        return Objects.requireNonNull(accounts.get(work));
    }

    /** Returns whether background work is too little to explain a delay. The scrub never ends, so it counts as usual. */
    private synchronized boolean onInterval(
            boolean overTarget, double ofPeak, long bytes, long published, long tookNs, long nowNs) {
        advance(nowNs);
        lullNs = nowNs + Math.max(lullNs - nowNs, Math.min(QUIET_NS, 2 * tookNs));
        appendedBytes += bytes;
        publishedBytes += published;
        appendedNs = nowNs;
        for (Account account : accounts.values()) {
            account.delayed |= overTarget && (account.work != Work.CATCHING_UP || ofPeak > PEAK_MARGIN);
            account.ofPeak = Math.max(account.ofPeak, ofPeak);
        }
        return accounts.values().stream().allMatch(Account::isBlameless);
    }

    /** Whether readers have given way for a while, so that the delay which is left is not theirs. */
    private synchronized boolean haveReadersYielded() {
        return account(Work.CATCHING_UP).yieldedNs > 4 * INTERVAL_NS;
    }

    private void advance(long nowNs) {
        if (!started) {
            started = true;
            paidNs = nowNs;
            intervalNs = nowNs;
            appendedNs = nowNs - QUIET_NS;
            lullNs = nowNs;
            growingNs = nowNs;
            grewNs = nowNs;
        }
        if (nowNs - paidNs > 0) {
            for (Account account : accounts.values()) {
                account.pay(nowNs - paidNs);
            }
            paidNs = nowNs;
        }
        long elapsedNs = nowNs - intervalNs;
        if (elapsedNs >= INTERVAL_NS) {
            appendedBytesPerS += (appendedBytes * 1e9 / elapsedNs - appendedBytesPerS) / 4;
            publishedBytesPerS += (publishedBytes * 1e9 / elapsedNs - publishedBytesPerS) / 4;
            long calmNs = Math.min(elapsedNs, Math.min(nowNs - lullNs, nowNs - growingNs));
            for (Account account : accounts.values()) {
                boolean mayHurry = account.work != Work.CATCHING_UP || nowNs - growingNs > 0;
                account.steer(
                        elapsedNs,
                        account.work == Work.CATCHING_UP ? calmNs : 0,
                        mayHurry && nowNs - appendedNs >= QUIET_NS);
            }
            intervalNs = nowNs;
            appendedBytes = 0;
            publishedBytes = 0;
        }
    }

    /** A place in a queue. Its bytes are spent when it comes, so one that is not taken up holds up no other. */
    public final class Turn {
        private final Account account;
        private final long bytes;

        private Turn(Account account, long bytes) {
            this.account = account;
            this.bytes = bytes;
        }

        public long bytes() {
            return bytes;
        }

        /** Zero once it has come. Otherwise a short time after which to ask again. */
        public long waitNs(long nowNs) {
            synchronized (BackgroundBudget.this) {
                advance(nowNs);
                account.grantTurns();
                return account.turns.contains(this) ? account.waitNs() : 0;
            }
        }

        public void cancel() {
            synchronized (BackgroundBudget.this) {
                account.turns.remove(this);
            }
        }
    }

    private final class Account {
        final Work work;
        /** Those that have yet to come, the next first. */
        final Set<Turn> turns = new LinkedHashSet<>();

        double bytesPerS = MOST_BYTES_PER_S;
        double usedBytesPerS;
        double owedBytes;
        double paidBytes;
        /** Rises while there is work and falls while there is none, so short gaps between segments do not count. */
        long busyNs;

        boolean delayed;

        /** The worst delay of this interval, as a part of its signal's usual peak. Zero if none has reported. */
        double ofPeak;

        /** The most that it has used, which fades within seconds, and for how long it has taken far less, or little more than its floor. */
        double lateMostBytesPerS;

        long yieldedNs;

        Account(Work work) {
            this.work = work;
        }

        long waitNs() {
            long owedNs = (long) (owedBytes * 1e9 / bytesPerS);
            return owedNs > STEP_NS ? Math.min(owedNs - STEP_NS / 2, INTERVAL_NS) : 0;
        }

        void grantTurns() {
            for (Iterator<Turn> next = turns.iterator(); next.hasNext() && waitNs() == 0; next.remove()) {
                owedBytes += next.next().bytes;
            }
        }

        /** Readers fetch from the broker that took a batch, and a quick one takes far more than a third of what it stores. */
        double floorBytesPerS() {
            double forReaders = work == Work.CATCHING_UP ? 1.5 * publishedBytesPerS : 0;
            return LEAST_BYTES_PER_S + Math.max(forReaders, work.floorShare * appendedBytesPerS);
        }

        /** Nobody waits for a move, so it leaves a busy broker's headroom to bursts and failures. */
        double ceilingBytesPerS() {
            return work == Work.REBALANCE
                    ? Math.max(
                            isPressed(paidNs) ? 0 : LIGHT_BYTES_PER_S - appendedBytesPerS,
                            Work.REPAIR.floorShare * appendedBytesPerS)
                    : MOST_BYTES_PER_S;
        }

        /** Work that has long been held at its own floor cannot yield any more, so what delay is left is the usual one. */
        boolean isBlameless() {
            Account measure = busyNs > PATIENCE_NS ? this : account(Work.REPAIR);
            return work == Work.SCRUB || usedBytesPerS < 1.5 * measure.floorBytesPerS();
        }

        /** A loss fills the links that are left. Publishers then have them until repair has run out of patience. */
        boolean givesWay() {
            return work == Work.REPAIR && busyNs <= PATIENCE_NS && isPressed(paidNs);
        }

        double urgentBytesPerS() {
            return work == Work.REPAIR && busyNs > PATIENCE_NS
                    ? Math.min(URGENT_BYTES_PER_S, LEAST_BYTES_PER_S * StrictMath.pow(2, (busyNs - PATIENCE_NS) / 1e9))
                    : 0;
        }

        void pay(long elapsedNs) {
            double bytes = Math.min(owedBytes, bytesPerS * elapsedNs / 1e9);
            owedBytes -= bytes;
            paidBytes += bytes;
        }

        /**
         * A rate far above what is used has not been shown to be harmless. A lull may be a failover, so only readers, which
         * somebody waits for, speed up in it.
         */
        void steer(long elapsedNs, long inLullNs, boolean quiet) {
            usedBytesPerS += (paidBytes * 1e9 / elapsedNs - usedBytesPerS) / 4;
            paidBytes = 0;
            long changeNs = usedBytesPerS > LEAST_BYTES_PER_S / 16.0 ? Math.min(elapsedNs, QUIET_NS) : -elapsedNs;
            busyNs = Math.max(0, Math.min(2 * PATIENCE_NS, busyNs + changeNs));
            lateMostBytesPerS = Math.max(usedBytesPerS, lateMostBytesPerS * 0.99);
            boolean yields = usedBytesPerS < Math.max(2 * floorBytesPerS(), lateMostBytesPerS / 3);
            yieldedNs = yields ? yieldedNs + elapsedNs : 0;
            double grown = inLullNs > 0
                    ? Math.min(
                            StrictMath.pow(4, Math.max(1, (double) inLullNs / INTERVAL_NS)) * bytesPerS,
                            MOST_BYTES_PER_S)
                    : Math.min(
                            bytesPerS * growth() + LEAST_BYTES_PER_S / 4.0,
                            Math.max(3 * usedBytesPerS, provenBytesPerS()));
            double next =
                    Math.min(ceilingBytesPerS(), delayed ? Math.min(bytesPerS, 2 * usedBytesPerS) * cut() : grown);
            bytesPerS = quiet ? MOST_BYTES_PER_S : Math.max(Math.max(floorBytesPerS(), urgentBytesPerS()), next);
            bytesPerS = !quiet && givesWay() ? LEAST_BYTES_PER_S : bytesPerS;
            delayed = false;
            ofPeak = 0;
        }

        /** Readers wait for their slowest broker. So none starts afresh when they have paused for another, or after a stray delay. */
        private double provenBytesPerS() {
            return work == Work.CATCHING_UP ? lateMostBytesPerS / 2 : 0;
        }

        private double growth() {
            if (bytesPerS < provenBytesPerS() && ofPeak < 1) {
                return 1.25;
            }
            // Many readers overshoot together, which a busy broker's publishers would feel.
            return work == Work.CATCHING_UP && appendedBytesPerS > LEAST_BYTES_PER_S ? 1.04 : 1.0625;
        }

        private double cut() {
            return work == Work.CATCHING_UP ? Math.max(0.5, 1 / ofPeak / Math.sqrt(ofPeak)) : 0.5;
        }
    }

    /** Judges one loop's delays, an interval at a time, against what they are with next to no background work. */
    public final class Signal {
        private static final int LEAST_SAMPLES = 8;
        private static final long MEMORY_NS = 800_000_000;
        private static final long JITTER_NS = 250_000;

        private final UsualPeak peak = new UsualPeak();
        private long usualNs;
        private long lastMeanNs;
        private long deviationNs;
        private long sinceNs;
        private long sumNs;
        private long bytes;
        private long published;
        private int samples;

        /** This node's broker took these bytes from publishers. Call it before their {@link #onDelay}. */
        public void onPublished(long taken) {
            published += taken;
        }

        /** Without headroom, credit holds delays level, so they do not show what other work takes. */
        public void setPressed(boolean pressed, long nowNs) {
            if (pressed) {
                pressedUntilNs = nowNs + PATIENCE_NS;
            }
        }

        /** An append or a commit of messages took this long. Its bytes are given where they reach this node's disk. */
        public void onDelay(long delayNs, long appended, long nowNs) {
            sinceNs = samples == 0 ? nowNs : sinceNs;
            sumNs += delayNs;
            bytes += appended;
            samples++;
            if (nowNs - sinceNs >= (samples < LEAST_SAMPLES ? QUIET_NS / 2 : INTERVAL_NS)) {
                long meanNs = sumNs / samples;
                usualNs = usualNs == 0 ? meanNs : usualNs;
                long errorNs = meanNs - usualNs;
                // One stall can fall into two intervals.
                long pairNs = (meanNs + lastMeanNs) / 2;
                lastMeanNs = meanNs;
                // Noise excuses no more than half, which is what such work may add to an acknowledgement.
                long toleratedNs = Math.max(usualNs / 8, Math.min(usualNs / 2, 2 * deviationNs));
                boolean blameless = onInterval(
                        errorNs > toleratedNs + JITTER_NS,
                        (pairNs + 1.0) / (peak.ns() + 1),
                        bytes,
                        published,
                        nowNs - sinceNs,
                        nowNs);
                if (blameless || haveReadersYielded()) {
                    peak.add(pairNs, nowNs - sinceNs);
                } else {
                    peak.addAtMost(pairNs, nowNs - sinceNs);
                }
                // What background work adds becomes usual too, but slowly. So readers that need more than is spare get
                // it.
                double gain = Math.min(1, (double) (nowNs - sinceNs) / MEMORY_NS);
                usualNs += (long) (errorNs * (blameless ? Math.min(1, 2 * gain) : gain / 32));
                deviationNs += blameless ? (long) ((Math.min(Math.abs(errorNs), usualNs) - deviationNs) * gain) : 0;
                sumNs = 0;
                bytes = 0;
                published = 0;
                samples = 0;
            }
        }
    }
}
