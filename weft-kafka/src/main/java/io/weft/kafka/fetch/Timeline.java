package io.weft.kafka.fetch;

import java.util.TreeMap;

/**
 * The latest timestamp in each stretch of the log that this listener has read, for whatever reason, so that a search by
 * time can pass over most of them. Any thread may use it. At its bound it drops the lowest stretch.
 */
final class Timeline {
    private static final int STRETCH_BITS = 17;
    private static final int MAX_STRETCHES = 1 << 16;

    /** By the stretch's number. */
    private final TreeMap<Long, Known> stretches = new TreeMap<>();

    /** No message in this part of a stretch has a later timestamp. */
    private record Known(long from, long to, long latestMs) {
        /** Of two parts with a gap between them, the newer is kept. */
        Known and(Known newer) {
            return newer.from > to || newer.to < from
                    ? newer
                    : new Known(Math.min(from, newer.from), Math.max(to, newer.to), Math.max(latestMs, newer.latestMs));
        }
    }

    static boolean endsAStretch(Block block) {
        return block.from >> STRETCH_BITS != block.to() >> STRETCH_BITS;
    }

    synchronized void add(Block block) {
        for (long from = block.from; from < block.to(); ) {
            long number = from >> STRETCH_BITS;
            long to = Math.min(block.to(), number + 1 << STRETCH_BITS);
            stretches.merge(number, new Known(from, to, block.latestMs()), Known::and);
            from = to;
        }
        while (stretches.size() > MAX_STRETCHES) {
            stretches.pollFirstEntry();
        }
    }

    /** The first position from this one on whose timestamp may have reached the time. */
    synchronized long skip(long from, long timeMs) {
        long position = from;
        for (Known known : stretches.tailMap(from >> STRETCH_BITS).values()) {
            if (position < known.from || position >= known.to || known.latestMs >= timeMs) {
                break;
            }
            position = known.to;
        }
        return position;
    }
}
