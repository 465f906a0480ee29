package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.index.DigestRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The checked records or selections that brokers have pushed to one reader, until the index names them. A place in a segment is written
 * only once, so these are the bytes that a fetch would bring. Any loop may use it.
 *
 * <p>A run of records goes when all of it has been used, when a reader that kept up has left it for a second, or to make room. Whatever is missing
 * is fetched. But a broker pushes a segment in order, so a record beyond its last push is worth a short wait. If late pushes
 * were fetched as well, a busy broker would get more work, and be later still. So would the reader's own link if that is full.
 * The wait therefore doubles whenever a push beats the fetch that was to replace it, and halves when the fetch wins.
 * If much comes both ways even so, the pushes are to stop. So they are when a long wait runs out although the segment's pushes
 * flow. They then stand in a queue, and all that joins it would be fetched too.
 */
final class PushedRecords {
    static final int MAX_AGE_TICKS = 20;
    private static final int FILTERED_TOLERANCE_BYTES = 256 << 10;
    private static final int DOUBLED_TOLERANCE_BYTES = 256 << 10;
    private static final int RUN_OVERHEAD_BYTES = 256;
    private static final int LEAST_WAIT_TICKS = 2;
    /** Only pushes that have been late again and again earn such a wait. */
    private static final int LONG_WAIT_TICKS = 4 * LEAST_WAIT_TICKS;
    /** A filtered reader of many brokers gets a push of each segment only now and then. */
    private static final int FRONTIER_TICKS = 2 * MAX_AGE_TICKS;

    private final boolean filtered;
    private final LongSupplier limitBytes;
    private final TreeMap<Place, Run> runs =
            new TreeMap<>(Comparator.comparingLong(Place::segment).thenComparingInt(Place::offset));
    private final Set<Run> oldestFirst = new LinkedHashSet<>();
    private final Map<Long, Frontier> frontiers = new LinkedHashMap<>();
    private long heldBytes;
    private long usedBytes;
    private long wastedBytes;
    /** Pushed lately, and fetched too. Ageing would not show these while the reader is behind, which is when they harm it. */
    private long doubledBytes;

    private int ticks;
    private int waitTicks = LEAST_WAIT_TICKS;
    /** Since the last tick, how many more late pushes have won than lost. */
    private int pushesWon;

    /** Those in which the reader did not wait for earlier bytes or their order. After such a wait it needs all that has come meanwhile. */
    private int ageingTicks;

    private boolean closed;

    record Found(int offset, ByteBuf records) {}

    private record Place(long segment, int offset) {}

    private record Waiter(int offset, int sinceTick, Consumer<Boolean> onEnd) {}

    /** How far a segment has been pushed lately. */
    private static final class Frontier {
        final List<Waiter> waiters = new ArrayList<>(0);
        int end;
        int tick;
        int furthestFetched = -1;
        /** Whether a fetch has got further, so that its broker may have stopped. */
        boolean isOvertaken;

        void release(Predicate<Waiter> due, boolean passed) {
            waiters.removeIf(waiter -> {
                boolean released = due.test(waiter);
                if (released) {
                    waiter.onEnd.accept(passed);
                }
                return released;
            });
        }
    }

    /** A filtered reader gets few bytes, so it tolerates little waste. */
    PushedRecords(LongSupplier limitBytes, boolean filtered) {
        this.limitBytes = limitBytes;
        this.filtered = filtered;
    }

    /** Takes over a buffer that holds the records which begin within so many bytes from a place, or selections from some. */
    synchronized void put(long segment, int offset, int span, ByteBuf records) {
        Run run = new Run(new Place(segment, offset), span, records, ageingTicks);
        run.unusedBytes -= filtered ? 0 : DigestRows.bytesAmong(records);
        if (closed || runs.putIfAbsent(run.place, run) != null) {
            records.release();
            return;
        }
        oldestFirst.add(run);
        heldBytes += records.readableBytes() + RUN_OVERHEAD_BYTES;
        evict();
        Frontier frontier = frontiers.computeIfAbsent(segment, unused -> new Frontier());
        frontier.end = Math.max(frontier.end, offset + span);
        frontier.tick = ticks;
        doubledBytes += offset <= frontier.furthestFetched ? run.unusedBytes : 0;
        frontier.isOvertaken = false;
        frontier.release(waiter -> waiter.offset < frontier.end, true);
    }

