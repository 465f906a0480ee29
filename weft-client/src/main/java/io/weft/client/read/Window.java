package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.index.Entries;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Records;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A run of entries on its way to becoming a chunk. It sorts them by segment and offset, and fetches neighbours as one
 * range, along with any small records between them that belong to other positions. What was pushed ahead is not fetched. Once cut, it is used on the loop of
 * its fetcher alone.
 */
final class Window {
    private static final int ENTRY_BITS = 16;
    private static final int OFFSET_BITS = 31;
    static final int MAX_ENTRIES = 1 << ENTRY_BITS;

    /** Fetching this much that is not wanted costs about as much as one more request. */
    private static final int MAX_GAP_BYTES = 8 << 10;

    /** Neighbours are joined up to this size, which the pool of buffers still serves. */
    private static final int MAX_RANGE_BYTES = 2 << 20;

    private final ByteBuf entries;
    private final int bytes;
    private final long firstEntryPosition;
    private final long from;
    private final long to;
    private final List<Fetcher.Fetch> fetches = new ArrayList<>();
    private final List<ByteBuf> buffers = new ArrayList<>();
    private int fetchedBytes;
    private int gapBytesLeft;
    private int unplaced;
    private boolean over;

    Window(ByteBuf entries, int bytes, long firstEntryPosition, long from, long to) {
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

    long endPosition() {
        return to;
    }

    /** The memory that the finished chunk holds. */
    int fetchedBytes() {
        return fetchedBytes;
    }

    /** Ends in one of the callbacks, unless it is cancelled first. If all was pushed, that happens within this call. */
    void fetch(Fetcher fetcher, Ahead ahead, Consumer<Chunk> onChunk, Consumer<Failure> onFailure) {
        long[] positions = dropHoles();
        long[] order = sortedByPlace();
        Chunk chunk = new Chunk(from, to, order.length, buffers);
        Consumer<Failure> fail = failure -> {
            cancel();
            onFailure.accept(failure);
        };
        unplaced = order.length;
        if (unplaced == 0) {
            over = true;
            onChunk.accept(chunk);
        }
        gapBytesLeft = 2 * bytes + MAX_GAP_BYTES;
        for (int next = 0; next < order.length && !over; ) {
            int at = at(order[next]);
            ByteBuf pushed =
                    ahead.find(Entries.segment(entries, at), Entries.offset(entries, at), Entries.length(entries, at));
            Range range = rangeFrom(order, next, pushed == null ? MAX_RANGE_BYTES : pushed.readableBytes());
            next = range.end;
            fetchedBytes += range.length;
            Consumer<ByteBuf> onBytes = fetched -> {
                unplaced -= range.end - range.first;
                if (!place(range, fetched, order, positions, chunk)) {
                    fail.accept(new Failure(
                            Failure.Code.INVALID,
                            "segment " + range.segment + " does not hold what the index says for positions " + from
                                    + " to " + to + ": check the cluster with `weft status`"));
                } else if (unplaced == 0) {
                    over = true;
                    onChunk.accept(chunk);
                }
            };
            if (pushed == null) {
                fetches.add(fetcher.fetch(range.segment, range.offset, range.length, onBytes, fail));
            } else {
                ahead.onUsed(range.segment, range.offset, range.wantedBytes);
                onBytes.accept(pushed.slice(0, range.length));
                pushed.release();
            }
        }
    }

    /** The sorted entries from a first one that lie close together, in at most so many bytes. */
    private Range rangeFrom(long[] order, int first, int mostBytes) {
        long segment = Entries.segment(entries, at(order[first]));
        int offset = Entries.offset(entries, at(order[first]));
        int length = Entries.length(entries, at(order[first]));
        int wantedBytes = length;
        int next = first + 1;
        for (; next < order.length && Entries.segment(entries, at(order[next])) == segment; next++) {
            int gap = Entries.offset(entries, at(order[next])) - offset - length;
            int more = Entries.length(entries, at(order[next]));
            if (gap > Math.min(MAX_GAP_BYTES, gapBytesLeft) || length + gap + more > mostBytes) {
                break;
            }
            gapBytesLeft -= gap;
            length += gap + more;
            wantedBytes += more;
        }
        return new Range(segment, offset, length, wantedBytes, first, next);
    }

    void cancel() {
        if (!over) {
            over = true;
            fetches.forEach(Fetcher.Fetch::cancel);
            buffers.forEach(ByteBuf::release);
        }
    }

    /** Points the chunk at a range's records, whose checksums have been checked. */
    private boolean place(Range range, ByteBuf fetched, long[] order, long[] positions, Chunk chunk) {
        ByteBuf buffer = Chunk.keep(fetched);
        buffers.add(buffer);
        for (int i = range.first; i < range.end; i++) {
            int at = at(order[i]);
            int offset = Entries.offset(entries, at);
            int length = Entries.length(entries, at);
            int record = offset - range.offset;
            int batch = record + Records.HEADER_BYTES;
            if (Records.claimedLength(buffer, record) != length
                    || Batches.messages(buffer, batch) != Entries.messages(entries, at)) {
                return false;
            }
            int entry = at / Entries.BYTES;
            int crc = Records.payloadCrc(buffer, record, range.segment, offset);
            chunk.set(entry, positions[entry], buffers.size() - 1, batch, length - Records.HEADER_BYTES, crc);
        }
        return true;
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

    private static int at(long packed) {
        return ((int) packed & (MAX_ENTRIES - 1)) * Entries.BYTES;
    }

    /** One fetch: the sorted entries from {@code first} up to {@code end}. */
    private record Range(long segment, int offset, int length, int wantedBytes, int first, int end) {}
}
