package io.weft.core.epoch;

import io.weft.protocol.index.OrderedBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Collects what one slice does with segments of batches, as the two arrays of its {@link Propose}. The root applies the uses in order.
 *
 * <p>A use from 0 up is the highest end of the batches that get positions. The others are for transactions, from format 6 on:
 * {@link #PIN}, {@link #UNPIN}, or the negated end of a staged batch, which is stored and has no position.
 *
 * <p>From format 7 on, the array of uses goes on with as many numbers again: the bytes that each use gives a position.
 */
public final class SegmentUses {
    /** One more open transaction has batches in the segment. */
    public static final int PIN = -1;

    public static final int UNPIN = -2;

    /** By segment: its place in the next two. */
    private final Long2IntLinkedOpenHashMap ordered = new Long2IntLinkedOpenHashMap();

    private final IntArrayList orderedEnds = new IntArrayList();
    private final IntArrayList orderedBytes = new IntArrayList();
    private final Long2IntLinkedOpenHashMap stagedEnds = new Long2IntLinkedOpenHashMap();
    private final LongArrayList pinSegments = new LongArrayList();
    private final IntArrayList pinSteps = new IntArrayList();

    /** The end of a staged batch, or 0 for any other use. A record is longer than two bytes. */
    public static int stagedEnd(int use) {
        return use < UNPIN ? -use : 0;
    }

    public void order(OrderedBatch batch) {
        int at = ordered.getOrDefault(batch.segment, orderedEnds.size());
        if (at == orderedEnds.size()) {
            ordered.put(batch.segment, at);
            orderedEnds.add(0);
            orderedBytes.add(0);
        }
        orderedEnds.set(at, Math.max(orderedEnds.getInt(at), batch.offset + batch.length));
        orderedBytes.set(at, orderedBytes.getInt(at) + batch.storedBytes());
    }

    public void stage(OrderedBatch batch) {
        stagedEnds.mergeInt(batch.segment, batch.offset + batch.length, Math::max);
    }

    public void pin(long segment) {
        pinSegments.add(segment);
        pinSteps.add(PIN);
    }

    public void unpin(long segment) {
        pinSegments.add(segment);
        pinSteps.add(UNPIN);
    }

    public long[] segments() {
        long[] all = new long[size()];
        ordered.keySet().toArray(all);
        int at = orderedEnds.size();
        for (long segment : stagedEnds.keySet().toLongArray()) {
            all[at++] = segment;
        }
        pinSegments.getElements(0, all, at, pinSegments.size());
        return all;
    }

    /** One for each of the {@link #segments}, and then their bytes if the root knows of those. */
    public int[] uses(boolean withBytes) {
        int[] all = new int[withBytes ? 2 * size() : size()];
        orderedEnds.getElements(0, all, 0, orderedEnds.size());
        if (withBytes) {
            orderedBytes.getElements(0, all, size(), orderedBytes.size());
        }
        int at = orderedEnds.size();
        for (int end : stagedEnds.values().toIntArray()) {
            all[at++] = -end;
        }
        pinSteps.getElements(0, all, at, pinSteps.size());
        return all;
    }

    public void clear() {
        ordered.clear();
        orderedEnds.clear();
        orderedBytes.clear();
        stagedEnds.clear();
        pinSegments.clear();
        pinSteps.clear();
    }

    private int size() {
        return orderedEnds.size() + stagedEnds.size() + pinSegments.size();
    }
}
