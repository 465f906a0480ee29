package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The checked records or selections that brokers have pushed to one reader, until the index names them. A place in a segment is written
 * only once, so these are the bytes that a fetch would bring. Any loop may use it.
 *
 * <p>A run of records goes when all of it has been used, when it is a second old, or to make room. Whatever is missing
 * is fetched.
 */
final class PushedRecords {
    private static final int MAX_AGE_TICKS = 20;
    private static final int FILTERED_TOLERANCE_BYTES = 256 << 10;
    private static final int RUN_OVERHEAD_BYTES = 256;

    private final long limitBytes;
    private final long toleratedBytes;
    private final TreeMap<Place, Run> runs =
            new TreeMap<>(Comparator.comparingLong(Place::segment).thenComparingInt(Place::offset));
    private final Set<Run> oldestFirst = new LinkedHashSet<>();
    private long heldBytes;
    private long usedBytes;
    private long wastedBytes;
    private int ticks;
    private boolean closed;

    record Found(int offset, ByteBuf records) {}

    private record Place(long segment, int offset) {}

    /** A filtered reader gets few bytes, so it tolerates little waste. */
    PushedRecords(long limitBytes, boolean filtered) {
        this.toleratedBytes = filtered ? Math.min(limitBytes, FILTERED_TOLERANCE_BYTES) : limitBytes;
        this.limitBytes = limitBytes;
    }

    /** Takes over a buffer that holds the records which begin within so many bytes from a place, or selections from some. */
    synchronized void put(long segment, int offset, int span, ByteBuf records) {
        Run run = new Run(new Place(segment, offset), span, records, ticks);
        if (closed || runs.putIfAbsent(run.place, run) != null) {
            records.release();
            return;
        }
        oldestFirst.add(run);
        heldBytes += records.readableBytes() + RUN_OVERHEAD_BYTES;
        evict();
    }

    /** The run in which a record may lie, with a new reference to its buffer. */
    synchronized @Nullable Found find(long segment, int offset) {
        Run run = runAt(segment, offset);
        return run == null ? null : new Found(run.place.offset, run.records.retain());
    }

    /** Counts bytes of the run at a place as used. */
    synchronized void onUsed(long segment, int offset, int bytes) {
        usedBytes += bytes;
        Run run = runAt(segment, offset);
        if (run != null) {
            run.unusedBytes -= bytes;
            if (run.unusedBytes <= 0) {
                drop(run);
            }
        }
    }

    /** Returns whether pushing has lately cost much more than it brought. A few bytes that are never ordered do not count. */
    synchronized boolean tick() {
        ticks++;
        evict();
        usedBytes -= usedBytes / MAX_AGE_TICKS;
        wastedBytes -= wastedBytes / MAX_AGE_TICKS;
        return wastedBytes > (usedBytes + toleratedBytes) / 4;
    }

    /** Drops all runs, and forgets what was wasted. */
    synchronized void clear() {
        List.copyOf(oldestFirst).forEach(this::drop);
        wastedBytes = 0;
    }

    synchronized void close() {
        closed = true;
        clear();
    }

    private @Nullable Run runAt(long segment, int offset) {
        Map.Entry<Place, Run> floor = runs.floorEntry(new Place(segment, offset));
        Run run = floor == null ? null : floor.getValue();
        boolean holds = run != null && run.place.segment == segment && offset - run.place.offset < run.span;
        return holds ? run : null;
    }

    private void evict() {
        while (!oldestFirst.isEmpty()) {
            Run oldest = oldestFirst.iterator().next();
            if (heldBytes <= limitBytes && ticks - oldest.tick < MAX_AGE_TICKS) {
                return;
            }
            wastedBytes += oldest.unusedBytes;
            drop(oldest);
        }
    }

    private void drop(Run run) {
        runs.remove(run.place);
        oldestFirst.remove(run);
        heldBytes -= run.records.readableBytes() + RUN_OVERHEAD_BYTES;
        run.records.release();
    }

    private static final class Run {
        final Place place;
        final int span;
        final ByteBuf records;
        final int tick;
        int unusedBytes;

        Run(Place place, int span, ByteBuf records, int tick) {
            this.span = span;
            this.place = place;
            this.records = records;
            this.tick = tick;
            this.unusedBytes = records.readableBytes();
        }
    }
}
