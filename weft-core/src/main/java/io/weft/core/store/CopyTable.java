package io.weft.core.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which copies a disk has, and which extents hold their bytes. All loops share it, and it never blocks.
 *
 * <p>It keeps true that an extent is freed only once it is closed and no copy has a span in it.
 */
final class CopyTable {
    /** This much of what was last written counts as new. */
    private static final long RECENT_BYTES = 4L << 30;

    /** Beyond this, the indexes that were loaded first are left to their footers. */
    private static final long MAX_INDEX_BYTES = 2 << 20;

    private static final int BYTES_FOR_AN_INDEX = 512;

    final ShortReads shortReads = new ShortReads();

    private final Consumer<Extent> onFreed;
    private final Long2ObjectLinkedOpenHashMap<Copy> copies = new Long2ObjectLinkedOpenHashMap<>();
    /** The further copies of segments that have {@link Rivals} on this disk. */
    private final Long2ObjectLinkedOpenHashMap<List<Copy>> further = new Long2ObjectLinkedOpenHashMap<>();

    private final Set<Copy> unsealed = new LinkedHashSet<>();
    private final LongArrayList created = new LongArrayList();

    /** The closed extents that have no footer, or of which a quarter is waste. */
    private final Set<Extent> sparse = new LinkedHashSet<>();

    /** The extents with footers whose indexes are in memory, and what those count for. */
    private final Object2IntLinkedOpenHashMap<Extent> indexed = new Object2IntLinkedOpenHashMap<>();

    private long indexBytes;
    private long writtenBytes;

    /** The blocks that a span has for its copy's file, and whether nothing else is needed of it. */
    record Move(Copy copy, CopySpan blocks, boolean isAll) {}

    /** How much of an extent is still needed. */
    record Usage(Extent extent, long liveBytes) {}

    CopyTable(Consumer<Extent> onFreed) {
        this.onFreed = onFreed;
    }

    /** Returns false if there is a copy of that segment already. */
    synchronized boolean add(Copy copy) {
        if (copies.putIfAbsent(copy.segment, copy) != null) {
            return false;
        }
        onAdded(copy);
        return true;
    }

    /** Adds a copy beside any that its segment has. */
    synchronized void addBeside(Copy copy) {
        if (!add(copy)) {
            further.computeIfAbsent(copy.segment, absent -> new ArrayList<>()).add(copy);
            onAdded(copy);
        }
    }

    private void onAdded(Copy copy) {
        if (copy.writtenHere) {
            unsealed.add(copy);
            created.add(copy.segment);
            countWritten(copy, copy.readableBytes);
        }
    }

    synchronized @Nullable Copy find(long segment) {
        return copies.get(segment);
    }

    synchronized List<Copy> all(long segment) {
        List<Copy> all = new ArrayList<>(further.getOrDefault(segment, List.of()));
        if (copies.containsKey(segment)) {
            all.add(0, copies.get(segment));
        }
        return all;
    }

    /** Returns the copies of a segment that it has removed. */
    synchronized List<Copy> removeAllBut(long segment, @Nullable Copy kept) {
        List<Copy> removed = all(segment);
        further.remove(segment);
        if (removed.remove(kept)) {
            copies.put(segment, kept);
        } else {
            copies.remove(segment);
        }
        for (Copy copy : removed) {
            copy.removed = true;
            seal(copy, 0, 0);
        }
        return removed;
    }

    /** Lets readers have the next bytes of a copy, unless they came too late to count. */
    synchronized void onDurable(Copy copy, CopySpan span) {
        if (!copy.sealed) {
            countWritten(copy, span.end() - copy.readableBytes);
            addSpan(copy, span);
        }
    }

    /** Adds a span that starts and ends no earlier than the last. The bytes that it has carried over are its own from now on. */
    synchronized void addSpan(Copy copy, CopySpan span) {
        int last = copy.spans.size() - 1;
        CopySpan before = last < 0 ? null : copy.spans.get(last);
        if (before != null && before.extent() == span.extent() && before.end() == span.start()) {
            resize(copy, last, before.start(), span.end());
        } else {
            copy.spans.add(span);
            span.extent().holders.add(copy);
            span.extent().liveBytes += span.length();
            if (before != null) {
                resize(copy, last, before.start(), Math.min(before.end(), span.start()));
            }
        }
        copy.readableBytes = Math.max(copy.readableBytes, span.end());
    }

    /** Replaces the spans of a copy from before this process. They are in rising order, and none of their extents is closed. */
    synchronized void setSpans(Copy copy, List<CopySpan> spans) {
        for (int i = copy.spans.size() - 1; i >= 0; i--) {
            resize(copy, i, 0, 0);
        }
        int end = 0;
        for (CopySpan span : spans) {
            if (span.end() > end) {
                addSpan(copy, span);
                end = span.end();
            }
        }
    }

    /** Lets an extent get spans again. It must not have gone back to the pool. */
    synchronized void reopen(Extent extent) {
        extent.closed = false;
        extent.freed = false;
        sparse.remove(extent);
    }

