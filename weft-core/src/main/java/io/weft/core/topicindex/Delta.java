package io.weft.core.topicindex;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Topic;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an indexer has counted in one stretch of the log, and has not stored yet. Only topics with messages there take memory. */
final class Delta {
    private final long from;
    private final SortedMap<Integer, SortedMap<Long, TopicCounts>> byBucket = new TreeMap<>();
    private long to = Long.MAX_VALUE;

    Delta(long from) {
        this.from = from;
    }

    long from() {
        return from;
    }

    /** It is the largest long while more is counted. */
    long to() {
        return to;
    }

    void end(long position) {
        to = position;
    }

    /** By bucket and topic id. A bucket is removed once it is stored. */
    SortedMap<Integer, SortedMap<Long, TopicCounts>> byBucket() {
        return byBucket;
    }

    @Nullable
    TopicCounts countsOf(long id, Topic topic) {
        Map<Long, TopicCounts> topics = byBucket.get(Topics.bucket(id));
        TopicCounts counts = topics == null ? null : topics.get(id);
        return counts != null && counts.isOf(topic) ? counts : null;
    }

    /** The counts to which a message at a position is to be added. */
    TopicCounts countsFor(long id, Topic topic, long position) {
        return byBucket.computeIfAbsent(Topics.bucket(id), bucket -> new TreeMap<>())
                .compute(
                        id,
                        (key, counts) -> counts != null && counts.isOf(topic)
                                ? counts
                                : new TopicCounts(topic.created(), position));
    }
}
