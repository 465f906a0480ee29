package io.weft.core.replica;

import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.host.BackgroundCredit;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Holds back one session's fetches that can wait until the node's {@link BackgroundBudget} has paid for them. Sessions get equal bytes. */
final class CatchUpQueue {
    /** A fetch is charged for what it sends. But scanning is not free, so it pays for at least one of so many bytes. */
    private static final int SCANNED_FOR_ONE = 16;

    private final BackgroundCredit credit;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private long heldBytes;

    private record Held(Runnable fetch, int chargedBytes) {}

    CatchUpQueue(BackgroundBudget budget, Loop loop, Runnable onDue) {
        credit = new BackgroundCredit(budget, loop, onDue);
    }

    void chargeTo(Work kind) {
        credit.chargeTo(kind);
    }

    /** Holds a fetch that reads so many bytes, and will likely send so many. */
    void add(Runnable fetch, int bytes, int likelyBytes) {
        held.add(new Held(fetch, charge(bytes, likelyBytes)));
        heldBytes += held.getLast().chargedBytes;
    }

    /** Corrects the charge for such a fetch, at the cost or for the good of the session's next ones. */
    void onSent(int bytes, int likelyBytes, int sentBytes) {
        credit.take(charge(bytes, sentBytes) - charge(bytes, likelyBytes));
    }

    private static int charge(int bytes, int sentBytes) {
        return Math.max(sentBytes, bytes / SCANNED_FOR_ONE);
    }

    /** The next fetch if it may start. If it has to wait, {@code onDue} runs later. */
    @Nullable
    Runnable poll() {
        if (held.isEmpty() || !credit.covers(held.getFirst().chargedBytes, heldBytes)) {
            return null;
        }
        Held next = held.removeFirst();
        heldBytes -= next.chargedBytes;
        credit.take(next.chargedBytes);
        return next.fetch;
    }

    /** Whether it is the budget that holds its fetches. */
    boolean isWaiting() {
        return credit.isWaiting();
    }

    int size() {
        return held.size();
    }

    /** Gives up its place among the node's sessions. */
    void close() {
        credit.close();
    }
}
