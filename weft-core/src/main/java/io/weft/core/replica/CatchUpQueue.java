package io.weft.core.replica;

import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Work;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.index.Entries;
import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Holds back one session's fetches of old batches until the node's {@link BackgroundBudget} allows them. Sessions take
 * turns at that. Short ones are always served at the budget's least rate too. Other fetches pass them, and so do those of a repair.
 */
final class CatchUpQueue {
    /** A reader that does not say that it is at the tail is behind once it reads an old segment. It has caught up once it reads only this near to the end of one that is being written. */
    private static final long TAIL_NS = 250_000_000;

    private static final int TAIL_BYTES = 1 << 20;

    private static final int SHORT_BYTES = 128 << 10;

    /** A turn pays for one fetch, or for several up to this size. */
    private static final int TURN_BYTES = 128 << 10;

    /** A fetch is charged for what it sends. But scanning is not free, so it pays for at least one of so many bytes. */
    private static final int SCANNED_FOR_ONE = 16;

    private final BackgroundBudget budget;
    private final Loop loop;
    private final Runnable onDue;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private BackgroundBudget.@Nullable Turn turn;
    private long heldBytes;
    private long creditBytes;
    private boolean behind;
    private boolean wasAtTail;
    private boolean waiting;
    private long owedNs;
    private long heldNs;

    private record Held(Runnable fetch, int bytes, int chargedBytes) {}

    CatchUpQueue(BackgroundBudget budget, Loop loop, Runnable onDue) {
        this.budget = budget;
        this.loop = loop;
        this.owedNs = loop.nowNs();
        this.onDue = () -> {
            waiting = false;
            onDue.run();
        };
    }

    /**
     * Notes a fetch up to an offset, and returns whether it has to be held.
     *
     * @param marksTail whether the peer marks the fetches of readers at the tail. Its others are then held while it is behind, however young their bytes, since
     *     replays read far ahead, and many would take the newest bytes in one burst
     */
    boolean isBehind(SegmentStore.CopyState copy, long end, boolean marksTail) {
        if (!copy.hasBatches()) {
            return false;
        }
        long ageNs = loop.nowNs() - copy.writtenNs();
        boolean atTail = ageNs < TAIL_NS && copy.readableBytes() - end < TAIL_BYTES;
        // The end of one segment can be older than the middle of another.
        behind &= !atTail || loop.nowNs() - heldNs < Entries.RECENT_NS;
        wasAtTail |= atTail && !behind && !marksTail;
        // A reader that is behind opens further sessions as it goes.
        boolean isOld = ageNs > Entries.RECENT_NS || (ageNs > TAIL_NS && !wasAtTail && budget.isPacingReaders());
        boolean holds = isOld || (!atTail && (behind || !held.isEmpty()));
        behind |= holds;
        heldNs = holds ? loop.nowNs() : heldNs;
        return holds || (marksTail && (behind || !held.isEmpty()));
    }

    /** Holds a fetch that reads so many bytes, and will likely send so many. */
    void add(Runnable fetch, int bytes, int likelyBytes) {
        held.add(new Held(fetch, bytes, charge(bytes, likelyBytes)));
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
        if (held.isEmpty() || waiting) {
            return null;
        }
        long nowNs = loop.nowNs();
        int bytes = held.getFirst().chargedBytes;
        long turnNs = awaitCredit(bytes, nowNs);
        long waitNs = held.getFirst().bytes > SHORT_BYTES ? turnNs : Math.min(turnNs, owedNs - nowNs);
        if (waitNs > 0) {
            waiting = true;
            loop.schedule(waitNs, onDue);
            return null;
        }
        Held next = held.removeFirst();
        heldBytes -= bytes;
        // One that the budget did not allow is not charged, or many such would keep the long ones waiting for good.
        creditBytes -= turnNs == 0 ? bytes : 0;
        if (held.isEmpty()) {
            close();
        }
        owedNs = nowNs + next.bytes * 1_000_000_000L / BackgroundBudget.LEAST_BYTES_PER_S;
        return next.fetch;
    }

    /** Whether it is the budget that holds its fetches. */
    boolean isWaiting() {
        return waiting;
    }

    int size() {
        return held.size();
    }

    /** Gives up its place among the node's sessions. */
    void close() {
        if (turn != null) {
            turn.cancel();
            turn = null;
        }
    }

    /** Zero if its turns have paid for so many bytes. Otherwise it is in the queue, and should ask again after this long. */
    private long awaitCredit(int bytes, long nowNs) {
        while (creditBytes < bytes) {
            if (turn == null) {
                long wanted = Math.max(bytes, Math.min(heldBytes, TURN_BYTES));
                turn = budget.queue(Work.CATCHING_UP, wanted - creditBytes);
            }
            long waitNs = turn.waitNs(nowNs);
            if (waitNs > 0) {
                return waitNs;
            }
            creditBytes += turn.bytes();
            turn = null;
        }
        return 0;
    }
}
