package io.weft.cli.check;

import java.util.Arrays;

/**
 * The operations that one clock timed, at 20 bytes each. Taken in log order, none may have finished before an earlier
 * one began. A query for the end of the log takes its place just before the position that it returned.
 */
final class Timeline {
    /** Wide, since a clock may have timed only one position in hundreds, and a page costs as much as ten operations. */
    private static final int PAGE_BITS = 20;

    /** Keyed by place: twice the position for a query, and one more for a batch. */
    private final Pages<Page> pages = new Pages<>(Page::new);

    void batch(long position, int count, long sentNs, long acknowledgedNs) {
        // Its last position, so that an end which falls inside the batch comes before it.
        add(2 * (position + count - 1) + 1, sentNs, acknowledgedNs);
    }

    void query(long end, long askedNs, long answeredNs) {
        add(2 * end, askedNs, answeredNs);
    }

    private void add(long place, long beganNs, long finishedNs) {
        pages.findOrAdd(place >>> PAGE_BITS).add((int) (place & ((1 << PAGE_BITS) - 1)), beganNs, finishedNs);
    }

    void check(Findings findings) {
        Latest earlier = new Latest(-1, Long.MIN_VALUE);
        Latest upToHere = earlier;
        long previousPlace = -1;
        for (var entry : pages.inOrder().entrySet()) {
            Page page = entry.getValue();
            for (long key : page.sorted()) {
                int index = (int) key;
                long place = (entry.getKey() << PAGE_BITS) + page.places[index];
                if (place != previousPlace) { // Queries that got the same end are in no order among themselves.
                    earlier = upToHere;
                    previousPlace = place;
                }
                if (page.finishedNs[index] < earlier.beganNs) {
                    findings.add(
                            earlier.place % 2 == 0 ? Promise.READABLE_AT_ONCE : Promise.REAL_TIME_ORDER,
                            "%s finished %,d ns before %s began",
                            describe(place),
                            earlier.beganNs - page.finishedNs[index],
                            describe(earlier.place));
                }
                if (page.beganNs[index] > upToHere.beganNs) {
                    upToHere = new Latest(place, page.beganNs[index]);
                }
            }
        }
    }

    private static String describe(long place) {
        return (place % 2 == 0 ? "the query that gave the end as " : "the publish of position ") + place / 2;
    }

    private record Latest(long place, long beganNs) {}

    private static final class Page {
        int[] places = new int[4];
        long[] beganNs = new long[4];
        long[] finishedNs = new long[4];
        int size;

        void add(int place, long began, long finished) {
            if (size == places.length) {
                places = Arrays.copyOf(places, 2 * size);
                beganNs = Arrays.copyOf(beganNs, 2 * size);
                finishedNs = Arrays.copyOf(finishedNs, 2 * size);
            }
            places[size] = place;
            beganNs[size] = began;
            finishedNs[size++] = finished;
        }

        /** Indexes, in the low halves, by place. */
        long[] sorted() {
            long[] keys = new long[size];
            for (int i = 0; i < size; i++) {
                keys[i] = (long) places[i] << 32 | i;
            }
            Arrays.sort(keys);
            return keys;
        }
    }
}