    synchronized void onAppenderClosed(Copy copy) {
        if (!copy.sealed) {
            copy.keptBytes = copy.readableBytes;
        }
    }

    synchronized void seal(Copy copy, int length, int keptBytes) {
        unsealed.remove(copy);
        copy.sealed = true;
        copy.readableBytes = length;
        copy.keptBytes = keptBytes;
        for (int i = copy.spans.size() - 1; i >= 0 && copy.spans.get(i).end() > keptBytes; i--) {
            resize(copy, i, copy.spans.get(i).start(), keptBytes);
        }
    }

    synchronized List<CopySpan> spans(Copy copy) {
        return List.copyOf(copy.spans);
    }

    /** The first span that ends after an offset. */
    synchronized @Nullable CopySpan spanFrom(Copy copy, int offset) {
        CopySpan found = null;
        for (int i = copy.spans.size() - 1; i >= 0 && copy.spans.get(i).end() > offset; i--) {
            found = copy.spans.get(i);
        }
        return found;
    }

    /** Notes that an extent gets no more spans. */
    synchronized void onClosed(Extent extent) {
        extent.closed = true;
        RunIndex index = extent.index;
        if (extent.hasFooter && index != null) {
            onIndexed(extent, index);
        }
        review(extent);
    }

    /** Keeps the index from an extent's footer in memory for a while. */
    synchronized void onIndexed(Extent extent, RunIndex index) {
        if (!extent.freed) {
            int bytes = index.encodedBytes() + BYTES_FOR_AN_INDEX;
            extent.index = index;
            indexBytes += bytes - indexed.put(extent, bytes);
            while (indexBytes > MAX_INDEX_BYTES) {
                forgetIndex(indexed.firstKey());
            }
        }
    }

    synchronized List<Usage> sparseExtents() {
        return sparse.stream()
                .map(extent -> new Usage(extent, extent.liveBytes))
                .toList();
    }

    /**
     * What can leave an extent now. The last block of a growing copy stays. So does all of a copy from before this process until it
     * is sealed, since it may end in torn bytes, and have holes.
     */
    synchronized List<Move> movesFrom(Extent extent) {
        List<Move> moves = new ArrayList<>();
        for (Copy copy : extent.holders) {
            boolean ended = copy.keptBytes != Copy.GROWING;
            for (CopySpan span : copy.spans) {
                CopySpan blocks = span.ownBlocks(copy.keptBytes);
                if (span.extent() == extent && (ended || (copy.writtenHere && blocks.length() > 0))) {
                    moves.add(new Move(copy, blocks, ended));
                }
            }
        }
        return moves;
    }

    /** Notes that all of a copy's moves from an extent are durable in its file. */
    synchronized void onMoved(Move move) {
        Copy copy = move.copy;
        for (int i = copy.spans.size() - 1; i >= 0; i--) {
            CopySpan span = copy.spans.get(i);
            if (span.extent() == move.blocks.extent()) {
                resize(copy, i, move.isAll ? span.end() : move.blocks.end(), span.end());
            }
        }
    }

    synchronized long[] segments() {
        return copies.keySet().toLongArray();
    }

    synchronized int size() {
        return copies.size();
    }

    synchronized long[] unsealedSegments() {
        return unsealed.stream().mapToLong(copy -> copy.segment).toArray();
    }

    synchronized long[] takeCreated() {
        long[] taken = created.toLongArray();
        created.clear();
        return taken;
    }

    synchronized long writtenBytes() {
        return writtenBytes;
    }

    synchronized boolean isRecent(long segment) {
        Copy copy = copies.get(segment);
        return copy != null && copy.trusted && writtenBytes - copy.writtenAt < RECENT_BYTES;
    }

    private void countWritten(Copy copy, int bytes) {
        writtenBytes += bytes;
        copy.writtenAt = writtenBytes;
    }

    private void resize(Copy copy, int index, int start, int end) {
        CopySpan span = copy.spans.get(index);
        Extent extent = span.extent();
        extent.liveBytes += Math.max(0, end - start) - span.length();
        if (end > start) {
            copy.spans.set(index, new CopySpan(extent, start, end));
        } else {
            copy.spans.remove(index);
            if (copy.spans.stream().noneMatch(other -> other.extent() == extent)) {
                extent.holders.remove(copy);
            }
        }
        review(extent);
    }

    private void review(Extent extent) {
        if (extent.closed && extent.holders.isEmpty()) {
            sparse.remove(extent);
            extent.freed = true;
            forgetIndex(extent);
            if (!extent.stays) {
                onFreed.accept(extent);
            }
        } else if (extent.closed && (!extent.hasFooter || extent.liveBytes < extent.fileBytes / 4 * 3)) {
            sparse.add(extent);
        }
    }

    private void forgetIndex(Extent extent) {
        indexBytes -= indexed.removeInt(extent);
        extent.index = null;
    }
}
