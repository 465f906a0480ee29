package io.weft.core.catalog;

import io.weft.core.catalog.Retention.TimeMark;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.RequestedTrim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * How commands moved the log's start before format 4. Old entries of the root's log must keep their results, and so must those
 * that voters of release 0.3 apply too. So nothing here may change, and none of it acts from format 4 on.
 */
public final class LegacyRetention {
    private static final long GRACE_MS = 30_000;
    private static final long TRIM_MS = 2_000;
    private static final int GRACE_SHARE = 8;

    private final RootState root;
    private final ClosedSegments closed;
    private final Retention retention;
    private final ArrayDeque<TimeMark> marks;
    private final Map<Integer, Long> limitBytes;
    private Supplier<Wait> wait = () -> Wait.NEVER;

    /** How long a trim that is due was left to the leader, before any command that noticed it carried it out. */
    public enum Wait {
        NEVER,
        /** Until it is 30 s or an eighth of the size late. */
        BRIEFLY,
        UNTIL_KNOWN
    }

    LegacyRetention(
            RootState root,
            ClosedSegments closed,
            Retention retention,
            ArrayDeque<TimeMark> marks,
            Map<Integer, Long> limitBytes) {
        this.root = root;
        this.closed = closed;
        this.retention = retention;
        this.marks = marks;
        this.limitBytes = limitBytes;
    }

    /** The policy must follow from the root's state alone. */
    public void setWait(Supplier<Wait> policy) {
        wait = policy;
    }

    /** An admin's trim, or retention's if that is still due. It may get only part of the way. */
    public Trimmed trim(long position, boolean byAdmin) {
        if (root.view().hasFormat(4)) {
            return new Trimmed(start());
        } else if (byAdmin) {
            retention.requireInLog(position);
            trimTo(position);
            return progressTo(position);
        } else if (position <= retention.due()) {
            trimTo(position);
            marks.removeIf(mark -> mark.end() <= start());
        }
        return new Trimmed(start());
    }

    /** Nodes of release 0.3 take the log to begin where a trim has been requested. */
    public Trimmed onRequested(long position) {
        return root.view().hasBrokerDown() ? firstKept() : progressTo(position);
    }

    void onInventoried(int node, long bytes) {
        if (!root.view().hasFormat(2)) {
            limitBytes.put(node, bytes);
        }
        fit(node);
    }

    void onAged(long retentionMs) {
        if (wait.get() != Wait.NEVER && root.view().hasFormat(3)) {
            long overdue = retention.olderThan(withGrace(retention.retentionMs()) + TRIM_MS);
            marks.removeIf(mark -> mark.end() < overdue);
        } else {
            long ageMs = retentionMs + (wait.get() == Wait.BRIEFLY ? GRACE_MS : 0);
            while (!marks.isEmpty()
                    && retention.clockMs() - marks.getFirst().clockMs() > ageMs
                    && trimTo(marks.getFirst().end())) {
                marks.removeFirst();
            }
        }
        if (root.view().hasFormat(2)) {
            root.view().members().keySet().forEach(this::fit);
        }
    }

    /** Trims the log until a node is within its limit. */
    void fit(int node) {
        if (!root.view().hasFormat(4)) {
            trimWhile(() -> isOverLimit(node));
        }
    }

    private boolean isOverLimit(int node) {
        long limit = retention.limitOf(node);
        return closed.batchBytesOn(node) > limit
                && switch (wait.get()) {
                    case NEVER -> true;
                    case BRIEFLY -> closed.batchBytesOn(node) > withGrace(limit);
                    case UNTIL_KNOWN -> false;
                };
    }

    private static long withGrace(long limit) {
        return limit + Math.min(limit / GRACE_SHARE, Long.MAX_VALUE - limit);
    }

    private boolean trimTo(long position) {
        if (trimWhile(() -> closed.lowestMark(Kind.BATCHES) < position)) {
            retention.raiseFloor(Kind.BATCHES, position);
        }
        return start() >= position;
    }

    private boolean trimWhile(BooleanSupplier needed) {
        long start = start();
        for (int i = 0; i < Retention.MAX_TRIMMED_AT_ONCE && needed.getAsBoolean(); i++) {
            start = closed.lowestMark(Kind.BATCHES) + 1;
            closed.removeBelow(Kind.BATCHES, start);
        }
        retention.raiseFloor(Kind.BATCHES, start);
        return !needed.getAsBoolean();
    }

    private Trimmed progressTo(long position) {
        return start() < position ? new Trimmed(start()) : firstKept();
    }

    private Trimmed firstKept() {
        return new Trimmed(Math.max(start(), RequestedTrim.positionIn(root.view())));
    }

    private long start() {
        return retention.floor(Kind.BATCHES);
    }
}
