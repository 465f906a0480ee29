package io.weft.kafka.fetch;

import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Principal;
import io.weft.protocol.summary.Contents;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition's own bounds, as Kafka means them.
 *
 * @param earliest one past the last record that it has surely lost. Never higher, since a reset can skip kept records
 * @param latest one past its last record, or higher unless {@code exact}
 * @param start {@code earliest} takes in the trims up to this
 * @param contents what its summary shows
 */
record PartitionBounds(long earliest, long latest, boolean exact, long start, Contents contents) {
    /**
     * Whether a reader at a position would be told of all that it loses in a log with that start. The summary's start is lower
     * if it is old, and while the leader has yet to read what a trim has taken.
     */
    boolean tellsLossesFrom(long position, long logStart) {
        long from = Math.max(position, start);
        return from >= logStart || (start == contents.start() && contents.next(from, Long.MIN_VALUE) >= logStart);
    }

    static PartitionBounds of(Principal principal, TopicPartition name, Fetcher.Context context) {
        return of(principal, name, context.topics().partitions(name.topic()), context.summaries());
    }

    /** What the whole log shows depends on the reader's rights. Its latest offset is exact only for those who may read all. */
    static PartitionBounds of(Principal principal, TopicPartition name, int partitions, PartitionSummaries summaries) {
        Contents contents = summaries.of(name, partitions);
        if (!name.topic().equals(TopicTable.WHOLE_LOG)) {
            return new PartitionBounds(
                    contents.earliest(), contents.latest(), contents.isLatestExact(), contents.start(), contents);
        }
        if (principal.mayAll(Principal.Right.READ)) {
            return new PartitionBounds(contents.start(), contents.end(), true, contents.start(), contents);
        }
        long earliest = summaries.endOfLoss(principal);
        return new PartitionBounds(
                earliest, Math.max(earliest, contents.end()), false, summaries.startOfLosses(), contents);
    }
}
