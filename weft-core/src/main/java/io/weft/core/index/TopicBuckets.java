package io.weft.core.index;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.index.DigestHeader;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The buckets of topics that one feed follows. It never changes, so any thread may use it. */
final class TopicBuckets {
    private final BitSet buckets = new BitSet(Topics.BUCKETS);
    private final long bits;

    TopicBuckets(IntPredicate wanted) {
        IntStream.range(0, Topics.BUCKETS).filter(wanted).forEach(buckets::set);
        bits = buckets.stream().mapToLong(DigestHeader::bitOf).reduce(0, (some, more) -> some | more);
    }

    /** It may be wrong about a batch with several topics, but never misses one. */
    boolean mayWant(DigestHeader header) {
        return !header.isKnown()
                || (header.hasOneTopic()
                        ? buckets.get(Topics.bucket(header.topic()))
                        : (header.topicBits() & bits) != 0);
    }
}
