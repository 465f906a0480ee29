package io.weft.core.archive.file;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Finds the expired tombstones that must stay, since another partition has an older value of their key. Weft's readers see no
 * partitions, so for them that value would come back.
 *
 * <p>It has two Bloom filters: of the expired tombstones' keys, and of those among them with a value that stays. So any number of keys
 * fit, and an error only keeps a tombstone until a later merge.
 */
final class NeededTombstones {
    private static final int PROBES = 6;

    private final KeyDigester hash = new KeyDigester();
    private final int bits;
    private final long salt;
    private final BitSet expired;
    private final BitSet withValue;

    /** Merges with different salts err about different keys. */
    NeededTombstones(long bytes, long salt) {
        this.bits = (int) Math.min(Integer.MAX_VALUE, Math.max(1, bytes * Byte.SIZE / 2));
        this.salt = salt;
        this.expired = new BitSet(bits);
        this.withValue = new BitSet(bits);
    }

    /** All of these calls come first. */
    void onExpired(String topic, byte[] key) {
        probes(topic, key).forEach(expired::set);
    }

    /** For each value that stays, by rising position. */
    void onValue(String topic, byte[] key) {
        if (!expired.isEmpty() && probes(topic, key).allMatch(expired::get)) {
            probes(topic, key).forEach(withValue::set);
        }
    }

    /** For an expired tombstone, in its turn among the values. */
    boolean isNeeded(String topic, byte[] key) {
        return !withValue.isEmpty() && probes(topic, key).allMatch(withValue::get);
    }

    private IntStream probes(String topic, byte[] key) {
        ByteBuffer words = hash.of(topic, salt, key);
        return IntStream.range(0, PROBES).map(i -> Math.floorMod(words.getInt(i * Integer.BYTES), bits));
    }
}
