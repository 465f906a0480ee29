package io.weft.cli.pipe;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Cuts bytes into lines at each LF, and changes nothing else. It keeps at most one unfinished line of bounded length. */
final class Lines {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;

    /** Gets the lines. The bytes are borrowed. */
    interface Sink {
        void onLine(byte[] bytes, int offset, int length);

        void onTooLong(long length);
    }

    private final int maxBytes;
    private final Sink sink;
    private byte[] unfinished = new byte[0];
    /** Goes on counting after the line has become too long to keep. */
    private long unfinishedBytes;

    Lines(int maxBytes, Sink sink) {
        this.maxBytes = maxBytes;
        this.sink = sink;
    }

    void feed(byte[] chunk, int length) {
        int start = 0;
        for (int end = find(chunk, '\n', 0, length); end >= 0; end = find(chunk, '\n', start, length)) {
            if (unfinishedBytes == 0) {
                emit(chunk, start, end - start);
            } else {
                keep(chunk, start, end - start);
                finish();
            }
            start = end + 1;
        }
        keep(chunk, start, length - start);
    }

    /** Ends a last line that has no LF. */
    void finish() {
        if (unfinishedBytes > 0) {
            emit(unfinished, 0, unfinishedBytes);
            unfinishedBytes = 0;
        }
    }

    /** The first index of a byte in a range, or -1. */
    static int find(byte[] bytes, int wanted, int from, int to) {
        long pattern = (wanted & 0xFF) * ONES;
        int i = from;
        for (; i <= to - Long.BYTES; i += Long.BYTES) {
            // Eight at a time: the lowest byte that is zero is the lowest to borrow.
            long differences = (long) WORD.get(bytes, i) ^ pattern;
            long zeros = (differences - ONES) & ~differences & (ONES << 7);
            if (zeros != 0) {
                return i + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        for (; i < to; i++) {
            if (bytes[i] == wanted) {
                return i;
            }
        }
        return -1;
    }

    private void keep(byte[] chunk, int offset, int length) {
        long total = unfinishedBytes + length;
        if (total <= maxBytes) {
            if (total > unfinished.length) {
                unfinished = Arrays.copyOf(unfinished, (int) Math.min(maxBytes, 2 * total));
            }
            System.arraycopy(chunk, offset, unfinished, (int) unfinishedBytes, length);
        }
        unfinishedBytes = total;
    }

    private void emit(byte[] bytes, int offset, long length) {
        if (length > maxBytes) {
            sink.onTooLong(length);
        } else {
            sink.onLine(bytes, offset, (int) length);
        }
    }
}
