package io.weft.core.legacy;

import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.SummaryMessages.TopicSummary;

/**
 * What one partition has lost if the log begins at some position.
 *
 * @param earliest one past the last message that was surely trimmed, or 0. A reader below this has lost one
 * @param endOfLoss a reader from here on has surely lost none. Between the two it is not known
 */
record Contents(long earliest, long endOfLoss) {
    static Contents of(long start, TopicSummary topic, int partition) {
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
        return new Contents(earliest, Math.max(earliest, endOfLoss));
    }
}
