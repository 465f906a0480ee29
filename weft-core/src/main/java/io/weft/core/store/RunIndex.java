package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Where in one extent each segment's bytes lie. Any loop may use it. */
final class RunIndex {
    private static final int FIELDS = 3;
    private static final int SEGMENT_BYTES = Long.BYTES + Integer.BYTES;

    /** The most that one more run adds to the encoding. */
    static final int MOST_BYTES_FOR_A_RUN = SEGMENT_BYTES + FIELDS * Integer.BYTES;

    /** The fields of each run, one run after another. */
    private final Long2ObjectLinkedOpenHashMap<IntArrayList> bySegment = new Long2ObjectLinkedOpenHashMap<>(4);

    private int encodedBytes;

    /** The bytes of one entry: so many from an offset of the segment, at a position of the extent. */
    record Run(int offset, int position, int length) {
        int end() {
            return offset + length;
        }

        int endPosition() {
            return position + length;
        }

        Run within(int from, int to) {
            int start = Math.max(from, offset);
            return new Run(start, position + start - offset, Math.min(to, end()) - start);
        }
    }

    static RunIndex decode(ByteBuf bytes) {
        RunIndex index = new RunIndex();
        while (bytes.isReadable()) {
            long segment = bytes.readLong();
            for (int runs = bytes.readInt(); runs > 0; runs--) {
                index.add(segment, bytes.readInt(), bytes.readInt(), bytes.readInt());
            }
        }
        return index;
    }

    synchronized void encode(ByteBuf out) {
        bySegment.forEach((segment, runs) -> {
            out.writeLong(segment).writeInt(runs.size() / FIELDS);
            runs.forEach((int field) -> out.writeInt(field));
        });
    }

    synchronized int encodedBytes() {
        return encodedBytes;
    }

    /** A segment's runs come in rising order. */
    synchronized void add(long segment, int offset, int position, int length) {
        IntArrayList runs = bySegment.computeIfAbsent(segment, absent -> new IntArrayList());
        encodedBytes += runs.isEmpty() ? MOST_BYTES_FOR_A_RUN : FIELDS * Integer.BYTES;
        runs.add(offset);
        runs.add(position);
        runs.add(length);
    }

    synchronized boolean has(long segment) {
        return bySegment.containsKey(segment);
    }

    synchronized long[] segments() {
        return bySegment.keySet().toLongArray();
    }

    /** The whole runs that have any byte between two offsets. */
    synchronized List<Run> runs(long segment, int from, int to) {
        IntArrayList runs = bySegment.get(segment);
        int count = runs == null ? 0 : runs.size() / FIELDS;
        int first = 0;
        for (int beyond = count; first < beyond; ) {
            int middle = (first + beyond) >>> 1;
            if (run(runs, middle).end() <= from) {
                first = middle + 1;
            } else {
                beyond = middle;
            }
        }
        List<Run> found = new ArrayList<>();
        for (int i = first; i < count && runs.getInt(i * FIELDS) < to; i++) {
            found.add(run(runs, i));
        }
        return found;
    }

    private static Run run(IntArrayList runs, int number) {
        int at = number * FIELDS;
        return new Run(runs.getInt(at), runs.getInt(at + 1), runs.getInt(at + 2));
    }
}
