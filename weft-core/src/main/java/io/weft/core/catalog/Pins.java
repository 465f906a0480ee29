package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.segment.SegmentInfo;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;

/**
 * The segments in which open transactions have batches, and how many transactions each has. spec/transactions.pml models it.
 *
 * <p>Only an open segment gets a pin. It closes and is repaired as usual, but with {@link Closed#PINNED} as its mark, which no trim
 * reaches. Its real mark is kept here, rises with each commit, and takes effect with the last unpin. So the mark of a closed segment
 * only ever falls, and a broker's stale note of it deletes nothing too early.
 */
final class Pins {
    private final ClosedSegments closed;
    private final Retention retention;
    private final Long2ObjectSortedMap<Pinned> pinned = new Long2ObjectAVLTreeMap<>();

    private static final class Pinned {
        int transactions;
        /** It counts once the segment has closed. */
        long mark = Long.MIN_VALUE;

        /** The log's last position when the segment closed. */
        long closedAt = Long.MAX_VALUE;
    }

    Pins(ClosedSegments closed, Retention retention) {
        this.closed = closed;
        this.retention = retention;
    }

    boolean isEmpty() {
        return pinned.isEmpty();
    }

    boolean has(long segment) {
        return pinned.containsKey(segment);
    }

    /**
     * How many bytes less a broker would hold if nothing were pinned: its pinned segments below the log's start, what has no position in
     * the others, and the rest as far as it would put the broker over its {@code retention.bytes}. That is not counted, so it keeps the start from rising.
     */
    long bytesKeptOn(int node) {
        long freed = 0;
        long toCount = 0;
        for (Long2ObjectMap.Entry<Pinned> pin : pinned.long2ObjectEntrySet()) {
            long segment = pin.getLongKey();
            IntList holders = closed.holders(segment);
            if (holders == null || !holders.contains(node)) {
                continue;
            }
            int staying = isTrimmed(pin.getValue()) ? 0 : stayingBytes(segment);
            freed += closed.get(segment).length() - staying;
            if (!closed.holdersInFull(segment).get(holders.indexOf(node)).uncounted()) {
                toCount += staying;
            }
        }
        long belowLimit = Math.max(0, retention.limitOf(node) - closed.batchBytesOn(node));
        return freed + Math.max(0, toCount - belowLimit);
    }

    int size() {
        return pinned.size();
    }

    /** How many closed ones a broker holds. */
    long heldBy(int node) {
        return pinned.keySet()
                .longStream()
                .mapToObj(closed::holders)
                .filter(holders -> holders != null && holders.contains(node))
                .count();
    }

    void pin(long segment) {
        pinned.computeIfAbsent(segment, (long id) -> new Pinned()).transactions++;
    }

    void unpin(long segment) {
        Pinned pin = pinned.get(segment);
        if (pin != null && --pin.transactions == 0) {
            release(segment, pinned.remove(segment));
        }
    }

    /** Batches of a pinned segment that has closed have got positions up to this one. */
    void raiseMark(long segment, long mark) {
        Pinned pin = pinned.get(segment);
        pin.mark = Math.max(pin.mark, mark);
    }

    /** Returns a segment that has just closed as it is to be listed. */
    Closed onClosed(Closed segment, long logEnd) {
        if (!has(segment.id())) {
            return segment;
        }
        raiseMark(segment.id(), segment.mark());
        pinned.get(segment.id()).closedAt = Math.max(segment.mark(), logEnd - 1);
        return new Closed(segment.id(), segment.kind(), segment.length(), Closed.PINNED);
    }

    /** A new history aborts every open transaction. */
    void releaseAll() {
        pinned.forEach(this::release);
        pinned.clear();
    }

    void save(ByteBuf out) {
        out.writeInt(pinned.size());
        pinned.forEach((segment, pin) -> out.writeLong(segment)
                .writeInt(pin.transactions)
                .writeLong(pin.mark)
                .writeLong(pin.closedAt));
    }

    void clear() {
        pinned.clear();
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            Pinned pin = new Pinned();
            pinned.put(in.readLong(), pin);
            pin.transactions = in.readInt();
            pin.mark = in.readLong();
            pin.closedAt = in.readLong();
        }
    }

    /** Only an exact tally lets a copy be thinned. */
    private int stayingBytes(long segment) {
        Tally tally = closed.tally(segment);
        return tally.isExact() ? tally.bytes() : closed.get(segment).length();
    }

    private boolean isTrimmed(Pinned pin) {
        return pin.mark < retention.floor(SegmentInfo.Kind.BATCHES);
    }

    /** It may still be open, or a recovery may have given it up. */
    private void release(long segment, Pinned pin) {
        if (closed.holders(segment) == null) {
            return;
        }
        if (isTrimmed(pin)) {
            closed.drop(segment);
        } else {
            closed.lift(segment, pin.mark, pin.closedAt);
            closed.unpin(segment, pin.mark);
            retention.applyStart();
        }
    }
}
