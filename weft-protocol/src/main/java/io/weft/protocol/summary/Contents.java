package io.weft.protocol.summary;

import io.weft.protocol.summary.SummaryMessages.Edge;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;

/**
 * What a log with these bounds holds of one topic or partition, and has held. Where that is not known exactly, every answer
 * errs so that a reader who follows it skips nothing.
 *
 * @param known where its messages are, trimmed ones included
 * @param unknown where it may have more, in parts of the log that have not been summarized
 * @param earliest one past the last message that was surely trimmed, or 0. A reader below this has lost one
 * @param endOfLoss a reader from here on has surely lost none. Between the two it is not known
 */
public record Contents(long start, long end, Track known, Track unknown, long earliest, long endOfLoss) {
    /** For a log of which nothing is known but its bounds. */
    public static Contents unknown(long start, long end) {
        return new Contents(start, end, Track.EMPTY, Track.of(start, end), 0, start);
    }

    public static Contents of(long start, long end, TopicSummary topic, int partition) {
        Track known = topic.partitions().get(partition);
        int run = known.runAt(start);
        long earliest = run == 0 ? 0 : known.last(run - 1) + 1;
        long endOfLoss = Math.max(earliest, topic.blindEnd());
        if (run < known.runs() && known.first(run) < start) {
            earliest = Math.max(known.first(run) + 1, start - known.widestGap(run));
            endOfLoss = start;
        }
        Edge edge = topic.edge();
        if (edge.ends().length == topic.partitions().size() && edge.ends()[partition] <= start) {
            long noted = edge.ends()[partition];
            earliest = noted == edge.from() ? earliest : Math.max(earliest, noted);
            endOfLoss = start <= edge.to() ? Math.min(endOfLoss, Math.max(noted, edge.from())) : endOfLoss;
        }
        return new Contents(start, end, known, topic.unknown(), earliest, Math.max(earliest, endOfLoss));
    }

    /** One past its last message, or 0. Unless {@link #isLatestExact}, it may be higher. */
    public long latest() {
        return Math.max(earliest, Math.max(known.end(), unknown.end()));
    }

    public boolean isLatestExact() {
        return unknown.end() <= known.end();
    }

    /** Passes from a position over those that hold none of its messages as late as a time, up to the end at most. */
    public long next(long position, long timeMs) {
        long next = Math.min(known.next(position, timeMs), unknown.next(position, timeMs));
        return Math.max(position, Math.min(next, end));
    }

    /** The first position, from this one on, from which {@link #countFrom} is exact. */
    public long endOfDoubt(long position) {
        return known.endOfDoubt(Math.max(Math.max(start, position), unknown.end()));
    }

    /** About how many of its messages are kept at or after a position. It is 0 only if there is none. */
    public long countFrom(long position) {
        long from = Math.max(start, position);
        return known.countFrom(from) + unknown.countFrom(from);
    }
}
