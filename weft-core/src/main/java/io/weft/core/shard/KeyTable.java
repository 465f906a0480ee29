package io.weft.core.shard;

/**
 * Where the recent keys of one bucket end. A key's <em>end</em> is the position after its last message.
 *
 * <p>Keys hash into sets of a fixed size. A full set doubles the table, or at the table's bound forgets its oldest key and raises
 * its <em>floor</em>. It keeps true that a key which is not in its set has only been put with ends at or below that set's floor.
 */
final class KeyTable {
    static final long ABSENT = 0;

    private static final int WAYS = 16;

    // A set has the high halves of its hashes, then the low halves, the ends, and its floor.
    private static final int LOW = WAYS;
    private static final int END = 2 * WAYS;
    private static final int FLOOR = 3 * WAYS;
    private static final int SET_WORDS = FLOOR + 1;
    private static final int MOST_SETS = 1 << 16;

    private final int mostSets;
    private int sets;
    private long[] words;

    /** It has one set at least, whatever the bound. */
    KeyTable(long mostBytes) {
        mostSets = (int) Math.max(1, Math.min(MOST_SETS, mostBytes / Long.BYTES / SET_WORDS));
        // The bound's three leading bits, so that doubling ends near it.
        sets = mostSets / Math.max(1, Integer.highestOneBit(mostSets) / 4);
        words = new long[sets * SET_WORDS];
    }

    long bytes() {
        return (long) words.length * Long.BYTES;
    }

    /** The key's end, or {@link #ABSENT}. */
    long end(KeyHash key) {
        int way = find(key);
        return way < 0 ? ABSENT : words[way + END];
    }

    long floor(KeyHash key) {
        return words[setOf(key) + FLOOR];
    }

    /** Notes that a key ends at a position or later. Returns false if that is too old to be kept. */
    boolean put(KeyHash key, long end) {
        int way = find(key);
        if (way >= 0) {
            words[way + END] = Math.max(words[way + END], end);
            return true;
        }
        int set = setOf(key);
        way = oldestIn(set);
        if (words[way + END] != ABSENT && 2 * sets <= mostSets) {
            grow();
            return put(key, end);
        }
        words[set + FLOOR] = Math.max(words[set + FLOOR], Math.min(words[way + END], end));
        if (end <= words[set + FLOOR]) {
            return false;
        }
        words[way] = key.high();
        words[way + LOW] = key.low();
        words[way + END] = end;
        return true;
    }

    private int oldestIn(int set) {
        int oldest = set;
        for (int way = set + 1; way < set + WAYS; way++) {
            oldest = words[way + END] < words[oldest + END] ? way : oldest;
        }
        return oldest;
    }

    /** Each set divides into two neighbours, which inherit its floor. */
    private void grow() {
        long[] old = words;
        sets *= 2;
        words = new long[sets * SET_WORDS];
        for (int set = 0; set < old.length; set += SET_WORDS) {
            words[2 * set + FLOOR] = old[set + FLOOR];
            words[2 * set + SET_WORDS + FLOOR] = old[set + FLOOR];
            for (int way = set; way < set + WAYS; way++) {
                if (old[way + END] != ABSENT) {
                    put(new KeyHash(old[way], old[way + LOW]), old[way + END]);
                }
            }
        }
    }

    private int find(KeyHash key) {
        int set = setOf(key);
        for (int way = set; way < set + WAYS; way++) {
            if (words[way] == key.high() && words[way + LOW] == key.low()) {
                return way;
            }
        }
        return -1;
    }

    private int setOf(KeyHash key) {
        return (int) ((key.low() >>> Integer.SIZE) * sets >>> Integer.SIZE) * SET_WORDS;
    }
}
