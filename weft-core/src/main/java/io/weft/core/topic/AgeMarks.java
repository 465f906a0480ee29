package io.weft.core.topic;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where the log ended at times of a clock. Topics' retentions range from seconds to years, so marks thin out with age: a position is
 * taken for younger than it is by a 64th at most, and never for older. A year of marks is about 1,500.
 */
final class AgeMarks {
    private static final int PRECISION = 64;

    private final NavigableMap<Long, Long> endByTime = new TreeMap<>();
    private long clockMs;

    /** Since when the log has had a {@code retention.time}, or 0 if it has none. */
    private long logLimitedSinceMs;

    @Sized
    record SavedMarks(
            long clockMs,
            long[] timesMs,
            long[] ends,
            @Added long logLimitedSinceMs) {}

    AgeMarks() {}

    AgeMarks(SavedMarks saved) {
        clockMs = saved.clockMs;
        logLimitedSinceMs = saved.logLimitedSinceMs;
        for (int i = 0; i < saved.ends.length; i++) {
            endByTime.put(saved.timesMs[i], saved.ends[i]);
        }
    }

    SavedMarks save() {
        return new SavedMarks(
                clockMs,
                endByTime.keySet().stream().mapToLong(Long::longValue).toArray(),
                endByTime.values().stream().mapToLong(Long::longValue).toArray(),
                logLimitedSinceMs);
    }

    long clockMs() {
        return clockMs;
    }

    /** Every position below {@code end} had been ordered by then. */
    void add(long nowMs, long end) {
        if (nowMs <= clockMs) {
            return;
        }
        clockMs = nowMs;
        if (endByTime.isEmpty() || end > endByTime.lastEntry().getValue()) {
            endByTime.put(nowMs, end);
        }
        List<Long> timesMs = new ArrayList<>(endByTime.keySet());
        for (int kept = 0, i = 1; i + 1 < timesMs.size(); i++) {
            long nextMs = timesMs.get(i + 1);
            if (nextMs - timesMs.get(kept) <= (clockMs - nextMs) / PRECISION) {
                endByTime.remove(timesMs.get(i));
            } else {
                kept = i;
            }
        }
    }

    /** Says whether the log has a {@code retention.time} at the clock's present time. */
    void setLogLimited(boolean isLimited) {
        if (isLimited != isLogLimited()) {
            logLimitedSinceMs = isLimited ? clockMs : 0;
        }
    }

    void setLogLimitedFor(long timeMs) {
        logLimitedSinceMs = Math.max(1, clockMs - timeMs);
    }

    boolean isLogLimited() {
        return logLimitedSinceMs > 0;
    }

    /** For how long it has had one without a break. */
    long logLimitedMs() {
        return isLogLimited() ? clockMs - logLimitedSinceMs : 0;
    }

    /** Every message below the result is at least this old. */
    long olderThan(long ageMs) {
        Map.Entry<Long, Long> mark = endByTime.floorEntry(clockMs - ageMs);
        return mark == null ? 0 : mark.getValue();
    }
}
