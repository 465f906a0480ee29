package io.weft.core.catalog;

import io.weft.core.host.Setting;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Works out what {@code retention.time} would trim, while every file that has a say in it is known but the root stores no value. Voters of
 * release 0.2 store none until every member has reported its file, and the others must match them.
 *
 * <p>It belongs to one leader and is not replicated, so a new leader counts afresh: a message may be trimmed late, but never early.
 */
final class InterimRetention {
    private static final long TICK_NS = 250_000_000;
    private static final int MARKS = 256;

    private final RootState root;
    private final LongSupplier retentionNs;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    /** Time is counted in ticks, so that a pause does not count. */
    private long clockNs;

    /** Every position below {@code end} had been ordered before this time. */
    private record Mark(long clockNs, long end) {}

    InterimRetention(Leadership leadership, RootState root, LongSupplier retentionNs) {
        this.root = root;
        this.retentionNs = retentionNs;
        leadership.every(TICK_NS, this::tick);
    }

    /** Where the log should begin, or 0. */
    long due() {
        if (marks.isEmpty()) {
            return 0;
        }
        long limitNs = retentionNs.getAsLong();
        return marks.stream()
                .takeWhile(mark -> clockNs - mark.clockNs > limitNs)
                .mapToLong(Mark::end)
                .max()
                .orElse(0);
    }

    private void tick() {
        long limitNs = retentionNs.getAsLong();
        if (limitNs == Setting.UNLIMITED) {
            marks.clear();
            return;
        }
        clockNs += TICK_NS;
        long due = due();
        marks.removeIf(mark -> mark.end < due);
        Mark last = marks.peekLast();
        if (last == null || (root.end() > last.end && clockNs - last.clockNs >= limitNs / MARKS)) {
            marks.add(new Mark(clockNs + TICK_NS, root.end()));
        }
    }
}
