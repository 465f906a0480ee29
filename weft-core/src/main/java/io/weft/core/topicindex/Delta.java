package io.weft.core.topicindex;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Topic;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an indexer has counted in one stretch of the log, and has not stored yet. Only topics with messages there take memory. */
final class Delta {
    private final long from;
    private final SortedMap<Integer, SortedMap<Long, TopicCounts>> byBucket = new TreeMap<>();
    private long to = Long.MAX_VALUE;
    private long memoryBytes;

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

    long memoryBytes() {
        return memoryBytes;
    }

    /** Some of its counts take so much more memory. */
    void onGrown(int bytes) {
        memoryBytes += bytes;
    }

    /** By id. Do not change it. */
    SortedMap<Long, TopicCounts> topicsOf(int bucket) {
        return byBucket.getOrDefault(bucket, Collections.emptySortedMap());
    }

    @Nullable
    TopicCounts countsOf(long id, Topic topic) {
        TopicCounts counts = topicsOf(Topics.bucket(id)).get(id);
        return counts != null && counts.isOf(topic) ? counts : null;
    }

    void put(long id, TopicCounts counts) {
        TopicCounts replaced = byBucket.computeIfAbsent(Topics.bucket(id), bucket -> new TreeMap<>())
                .put(id, counts);
        memoryBytes += counts.memoryBytes() - (replaced == null ? 0 : replaced.memoryBytes());
    }

    /** The bucket's sample has taken its counts in. */
    void remove(int bucket) {
        topicsOf(bucket).values().forEach(counts -> memoryBytes -= counts.memoryBytes());
        byBucket.remove(bucket);
    }
}
