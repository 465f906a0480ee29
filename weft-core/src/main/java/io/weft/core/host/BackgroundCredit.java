package io.weft.core.host;

import io.weft.core.host.BackgroundBudget.Work;
import io.weft.protocol.net.Loop;
import org.jspecify.annotations.Nullable;

/** What one reader's turns at the {@link BackgroundBudget} have paid for, and it has yet to be sent. It lives on one loop. */
public final class BackgroundCredit {
    /** A turn pays ahead for no more than this, or than a step of the budget. */
    private static final int TURN_BYTES = 128 << 10;

    private final BackgroundBudget budget;
    private final Loop loop;
    private final Runnable onPaid;
    private Work work = Work.CATCHING_UP;
    private BackgroundBudget.@Nullable Turn turn;
    private long bytes;

    public BackgroundCredit(BackgroundBudget budget, Loop loop, Runnable onPaid) {
        this.budget = budget;
        this.loop = loop;
        this.onPaid = onPaid;
    }

    public void chargeTo(Work kind) {
        work = kind;
    }

    /** Whether so much is paid for. If not it is in the queue, perhaps for more of what is wanted, and {@code onPaid} follows. */
    public boolean covers(long neededBytes, long wantedBytes) {
        if (turn != null || bytes >= neededBytes) {
            return turn == null;
        }
        long aheadBytes = Math.min(wantedBytes, Math.min(TURN_BYTES, budget.stepBytes(work)));
        BackgroundBudget.Turn next = budget.queue(work, Math.max(neededBytes, aheadBytes) - bytes);
        bytes += next.bytes();
        if (next.waitNs(loop.nowNs()) == 0) {
            return true;
        }
        turn = next;
        next.await(loop, () -> {
            turn = null;
            onPaid.run();
        });
        return false;
    }

    public long bytes() {
        return bytes;
    }

    /** It may overdraw, or give bytes back. */
    public void take(long sentBytes) {
        bytes -= sentBytes;
    }

    public boolean isWaiting() {
        return turn != null;
    }

    /** Gives up its place in the queue. */
    public void close() {
        if (turn != null) {
            turn.cancel();
        }
    }
}
