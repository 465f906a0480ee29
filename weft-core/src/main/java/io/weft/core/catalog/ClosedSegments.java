package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.record.Records;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of closed segments: about 40 bytes for each, with no object of its own.
 *
 * <p>Ids are handed out in sequence and die in about that order, so rows lie in pages that the id indexes. Every segment
 * is also in its {@link Holders}, and unless it is the archive's, in its kind's heap by mark.
 */
final class ClosedSegments {
    private static final int PAGE_BITS = 8;
    private static final long CELL_BYTES = 19;
    private static final long PAGE_BYTES = CELL_BYTES << PAGE_BITS;
    private static final long HOLDER_BITS_BYTES = Short.BYTES << PAGE_BITS;

    /** Its places in a heap and in its holders, with room to grow, and its encoding. */
    private static final long ROW_BYTES = 48;

    /** Set in a stored row's kind if its holders' bits follow. No row has any before format 3. */
    private static final int HAS_BITS = 0x80;

    private static final Kind[] KINDS = Kind.values();

    private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();
    private final Map<IntList, Holders> groups = new LinkedHashMap<>();
    private final LongHeapPriorityQueue[] byMark = new LongHeapPriorityQueue[KINDS.length];
    private final Int2LongOpenHashMap batchBytes = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap uncountedBytes = new Int2LongOpenHashMap();
    private int pagesWithBits;
    private long rows;

    private static final class Page {
        final long[] marks = new long[1 << PAGE_BITS];
        final int[] lengths = new int[1 << PAGE_BITS];
        final byte[] kinds = new byte[1 << PAGE_BITS];
        final byte[] lanes = new byte[1 << PAGE_BITS];
        final @Nullable Holders[] holders = new Holders[1 << PAGE_BITS];
        /** The {@link Holder#bits} of a row's holders, from the lowest node up. Most pages have none. */
        short @Nullable [] holderBits;

        int rows;
        /** The page as the last snapshot holds it, unless it has changed since. */
        byte @Nullable [] encoded;

        int holderBits(int row) {
            return holderBits == null ? 0 : holderBits[row];
        }
    }

    ClosedSegments() {
        for (int i = 0; i < byMark.length; i++) {
            byMark[i] = new LongHeapPriorityQueue((a, b) -> {
                int order = Long.compare(mark(a), mark(b));
                return order != 0 ? order : Long.compare(a, b);
            });
        }
    }

    /**
     * About what it takes on the heap, with the last snapshot. The empty rows of each kind's first and last page are left out,
     * since no trim frees them.
     */
    long memoryBytes() {

        long pageBytes = Math.max(rows * CELL_BYTES, (pages.size() - 2L * KINDS.length) * PAGE_BYTES);
        return pageBytes + pagesWithBits * HOLDER_BITS_BYTES + rows * ROW_BYTES;
    }

    void add(Closed segment, IntList nodes) {
        add(segment, group(nodes), 0);
    }

    private void add(Closed segment, Holders holders, int holderBits) {
        Page page = pages.computeIfAbsent(pageNumber(segment.id()), number -> new Page());
        int row = row(segment.id());
        page.marks[row] = segment.mark();
        page.lengths[row] = segment.length();
        page.kinds[row] = (byte) segment.kind().ordinal();
        page.lanes[row] = (byte) Records.lane(segment.id());
        page.rows++;
        list(segment.id(), holders, holderBits);
        rows++;
        if (segment.kind() != Kind.ARCHIVE) {
            byMark[segment.kind().ordinal()].enqueue(segment.id());
        }
    }

    /** Who holds a segment, or null if it is not in the table. */
    @Nullable
    IntList holders(long segment) {
        Page page = pages.get(pageNumber(segment));
        Holders holders = page == null ? null : page.holders[row(segment)];
        return holders == null || page.lanes[row(segment)] != Records.lane(segment) ? null : holders.nodes;
    }

    /** The segment must be in the table. */
    Closed get(long segment) {
        Page page = page(segment);
        int row = row(segment);
        return new Closed(segment, KINDS[page.kinds[row]], page.lengths[row], page.marks[row]);
    }

    /** The segment must be in the table. */
    List<Holder> holdersInFull(long segment) {
        Page page = page(segment);
        IntList nodes = Objects.requireNonNull(page.holders[row(segment)]).nodes;
        List<Holder> holders = new ArrayList<>();
        for (int i = 0; i < nodes.size(); i++) {
            holders.add(Holder.of(nodes.getInt(i), page.holderBits(row(segment)) >> (i * Holder.BITS)));
        }
        return holders;
    }

