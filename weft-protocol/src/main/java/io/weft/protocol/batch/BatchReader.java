package io.weft.protocol.batch;

import static io.weft.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a batch in someone else's buffer, for one thread. Messages are numbered from 0.
 *
 * <p>{@link #wrap} checks the header and the tables, as every broker did before storing the batch. Brokers of releases
 * 0.1 and 0.2 took any bodies, so nothing here fails on a bad one: see {@link Body#isReadable}.
 */
public final class BatchReader {
    private static final Compression[] COMPRESSIONS = Compression.values();
    private static final int NAME_BITS = 10;

    private final Records checksums = new Records();
    private final Body body = new Body();
    /** Recent topic names by hash, so that reading a batch allocates nothing. */
    private final @Nullable Name[] names = new Name[1 << NAME_BITS];

    private final long[] words = new long[256 / Long.BYTES];
    private Name[] topics = new Name[4];
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private int index;
    private int flags;
    private int topicCount;
    private int messages;
    private int rowsIndex;
    private int rowBytes;
    private int preambleBytes;
    private int topicBytes;
    private long wraps;
    private @Nullable ByteBuf expanded;

    /** Looks at {@code length} bytes from an index, or throws {@link MalformedException}. */
    public BatchReader wrap(ByteBuf buffer, int at, int length) {
        wrapChecked(buffer, at, length);
        int bodyBytes = checkRows();
        require(
                compression() != Compression.NONE || bodyBytes == rowsIndex - bodiesIndex(),
                "a batch's rows miss its bodies");
        return this;
    }

    /** The same for a batch that has passed {@link #wrap} somewhere, and its checksum since. It looks at no row. */
    public BatchReader wrapChecked(ByteBuf buffer, int at, int length) {
        require(length >= Batches.HEADER_BYTES && length <= buffer.writerIndex() - at, "truncated batch");
        int first = buffer.getInt(at);
        require(first >>> 24 == Batches.VERSION, "unknown batch version");
        wraps++;
        bytes = buffer;
        index = at;
        expanded = null;
        flags = first >>> 16 & 0xFF;
        topicCount = first & 0xFFFF;
        messages = Batches.messages(buffer, at);
        rowBytes = Batches.ROW_BYTES + (isSelection() ? Integer.BYTES : 0);
        int storedBytes = buffer.getInt(at + 24);
        require((flags & ~Batches.SELECTION) < COMPRESSIONS.length, "unknown compression");
        require(messages > 0 && messages <= Batches.MAX_MESSAGES, "wrong number of messages in a batch");
        require(topicCount <= Math.min(messages, Batches.MAX_TOPICS), "too many topics in a batch");
        require(
                storedBytes >= 0 && storedBytes <= length - Batches.HEADER_BYTES - messages * rowBytes,
                "truncated batch");
        rowsIndex = at + Batches.HEADER_BYTES + storedBytes;
        preambleBytes = compression() == Compression.ZSTD
                ? Preamble.bytesAt(buffer, at + Batches.HEADER_BYTES, storedBytes)
                : 0;
        readTopics(rowsIndex + messages * rowBytes, at + length);
        return this;
    }

    public long publisher() {
        return Batches.publisher(bytes, index);
    }

    public long firstSequence() {
        return Batches.firstSequence(bytes, index);
    }

    public int messages() {
        return messages;
    }

    public Compression compression() {
        return COMPRESSIONS[flags & ~Batches.SELECTION];
    }

    /** Kafka's number for the codec in which it was produced, or 0. Its sender may have made it up. */
    public int kafkaCodec() {
        return preambleBytes == 0 ? 0 : Preamble.codec(bytes, index + Batches.HEADER_BYTES);
    }

    /** Whether this came from a {@link BatchSplitter}. */
    public boolean isSelection() {
        return (flags & Batches.SELECTION) != 0;
    }

    /** The size of all bodies, uncompressed. */
    public int bodyBytes() {
        return bodyEnd(messages - 1);
    }

    public int topicCount() {
        return topicCount;
    }

    public String topicName(int topicNumber) {
        return topics[topicNumber].text;
    }

    /** See {@link Topics#id}. */
    public long topicId(int topicNumber) {
        return topics[topicNumber].id();
    }

    public int topicNumber(int message) {
        return bytes.getUnsignedShort(row(message));
    }

    public String topic(int message) {
        return topicName(topicNumber(message));
    }

    public int routing(int message) {
        return bytes.getInt(row(message) + 2);
    }

    /** The number whose remainder is the message's Kafka partition: its routing number, unless it is {@link Batches pinned}. */
    public int partitioning(int message) {
        return Batches.partitioning(routing(message), isPinned(message));
    }

    /** It expands nothing. */
    public boolean isPinned(int message) {
        return compression() == Compression.NONE
                ? hasPaddedKey(message)
                : preambleBytes > 0 && Preamble.isPinned(bytes, index + Batches.HEADER_BYTES, preambleBytes, message);
    }

    private boolean hasPaddedKey(int message) {
        return Batches.hasPaddedKey(bodies(), bodiesIndex() + bodyStart(message), bodiesIndex() + bodyEnd(message));
    }

    /** The size of a message's body, uncompressed. */
    public int bodyBytes(int message) {
        return bodyEnd(message) - bodyStart(message);
    }

    /** A message's timestamp, without parsing the rest of its body. It expands the batch if need be. */
    public long timestampMs(int message) {
        return bodyBytes(message) > Long.BYTES ? bodies().getLong(bodiesIndex() + bodyStart(message)) : 0;
    }

    /** Expands the batch if need be, and returns false if this process cannot load the library for that. */
    public boolean canExpand() {
        try {
            bodies();
            return true;
        } catch (LinkageError e) {
            return false;
        }
    }

    /** What to add to the original batch's first position, or first sequence, to get this message's. */
    public int place(int message) {
        return isSelection() ? bytes.getInt(row(message) + Batches.ROW_BYTES) : message;
    }

    /** Parses a message's body, expanding the batch if need be. The next call reuses the result. */
    public Body body(int message) {
        ByteBuf source = bodies();
        int base = bodiesIndex();
        return body.parse(source, base + bodyStart(message), base + bodyEnd(message));
    }

    /** Whether a message has the checksum that its sender gave it. A whole record's own checksum makes this needless. */
    public boolean isIntact(int message) {
        return checksum(message) == bytes.getInt(row(message) + 10);
    }

    /** Whether every body can be read, and is pinned as the preamble says. It keeps nothing that it has expanded. */
    public boolean areReadable() {
        int message = 0;
        while (message < messages
                && body(message).isReadable()
                && (compression() == Compression.NONE || isPinned(message) == hasPaddedKey(message))) {
            message++;
        }
        dropExpanded();
        return message == messages;
    }

    /** Lets go of the expanded bodies, which it otherwise keeps until it parses another batch's. */
    public void dropExpanded() {
        expanded = null;
        body.parse(Unpooled.EMPTY_BUFFER, 0, 0);
    }

    public boolean areIntact() {
        int message = 0;
        while (message < messages && isIntact(message)) {
            message++;
        }
        return message == messages;
    }

    /** The checksum that a message should have. */
    public int checksum(int message) {
        int start = bodyStart(message);
        int crc = checksums.crc(bodies(), bodiesIndex() + start, bodyEnd(message) - start);
        return Batches.checksum(crc, topic(message), routing(message), place(message));
    }

    /** Changes with each batch that it looks at. */
    long wraps() {
        return wraps;
    }

    int rowBytes() {
        return rowBytes;
    }

    /** The size of the table of topics. */
    int topicBytes() {
        return topicBytes;
    }

    ByteBuffer rowsView() {
        return bytes.nioBuffer(rowsIndex, messages * rowBytes);
    }

    /** The first body is at index 0. It expands the batch if need be. */
    ByteBuffer bodiesView() {
        return bodies().nioBuffer(bodiesIndex(), bodyBytes()).slice();
    }

    private ByteBuf bodies() {
        if (compression() == Compression.NONE) {
            return bytes;
        }
        if (expanded == null) {
            int from = index + Batches.HEADER_BYTES;
            byte[] plain = new byte[bodyBytes()];
            if (!compression().expand(ByteBufUtil.getBytes(bytes, from, rowsIndex - from), plain)) {
                Arrays.fill(plain, (byte) -1); // No body parses as these bytes, so every reader sees the same.
            }
            expanded = Unpooled.wrappedBuffer(plain);
        }
        return expanded;
    }

    private int bodiesIndex() {
        return compression() == Compression.NONE ? index + Batches.HEADER_BYTES : 0;
    }

    private int row(int message) {
        return rowsIndex + message * rowBytes;
    }

    private int bodyStart(int message) {
        return message == 0 ? 0 : bodyEnd(message - 1);
    }

    private int bodyEnd(int message) {
        return bytes.getInt(row(message) + 6);
    }

    private int checkRows() {
        int end = 0;
        for (int message = 0; message < messages; message++) {
            int next = bodyEnd(message);
            require(next >= end && topicNumber(message) < topicCount && routing(message) >= 0, "bad row in a batch");
            end = next;
        }
        require(end <= Batches.MAX_BYTES, "a batch expands beyond the limit");
        return end;
    }

    private void readTopics(int from, int end) {
        if (topics.length < topicCount) {
            topics = new Name[topicCount];
        }
        topicBytes = end - from;
        int at = from;
        for (int topic = 0; topic < topicCount; topic++) {
            int size = at < end ? 1 + bytes.getUnsignedByte(at) : 1;
            require(size <= end - at, "truncated topic in a batch");
            topics[topic] = name(at, size);
            at += size;
        }
        require(at == end, "bytes after the end of a batch");
    }

    /** Looks a name up with its length byte, eight bytes at a time. The header before it makes a short word safe to read. */
    private Name name(int at, int size) {
        int count = 0;
        long hash = 0;
        for (int left = size; left > 0; left -= Long.BYTES) {
            long word = bytes.getLong(at + left - Long.BYTES);
            words[count] = left < Long.BYTES ? word & (1L << left * Byte.SIZE) - 1 : word;
            hash = (hash + words[count++]) * 0x9E3779B97F4A7C15L;
        }
        int slot = (int) (hash >>> Long.SIZE - NAME_BITS);
        Name name = names[slot];
        if (name == null || !name.has(words, count)) {
            String text = bytes.toString(at + 1, size - 1, US_ASCII);
            require(Topics.isValid(text), "invalid topic name in a batch");
            name = new Name(text, Arrays.copyOf(words, count));
            names[slot] = name;
        }
        return name;
    }

    private static final class Name {
        final String text;
        private final long[] words;
        private long id;

        Name(String text, long[] words) {
            this.text = text;
            this.words = words;
        }

        /** Readers never ask, so it is worked out on first use. */
        long id() {
            if (id == 0) {
                id = Topics.id(text);
            }
            return id;
        }

        boolean has(long[] others, int count) {
            boolean same = words.length == count;
            for (int i = 0; same && i < count; i++) {
                same = words[i] == others[i];
            }
            return same;
        }
    }
}
