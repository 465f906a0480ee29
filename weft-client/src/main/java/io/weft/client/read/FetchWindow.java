package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.Entries;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Selections;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A run of entries on its way to becoming a chunk. It sorts them by segment and offset, and fetches neighbours as one
 * range, along with any small records between them that belong to other positions. Under a filter one fetch takes many
 * ranges. What was pushed ahead is not fetched. Once cut, it is used on the loop of its fetcher alone.
 */
final class FetchWindow {
    private static final int ENTRY_BITS = 16;
    private static final int OFFSET_BITS = 31;
    static final int MAX_ENTRIES = 1 << ENTRY_BITS;

    /** Fetching this much that is not wanted costs about as much as one more request. */
    private static final int MAX_GAP_BYTES = 8 << 10;

    /** Neighbours are joined up to this size, which the pool of buffers still serves. */
    private static final int MAX_RANGE_BYTES = 2 << 20;

    /**
     * The same while replicas hold its fetches back. An answer leaves in one burst, and a broker's copies wait behind it on the link.
     * More requests then cost the reader nothing.
     */
    private static final int PACED_RANGE_BYTES = MAX_RANGE_BYTES / 8;

    private final ByteBuf entries;
    private final int bytes;
    private final long firstEntryPosition;
    private final long from;
    private final long to;
    private final boolean atTail;
    private final List<Fetcher.Fetch> fetches = new ArrayList<>();
    private final List<ByteBuf> buffers = new ArrayList<>();
    private long[] positions = {};
    private long[] order = {};
    private int fetchedBytes;
    private int gapBytesLeft;
    private int rangeBytes;
    private int unplaced;
    private boolean wasQueued;
    private boolean over;

    FetchWindow(ByteBuf entries, int bytes, long firstEntryPosition, long from, long to, boolean atTail) {
        this.atTail = atTail;
        this.entries = entries;
        this.bytes = bytes;
        this.firstEntryPosition = firstEntryPosition;
        this.from = from;
        this.to = to;
    }

    /** The size of the records that are wanted. Gaps can add twice as much again, plus one gap. */
    int bytes() {
        return bytes;
    }

    /** Whether answers took as long as under pacing when it ended. A few late ones do not count. */
    boolean wasQueued() {
        return wasQueued;
    }

    boolean isAtTail() {
        return atTail;
    }

    long firstPosition() {
        return from;
    }

    long endPosition() {
        return to;
    }

    /** The memory that the finished chunk holds. */
    int fetchedBytes() {
        return fetchedBytes;
    }

    /**
     * Ends in one of the last two callbacks, unless it is cancelled first. If all was pushed, that happens within this call.
     * Until then {@code onProgress} gets about how many bytes are still to come, each time that a quarter of them has come.
     */
    void fetch(
            ReadContext context,
            @Nullable Filter filter,
            PushedRecords ahead,
            IntConsumer onProgress,
            Consumer<ReadChunk> onChunk,
            Consumer<Failure> onFailure) {
        positions = dropHoles();
        order = sortedByPlace();
        unplaced = order.length;
        rangeBytes = context.fetcher().waitsLong() ? PACED_RANGE_BYTES : MAX_RANGE_BYTES;
        gapBytesLeft = 2 * bytes + MAX_GAP_BYTES;
        new Filling(context, filter, ahead, onProgress, onChunk, onFailure).fill(0, order.length, true);
    }

    /** Whether bytes of it are on their way, or a replica has said that its turn will come. */
    boolean isProgressing() {
        return !over && fetches.stream().anyMatch(Fetcher.Fetch::isProgressing);
    }

    void cancel() {
        if (!over) {
            over = true;
            fetches.forEach(Fetcher.Fetch::cancel);
            buffers.forEach(ByteBuf::release);
        }
    }

    /** The end of the sorted entries from a first one that lie close together. */
    private int rangeEnd(int first, int end) {
        int next = first + 1;
        for (; isIn(next, end, segment(first)); next++) {
            int gap = offset(next) - end(next - 1);
            if (gap > Math.min(MAX_GAP_BYTES, gapBytesLeft) || end(next) - offset(first) > rangeBytes) {
                break;
            }
            gapBytesLeft -= gap;
        }
        return next;
    }

