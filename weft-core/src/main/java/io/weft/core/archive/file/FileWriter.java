package io.weft.core.archive.file;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Body;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.record.Records;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;

/**
 * Turns messages, given by rising position, into one file in memory, as {@link Footer} describes. It is for one thread. It holds
 * one section and what it has compressed, so its caller bounds it by finishing it.
 */
public final class FileWriter implements AutoCloseable {
    /** A section ends with the message that takes its rows and bodies to this size. */
    public static final int SECTION_BYTES = 8 << 20;

    private static final int BLOCKS_IN_A_SECTION = 32;

    /** About what a block or a run takes on the heap. A slot's last message takes a third. */
    private static final int ENTRY_BYTES = 96;

    private static final long UNCOUNTED = -1;

    private final ByteBufAllocator allocator;
    private final long from;
    private final int sectionBytes;
    private final PartEncoder parts;
    private final Map<String, TopicWriter> topics = new LinkedHashMap<>();
    private final List<Footer.Block> blocks = new ArrayList<>();
    private final LongArrayList sectionEnds = new LongArrayList();

    /** Pairs of a position and a time that no message has reached. */
    private final LongArrayFIFOQueue comingTimes = new LongArrayFIFOQueue();

    private final LongArrayList timePositions = new LongArrayList();
    private final LongArrayList timesMs = new LongArrayList();

    // The open section, in the order of positions.
    private final LongArrayList cells = new LongArrayList();
    private final IntArrayList bodyStarts = IntArrayList.of(0);
    private ByteBuf bodies;

    /** The rows of its blocks of conditional topics, by their numbers in the file. */
    private final Map<Integer, ConditionalBlock> conditionalBlocks = new LinkedHashMap<>();

    // The open block.
    private final IntArrayList blockRows = new IntArrayList();
    private final IntOpenHashSet keyCrcs = new IntOpenHashSet();
    private int blockBytes;

    private ByteBuf plain = Unpooled.buffer();
    private final Body body = new Body();
    private final Records checksums = new Records();
    private final long[] added = new long[Rows.COLUMNS];
    private long end;
    private long tableBytes;
    private boolean hasFlags;

    /**
     * A finished file, whose bytes are the caller's to release.
     *
     * @param after for each of its topics, the counts with which the next file begins
     * @param slotEnds and where its slots' last messages end
     */
    public record Written(
            ByteBuf bytes, FileInfo info, Map<String, List<Place>> after, Map<String, List<Long>> slotEnds) {}

    private record ConditionalBlock(String topic, IntArrayList rows) {}

    /** A section is at most half of {@code fileBytes}. Smaller ones take less memory, and cost their readers more requests. */
    public FileWriter(ByteBufAllocator allocator, long from, long fileBytes) {
        this.allocator = allocator;
        this.from = from;
        this.end = from;
        this.sectionBytes = (int) Math.min(SECTION_BYTES, fileBytes / 2);
        this.parts = new PartEncoder(allocator);
        this.bodies = allocator.directBuffer();
    }

    public boolean has(String topic) {
        return topics.containsKey(topic);
    }

    /**
     * Comes before a topic's first message. A further call can bring more partitions.
     *
     * @param before for each partition that the topic has ever had, the index's count below the file
     * @param slotEnds its {@link Place#slotEnds} there
     */
    public void addTopic(Topic topic, Numbering numbering, List<Place> before, List<Long> slotEnds) {
        topics.computeIfAbsent(topic.name(), name -> new TopicWriter(topics.size(), topic, slotEnds))
                .update(topic, numbering, before);
    }

    /** Says when the messages from a position on were ordered, before they are added. Positions and times rise. */
    public void addTime(long position, long wallMs) {
        comingTimes.enqueue(position);
        comingTimes.enqueue(wallMs);
    }

