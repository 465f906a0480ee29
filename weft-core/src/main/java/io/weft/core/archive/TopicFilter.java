package io.weft.core.archive;

import io.weft.protocol.batch.Topics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A Bloom filter of the topics in a file, or in all files below a page. All have one size, so that they can be joined. */
public final class TopicFilter {
    private static final int HASH_BITS = 12;
    private static final int HASHES = 2;

    private TopicFilter() {}

    public static long[] of(List<String> topics) {
        BitSet bits = new BitSet();
        topics.stream().flatMapToInt(TopicFilter::bitsOf).forEach(bits::set);
        return bits.toLongArray();
    }

    public static long[] union(Stream<long[]> filters) {
        BitSet bits = new BitSet();
        filters.map(BitSet::valueOf).forEach(bits::or);
        return bits.toLongArray();
    }

    /** Passes the filters that may hold one of some topics. With no topics it passes all. */
    public static Predicate<long[]> anyOf(List<String> topics) {
        List<int[]> wanted =
                topics.stream().map(topic -> bitsOf(topic).toArray()).toList();
        return filter -> {
            BitSet bits = BitSet.valueOf(filter);
            return wanted.isEmpty()
                    || wanted.stream().anyMatch(topic -> Arrays.stream(topic).allMatch(bits::get));
        };
    }

    private static IntStream bitsOf(String topic) {
        long id = Topics.id(topic);
        return IntStream.range(0, HASHES).map(hash -> (int) (id >>> (hash * HASH_BITS)) & ((1 << HASH_BITS) - 1));
    }
}
