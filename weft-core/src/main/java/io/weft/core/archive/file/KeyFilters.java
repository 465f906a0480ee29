package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;

/** A Bloom filter of the keys of each of a topic's blocks, in the footer's order. About one in 300 answers yes wrongly. */
@Sized
public record KeyFilters(List<long[]> filters) {
    private static final int BITS_FOR_A_KEY = 12;
    private static final int PROBES = 8;

    /** {@code keyCrc} is the key's CRC-32C. */
    public boolean mayHave(int block, int keyCrc) {
        long[] words = filters.get(block);
        return words.length > 0
                && IntStream.range(0, PROBES)
                        .map(probe -> bit(keyCrc, probe, words))
                        .allMatch(bit -> (words[bit / Long.SIZE] & 1L << bit) != 0);
    }

    static long[] of(IntSet keyCrcs) {
        long[] words = new long[(keyCrcs.size() * BITS_FOR_A_KEY + Long.SIZE - 1) / Long.SIZE];
        keyCrcs.forEach((int keyCrc) -> {
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bit(keyCrc, probe, words);
                words[bit / Long.SIZE] |= 1L << bit;
            }
        });
        return words;
    }

    private static int bit(int keyCrc, int probe, long[] words) {
        long mixed = ((long) keyCrc * PROBES + probe) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
        return (int) (((mixed >>> Integer.SIZE) * words.length * Long.SIZE) >>> Integer.SIZE);
    }
}
