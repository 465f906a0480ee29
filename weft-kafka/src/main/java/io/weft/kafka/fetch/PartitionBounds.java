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
 */
record PartitionBounds(long earliest, long latest, boolean exact) {
    /** What the whole log shows depends on the reader's rights, and is summarized only for those who may read all. */
    static PartitionBounds of(Principal principal, TopicPartition name, Contents contents) {
        if (!name.topic().equals(TopicTable.WHOLE_LOG)) {
            return new PartitionBounds(contents.earliest(), contents.latest(), contents.isLatestExact());
        }
        boolean readsAll = principal.mayAll(Principal.Right.READ);
        return new PartitionBounds(readsAll ? contents.start() : 0, contents.end(), readsAll);
    }
}
