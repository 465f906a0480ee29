package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.record.Records;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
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
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of closed segments: about 50 bytes for each, with no object of its own.
 *
 * <p>Ids are handed out in sequence and die in about that order, so rows lie in pages that the id indexes. Every segment
 * is also in its {@link Holders}, and unless it is the archive's or pinned, in its kind's heap by {@link #age}.
 */
final class ClosedSegments {
    /** Its places in a heap and in its holders, with room to grow, and its encoding. */
    private static final long ROW_BYTES = 60;

    private static final Kind[] KINDS = Kind.values();

    /** In {@link #lifted}, once the log begins after what it held when the segment closed. */
    private static final long OUTLIVED = Long.MAX_VALUE;

    /** Segments whose marks a commit raised after they had closed, each with the log's last position when it closed. */
    private final Long2LongSortedMap lifted = new Long2LongAVLTreeMap();

    private final Long2ObjectOpenHashMap<SegmentPage> pages = new Long2ObjectOpenHashMap<>();
    private final Map<IntList, Holders> groups = new LinkedHashMap<>();
    private final LongHeapPriorityQueue[] byMark = new LongHeapPriorityQueue[KINDS.length];
    private final Int2LongOpenHashMap batchBytes = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap uncountedBytes = new Int2LongOpenHashMap();
    private LongConsumer onChanged = segment -> {};
    private long pageBytes;
    private long rows;
    private long inexact;

    ClosedSegments() {
        for (int i = 0; i < byMark.length; i++) {
            byMark[i] = new LongHeapPriorityQueue((a, b) -> {
                int order = Long.compare(age(a), age(b));
                return order != 0 ? order : Long.compare(a, b);
            });
        }
    }

    /** About what it takes on the heap, with the last snapshot. */
    long memoryBytes() {
        return pageBytes + rows * ROW_BYTES;
    }

    /** Hears of each segment that is added or dropped, or gets another mark or tally. */
    void observe(LongConsumer observer) {
        onChanged = observer;
    }

    /** The tally of any other kind than batches is the whole segment. */
    void add(Closed segment, Tally tally, IntList nodes) {
        onChanged.accept(segment.id());
        add(segment, segment.kind() == Kind.BATCHES ? tally : Tally.whole(segment), group(nodes), 0);
    }

    private void add(Closed segment, Tally tally, Holders holders, int holderBits) {
        SegmentPage page = pages.computeIfAbsent(pageNumber(segment.id()), number -> new SegmentPage());
        pageBytes -= page.memoryBytes();
        int cell = page.insert(row(segment.id()));
        pageBytes += page.memoryBytes();
        page.marks[cell] = segment.mark();
        page.lengths[cell] = segment.length();
        page.setTally(cell, tally);
        page.kinds[cell] = (byte) segment.kind().ordinal();
        page.lanes[cell] = (byte) Records.lane(segment.id());
        list(segment.id(), holders, holderBits);
        rows++;
        if (segment.kind() != Kind.ARCHIVE && segment.mark() != Closed.PINNED) {
            byMark[segment.kind().ordinal()].enqueue(segment.id());
        }
    }

    /** Who holds a segment, or null if it is not in the table. */
    @Nullable
    IntList holders(long segment) {
        Holders group = groupOf(segment);
        return group == null ? null : group.nodes;
    }

    @Nullable
    Holders groupOf(long segment) {
        SegmentPage page = pages.get(pageNumber(segment));
        Holders holders = page == null || !page.has(row(segment)) ? null : page.holders[cell(page, segment)];
        return holders == null || page.lanes[cell(page, segment)] != Records.lane(segment) ? null : holders;
    }

    /** The segment must be in the table. */
    Closed get(long segment) {
        SegmentPage page = page(segment);
        int cell = cell(page, segment);
        return new Closed(segment, KINDS[page.kinds[cell]], page.lengths[cell], page.marks[cell]);
    }

    /** The segment must be in the table. */
    Tally tally(long segment) {
        SegmentPage page = page(segment);
        int cell = cell(page, segment);
        return new Tally(segment, page.orderedBytes[cell], page.firstEpochs[cell]);
    }

    /** How many segments of batches have no exact tally. */
    long inexact() {
        return inexact;
    }

    void setTally(Tally tally) {
        long segment = tally.segment();
        if (!tally.equals(tally(segment))) {
            onChanged.accept(segment);
            SegmentPage page = page(segment);
            count(segment, -1);
            page.setTally(cell(page, segment), tally);
            count(segment, 1);
        }
    }

    /** What a copy adds to its broker's bytes: those with a position, since the others are thinned out, but all while it is pinned. */
    int keptBytes(long segment) {
        SegmentPage page = page(segment);
        return (mark(segment) == Closed.PINNED ? page.lengths : page.orderedBytes)[cell(page, segment)];
    }

    /** The segment must be in the table. */
    List<Holder> holdersInFull(long segment) {
        SegmentPage page = page(segment);
        IntList nodes = Objects.requireNonNull(page.holders[cell(page, segment)]).nodes;
        List<Holder> holders = new ArrayList<>();
        for (int i = 0; i < nodes.size(); i++) {
            holders.add(Holder.of(nodes.getInt(i), page.holderBits[cell(page, segment)] >> (i * Holder.BITS)));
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
        SegmentPage page = page(segment);
        page.lengths[cell(page, segment)] = length;
        page.setTally(
                cell(page, segment),
                new Tally(segment, Math.min(length, tally(segment).bytes()), Tally.INEXACT));
        list(segment, group(nodes), 0);
    }

    /** Gives a pinned segment of batches its real mark. */
    void unpin(long segment, long mark) {
        onChanged.accept(segment);
        SegmentPage page = page(segment);
        count(segment, -1);
        page.marks[cell(page, segment)] = mark;
        page.encoded = null;
        count(segment, 1);
        byMark[Kind.BATCHES.ordinal()].enqueue(segment);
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
        onChanged.accept(segment);
        rows--;
        lifted.remove(segment);
        unlist(segment);
        SegmentPage page = page(segment);
        pageBytes -= page.memoryBytes();
        page.delete(row(segment));
        pageBytes += page.memoryBytes();
        if (page.size() == 0) {
            pages.remove(pageNumber(segment));
        }
    }

    /** The lowest {@link #age} of a kind, or {@link Long#MAX_VALUE} if it has no segments. */
    long lowestMark(Kind kind) {
        LongHeapPriorityQueue heap = byMark[kind.ordinal()];
        return heap.isEmpty() ? Long.MAX_VALUE : age(heap.firstLong());
    }

    /** Shows a kind's segments to a test in the order of their ages, and returns those before the first that fails. */
    LongArrayList oldestWhile(Kind kind, int most, LongPredicate test) {
        LongHeapPriorityQueue heap = byMark[kind.ordinal()];
        LongArrayList passed = new LongArrayList();
        while (passed.size() < most && !heap.isEmpty() && test.test(heap.firstLong())) {
            passed.add(heap.dequeueLong());
        }
        passed.longStream().forEach(heap::enqueue);
        return passed;
    }

    /** Those that a later commit still needs stay, and no longer count for {@code retention.bytes}. */
    void removeBelow(Kind kind, long mark) {
        while (lowestMark(kind) < mark) {
            long segment = byMark[kind.ordinal()].dequeueLong();
            if (mark(segment) < mark) {
                drop(segment);
            } else {
                lifted.put(segment, OUTLIVED);
                byMark[kind.ordinal()].enqueue(segment);
                leaveUncounted(segment);
            }
        }
    }

    /**
     * The last position for which a segment counts. That is its mark, unless a commit raised that after it had closed: one batch of a
     * long transaction must not make all the old bytes around it count as new.
     */
    long age(long segment) {
        return Math.min(mark(segment), lifted.getOrDefault(segment, Long.MAX_VALUE));
    }

    /** Before a segment is listed with its real mark: the log's last position when it closed. */
    void lift(long segment, long mark, long closedAt) {
        if (closedAt < mark) {
            lifted.put(segment, closedAt);
        }
    }

    /** What to {@link #lift} a standby's copy with. */
    long closedAt(long segment) {
        return isOutlived(segment) ? Long.MIN_VALUE : age(segment);
    }

    /** Whether it is kept only for transactions that committed after it had closed. */
    boolean isOutlived(long segment) {
        return lifted.getOrDefault(segment, 0) == OUTLIVED;
    }

    void leaveUncounted(long segment) {
        List<Holder> holders = holdersInFull(segment);
        holders.replaceAll(holder -> new Holder(holder.node(), holder.standIn(), true));
        setHolders(segment, holders);
    }

    void saveLifted(ByteBuf out) {
        out.writeInt(lifted.size());
        lifted.forEach((segment, closedAt) -> out.writeLong(segment).writeLong(closedAt));
    }

    void clearLifted() {
        lifted.clear();
    }

    /** Before {@link #load}, which puts the segments in order. */
    void loadLifted(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            lifted.put(in.readLong(), in.readLong());
        }
    }

    LongStream ids() {
        return groups.values().stream()
                .flatMapToLong(group -> IntStream.range(0, group.size()).mapToLong(group::segment));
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

    /** The {@link #keptBytes} of all segments, however many copies they have. This goes through the whole table. */
    long distinctBytes() {
        return ids().map(this::keptBytes).sum();
    }

    /** The same for batches alone. */
    long distinctBatchBytes() {
        return ids().filter(segment -> get(segment).kind() == Kind.BATCHES)
                .map(this::keptBytes)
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
            SegmentPage page = pages.get(number);
            if (page.encoded == null) {
                page.encoded = PageFormat.encode(number, page);
            }
            blocks.add(page.encoded);
        }
        return blocks;
    }

    void load(ByteBuf in) {
        pages.clear();
        rows = 0;
        inexact = 0;
        pageBytes = 0;
        groups.clear();
        batchBytes.clear();
        uncountedBytes.clear();
        for (LongHeapPriorityQueue heap : byMark) {
            heap.clear();
        }
        for (int left = in.readInt(); left > 0; left--) {
            int start = in.readerIndex();
            long number = PageFormat.decode(in, this::group, this::add);
            pages.get(number).encoded = ByteBufUtil.getBytes(in, start, in.readerIndex() - start);
        }
    }

    private Holders group(IntList nodes) {
        IntArrayList sorted = new IntArrayList(nodes);
        sorted.sort(null);
        return groups.computeIfAbsent(sorted, Holders::new);
    }

    private void list(long segment, Holders holders, int holderBits) {
        holders.add(segment);
        SegmentPage page = page(segment);
        page.holders[cell(page, segment)] = holders;
        page.holderBits[cell(page, segment)] = (short) holderBits;
        page.encoded = null;
        count(segment, 1);
    }

    private void unlist(long segment) {
        SegmentPage page = page(segment);
        Holders holders = page.holders[cell(page, segment)];
        if (holders != null) {
            count(segment, -1);
            page.holders[cell(page, segment)] = null;
            page.encoded = null;
            holders.remove(segment);
            if (holders.size() == 0) {
                groups.remove(holders.nodes);
            }
        }
    }

    private void count(long segment, long sign) {
        SegmentPage page = page(segment);
        if (page.kinds[cell(page, segment)] == Kind.BATCHES.ordinal()) {
            inexact += page.firstEpochs[cell(page, segment)] == Tally.INEXACT ? sign : 0;
            for (Holder holder : holdersInFull(segment)) {
                (holder.uncounted() || mark(segment) == Closed.PINNED ? uncountedBytes : batchBytes)
                        .addTo(holder.node(), sign * keptBytes(segment));
            }
        }
    }

    private long mark(long segment) {
        SegmentPage page = page(segment);
        return page.marks[cell(page, segment)];
    }

    private SegmentPage page(long segment) {
        return Objects.requireNonNull(pages.get(pageNumber(segment)));
    }

    private static long pageNumber(long segment) {
        return segment >>> (Records.LANE_BITS + SegmentPage.ROW_BITS);
    }

    private static int cell(SegmentPage page, long segment) {
        return page.cell(row(segment));
    }

    private static int row(long segment) {
        return (int) (segment >>> Records.LANE_BITS) & ((1 << SegmentPage.ROW_BITS) - 1);
    }
}
