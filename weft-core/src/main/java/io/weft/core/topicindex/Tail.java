package io.weft.core.topicindex;

import io.weft.core.epochlog.Digest;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.DigestRows;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Numbering;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the newest batches of an indexer's topics into a {@link Delta}. It needs nothing that is stored, so counting never
 * waits for the store.
 *
 * <p>Once it has been asked about partitions, a batch that lies in one is counted from its header, so that a Kafka producer's answer
 * waits for no fetch. If such a batch has several slots, those are counted before the delta is stored.
 */
final class Tail implements DigestRows.Visitor {
    private static final Counted OTHERS = new Counted(null, Numbering.DENSE, Long.MAX_VALUE);

    private final IndexerState state;
    private final Consumer<Topic> onDeleted;
    private final Long2ObjectMap<Counted> known = new Long2ObjectOpenHashMap<>();
    private @Nullable RecentBatches recent;
    private Delta delta;
    private long batchPosition;
    private long batchEnd;
    private long messages;

    /** A topic as it is counted, from a position on. */
    private static final class Counted {
        final @Nullable Topic topic;
        final Numbering numbering;
        final long from;

        @Nullable
        TopicCounts counts;

        /** These two hold for the batch at {@code batchPosition}. */
        int partitions;

        long base;
        long batchPosition = -1;

        Counted(@Nullable Topic topic, Numbering numbering, long from) {
            this.topic = topic;
            this.numbering = numbering;
            this.from = from;
        }
    }

    /** {@code onDeleted} hears of a deleted topic that has had another message. */
    Tail(IndexerState state, long from, Consumer<Topic> onDeleted) {
        this.state = state;
        this.onDeleted = onDeleted;
        this.delta = new Delta(from);
    }

    Delta delta() {
        return delta;
    }

    /** How many messages it has counted since the last call. */
    long takeMessages() {
        long taken = messages;
        messages = 0;
        return taken;
    }

    RecentBatches.@Nullable Batch recentAt(long position) {
        return recent == null ? null : recent.at(position);
    }

    /** Batches are noted only from the first call on, so a cluster that is not asked for offsets pays nothing. */
    void noteRecent(int capacity) {
        if (recent == null) {
            recent = new RecentBatches(capacity);
        }
    }

    /** Call it when the root's topics or the numbering may have changed. */
    void forgetTopics() {
        known.clear();
    }

    /** Returns the delta up to a position, and begins another. */
    Delta cut(long position) {
        Delta ended = delta;
        ended.end(position);
        delta = new Delta(position);
        known.clear();
        return ended;
    }

    /** {@code cut} is where the delta may end. */
    boolean needsRows(Digest batch, long cut) {
        if (!batch.header().hasOneTopic()) {
            return true;
        }
        Counted counted = lookUp(batch.header().topic());
        return counted.topic != null
                && counted.from < batch.endPosition()
                && (Math.max(counted.from, cut) > batch.position()
                        || (recent == null && batch.header().slot() < 0)
                        || batch.header().partition(counted.topic.partitionsAt(batch.position())) < 0);
    }

    /** Counts a batch's messages below a position. Those that an earlier delta has are left out. */
    void count(Digest batch, long end) {
        DigestHeader header = batch.header();
        batchPosition = batch.position();
        batchEnd = end;
        Counted counted = header.hasOneTopic() ? lookUp(header.topic()) : OTHERS;
        if (batchPosition < counted.from) {
            if (!header.hasOneTopic() || counted.from < end) {
                batch.forEach(this);
            }
            return;
        }
        TopicCounts counts = enter(counted, header.topic(), batchPosition);
        int partition = header.partition(counted.partitions);
        if (recent != null && partition >= 0) {
            recent.add(new RecentBatches.Batch(
                    batchPosition, header.topic(), partition, delta.from(), counts.ofPartition(partition)));
        }
        if (partition < 0 || end < batch.endPosition() || (header.slot() < 0 && batch.hasRows())) {
            batch.forEach(this);
            return;
        }
        messages += batch.messages();
        int bytesBefore = counts.memoryBytes();
        counts.add(
                partition,
                header.slot(),
                batchPosition,
                batch.messages(),
                header.bodyBytes(),
                header.latestMs(),
                counted.base);
        delta.onGrown(counts.memoryBytes() - bytesBefore);
    }

    @Override
    public void onMessage(long position, long topic, int partitioning, int slot, int bodyBytes, long timestampMs) {
        Counted counted = lookUp(topic);
        if (position >= counted.from && position < batchEnd) {
            TopicCounts counts = enter(counted, topic, position);
            messages++;
            int bytesBefore = counts.memoryBytes();
            counts.add(partitioning % counted.partitions, slot, position, 1, bodyBytes, timestampMs, counted.base);
            delta.onGrown(counts.memoryBytes() - bytesBefore);
        }
    }

    private Counted lookUp(long id) {
        Counted counted = known.get(id);
        if (counted == null) {
            Topic topic = state.topicOf(id);
            if (topic == null) {
                return OTHERS;
            }
            long from = Math.max(topic.firstCreated(), state.bucketOf(id).counted());
            counted = new Counted(topic, state.plan().numberingOf(topic), Math.max(from, delta.from()));
            known.put(id, counted);
        }
        return counted;
    }

    /** The root changes topics and numberings between batches, so one look serves all of a batch's messages. */
    private TopicCounts enter(Counted counted, long id, long position) {
        if (counted.batchPosition != batchPosition) {
            Topic topic = Objects.requireNonNull(counted.topic);
            counted.batchPosition = batchPosition;
            counted.partitions = topic.partitionsAt(position);
            counted.base = counted.numbering.baseAt(position);
            counted.counts = counted.counts == null ? delta.countsOf(id, topic) : counted.counts;
            if (counted.counts == null) {
                counted.counts = new TopicCounts(topic, position);
                delta.put(id, counted.counts);
            }
            counted.counts.follow(topic);
            if (topic.isDeleted() && position >= topic.deleted()) {
                onDeleted.accept(topic);
            }
        }
        return Objects.requireNonNull(counted.counts);
    }
}
