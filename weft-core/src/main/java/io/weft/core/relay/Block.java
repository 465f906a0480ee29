package io.weft.core.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.Tags;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A stripe's messages in a range of positions, laid out as the items of a {@code CHUNK} frame, with a directory by topic. The first and
 * the last item may reach beyond the range. It never changes, and any loop that holds a reference to its items may read it.
 */
final class Block {
    private static final int OVERHEAD_BYTES = 384;
    private static final int BYTES_PER_ITEM = 20;
    private static final int BYTES_PER_TOPIC = 128;

    final long first;
    final long end;
    final ByteBuf items;

    private final int count;

    /** Where each item begins, and then where the last ends. */
    private final int[] offsets;

    /** For each item, its one slot plus one, or {@link Tags#ANY}. */
    private final short[] slots;

    private final Map<String, Holders> directory = new HashMap<>();

    /** The items that hold several topics. */
    private final BitSet mixed = new BitSet();

    private int entries;

    /** The items that hold a topic. */
    private static final class Holders {
        int[] items = new int[4];
        int count;
    }

    Block(long first, long end, int count, ByteBuf items, BatchReader batch) {
        this.first = first;
        this.end = end;
        this.count = count;
        this.items = items;
        offsets = new int[count + 1];
        slots = new short[count];
        for (int item = 0; item < count; item++) {
            offsets[item + 1] = Chunks.nextItem(items, offsets[item]);
            slots[item] = (short) Tags.slotPartOf(wrap(item, batch));
            mixed.set(item, batch.topicCount() > 1);
            for (int topic = 0; topic < batch.topicCount(); topic++) {
                list(batch.topicName(topic), item);
            }
        }
    }

    /** Copies chunks that follow one another, up to a position. */
    static Block of(List<ReadChunk> chunks, long limit, ByteBufAllocator allocator, BatchReader reader) {
        int bytes = 0;
        for (ReadChunk chunk : chunks) {
            bytes += chunk.bytes() + chunk.batches() * Chunks.ITEM_HEADER_BYTES;
        }
        ByteBuf items = bytes == 0 ? Unpooled.EMPTY_BUFFER : allocator.buffer(bytes, bytes);
        int count = 0;
        long lastPosition = -1;
        for (ReadChunk chunk : chunks) {
            for (int batch = 0; batch < chunk.batches() && chunk.position(batch) < limit; batch++) {
                // A source that took over in the middle of a batch has sent that batch again.
                if (chunk.position(batch) > lastPosition) {
                    lastPosition = chunk.position(batch);
                    Chunks.writeItemHeader(items, lastPosition, chunk.length(batch), chunk.crc(batch));
                    items.writeBytes(chunk.buffer(batch), chunk.index(batch), chunk.length(batch));
                    count++;
                }
            }
        }
        long end = Math.min(limit, chunks.get(chunks.size() - 1).endPosition());
        return new Block(chunks.get(0).firstPosition(), end, count, items, reader);
    }

    int memoryBytes() {
        return items.capacity() + OVERHEAD_BYTES + entries * BYTES_PER_ITEM + directory.size() * BYTES_PER_TOPIC;
    }

    int offset(int item) {
        return offsets[item];
    }

    long position(int item) {
        return Chunks.position(items, offsets[item]);
    }

    BatchReader wrap(int item, BatchReader batch) {
        return batch.wrapChecked(
                items, offsets[item] + Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, offsets[item]));
    }

    /** Sets just the items that may hold messages of a filter in a range of positions. */
    void find(Filter filter, long from, long to, BitSet found) {
        found.clear();
        if (filter.topics().isEmpty()) {
            found.set(0, count);
        } else if (filter.topics().size() <= directory.size()) {
            filter.topics().forEach(topic -> mark(topic, found));
        } else {
            directory.keySet().stream().filter(filter::wants).forEach(topic -> mark(topic, found));
        }
        // A selection does not say where its batch ends.
        found.clear(0, from <= first ? 0 : Math.max(0, itemsBelow(from + 1) - 1));
        found.clear(to >= end ? count : itemsBelow(to), count);
        if (!filter.slots().equals(Slots.ALL)) {
            for (int item = found.nextSetBit(0); item >= 0; item = found.nextSetBit(item + 1)) {
                found.set(item, slots[item] == Tags.ANY || filter.slots().has(slots[item] - 1));
            }
        }
    }

    /** For an item that was found for a filter: whether the directory alone shows that all its messages pass. */
    boolean passesWhole(int item, Filter filter) {
        return (filter.topics().isEmpty() || !mixed.get(item))
                && (slots[item] != Tags.ANY || filter.slots().equals(Slots.ALL));
    }

    private void mark(String topic, BitSet found) {
        Holders holders = directory.get(topic);
        for (int each = 0; holders != null && each < holders.count; each++) {
            found.set(holders.items[each]);
        }
    }

    private void list(String topic, int item) {
        Holders holders = directory.computeIfAbsent(topic, absent -> new Holders());
        if (holders.count == holders.items.length) {
            holders.items = Arrays.copyOf(holders.items, 2 * holders.count);
        }
        holders.items[holders.count++] = item;
        entries++;
    }

    private int itemsBelow(long position) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (position(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