    /**
     * Returns whether a record's push is likely on its way. If so, {@code onEnd}
     * hears, on any thread, whether the pushes have got that far or it has waited long enough.
     */
    synchronized boolean await(long segment, int offset, Consumer<Boolean> onEnd) {
        Frontier frontier = frontiers.get(segment);
        return frontier != null
                && !frontier.isOvertaken
                && offset >= frontier.end
                && frontier.waiters.add(new Waiter(offset, ticks, onEnd));
    }

    /** A record has been fetched. */
    synchronized void onFetched(long segment, int offset) {
        Frontier frontier = frontiers.get(segment);
        if (frontier == null) {
            return;
        }
        Run run = runAt(segment, offset);
        if (offset >= frontier.end) {
            pushesWon--;
            frontier.isOvertaken = true;
        } else if (run != null) {
            pushesWon++;
            doubledBytes += run.place.offset > frontier.furthestFetched ? run.unusedBytes : 0;
        }
        frontier.furthestFetched = Math.max(frontier.furthestFetched, offset);
    }

    /** Where the next run after a place begins, or the largest int. */
    synchronized int nextOffset(long segment, int offset) {
        Place next = runs.higherKey(new Place(segment, offset));
        return next != null && next.segment == segment ? next.offset : Integer.MAX_VALUE;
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

    /** Returns whether pushes queue, or have lately cost much more than they brought. A few bytes that are never ordered do not count. */
    synchronized boolean tick(boolean readerWaits) {
        ageingTicks += readerWaits ? 0 : 1;
        ticks++;
        if (pushesWon > 0) {
            waitTicks = Math.min(MAX_AGE_TICKS, 2 * waitTicks);
        } else if (pushesWon < 0 || ticks % FRONTIER_TICKS == 0) {
            waitTicks = Math.max(LEAST_WAIT_TICKS, waitTicks / 2);
        }
        pushesWon = 0;
        boolean queued = false;
        for (Frontier frontier : frontiers.values()) {
            if (!frontier.waiters.isEmpty() && ticks - frontier.waiters.get(0).sinceTick >= waitTicks) {
                queued |= waitTicks >= LONG_WAIT_TICKS && frontier.tick > frontier.waiters.get(0).sinceTick;
                frontier.release(waiter -> true, false);
            }
        }
        frontiers.values().removeIf(frontier -> frontier.waiters.isEmpty() && ticks - frontier.tick >= FRONTIER_TICKS);
        evict();
        usedBytes -= usedBytes / MAX_AGE_TICKS;
        wastedBytes -= wastedBytes / MAX_AGE_TICKS;
        doubledBytes -= doubledBytes / MAX_AGE_TICKS;
        long toleratedBytes = Math.min(limitBytes.getAsLong(), filtered ? FILTERED_TOLERANCE_BYTES : Long.MAX_VALUE);
        return queued
                || wastedBytes > (usedBytes + toleratedBytes) / 4
                || doubledBytes > usedBytes / 8 + DOUBLED_TOLERANCE_BYTES;
    }

    /** No more pushes will come for now. It forgets what was wasted, and keeps the runs, which have crossed the link already. */
    synchronized void onStopped() {
        wastedBytes = 0;
        doubledBytes = 0;
        frontiers.values().forEach(frontier -> frontier.release(waiter -> true, false));
        frontiers.clear();
    }

    synchronized void close() {
        closed = true;
        List.copyOf(oldestFirst).forEach(this::drop);
        onStopped();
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
            if (heldBytes <= limitBytes.getAsLong() && ageingTicks - oldest.tick < MAX_AGE_TICKS) {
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
