package io.weft.protocol.feed;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of the Kafka partitions of a topic that has {@code count}. */
@Sized
public record Partitions(int count, long[] words) {
    public static final Partitions ALL = where(1, partition -> true);

    public Partitions {
        if (count < 1 || count > Batches.MAX_PARTITIONS || words.length > count / Long.SIZE + 1) {
            throw new IllegalArgumentException("a topic has from 1 to " + Batches.MAX_PARTITIONS + " partitions");
        }
    }

    public static Partitions where(int count, IntPredicate member) {
        BitSet bits = new BitSet();
        IntStream.range(0, count).filter(member).forEach(bits::set);
        return new Partitions(count, bits.toLongArray());
    }

    /** Takes the number whose remainder is a message's partition. */
    public boolean has(int partitioning) {
        int partition = partitioning % count;
        return partition / Long.SIZE < words.length && (words[partition / Long.SIZE] & 1L << partition) != 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Partitions set && count == set.count && Arrays.equals(words, set.words);
    }

    @Override
    public int hashCode() {
        return 31 * count + Arrays.hashCode(words);
    }

    @Override
    public String toString() {
        return BitSet.valueOf(words) + " of " + count;
    }
}
