package io.weft.core.legacy;

import java.util.Map;
import java.util.TreeMap;

/** The ranges of the log that have not been summarized. There is at most one for every two rounds of the collector. */
final class Holes {
    /** Each range's end, by its first position. */
    private final TreeMap<Long, Long> ranges = new TreeMap<>();

    /** The range lies above all others. */
    void add(long from, long to) {
        Map.Entry<Long, Long> last = ranges.lastEntry();
        ranges.put(last != null && last.getValue() == from ? last.getKey() : from, to);
    }

    /** Takes a range out, and returns whether it lay within a hole. */
    boolean fill(long from, long to) {
        Map.Entry<Long, Long> hole = ranges.floorEntry(from);
        if (hole == null || hole.getValue() < to) {
            return false;
        }
        long holeFrom = hole.getKey();
        long holeTo = hole.getValue();
        ranges.remove(holeFrom);
        if (holeFrom < from) {
            ranges.put(holeFrom, from);
        }
        if (to < holeTo) {
            ranges.put(to, holeTo);
        }
        return true;
    }

    /** Keeps the last one that begins below it, which says how far the log was trimmed unseen. */
    void dropBelow(long position) {
        Long last = ranges.lowerKey(position);
        if (last != null) {
            ranges.headMap(last).clear();
        }
    }

    /** Where the hole begins that has this position, or else that position. */
    long startOf(long position) {
        Map.Entry<Long, Long> hole = ranges.floorEntry(position);
        return hole != null && hole.getValue() > position ? hole.getKey() : position;
    }

    /** One past the last position below this one that is in a hole, or 0. */
    long endBelow(long position) {
        Map.Entry<Long, Long> hole = ranges.lowerEntry(position);
        return hole == null ? 0 : Math.min(position, hole.getValue());
    }

    /** What is left of them from a position on. */
    TrackBuilder from(long position) {
        TrackBuilder track = new TrackBuilder();
        ranges.forEach((from, to) -> track.add(Track.of(Math.max(from, position), to)));
        return track;
    }

    void load(Track saved) {
        ranges.clear();
        for (int run = 0; run < saved.runs(); run++) {
            ranges.put(saved.first(run), saved.last(run) + 1);
        }
    }
}
