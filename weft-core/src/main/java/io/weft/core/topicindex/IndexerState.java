package io.weft.core.topicindex;

import io.weft.core.epochlog.ListedTopics;
import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.IndexMessages.IndexState;
import io.weft.core.topicindex.IndexMessages.RecordSamples;
import io.weft.core.topicindex.IndexMessages.Stored;
import io.weft.core.topicindex.Sample.Link;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What an indexer knows of the root's state. Its buckets' newest samples are those that it has stored itself, or began with. */
final class IndexerState {
    private final BitSet owned;
    private final TopicFollower topics;
    private final Bucket[] buckets = new Bucket[Topics.BUCKETS];
    private IndexPlan plan;
    private long start;

    IndexerState(BitSet owned, TopicFollower topics, IndexState first) {
        this.owned = owned;
        this.topics = topics;
        this.plan = first.plan();
        this.start = first.start();
        first.buckets().forEach(bucket -> buckets[bucket.number()] = bucket);
    }

    /** Do not change it. */
    BitSet owned() {
        return owned;
    }

    IndexPlan plan() {
        return plan;
    }

    long start() {
        return start;
    }

    Bucket bucket(int number) {
        return buckets[number];
    }

    Bucket bucketOf(long topic) {
        return buckets[Topics.bucket(topic)];
    }

    /** Null if the root has none of that id, or it is another indexer's. */
    @Nullable
    Topic topicOf(long id) {
        return owned.get(Topics.bucket(id)) ? topics.topic(id) : null;
    }

    /** The buckets that have a topic. */
    BitSet bucketsInUse() {
        BitSet used = new BitSet();
        topics.all().forEach(topic -> used.set(Topics.bucket(topic.id())));
        return used;
    }

    /** Of the table of topics. */
    long topicsVersion() {
        return topics.version();
    }

    /** Its topics that were deleted after a version of the table. */
    List<Topic> deletedAfter(long version) {
        return topics.all().stream()
                .filter(topic -> topic.isDeleted() && topic.version() > version && topicOf(topic.id()) != null)
                .toList();
    }

    /** For any thread. The end is read first, so the names are at least as new. */
    ListedTopics listedTopics() {
        return new ListedTopics(
                topics.end(), topics.all().stream().map(Topic::name).toList());
    }

    /** How far its buckets are counted in samples. */
    LongStream counted() {
        return owned.stream().mapToLong(number -> Math.max(start, buckets[number].counted()));
    }

    /** Takes a later answer of the root. Returns false if what has been counted since the newest samples is void. */
    boolean update(IndexState later) {
        if (later.plan().generation() != plan.generation()
                || (later.start() != start && counted().anyMatch(position -> position < later.start()))) {
            return false;
        }
        plan = later.plan();
        start = later.start();
        for (Bucket told : later.buckets()) {
            Bucket own = buckets[told.number()];
            Link last = own.last() != null && own.last().position() > start ? own.last() : null;
            buckets[told.number()] = told.with(own.counted(), last, told.first());
        }
        return true;
    }

    /** The root has taken this. */
    void onRecorded(RecordSamples recorded) {
        BitSet.valueOf(recorded.buckets()).stream().forEach(number -> {
            Bucket own = buckets[number];
            buckets[number] = own.with(Math.max(own.counted(), recorded.position()), own.last(), own.first());
        });
        for (Stored stored : recorded.samples()) {
            Bucket own = buckets[stored.bucket()];
            buckets[own.number()] = own.with(own.counted(), stored.link(), own.first());
        }
    }
}
