package io.weft.core.epochlog;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Tags;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The buckets of topics that one feed follows. Only the index server's loop may ask it about tags. */
final class TopicBuckets {
    private final BitSet buckets = new BitSet(Topics.BUCKETS);
    private final long bits;
    private final Supplier<ListedTopics> listed;

    /** Of the listed topics in its buckets. Most feeds meet no old batch, and never need them. */
    private @Nullable BitSet tagHashes;

    private long listedEnd;

    TopicBuckets(IntPredicate wanted, Supplier<ListedTopics> listed) {
        this.listed = listed;
        IntStream.range(0, Topics.BUCKETS).filter(wanted).forEach(buckets::set);
        bits = buckets.stream().mapToLong(DigestHeader::bitOf).reduce(0, (some, more) -> some | more);
    }

    /** For a batch from before format 4. It may be wrong, but never misses one. */
    boolean mayWant(int tag, long position) {
        if (tagHashes == null) {
            ListedTopics topics = listed.get();
            listedEnd = topics.end();
            tagHashes = topics.names().stream()
                    .filter(name -> buckets.get(Topics.bucket(Topics.id(name))))
                    .mapToInt(Tags::hash)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
        }
        return position >= listedEnd || Tags.topicHash(tag) == Tags.ANY || tagHashes.get(Tags.topicHash(tag));
    }

    /** It may be wrong about a batch with several topics, but never misses one. */
    boolean mayWant(DigestHeader header) {
        return !header.isKnown()
                || (header.hasOneTopic()
                        ? buckets.get(Topics.bucket(header.topic()))
                        : (header.topicBits() & bits) != 0);
    }
}