    /** It counts offsets, so it must get every message of its topics. */
    public void add(long position, BatchReader batch, int message) {
        TopicWriter topic = topic(batch.topic(message));
        int partition = topic.topic.partitionOf(position, batch.partitioning(message));
        added[Rows.POSITION] = position;
        added[Rows.OFFSET] = UNCOUNTED;
        added[Rows.FIRST_SEQUENCE] = batch.firstSequence();
        added[Rows.LAYOUT] = Rows.layout(partition, batch.place(message));
        added[Rows.PUBLISHER] = batch.publisher();
        added[Rows.CHECKS] = Rows.checks(batch.routing(message), batch.checksum(message));
        Body source = batch.body(message);
        bodies.writeBytes(source.bytes(), source.index(), batch.bodyBytes(message));
        endRow(topic, partition);
    }

    /** Adds a message of another file, with the offset that it has. */
    void copy(Rows rows, int row, boolean isReplaced) {
        Arrays.setAll(added, column -> rows.get(column, row));
        added[Rows.LAYOUT] = Rows.layout(rows.partition(row), rows.place(row)) | (isReplaced ? Rows.REPLACED : 0);
        hasFlags |= isReplaced;
        rows.copyBody(row, bodies);
        endRow(topic(rows.topic()), rows.partition(row));
    }

    /** Counts a message of another file as lying before this one, as must all earlier ones of its partition. */
    void trim(Rows rows, int row) {
        TopicWriter topic = topic(rows.topic());
        TopicWriter.Partition partition = topic.partitions.get(rows.partition(row));
        partition.count.add(rows, row, body);
        partition.before = partition.count.at(rows.position(row) + 1, topic.numbering);
        topic.hide(new SlotPage.Last(rows.partition(row), Slots.ofRouting(rows.routing(row)), rows.position(row) + 1));
    }

    /** Whether another file's counts go on from this one's. */
    boolean meets(Topic topic, TopicPage page) {
        return !has(topic.name()) || topic(topic.name()).meets(page);
    }

    /** Comes before the topic's messages of another file, which it must {@link #meets meet}. */
    void addPage(Topic topic, TopicPage page, SlotPage slots) {
        addTopic(topic, page.numbering(), page.before(), slots.before());
        slots.hidden().forEach(topic(topic.name())::hide);
        topic(topic.name()).goOnWith(page);
    }

    /** What it holds, which is about the most that the file would take. */
    public long bytes() {
        return parts.bytes() + openBytes();
    }

    /** About what it holds for the file's tables. That can be far more than {@link #bytes}, if the messages shrink well. */
    public long tableBytes() {
        return tableBytes;
    }

    /** Ends the file before a position, and closes the writer. */
    public Written finish(long to) {
        checkOrder(to);
        endSection();
        List<Footer.TopicEntry> entries = new ArrayList<>();
        Map<String, List<Place>> after = new LinkedHashMap<>();
        Map<String, List<Long>> slotEnds = new LinkedHashMap<>();
        topics.forEach((name, topic) -> {
            TopicPage page = topic.page(to);
            after.put(name, page.after());
            slotEnds.put(name, topic.slotsAfter());
            entries.add(new Footer.TopicEntry(
                    name,
                    parts.add(page),
                    parts.add(topic.slotPage()),
                    KeyPage.divide(topic.keyCrcs, topic.keyBlocks).stream()
                            .map(parts::add)
                            .toList()));
        });
        Part times = parts.add(new OrderTimes(timePositions.toLongArray(), timesMs.toLongArray()));
        Part footer = parts.add(new Footer(
                hasFlags ? Footer.WITH_FLAGS : Footer.VERSION, sectionEnds.toLongArray(), blocks, entries, times));
        Written written = new Written(
                parts.take(), new FileInfo(from, to, footer.end(), footer.bytes(), footer.crc()), after, slotEnds);
        close();
        return written;
    }

    @Override
    public void close() {
        if (end != Long.MAX_VALUE) {
            end = Long.MAX_VALUE;
            parts.close();
            bodies.release();
        }
    }

    private TopicWriter topic(String name) {
        return Objects.requireNonNull(topics.get(name), name);
    }

