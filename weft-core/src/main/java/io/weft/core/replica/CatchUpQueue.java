package io.weft.core.replica;

import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Holds back one session's fetches that can wait until the node's {@link BackgroundBudget} has paid for them. Sessions get equal bytes. */
final class CatchUpQueue {
    /** A turn pays for one fetch, or for several up to this size and a step of the budget. */
    private static final int TURN_BYTES = 128 << 10;

    /** A fetch is charged for what it sends. But scanning is not free, so it pays for at least one of so many bytes. */
    private static final int SCANNED_FOR_ONE = 16;

    private final BackgroundBudget budget;
    private final Loop loop;
    private final Runnable onDue;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private BackgroundBudget.@Nullable Turn turn;
    private Work work = Work.CATCHING_UP;
    private long heldBytes;
    private long creditBytes;

    private record Held(Runnable fetch, int chargedBytes) {}

    CatchUpQueue(BackgroundBudget budget, Loop loop, Runnable onDue) {
        this.budget = budget;
        this.loop = loop;
        this.onDue = onDue;
    }

    void chargeTo(Work kind) {
        work = kind;
    }

    /** Holds a fetch that reads so many bytes, and will likely send so many. */
    void add(Runnable fetch, int bytes, int likelyBytes) {
        held.add(new Held(fetch, charge(bytes, likelyBytes)));
        heldBytes += held.getLast().chargedBytes;
    }

    /** Corrects the charge for such a fetch, at the cost or for the good of the session's next ones. */
    void onSent(int bytes, int likelyBytes, int sentBytes) {
        creditBytes += charge(bytes, likelyBytes) - charge(bytes, sentBytes);
    }

    private static int charge(int bytes, int sentBytes) {
        return Math.max(sentBytes, bytes / SCANNED_FOR_ONE);
    }

    /** The next fetch if it may start. If it has to wait, {@code onDue} runs later. */
    @Nullable
    Runnable poll() {
        if (held.isEmpty() || turn != null || !isPaid(held.getFirst().chargedBytes)) {
            return null;
        }
        Held next = held.removeFirst();
        heldBytes -= next.chargedBytes;
        creditBytes -= next.chargedBytes;
        return next.fetch;
    }

    /** Whether it is the budget that holds its fetches. */
    boolean isWaiting() {
        return turn != null;
    }

    int size() {
        return held.size();
    }

    /** Gives up its place among the node's sessions. */
    void close() {
        if (turn != null) {
            turn.cancel();
        }
    }

    /** If not, it has joined the queue. */
    private boolean isPaid(int bytes) {
        if (creditBytes >= bytes) {
            return true;
        }
        long mostBytes = Math.min(TURN_BYTES, budget.stepBytes(work));
        BackgroundBudget.Turn next = budget.queue(work, Math.max(bytes, Math.min(heldBytes, mostBytes)) - creditBytes);
        creditBytes += next.bytes();
        if (next.waitNs(loop.nowNs()) == 0) {
            return true;
        }
        turn = next;
        next.await(loop, () -> {
            turn = null;
            onDue.run();
        });
        return false;
    }
}