    void setHolders(long segment, List<Holder> holders) {
        unlist(segment);
        Holders group = group(IntArrayList.toList(holders.stream().mapToInt(Holder::node)));
        int bits = 0;
        for (Holder holder : holders) {
            bits |= holder.bits() << (group.nodes.indexOf(holder.node()) * Holder.BITS);
        }
        list(segment, group, bits);
    }

    void shorten(long segment, int length, IntList nodes) {
        unlist(segment);
        page(segment).lengths[row(segment)] = length;
        list(segment, group(nodes), 0);
    }

    /** Takes segments out of turn, which costs a pass over all the others. */
    void remove(LongSet segments) {
        for (LongHeapPriorityQueue heap : byMark) {
            LongArrayList all = new LongArrayList(heap.size());
            while (!heap.isEmpty()) {
                all.add(heap.dequeueLong());
            }
            all.longStream().filter(segment -> !segments.contains(segment)).forEach(heap::enqueue);
        }
        segments.forEach(this::drop);
    }

    /** The segment must be in the table, and in no heap. */
    void drop(long segment) {
        rows--;
        unlist(segment);
        if (--page(segment).rows == 0) {
            pagesWithBits -= pages.remove(pageNumber(segment)).holderBits == null ? 0 : 1;
        }
    }

    /** The lowest mark of a kind, or {@link Long#MAX_VALUE} if it has no segments. */
    long lowestMark(Kind kind) {
        LongHeapPriorityQueue heap = byMark[kind.ordinal()];
        return heap.isEmpty() ? Long.MAX_VALUE : mark(heap.firstLong());
    }

    /** Shows a kind's segments to a test in the order of their marks, and returns those before the first that fails. */
    LongArrayList oldestWhile(Kind kind, int most, LongPredicate test) {
        LongHeapPriorityQueue heap = byMark[kind.ordinal()];
        LongArrayList passed = new LongArrayList();
        while (passed.size() < most && !heap.isEmpty() && test.test(heap.firstLong())) {
            passed.add(heap.dequeueLong());
        }
        passed.longStream().forEach(heap::enqueue);
        return passed;
    }

    void removeBelow(Kind kind, long mark) {
        while (lowestMark(kind) < mark) {
            drop(byMark[kind.ordinal()].dequeueLong());
        }
    }

    Collection<Holders> groups() {
        return groups.values();
    }

    /** Whether exactly these nodes, in rising order, hold some segment. */
    boolean hasGroup(IntList nodes) {
        return groups.containsKey(nodes);
    }

    /** How many segments nobody holds. */
    int orphans() {
        Holders nobody = groups.get(IntList.of());
        return nobody == null ? 0 : nobody.size();
    }

    /** The bytes of all segments, however many copies they have. This goes through the whole table. */
    long distinctBytes() {
        return pages.values().stream()
                .flatMapToLong(page -> IntStream.range(0, page.lengths.length)
                        .filter(row -> page.holders[row] != null)
                        .mapToLong(row -> page.lengths[row]))
                .sum();
    }

    /** What {@code retention.bytes} counts. */
    long batchBytesOn(int node) {
        return batchBytes.get(node);
    }

    /** The bytes of batches that a node holds besides. */
    long uncountedBytesOn(int node) {
        return uncountedBytes.get(node);
    }

    /** The lowest ids above a given one that a node holds, in order. */
    long[] heldBy(int node, long after, int most) {
        LongArrayList found = new LongArrayList();
        for (Holders holders : groups.values()) {
            if (holders.nodes.contains(node)) {
                found.addAll(LongArrayList.wrap(holders.segmentsAfter(after, most)));
            }
        }
        found.sort(null);
        return found.subList(0, Math.min(most, found.size())).toLongArray();
    }

    /** The number of pages, and then each. Only pages that have changed since the last call are encoded. */
    List<byte[]> blocks() {
        List<byte[]> blocks = new ArrayList<>(pages.size() + 1);
        blocks.add(ByteBuffer.allocate(Integer.BYTES).putInt(pages.size()).array());
        for (long number : pages.keySet().longStream().sorted().toArray()) {
            Page page = pages.get(number);
            if (page.encoded == null) {
                page.encoded = encode(number, page);
            }
            blocks.add(page.encoded);
        }
        return blocks;
    }

