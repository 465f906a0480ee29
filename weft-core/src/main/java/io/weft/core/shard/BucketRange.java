package io.weft.core.shard;

import io.weft.protocol.front.Buckets;
import java.util.Arrays;

/** The buckets of one shard, by their numbers. */
final class BucketRange {
    final Publishers publishers;

    private final int first;
    private final Bucket[] buckets;

    /** A range of empty buckets. */
    BucketRange(int first, int end, ShardState<?> tenant) {
        this.publishers = new Publishers(first, end);
        this.first = first;
        this.buckets = new Bucket[end - first];
        Arrays.setAll(buckets, i -> new Bucket(first + i, publishers, tenant));
    }

    int first() {
        return first;
    }

    int end() {
        return first + buckets.length;
    }

    int size() {
        return buckets.length;
    }

    boolean has(int bucket) {
        return bucket >= first && bucket < end();
    }

    Bucket get(int bucket) {
        return buckets[bucket - first];
    }

    Bucket ofPublisher(long publisher) {
        return get(Buckets.ofPublisher(publisher));
    }
}
