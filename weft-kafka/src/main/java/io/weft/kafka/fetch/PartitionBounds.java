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
 */
record PartitionBounds(long earliest, long latest, boolean exact, long start) {
    static PartitionBounds of(Principal principal, TopicPartition name, Fetcher.Context context) {
        return of(principal, name, context.topics().partitions(name.topic()), context.summaries());
    }

    /** What the whole log shows depends on the reader's rights. Its latest offset is exact only for those who may read all. */
    static PartitionBounds of(Principal principal, TopicPartition name, int partitions, PartitionSummaries summaries) {
        Contents contents = summaries.of(name, partitions);
        if (!name.topic().equals(TopicTable.WHOLE_LOG)) {
            return new PartitionBounds(
                    contents.earliest(), contents.latest(), contents.isLatestExact(), contents.start());
        }
        if (principal.mayAll(Principal.Right.READ)) {
            return new PartitionBounds(contents.start(), contents.end(), true, contents.start());
        }
        long earliest = summaries.endOfLoss(principal);
        return new PartitionBounds(earliest, Math.max(earliest, contents.end()), false, summaries.startOfLosses());
    }
}
