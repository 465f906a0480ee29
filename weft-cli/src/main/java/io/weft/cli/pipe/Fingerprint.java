package io.weft.cli.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the messages that a name has published from one count up to another. It is the sum of a hash for each
 * message and its number, so those of neighbouring ranges add up. It is stored, so the hashing must never change.
 */
record Fingerprint(long from, long to, long sum) {
    private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

    static Fingerprint emptyAt(long count) {
        return new Fingerprint(count, count, 0);
    }

    static long hash(String topic) {
        byte[] bytes = topic.getBytes(UTF_8);
        return HASH.hash(bytes, 0, bytes.length, 0);
    }

    /** A CR at the end does not count: the last line of a file with CRLF may get its own only when the file grows. */
    static long hash(long topicHash, byte @Nullable [] key, byte[] value, int offset, int length) {
        int counted = length > 0 && value[offset + length - 1] == '\r' ? length - 1 : length;
        return HASH.hash(value, offset, counted, key == null ? topicHash : HASH.hash(key, 0, key.length, topicHash));
    }

    /** With one more message at its end. */
    Fingerprint plus(long messageHash) {
        return new Fingerprint(from, to + 1, sum + HashCommon.murmurHash3(messageHash + HashCommon.mix(to)));
    }
}
