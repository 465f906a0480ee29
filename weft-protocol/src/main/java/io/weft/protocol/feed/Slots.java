package io.weft.protocol.feed;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of the fixed slots into which routing numbers fall. Groups and key filters deal in whole slots. */
public record Slots(long[] words) {
    public static final int COUNT = 256;
    public static final Slots ALL = where(slot -> true);
    public static final Slots NONE = where(slot -> false);

    public Slots {
        if (words.length != COUNT / Long.SIZE) {
            throw new IllegalArgumentException("a set of slots has " + COUNT + " bits");
        }
    }

    public static int ofRouting(int routing) {
        return routing & (COUNT - 1);
    }

    public static Slots where(IntPredicate member) {
        long[] words = new long[COUNT / Long.SIZE];
        for (int slot = 0; slot < COUNT; slot++) {
            words[slot / Long.SIZE] |= member.test(slot) ? 1L << slot : 0;
        }
        return new Slots(words);
    }

    public boolean has(int slot) {
        return (words[slot / Long.SIZE] & 1L << slot) != 0;
    }

    public Slots with(Slots others) {
        long[] both = new long[words.length];
        Arrays.setAll(both, word -> words[word] | others.words[word]);
        return new Slots(both);
    }

    public Slots without(Slots others) {
        return where(slot -> has(slot) && !others.has(slot));
    }

    public int size() {
        return Arrays.stream(words).mapToInt(Long::bitCount).sum();
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    public IntStream stream() {
        return IntStream.range(0, COUNT).filter(this::has);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Slots slots && Arrays.equals(words, slots.words);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(words);
    }

    @Override
    public String toString() {
        return size() + " slots";
    }
}
