package io.weft.cli.pipe;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the messages that a name has published from one count up to another. It is the sum of a hash for each
 * message and its number, so those of neighbouring ranges add up. It is stored, so the hashing must never change.
 */
record Fingerprint(long from, long to, long sum) {
    static Fingerprint emptyAt(long count) {
        return new Fingerprint(count, count, 0);
    }

    static long hash(String topic) {
        return HashCommon.mix((long) topic.hashCode());
    }

    /** A CR at the end does not count: the last line of a file with CRLF may get its own only when the file grows. */
    static long hash(long topicHash, byte @Nullable [] key, byte[] value, int offset, int length) {
        int counted = length > 0 && value[offset + length - 1] == '\r' ? length - 1 : length;
        return topicHash + (crc(value, offset, counted) << Integer.SIZE) + (key == null ? -1 : crc(key, 0, key.length));
    }

    private static long crc(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return crc.getValue();
    }

    /** With one more message at its end. */
    Fingerprint plus(long messageHash) {
        return new Fingerprint(from, to + 1, sum + HashCommon.murmurHash3(messageHash + HashCommon.mix(to)));
    }
}
