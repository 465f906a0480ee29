package io.weft.cli.pipe;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A line as a message: its key, and its value as a part of a borrowed array. */
record Line(byte @Nullable [] key, byte[] bytes, int valueOffset, int valueLength) {
    /** The key ends at the first separator. There is none if the line lacks that, or the separator is empty. */
    static Line parse(byte[] bytes, int offset, int length, byte[] separator) {
        int keyEnd = separator.length == 0 ? -1 : find(separator, bytes, offset, offset + length);
        if (keyEnd < 0) {
            return new Line(null, bytes, offset, length);
        }
        int valueOffset = keyEnd + separator.length;
        return new Line(Arrays.copyOfRange(bytes, offset, keyEnd), bytes, valueOffset, offset + length - valueOffset);
    }

    /** The same with an array of its own. */
    Line copy() {
        return new Line(key, Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueLength), 0, valueLength);
    }

    int messageBytes() {
        return (key == null ? 0 : key.length) + valueLength;
    }

    long hash(long topicHash) {
        return Fingerprint.hash(topicHash, key, bytes, valueOffset, valueLength);
    }

    private static int find(byte[] separator, byte[] bytes, int from, int to) {
        int end = to - separator.length + 1;
        int at = Lines.find(bytes, separator[0], from, end);
        while (at >= 0 && !Arrays.equals(bytes, at, at + separator.length, separator, 0, separator.length)) {
            at = Lines.find(bytes, separator[0], at + 1, end);
        }
        return at;
    }
}
