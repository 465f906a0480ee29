package io.weft.core.archive.file;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The last message of each key in a scope, by 128 bits of its {@link KeyDigester}. It is a table with linear probing. */
final class LastPositions {
    /** The most that an entry takes, also while the table grows. */
    static final int KEY_BYTES = 104;

    private static final int SLOT_WORDS = 3;

    private final KeyDigester keys = new KeyDigester();
    /** For each slot: the hash, and one past the position, or 0 if it is free. */
    private long[] slots = new long[SLOT_WORDS << 6];
    /** For each slot: the partition. */
    private char[] places = new char[1 << 6];

    private int size;

    record Last(long position, int partition) {}

    /** A key in a scope, which is hashed only once. */
    final class Entry {
        private final long high;
        private final long low;

        private Entry(ByteBuffer hash) {
            this.high = hash.getLong();
            this.low = hash.getLong();
        }

        @Nullable
        Last get() {
            int at = find(high, low);
            return slots[at + 2] == 0 ? null : new Last(slots[at + 2] - 1, places[at / SLOT_WORDS]);
        }

        void put(Last last) {
            set(high, low, last.position + 1, (char) last.partition);
            if (size > places.length / 4 * 3) {
                grow();
            }
        }
    }

    int size() {
        return size;
    }

    Entry entry(String topic, int scope, byte[] key) {
        return new Entry(keys.of(topic, scope, key));
    }

    private void grow() {
        long[] old = slots;
        char[] oldPlaces = places;
        slots = new long[2 * old.length];
        places = new char[2 * oldPlaces.length];
        size = 0;
        for (int at = 0; at < old.length; at += SLOT_WORDS) {
            if (old[at + 2] != 0) {
                set(old[at], old[at + 1], old[at + 2], oldPlaces[at / SLOT_WORDS]);
            }
        }
    }

    private void set(long high, long low, long end, char place) {
        int at = find(high, low);
        size += slots[at + 2] == 0 ? 1 : 0;
        slots[at] = high;
        slots[at + 1] = low;
        slots[at + 2] = end;
        places[at / SLOT_WORDS] = place;
    }

    private int find(long high, long low) {
        int at = Math.floorMod(low, places.length) * SLOT_WORDS;
        while (slots[at + 2] != 0 && (slots[at] != high || slots[at + 1] != low)) {
            at = (at + SLOT_WORDS) % slots.length;
        }
        return at;
    }
}