    /** The end of the sorted entries from a first one that lie in its segment, below an offset. */
    private int endBelow(int first, int end, int limit) {
        int next = first + 1;
        while (isIn(next, end, segment(first)) && offset(next) < limit) {
            next++;
        }
        return next;
    }

    private boolean isIn(int sorted, int end, long segment) {
        return sorted < end && segment(sorted) == segment;
    }

    private long segment(int sorted) {
        return Entries.segment(entries, at(sorted));
    }

    private int offset(int sorted) {
        return Entries.offset(entries, at(sorted));
    }

    private int end(int sorted) {
        return offset(sorted) + Entries.length(entries, at(sorted));
    }

    /** Leaves only the entries of batches, and returns their positions. */
    private long[] dropHoles() {
        long[] positions = new long[entries.readableBytes() / Entries.BYTES];
        long position = firstEntryPosition;
        int kept = 0;
        for (int at = 0; at < entries.writerIndex(); at += Entries.BYTES) {
            if (Entries.segment(entries, at) != Entries.HOLE) {
                if (at != kept * Entries.BYTES) {
                    entries.setBytes(kept * Entries.BYTES, entries, at, Entries.BYTES);
                }
                positions[kept++] = position;
            }
            position += Entries.messages(entries, at);
        }
        entries.writerIndex(kept * Entries.BYTES);
        return positions;
    }

    /**
     * Packs each entry into one number: its segment's place in a table of this window's segments, its offset, and its own
     * number. Sorting those is several times cheaper than sorting objects.
     */
    private long[] sortedByPlace() {
        long[] order = new long[entries.readableBytes() / Entries.BYTES];
        int mask = Integer.highestOneBit(Math.max(1, order.length * 2 - 1)) - 1;
        long[] segments = new long[mask + 1];
        for (int entry = 0; entry < order.length; entry++) {
            long key = Entries.segment(entries, entry * Entries.BYTES) + 1;
            int slot = (int) (key * 0x9E3779B97F4A7C15L >>> Integer.SIZE) & mask;
            while (segments[slot] != 0 && segments[slot] != key) {
                slot = (slot + 1) & mask;
            }
            segments[slot] = key;
            long offset = Entries.offset(entries, entry * Entries.BYTES);
            order[entry] = ((long) slot << OFFSET_BITS | offset) << ENTRY_BITS | entry;
        }
        Arrays.sort(order);
        return order;
    }

    private int at(int sorted) {
        return ((int) order[sorted] & (MAX_ENTRIES - 1)) * Entries.BYTES;
    }

    /** The chunk while it is being filled. Its methods take the numbers of entries in their sorted order. */
    private final class Filling {
        private final ReadChunk chunk = new ReadChunk(from, to, order.length, buffers);
        private final ReadContext context;
        private final PushedRecords ahead;
        private final @Nullable Filter filter;
        private final Consumer<ReadChunk> onChunk;
        private final Consumer<Failure> onFailure;
        private final IntConsumer onProgress;
        private int usedBytes;
        private int reportedUnplaced = order.length;

        Filling(
                ReadContext context,
                @Nullable Filter filter,
                PushedRecords ahead,
                IntConsumer onProgress,
                Consumer<ReadChunk> onChunk,
                Consumer<Failure> onFailure) {
            this.onProgress = onProgress;
            this.context = context;
            this.ahead = ahead;
            this.filter = filter;
            this.onChunk = onChunk;
            this.onFailure = onFailure;
        }

        void fill(int first, int end, boolean mayWait) {
            for (int next = first; next < end && !over; ) {
                int after = mayWait ? awaitPush(next, end) : next;
                after = after > next ? after : takePushed(next, end);
                if (after == next) {
                    after = endBelow(next, end, ahead.nextOffset(segment(next), offset(next)));
                    fetchAll(next, after);
                }
                next = after;
            }
            finishIfWhole();
        }

        /** Returns the end of the entries from a first one that it has put off. */
        private int awaitPush(int first, int end) {
            Consumer<Boolean> onEnd = passed ->
                    context.loop().execute(() -> fill(first, endBelow(first, end, Integer.MAX_VALUE), passed));
            return ahead.await(segment(first), offset(first), onEnd) ? endBelow(first, end, Integer.MAX_VALUE) : first;
        }