    private void checkOrder(long position) {
        if (position < end) {
            throw new IllegalArgumentException("expected position " + end + " or later, but got " + position);
        }
    }

    private int openBytes() {
        return bodies.writerIndex() + cells.size() * Long.BYTES;
    }

    private void endRow(TopicWriter topic, int partition) {
        long position = added[Rows.POSITION];
        checkOrder(position);
        end = position + 1;
        noteTime(position);
        topic.partitions.get(partition).rows.add(bodyStarts.size() - 1);
        topic.lastRows.put(Slots.ofRouting((int) (added[Rows.CHECKS] >>> 32)), bodyStarts.size() - 1);
        cells.addElements(cells.size(), added);
        bodyStarts.add(bodies.writerIndex());
        if (openBytes() >= sectionBytes) {
            endSection();
        }
    }

    /** Only times at which a message of this file was ordered are kept. */
    private void noteTime(long position) {
        long since = -1;
        long wallMs = 0;
        while (!comingTimes.isEmpty() && comingTimes.firstLong() <= position) {
            since = comingTimes.dequeueLong();
            wallMs = comingTimes.dequeueLong();
        }
        if (since >= 0 && (timesMs.isEmpty() || wallMs > timesMs.getLong(timesMs.size() - 1))) {
            timePositions.add(since);
            timesMs.add(wallMs);
        }
    }

    private void endSection() {
        if (cells.isEmpty()) {
            return;
        }
        for (TopicWriter topic : topics.values()) {
            int firstRun = topic.runs.size();
            for (int number = 0; number < topic.partitions.size(); number++) {
                TopicWriter.Partition partition = topic.partitions.get(number);
                for (int i = 0; i < partition.rows.size(); i++) {
                    long position = addToBlock(partition.rows.getInt(i), partition.count, topic.numbering);
                    boolean isFull = blockBytes >= sectionBytes / BLOCKS_IN_A_SECTION;
                    if (isFull || i == partition.rows.size() - 1) {
                        topic.runs.add(new TopicPage.Run(
                                blocks.size(), number, partition.count.at(position + 1, topic.numbering)));
                    }
                    if (isFull) {
                        endBlock(topic, firstRun);
                        firstRun = topic.runs.size();
                    }
                }
                partition.rows.clear();
                partition.rows.trim();
            }
            if (!blockRows.isEmpty()) {
                endBlock(topic, firstRun);
            }
            topic.lastRows.forEach((slot, row) -> topic.inSections.add(new SlotPage.Last(
                    Rows.partitionIn(cells.getLong(row * Rows.COLUMNS + Rows.LAYOUT)),
                    slot,
                    cells.getLong(row * Rows.COLUMNS + Rows.POSITION) + 1)));
            tableBytes += topic.lastRows.size() * (ENTRY_BYTES / 3L);
            topic.lastRows.clear();
        }
        conditionalBlocks.forEach(this::addKeysOnly);
        conditionalBlocks.clear();
        sectionEnds.add(end);
        freeSection();
    }

    /** A job has many writers open, and this one may get no further message. */
    private void freeSection() {
        cells.clear();
        cells.trim();
        bodyStarts.size(1);
        bodyStarts.trim();
        blockRows.trim();
        keyCrcs.trim();
        bodies.release();
        bodies = allocator.directBuffer();
        plain = Unpooled.buffer();
        parts.rest();
    }

