package io.weft.core.archive.file;

import java.nio.ByteBuffer;

/** The last position of each key, by 128 bits of its {@link KeyDigester}. It is a table with linear probing. */
final class LastPositions {
    /** The most that a key takes, also while the table grows. */
    static final int KEY_BYTES = 96;

    private static final int SLOT_WORDS = 3;

    private final KeyDigester keys = new KeyDigester();

    /** For each slot: the hash, and one past the position, or 0 if it is free. */
    private long[] slots = new long[SLOT_WORDS << 6];

    private int size;

    int size() {
        return size;
    }

    void put(String topic, int partition, byte[] key, long position) {
        ByteBuffer hash = keys.of(topic, partition, key);
        set(hash.getLong(), hash.getLong(), position + 1);
        if (size > slots.length / SLOT_WORDS / 4 * 3) {
            long[] old = slots;
            slots = new long[2 * old.length];
            size = 0;
            for (int at = 0; at < old.length; at += SLOT_WORDS) {
                if (old[at + 2] != 0) {
                    set(old[at], old[at + 1], old[at + 2]);
                }
            }
        }
    }

    /** -1 if it has none. */
    long get(String topic, int partition, byte[] key) {
        ByteBuffer hash = keys.of(topic, partition, key);
        return slots[find(hash.getLong(), hash.getLong()) + 2] - 1;
    }

    private void set(long high, long low, long end) {
        int at = find(high, low);
        size += slots[at + 2] == 0 ? 1 : 0;
        slots[at] = high;
        slots[at + 1] = low;
        slots[at + 2] = end;
    }

    private int find(long high, long low) {
        int at = Math.floorMod(low, slots.length / SLOT_WORDS) * SLOT_WORDS;
        while (slots[at + 2] != 0 && (slots[at] != high || slots[at + 1] != low)) {
            at = (at + SLOT_WORDS) % slots.length;
        }
        return at;
    }
}
