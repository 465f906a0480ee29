package io.weft.core.replica;

import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Holds back one session's fetches of old batches until the node's {@link BackgroundBudget} allows them. Short ones are always
 * served at the budget's least rate, so that every reader gets on. Other fetches pass them, and so do those of a repair.
 */
final class CatchUpQueue {
    /** A reader is behind once it reads a segment that was last written this long ago, which no failover takes. */
    private static final long BEHIND_NS = 1_500_000_000L;

    /** It has caught up once it reads this near to the end of one that is being written. */
    private static final long TAIL_NS = 250_000_000;

    private static final int TAIL_BYTES = 1 << 20;

    private static final int SHORT_BYTES = 128 << 10;

    private final BackgroundBudget budget;
    private final Loop loop;
    private final Runnable onDue;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private boolean behind;
    private boolean waiting;
    private long owedNs;

    private record Held(Runnable fetch, int bytes) {}

    CatchUpQueue(BackgroundBudget budget, Loop loop, Runnable onDue) {
        this.budget = budget;
        this.loop = loop;
        this.owedNs = loop.nowNs();
        this.onDue = () -> {
            waiting = false;
            onDue.run();
        };
    }

    /** Notes a fetch up to an offset, and returns whether it has to be held. */
    boolean isBehind(Copy copy, long end) {
        if (!copy.batches) {
            return false;
        }
        long ageNs = loop.nowNs() - copy.writtenNs;
        boolean atTail = ageNs < TAIL_NS && copy.readableBytes - end < TAIL_BYTES;
        behind = ageNs > BEHIND_NS || (!atTail && (behind || !held.isEmpty()));
        return behind;
    }

    void add(Runnable fetch, int bytes) {
        held.add(new Held(fetch, bytes));
    }

    /** The next fetch if it may start. If it has to wait, {@code onDue} runs later. */
    @Nullable
    Runnable poll() {
        if (held.isEmpty() || waiting) {
            return null;
        }
        long nowNs = loop.nowNs();
        long budgetNs = budget.waitNs(Work.CATCHING_UP, nowNs);
        long waitNs = held.getFirst().bytes > SHORT_BYTES ? budgetNs : Math.min(budgetNs, owedNs - nowNs);
        if (waitNs > 0) {
            waiting = true;
            loop.schedule(waitNs, onDue);
            return null;
        }
        Held next = held.removeFirst();
        // One that the budget did not allow is not charged, or many such would keep the long ones waiting for good.
        if (budgetNs == 0) {
            budget.spend(Work.CATCHING_UP, next.bytes, nowNs);
        }
        owedNs = nowNs + next.bytes * 1_000_000_000L / BackgroundBudget.LEAST_BYTES_PER_S;
        return next.fetch;
    }

    int size() {
        return held.size();
    }
}