    /** Returns the message's position. */
    private long addToBlock(int row, PartitionCount count, Numbering numbering) {
        long[] all = cells.elements();
        int at = row * Rows.COLUMNS;
        long position = all[at + Rows.POSITION];
        if (all[at + Rows.OFFSET] == UNCOUNTED) {
            all[at + Rows.OFFSET] = count.offsetAt(position, numbering);
            all[at + Rows.ORDINAL] = count.messages();
        }
        body.parse(bodies, bodyStarts.getInt(row), bodyStarts.getInt(row + 1));
        count.add(position, all[at + Rows.OFFSET], all[at + Rows.ORDINAL], bodyBytes(row), body.timestampMs());
        if (body.keyLength() >= 0) {
            keyCrcs.add(checksums.crc(bodies, body.keyIndex(), body.keyLength()));
        }
        blockRows.add(row);
        blockBytes += Rows.ROW_BYTES + bodyBytes(row);
        all[at + Rows.LAYOUT] += blockBytes - (long) blockRows.size() * Rows.ROW_BYTES;
        return position;
    }

    private void writeColumns(IntArrayList rows) {
        plain.clear().writeInt(rows.size());
        for (int column = 0; column < Rows.COLUMNS; column++) {
            long previous = 0;
            for (int i = 0; i < rows.size(); i++) {
                long value = cells.getLong(rows.getInt(i) * Rows.COLUMNS + column);
                plain.writeLong(value - previous);
                previous = column < Rows.DIFFERENCED ? value : 0;
            }
        }
    }

    /** It overwrites the rows' cells, so it comes last in a section. */
    private void addKeysOnly(int number, ConditionalBlock source) {
        ByteBuf keys = Unpooled.buffer();
        long[] all = cells.elements();
        source.rows.forEach((int row) -> {
            int at = row * Rows.COLUMNS;
            int start = keys.writerIndex();
            body.parse(bodies, bodyStarts.getInt(row), bodyStarts.getInt(row + 1))
                    .copyKeyOnly(keys);
            int crc = checksums.crc(keys, start, keys.writerIndex() - start);
            int routing = (int) (all[at + Rows.CHECKS] >>> 32);
            long partitionAndPlace = all[at + Rows.LAYOUT] >>> 32;
            all[at + Rows.LAYOUT] = partitionAndPlace << 32 | keys.writerIndex();
            all[at + Rows.CHECKS] = Rows.checks(
                    routing, Batches.checksum(crc, source.topic, routing, (int) partitionAndPlace & 0xFFFF));
        });
        Footer.Block block = blocks.get(number);
        writeColumns(source.rows);
        if (plain.writeBytes(keys).writerIndex() <= block.plainBytes() / 2) {
            Footer.KeysOnly copy = new Footer.KeysOnly(plain.writerIndex(), parts.add(plain));
            blocks.set(number, block.with(block.plainBytes(), block.part(), copy));
        }
    }

    private void endBlock(TopicWriter topic, int firstRun) {
        plain.clear().ensureWritable(Integer.BYTES + blockBytes);
        writeColumns(blockRows);
        blockRows.forEach((int row) -> plain.writeBytes(bodies, bodyStarts.getInt(row), bodyBytes(row)));
        LongSummaryStatistics positions = blockRows
                .intStream()
                .mapToLong(row -> cells.getLong(row * Rows.COLUMNS + Rows.POSITION))
                .summaryStatistics();
        blocks.add(new Footer.Block(
                sectionEnds.size(),
                topic.number,
                topic.runs.get(firstRun).partition(),
                topic.runs.get(topic.runs.size() - 1).partition(),
                positions.getMin(),
                positions.getMax() + 1,
                plain.writerIndex(),
                parts.add(plain),
                null));
        keyCrcs.forEach((int keyCrc) -> {
            topic.keyCrcs.add(keyCrc);
            topic.keyBlocks.add(blocks.size() - 1);
        });
        if (topic.topic.settings().conditional()) {
            conditionalBlocks.put(blocks.size() - 1, new ConditionalBlock(topic.topic.name(), blockRows.clone()));
        }
        tableBytes += (1L + topic.runs.size() - firstRun) * ENTRY_BYTES + 2L * Integer.BYTES * keyCrcs.size();
        keyCrcs.clear();
        blockRows.clear();
        blockBytes = 0;
    }

    private int bodyBytes(int row) {
        return bodyStarts.getInt(row + 1) - bodyStarts.getInt(row);
    }
}
