package io.weft.cli.bench;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Makes and checks payloads that carry their own proof, so that a reader in any process can check every byte with no
 * record of what was sent.
 *
 * <p>A payload opens with a label: a hash of everything that is known about the message, and then its publisher,
 * sequence number, topic and due time, masked by that hash. The rest is a small table of noise, which stays in the
 * processor's cache, under a mask that is new for each message and each 8 KiB. A compressible end has one mask in all messages.
 * A value too short for a label has the
 * label as its key. An instance is for one thread, and holds the last label that it read.
 */
final class Payloads {
    static final int LABEL_BYTES = 32;
    static final int NO_KEY = -1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int STRETCH_WORDS = 1024;
    private static final long[] NOISE = new Random(0).longs(2 * STRETCH_WORDS).toArray();
    private static final int TAG_SHIFT = 40;
    private static final int PERCENT_SHIFT = 56;

    /** What a reader makes of a message. */
    enum Finding {
        INTACT,
        /** The label is good and the rest is not. */
        DAMAGED,
        /** There is no good label. If the position was acknowledged, the checker will object. */
        FOREIGN
    }

    private final byte[] label = new byte[LABEL_BYTES];
    private final byte[] keyBytes = new byte[Integer.BYTES];
    private final int compressiblePercent;
    private byte[] value = new byte[0];
    private byte @Nullable [] key;
    private long publisher;
    private long sequence;
    private long dueNs;
    private int tag;

    Payloads() {
        this(0);
    }

    /** So much of each value that it makes is the same in all of that size. A label says how much. */
    Payloads(int compressiblePercent) {
        this.compressiblePercent = compressiblePercent;
    }

    /** Makes a message, which is in {@link #key} and at the front of {@link #value} until the next call. */
    void make(long publisher, long sequence, int tag, long dueNs, int keyNumber, int bytes) {
        reserve(bytes);
        long taggedSequence = (long) compressiblePercent << PERCENT_SHIFT | (long) tag << TAG_SHIFT | sequence;
        long hash = hash(publisher, taggedSequence, dueNs, keyNumber, bytes);
        boolean inValue = bytes >= LABEL_BYTES;
        byte[] target = inValue ? value : label;
        WORD.set(target, 0, hash);
        WORD.set(target, 8, publisher ^ mix(hash + 1));
        WORD.set(target, 16, taggedSequence ^ mix(hash + 2));
        WORD.set(target, 24, dueNs ^ mix(hash + 3));
        int noiseEnd = noiseEnd(bytes, compressiblePercent);
        fill(value, inValue ? LABEL_BYTES : 0, noiseEnd, hash);
        fill(value, noiseEnd, bytes, 0);
        key = !inValue
                ? label
                : keyNumber == NO_KEY
                        ? null
                        : ByteBuffer.wrap(keyBytes).putInt(0, keyNumber).array();
    }

    Finding check(@Nullable ByteBuffer keyBuffer, @Nullable ByteBuffer valueBuffer) {
        if (valueBuffer == null) {
            return Finding.FOREIGN;
        }
        int bytes = valueBuffer.remaining();
        boolean inValue = bytes >= LABEL_BYTES;
        int keyNumber = NO_KEY;
        if (keyBuffer != null && keyBuffer.remaining() == (inValue ? Integer.BYTES : LABEL_BYTES)) {
            keyBuffer.get(keyBuffer.position(), inValue ? keyBytes : label);
            keyNumber = inValue ? ByteBuffer.wrap(keyBytes).getInt(0) : NO_KEY;
        } else if (keyBuffer != null || !inValue) {
            return Finding.FOREIGN;
        }
        reserve(bytes);
        valueBuffer.get(valueBuffer.position(), value, 0, bytes);
        byte[] source = inValue ? value : label;
        long hash = (long) WORD.get(source, 0);
        publisher = (long) WORD.get(source, 8) ^ mix(hash + 1);
        long taggedSequence = (long) WORD.get(source, 16) ^ mix(hash + 2);
        dueNs = (long) WORD.get(source, 24) ^ mix(hash + 3);
        sequence = taggedSequence & ((1L << TAG_SHIFT) - 1);
        tag = (int) (taggedSequence >>> TAG_SHIFT) & 0xffff;
        if (hash != hash(publisher, taggedSequence, dueNs, keyNumber, bytes)) {
            return Finding.FOREIGN;
        }
        int noiseEnd = noiseEnd(bytes, (int) (taggedSequence >>> PERCENT_SHIFT));
        return matches(value, inValue ? LABEL_BYTES : 0, noiseEnd, hash) && matches(value, noiseEnd, bytes, 0)
                ? Finding.INTACT
                : Finding.DAMAGED;
    }

    private static int noiseEnd(int bytes, int compressiblePercent) {
        return Math.min(bytes, Math.max(LABEL_BYTES, bytes - bytes * compressiblePercent / 100));
    }

    byte @Nullable [] key() {
        return key;
    }

    byte[] value() {
        return value;
    }

    long publisher() {
        return publisher;
    }

    long sequence() {
        return sequence;
    }

    long dueNs() {
        return dueNs;
    }

    int tag() {
        return tag;
    }

    /** Leaves room for a whole last word. */
    private void reserve(int bytes) {
        if (value.length < bytes + Long.BYTES) {
            value = new byte[bytes + Long.BYTES];
        }
    }

    private static void fill(byte[] out, int from, int to, long hash) {
        for (int offset = from; offset < to; offset += STRETCH_WORDS * Long.BYTES) {
            long mask = mix(hash + 4 + offset);
            int first = (int) mask & (STRETCH_WORDS - 1);
            int words = Math.min(STRETCH_WORDS, (to - offset + 7) >>> 3);
            for (int i = 0; i < words; i++) {
                WORD.set(out, offset + i * Long.BYTES, NOISE[first + i] ^ mask);
            }
        }
    }

    private static boolean matches(byte[] in, int from, int to, long hash) {
        long differences = 0;
        for (int offset = from; offset < to; offset += STRETCH_WORDS * Long.BYTES) {
            long mask = mix(hash + 4 + offset);
            int first = (int) mask & (STRETCH_WORDS - 1);
            int words = Math.min(STRETCH_WORDS, (to - offset) >>> 3);
            for (int i = 0; i < words; i++) {
                differences |= (long) WORD.get(in, offset + i * Long.BYTES) ^ NOISE[first + i] ^ mask;
            }
            if (words < STRETCH_WORDS) {
                int last = offset + words * Long.BYTES;
                long used = (1L << (to - last) * Byte.SIZE) - 1;
                differences |= ((long) WORD.get(in, last) ^ NOISE[first + words] ^ mask) & used;
            }
        }
        return differences == 0;
    }

    private static long hash(long publisher, long taggedSequence, long dueNs, int keyNumber, int bytes) {
        return mix(mix(mix(mix(publisher) + taggedSequence) + dueNs) + ((long) keyNumber << 32 | bytes));
    }

    /** A bijection in which every bit of the input moves about half of the output's. */
    private static long mix(long input) {
        long bits = (input ^ input >>> 32) * 0x9e3779b97f4a7c15L;
        bits = (bits ^ bits >>> 29) * 0xbf58476d1ce4e5b9L;
        return bits ^ bits >>> 32;
    }
}
