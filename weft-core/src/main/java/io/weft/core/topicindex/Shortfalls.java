package io.weft.core.topicindex;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * By how much one bucket's counts fall short of the offsets that were given before a forced trim or a recovery. The sample at the log's
 * start has them, once a trim has passed the voided sample from which they were worked out.
 *
 * @param generation they hold only for the counts of this one
 * @param position the voided sample's
 * @param topics those in which any is not 0
 */
@Sized
record Shortfalls(long generation, long position, List<OfTopic> topics) {
    private static final int TOPIC_BYTES = 64;

    @Sized
    record OfTopic(long id, long firstCreated, long[] byPartition) {}

    long of(Topic topic, int partition) {
        long id = topic.id();
        return topics.stream()
                .filter(own -> own.id == id && own.firstCreated == topic.firstCreated())
                .filter(own -> partition < own.byPartition.length)
                .mapToLong(own -> own.byPartition[partition])
                .sum();
    }

    long memoryBytes() {
        return topics.stream()
                .mapToLong(own -> TOPIC_BYTES + (long) Long.BYTES * own.byPartition.length)
                .sum();
    }
}