    /** A row names its holders by their place among those of its page. The first row that has them spells them out. */
    private static byte[] encode(long number, Page page) {
        ByteBuf out = Unpooled.buffer().writeLong(number).writeShort(page.rows);
        List<Holders> named = new ArrayList<>();
        for (int row = 0; row < page.holders.length; row++) {
            Holders holders = page.holders[row];
            if (holders != null) {
                out.writeByte(row).writeByte(page.lanes[row]);
                if (page.holderBits(row) == 0) {
                    out.writeByte(page.kinds[row]);
                } else {
                    out.writeByte(page.kinds[row] | HAS_BITS).writeShort(page.holderBits(row));
                }
                out.writeInt(page.lengths[row]).writeLong(page.marks[row]);
                int place = named.indexOf(holders);
                out.writeByte(place < 0 ? named.size() : place);
                if (place < 0) {
                    named.add(holders);
                    out.writeByte(holders.nodes.size());
                    holders.nodes.forEach((int node) -> out.writeInt(node));
                }
            }
        }
        return ByteBufUtil.getBytes(out);
    }

    void load(ByteBuf in) {
        pages.clear();
        rows = 0;
        pagesWithBits = 0;
        groups.clear();
        batchBytes.clear();
        uncountedBytes.clear();
        for (LongHeapPriorityQueue heap : byMark) {
            heap.clear();
        }
        for (int left = in.readInt(); left > 0; left--) {
            loadPage(in);
        }
    }

    private void loadPage(ByteBuf in) {
        int start = in.readerIndex();
        long number = in.readLong();
        List<Holders> named = new ArrayList<>();
        for (int rowsLeft = in.readShort(); rowsLeft > 0; rowsLeft--) {
            long id = (number << PAGE_BITS | in.readUnsignedByte()) << Records.LANE_BITS | in.readUnsignedByte();
            int kind = in.readUnsignedByte();
            int holderBits = (kind & HAS_BITS) == 0 ? 0 : in.readShort();
            Closed segment = new Closed(id, KINDS[kind & ~HAS_BITS], in.readInt(), in.readLong());
            int place = in.readUnsignedByte();
            if (place == named.size()) {
                IntList nodes = new IntArrayList();
                for (int left = in.readByte(); left > 0; left--) {
                    nodes.add(in.readInt());
                }
                named.add(group(nodes));
            }
            add(segment, named.get(place), holderBits);
        }
        pages.get(number).encoded = ByteBufUtil.getBytes(in, start, in.readerIndex() - start);
    }

    private Holders group(IntList nodes) {
        IntArrayList sorted = new IntArrayList(nodes);
        sorted.sort(null);
        return groups.computeIfAbsent(sorted, Holders::new);
    }

    private void list(long segment, Holders holders, int holderBits) {
        holders.add(segment);
        Page page = page(segment);
        page.holders[row(segment)] = holders;
        if (page.holderBits == null && holderBits != 0) {
            page.holderBits = new short[1 << PAGE_BITS];
            pagesWithBits++;
        }
        if (page.holderBits != null) {
            page.holderBits[row(segment)] = (short) holderBits;
        }
        page.encoded = null;
        count(segment, 1);
    }

    private void unlist(long segment) {
        Page page = page(segment);
        Holders holders = page.holders[row(segment)];
        if (holders != null) {
            count(segment, -1);
            page.holders[row(segment)] = null;
            page.encoded = null;
            holders.remove(segment);
            if (holders.size() == 0) {
                groups.remove(holders.nodes);
            }
        }
    }

    private void count(long segment, long sign) {
        Page page = page(segment);
        if (page.kinds[row(segment)] == Kind.BATCHES.ordinal()) {
            for (Holder holder : holdersInFull(segment)) {
                (holder.uncounted() ? uncountedBytes : batchBytes)
                        .addTo(holder.node(), sign * page.lengths[row(segment)]);
            }
        }
    }

    private long mark(long segment) {
        return page(segment).marks[row(segment)];
    }

    private Page page(long segment) {
        return Objects.requireNonNull(pages.get(pageNumber(segment)));
    }

    private static long pageNumber(long segment) {
        return segment >>> (Records.LANE_BITS + PAGE_BITS);
    }

    private static int row(long segment) {
        return (int) (segment >>> Records.LANE_BITS) & ((1 << PAGE_BITS) - 1);
    }
}
