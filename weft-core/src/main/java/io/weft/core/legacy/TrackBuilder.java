package io.weft.core.legacy;

import static io.weft.core.legacy.Track.FIELDS;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Gathers the runs of a {@link Track}, in any order, and joins neighbours to stay small. It is deterministic. */
final class TrackBuilder {
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int COUNT = 2;
    private static final int WIDEST_GAP = 3;
    private static final int LATEST_MS = 4;

    private long[] fields = Track.EMPTY.fields();
    private int runs;

    TrackBuilder add(Track track) {
        for (int run = 0; run < track.runs(); run++) {
            add(track.first(run), track.last(run), track.count(run), track.widestGap(run), track.latestMs(run));
        }
        return this;
    }

    /** Adds messages that it does not have yet. Their run may overlap others. */
    void add(long first, long last, long count, long widestGap, long latestMs) {
        int run = runs;
        while (run > 0 && get(run - 1, FIRST) > first) {
            run--;
        }
        if (run > 0 && first <= get(run - 1, LAST)) {
            extend(--run, first, last, count, widestGap, latestMs);
        } else {
            insert(run, first, last, count, widestGap, latestMs);
        }
        int next = run + 1;
        while (next < runs && get(next, FIRST) <= get(run, LAST)) {
            join(run, next++);
        }
        if (next > run + 1) {
            System.arraycopy(fields, next * FIELDS, fields, (run + 1) * FIELDS, (runs - next) * FIELDS);
            runs -= next - run - 1;
        }
    }

    long count() {
        return IntStream.range(0, runs).mapToLong(run -> get(run, COUNT)).sum();
    }

    /** One past its last message below a position, or higher if a run reaches across that. 0 if there is none. */
    long endBelow(long position) {
        int run = runs - 1;
        while (run >= 0 && get(run, FIRST) >= position) {
            run--;
        }
        return run < 0 ? 0 : Math.min(position, get(run, LAST) + 1);
    }

    /**
     * If it has more runs than the limit, makes one of all below the log's start, and joins others until there is room. Short
     * runs are joined first, and old ones sooner than new ones, since most readers are near the end.
     */
    void thin(int limit, long start) {
        if (runs <= limit) {
            return;
        }
        for (int target = limit - limit / 4; runs > target; ) {
            long[] costs = new long[runs - 1];
            Arrays.setAll(costs, run -> costOfJoining(run, start));
            long[] sorted = costs.clone();
            Arrays.sort(sorted);
            long highest = sorted[runs - target - 1];
            int kept = 0;
            boolean joined = false;
            for (int run = 1; run < runs; run++) {
                joined = costs[run - 1] == 0 || (costs[run - 1] <= highest && !joined);
                if (joined) {
                    join(kept, run);
                } else {
                    System.arraycopy(fields, run * FIELDS, fields, ++kept * FIELDS, FIELDS);
                }
            }
            runs = kept + 1;
        }
    }

    /** Gives back the room for more runs than one above a limit that it is within. */
    void shrink(int limit) {
        if (fields.length > (limit + 1) * FIELDS) {
            fields = Arrays.copyOf(fields, (limit + 1) * FIELDS);
        }
    }

    Track build() {
        return runs == 0 ? Track.EMPTY : new Track(Arrays.copyOf(fields, runs * FIELDS));
    }

    private long costOfJoining(int run, long start) {
        if (get(run, LAST) < start) {
            return get(run + 1, LAST) < start ? 0 : Long.MAX_VALUE;
        }
        double span = get(run + 1, LAST) - get(run, FIRST);
        return 1 + (long) (1024 * span / Math.sqrt(get(runs - 1, LAST) - get(run, FIRST)));
    }

    private void insert(int run, long... values) {
        if (runs * FIELDS == fields.length) {
            fields = Arrays.copyOf(fields, Math.max(FIELDS, 2 * fields.length));
        }
        System.arraycopy(fields, run * FIELDS, fields, (run + 1) * FIELDS, (runs++ - run) * FIELDS);
        System.arraycopy(values, 0, fields, run * FIELDS, FIELDS);
    }

    private void join(int run, int other) {
        extend(
                run,
                get(other, FIRST),
                get(other, LAST),
                get(other, COUNT),
                get(other, WIDEST_GAP),
                get(other, LATEST_MS));
    }

    /** The other run begins no earlier. */
    private void extend(int run, long first, long last, long count, long widestGap, long latestMs) {
        int at = run * FIELDS;
        long gap = Math.max(Math.max(fields[at + WIDEST_GAP], widestGap), first - fields[at + LAST] - 1);
        fields[at + LAST] = Math.max(fields[at + LAST], last);
        fields[at + COUNT] += count;
        fields[at + WIDEST_GAP] = Math.min(gap, fields[at + LAST] - fields[at + FIRST] + 1 - fields[at + COUNT]);
        fields[at + LATEST_MS] = Math.max(fields[at + LATEST_MS], latestMs);
    }

    private long get(int run, int field) {
        return fields[run * FIELDS + field];
    }
}
