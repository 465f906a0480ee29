package io.weft.testing.cluster;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The content of simulated messages, which follows from their publisher and sequence, so any reader can check it. */
final class SimPayloads {
    static final int TOPICS = 3;

    private static final int NAME_BYTES = 2 * Long.BYTES;

    private SimPayloads() {}

    static int tag(long publisher) {
        return (int) (publisher % TOPICS);
    }

    static String topic(int tag) {
        return "topic-" + tag;
    }

    static byte[] key(long publisher, long sequence) {
        return new byte[] {(byte) (publisher * 31 + sequence * 7)};
    }

    static byte[] value(long publisher, long sequence) {
        SplittableRandom random = new SplittableRandom(publisher << 40 | sequence);
        byte[] value = new byte[NAME_BYTES + random.nextInt(random.nextInt(20) == 0 ? 4000 : 200)];
        random.nextBytes(value);
        ByteBuffer.wrap(value).putLong(publisher).putLong(sequence);
        return value;
    }

    static long publisher(byte[] value) {
        return ByteBuffer.wrap(value).getLong();
    }

    static long sequence(byte[] value) {
        return ByteBuffer.wrap(value).getLong(Long.BYTES);
    }

    static boolean isIntact(String topic, byte[] key, byte[] value) {
        long publisher = publisher(value);
        return topic.equals(topic(tag(publisher)))
                && Arrays.equals(key, key(publisher, sequence(value)))
                && Arrays.equals(value, value(publisher, sequence(value)));
    }
}