        /** Returns the end of the entries from a first one that it found in one pushed run. */
        private int takePushed(int first, int limit) {
            PushedRecords.Found run = ahead.find(segment(first), offset(first));
            if (run == null) {
                return first;
            }
            int end = place(first, limit, run.offset(), run.records());
            fetchedBytes += usedBytes;
            ahead.onUsed(segment(first), offset(first), usedBytes);
            return end;
        }

        /** The entries must lie in one segment. */
        private void fetchAll(int first, int end) {
            int[] ranges = new int[2 * (filter == null ? 1 : Math.min(end - first, FetchMessages.MOST_RANGES))];
            for (int next = first; next < end; ) {
                int begun = next;
                int count = 0;
                int length = 0;
                do {
                    int after = rangeEnd(next, end);
                    ranges[count++] = offset(next);
                    ranges[count++] = end(after - 1) - offset(next);
                    length += ranges[count - 1];
                    next = after;
                } while (next < end && count < ranges.length && length + end(next) - offset(next) <= rangeBytes);
                fetch(begun, next, Arrays.copyOf(ranges, count));
            }
        }

        private void fetch(int first, int end, int[] ranges) {
            Consumer<ByteBuf> onBytes = fetched -> {
                fetchedBytes += fetched.readableBytes();
                ahead.onFetched(segment(first), offset(first));
                int placed = place(first, end, offset(first), ReadChunk.keep(fetched));
                if (placed == first) {
                    failAsWrong(first);
                } else if (placed < end && !over) {
                    fetchAll(placed, end);
                }
                finishIfWhole();
                if (!over && unplaced <= reportedUnplaced * 3 / 4) {
                    reportedUnplaced = unplaced;
                    onProgress.accept((int) ((long) bytes * unplaced / order.length));
                }
            };
            fetches.add(context.fetcher().select(segment(first), ranges, filter, atTail, onBytes, this::fail));
        }

        private void finishIfWhole() {
            if (unplaced == 0 && !over) {
                over = true;
                wasQueued = context.fetcher().waitsLong();
                if (filter != null) {
                    chunk.dropUnset();
                }
                onChunk.accept(chunk);
            }
        }

        /** Takes over a checked buffer from an offset, and returns the end of the entries that it held. */
        private int place(int first, int end, int offset, ByteBuf buffer) {
            buffers.add(buffer);
            usedBytes = 0;
            long segment = segment(first);
            int next = first;
            for (int item = 0; isIn(next, end, segment) && !over; next++) {
                int record = offset(next) - offset;
                if (filter != null) {
                    while (item < buffer.writerIndex() && Selections.offset(buffer, item) < offset(next)) {
                        item = Selections.next(buffer, item);
                    }
                    if (item == buffer.writerIndex()) {
                        break;
                    } else if (Selections.offset(buffer, item) > offset(next)) {
                        continue;
                    }
                    record = item + Selections.PREFIX_BYTES;
                    usedBytes += Selections.PREFIX_BYTES;
                } else if (end(next) - offset > buffer.writerIndex()) {
                    break;
                }
                placeRecord(next, buffer, record);
            }
            unplaced -= next - first;
            return next;
        }

        private void placeRecord(int sorted, ByteBuf buffer, int record) {
            int at = at(sorted);
            int length = Records.claimedLength(buffer, record);
            int batch = record + Records.HEADER_BYTES;
            usedBytes += length;
            if (filter != null && length == Records.HEADER_BYTES) {
                return;
            }
            boolean selection = filter != null && Batches.isSelection(buffer, batch);
            if (selection
                    || (length == Entries.length(entries, at)
                            && Batches.messages(buffer, batch) == Entries.messages(entries, at))) {
                int entry = at / Entries.BYTES;
                int crc = Records.payloadCrc(buffer, record, segment(sorted), offset(sorted));
                chunk.set(entry, positions[entry], buffers.size() - 1, batch, length - Records.HEADER_BYTES, crc);
            } else {
                failAsWrong(sorted);
            }
        }

        private void failAsWrong(int sorted) {
            fail(new Failure(
                    Failure.Code.INVALID,
                    "segment " + segment(sorted) + " does not hold what the index says for positions " + from + " to "
                            + to + ": check the cluster with `weft status`"));
        }

        private void fail(Failure failure) {
            if (!over) {
                cancel();
                onFailure.accept(failure);
            }
        }
    }
}
