package io.weft.core.host;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * The bytes a second that a node spends on work that can wait. They halve when appends take longer than they do without that
 * work, and grow while they do not. There is a floor, so all such work ends. With no appends there is no limit. Any loop may
 * call it.
 */
public final class BackgroundBudget {
    /** The floor is this, and a sixteenth of what is appended. */
    private static final long LEAST_BYTES_PER_S = 384 << 10;

    private static final double MOST_BYTES_PER_S = 1e11;
    private static final long INTERVAL_NS = 50_000_000;
    private static final long QUIET_NS = 20 * INTERVAL_NS;

    /** Work comes in steps of about this much of its rate, so that no burst is long enough to hold up an append. */
    private static final long STEP_NS = 5_000_000;

    private final Map<Work, Account> accounts = new EnumMap<>(Work.class);
    private double floorBytesPerS = LEAST_BYTES_PER_S;
    private long appendedBytes;
    private boolean started;
    private boolean delayed;
    private long paidNs;
    private long intervalNs;
    private long appendedNs;

    /** Each kind starts from the floor, since a disk that bears the scrub says nothing of a link that repair needs. */
    public enum Work {
        REPAIR,
        SCRUB,
        CATCHING_UP
    }

    public BackgroundBudget() {
        for (Work work : Work.values()) {
            accounts.put(work, new Account());
        }
    }

    /** Zero if work may start now. Otherwise a short time after which to ask again. */
    public synchronized long waitNs(Work work, long nowNs) {
        advance(nowNs);
        Account account = account(work);
        long owedNs = (long) (account.owedBytes * 1e9 / account.bytesPerS);
        return owedNs > STEP_NS ? Math.min(owedNs - STEP_NS / 2, INTERVAL_NS) : 0;
    }

    /** Counts work of any size. Later work of its kind waits until it is paid for. */
    public synchronized void spend(Work work, long bytes, long nowNs) {
        advance(nowNs);
        account(work).owedBytes += bytes;
    }

    /** How much to do at once, for work that can choose. */
    public synchronized long stepBytes(Work work) {
        return (long) (account(work).bytesPerS * STEP_NS / 1e9);
    }

    /** A new source of delays, for one loop. */
    public Signal signal() {
        return new Signal();
    }

    private Account account(Work work) {
        return Objects.requireNonNull(accounts.get(work));
    }

    /** Returns whether background work is too little to explain a delay. */
    private synchronized boolean onInterval(boolean overTarget, long bytes, long nowNs) {
        advance(nowNs);
        appendedBytes += bytes;
        appendedNs = nowNs;
        delayed |= overTarget;
        return accounts.values().stream().allMatch(account -> account.usedBytesPerS < 1.5 * floorBytesPerS);
    }

    private void advance(long nowNs) {
        if (!started) {
            started = true;
            paidNs = nowNs;
            intervalNs = nowNs;
            appendedNs = nowNs - QUIET_NS;
        }
        if (nowNs - paidNs > 0) {
            for (Account account : accounts.values()) {
                account.pay(nowNs - paidNs);
            }
            paidNs = nowNs;
        }
        long elapsedNs = nowNs - intervalNs;
        if (elapsedNs >= INTERVAL_NS) {
            floorBytesPerS += (LEAST_BYTES_PER_S + appendedBytes * 1e9 / elapsedNs / 16 - floorBytesPerS) / 4;
            for (Account account : accounts.values()) {
                account.steer(elapsedNs, nowNs - appendedNs >= QUIET_NS);
            }
            intervalNs = nowNs;
            appendedBytes = 0;
            delayed = false;
        }
    }

    private final class Account {
        double bytesPerS = MOST_BYTES_PER_S;
        double usedBytesPerS;
        double owedBytes;
        double paidBytes;

        void pay(long elapsedNs) {
            double bytes = Math.min(owedBytes, bytesPerS * elapsedNs / 1e9);
            owedBytes -= bytes;
            paidBytes += bytes;
        }

        /** A rate far above what is used has not been shown to be harmless. */
        void steer(long elapsedNs, boolean quiet) {
            usedBytesPerS += (paidBytes * 1e9 / elapsedNs - usedBytesPerS) / 4;
            paidBytes = 0;
            double next = Math.min(bytesPerS, 16 * usedBytesPerS) * (delayed ? 0.5 : 1.125);
            bytesPerS = quiet ? MOST_BYTES_PER_S : Math.max(floorBytesPerS, next);
        }
    }

    /** Judges one loop's delays, an interval at a time, against what they are with next to no background work. */
    public final class Signal {
        private static final int LEAST_SAMPLES = 8;
        private static final long JITTER_NS = 250_000;

        private long usualNs;
        private long sinceNs;
        private long sumNs;
        private long bytes;
        private int samples;

        /** So many bytes were appended, and took this long to be synced. */
        public void onDelay(long delayNs, long appended, long nowNs) {
            sinceNs = samples == 0 ? nowNs : sinceNs;
            sumNs += delayNs;
            bytes += appended;
            samples++;
            if (nowNs - sinceNs >= (samples < LEAST_SAMPLES ? QUIET_NS / 2 : INTERVAL_NS)) {
                long meanNs = sumNs / samples;
                usualNs = usualNs == 0 ? meanNs : usualNs;
                boolean blameless = onInterval(meanNs > usualNs + usualNs / 2 + JITTER_NS, bytes, nowNs);
                usualNs += (meanNs - usualNs) / (meanNs < usualNs ? 16 : blameless ? 64 : 512);
                sumNs = 0;
                bytes = 0;
                samples = 0;
            }
        }
    }
}
