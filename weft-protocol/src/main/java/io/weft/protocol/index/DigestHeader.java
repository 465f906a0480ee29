package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;

/**
 * What a batch holds, in a size that does not grow with its messages. It travels with the batch's descriptor and entry.
 * Where it does not say enough, the {@link DigestRows} do. An instance is used again and again.
 *
 * <pre>
 * topic (8)         its id, or for several topics a bit for each 64th of the ids that has one
 * latest time (8)
 * routing (4)       of the first message, with the top bit set if that is pinned
 * stride (4)        the greatest common divisor of the differences between the messages' partitioning numbers
 * body bytes (4)    uncompressed
 * flags (1)         0 if nothing is known, as of every batch from before format 4. Five are free, and are passed on
 * rows' bytes (3)   the length of the record just before the batch's, or 0 for a single message
 * </pre>
 */
public final class DigestHeader {
    public static final int WORDS = 4;
    public static final int BYTES = WORDS * Long.BYTES;

    static final int KNOWN = 1;
    static final int SEVERAL_TOPICS = 2;
    static final int SEVERAL_SLOTS = 4;

    private static final int ROWS_BITS = 24;

    int flags;
    long topic;
    long latestMs;
    int routing;
    int stride;
    int bodyBytes;
    int rowsBytes;

    /** The bit that stands for a bucket of topics, and its neighbours, in the header of a batch with several. */
    public static long bitOf(int bucket) {
        return 1L << bucket / (Topics.BUCKETS / Long.SIZE);
    }

    public boolean isKnown() {
        return flags != 0;
    }

    public boolean hasOneTopic() {
        return (flags & SEVERAL_TOPICS) == 0;
    }

    /** The {@link Topics#id id} of its one topic. */
    public long topic() {
        return topic;
    }

    /** The {@link #bitOf bits} of all its topics. */
    public long topicBits() {
        return hasOneTopic() ? bitOf(Topics.bucket(topic)) : topic;
    }

    /** The partition of all its messages if it has one topic with so many, or else -1. */
    public int partition(int partitions) {
        return hasOneTopic() && stride % partitions == 0 ? DigestRows.partitioning(routing) % partitions : -1;
    }

    /** The slot of all its messages, or else -1. */
    public int slot() {
        return (flags & SEVERAL_SLOTS) == 0 ? Slots.ofRouting(routing) : -1;
    }

    /** The highest timestamp. It is the largest long if the broker lacked the library to expand the batch. */
    public long latestMs() {
        return latestMs;
    }

    public int bodyBytes() {
        return bodyBytes;
    }

    /** The length of the rows' record, header included, or 0 if there is none. */
    public int rowsBytes() {
        return rowsBytes;
    }

    public void clear() {
        set(0, 0, 0, 0);
    }

    public void copyFrom(DigestHeader other) {
        set(other.topic, other.latestMs, other.routingWord(), other.sizesWord());
    }

    public void write(ByteBuf out) {
        out.writeLong(topic).writeLong(latestMs).writeLong(routingWord()).writeLong(sizesWord());
    }

    public void read(ByteBuf bytes, int index) {
        set(bytes.getLong(index), bytes.getLong(index + 8), bytes.getLong(index + 16), bytes.getLong(index + 24));
    }

    public void write(long[] words, int at) {
        words[at] = topic;
        words[at + 1] = latestMs;
        words[at + 2] = routingWord();
        words[at + 3] = sizesWord();
    }

    public void read(long[] words, int at) {
        set(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    private long routingWord() {
        return (long) routing << Integer.SIZE | stride;
    }

    private long sizesWord() {
        return (long) bodyBytes << Integer.SIZE | (long) flags << ROWS_BITS | rowsBytes;
    }

    private void set(long topicWord, long timeWord, long routingWord, long sizesWord) {
        topic = topicWord;
        latestMs = timeWord;
        routing = (int) (routingWord >>> Integer.SIZE);
        stride = (int) routingWord;
        bodyBytes = (int) (sizesWord >>> Integer.SIZE);
        flags = (int) sizesWord >>> ROWS_BITS;
        rowsBytes = (int) sizesWord & (1 << ROWS_BITS) - 1;
    }
}
