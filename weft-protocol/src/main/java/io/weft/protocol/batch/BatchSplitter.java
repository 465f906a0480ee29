package io.weft.protocol.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.record.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes any number of {@linkplain Batches selections} from the batch that a reader has at hand, for one thread. It reads the
 * rows once, expands the bodies at most once and checks each message at most once. It makes no object for a message.
 */
public final class BatchSplitter {
    /** Less fits in one packet anyway. */
    private static final int LEAST_COMPRESSED_BYTES = 1 << 10;

    private static final int ROW_BYTES = Batches.ROW_BYTES + Integer.BYTES;

    /** What it knows of a message's checksum. */
    private static final byte UNCHECKED = 0;

    private static final byte RIGHT = 1;
    private static final byte CORRECTED = 2;

    private final BatchReader batch;
    private final Records crcs = new Records();
    private long wraps = -1;
    private @Nullable ByteBuffer bodies;

    /** By message. A body ends where the next starts. */
    private int[] starts = {0};

    private int[] routings = {};
    private char[] topics = {};
    private int[] checksums = {};
    private byte[] checks = {};

    /** By topic, its number in the selection plus one, and the reverse. */
    private int[] newNumbers = {};

    private int[] usedTopics = {};

    public BatchSplitter(BatchReader batch) {
        this.batch = batch;
    }

    /** The routing numbers by message. The array is its own, and may be longer than the batch. */
    public int[] routings() {
        load();
        return routings;
    }

    /** The same for the numbers of their topics. */
    public char[] topicNumbers() {
        load();
        return topics;
    }

    /** The most that {@link #write} appends for these messages. It expands nothing. */
    public int mostBytes(int[] chosen, int count) {
        load();
        return bytesBeside(count) + plainBytes(chosen, count);
    }

    /** The most that a selection takes beside its bodies. */
    private int bytesBeside(int count) {
        return Batches.HEADER_BYTES + count * ROW_BYTES + batch.topicBytes();
    }

    private int plainBytes(int[] chosen, int count) {
        int total = 0;
        for (int i = 0; i < count; i++) {
            total += starts[chosen[i] + 1] - starts[chosen[i]];
        }
        return total;
    }

    /**
     * Appends a selection of one or more messages, given by rising number, that names only their topics. It is compressed if the batch
     * is, unless it is small. Returns whether any message did not have its own checksum, which it has in the selection.
     *
     * <p>The buffer grows only by what is stored, since its holders are charged for that.
     */
    public boolean write(int[] chosen, int count, ByteBuf out) {
        load();
        int start = out.writerIndex();
        int bodiesAt = start + Batches.HEADER_BYTES;
        boolean corrected = false;
        for (int i = 0; i < count; i++) {
            corrected |= check(chosen[i]) == CORRECTED;
        }
        int plainBytes = plainBytes(chosen, count);
        Compression stored = Compression.NONE;
        if (batch.compression() == Compression.NONE || plainBytes < LEAST_COMPRESSED_BYTES) {
            copyBodies(chosen, count, makeRoom(out, plainBytes, count));
        } else {
            ByteBuf apart = Unpooled.wrappedBuffer(new byte[plainBytes]).clear();
            copyBodies(chosen, count, apart);
            stored = compress(chosen, count, apart);
            makeRoom(out, apart.readableBytes(), count).writeBytes(apart);
        }
        int storedBytes = out.writerIndex() - bodiesAt;
        int topicCount = writeRows(chosen, count, out);
        for (int i = 0; i < topicCount; i++) {
            String name = batch.topicName(usedTopics[i]);
            ByteBufUtil.writeAscii(out.writeByte(name.length()), name);
            newNumbers[usedTopics[i]] = 0;
        }
        Batches.setHeader(out, start, Batches.SELECTION | stored.ordinal(), topicCount, count, storedBytes);
        Batches.stamp(out, start, batch.publisher(), batch.firstSequence());
        return corrected;
    }

    /** Leaves the buffer where the bodies go. */
    private ByteBuf makeRoom(ByteBuf out, int storedBytes, int count) {
        return out.ensureWritable(bytesBeside(count) + storedBytes)
                .writerIndex(out.writerIndex() + Batches.HEADER_BYTES);
    }

    private void load() {
        if (wraps == batch.wraps()) {
            return;
        }
        int messages = batch.messages();
        if (routings.length < messages) {
            int room = Math.min(Batches.MAX_MESSAGES, 2 * messages);
            starts = new int[room + 1];
            routings = new int[room];
            topics = new char[room];
            checksums = new int[room];
            checks = new byte[room];
        }
        if (newNumbers.length < batch.topicCount()) {
            newNumbers = new int[batch.topicCount()];
            usedTopics = new int[batch.topicCount()];
        }
        ByteBuffer rows = batch.rowsView();
        for (int message = 0, at = rows.position(); message < messages; message++, at += batch.rowBytes()) {
            topics[message] = rows.getChar(at);
            routings[message] = rows.getInt(at + 2);
            starts[message + 1] = rows.getInt(at + 6);
            checksums[message] = rows.getInt(at + 10);
        }
        Arrays.fill(checks, 0, messages, UNCHECKED);
        bodies = null;
        wraps = batch.wraps();
    }

    private ByteBuffer bodies() {
        if (bodies == null) {
            bodies = batch.bodiesView();
        }
        return bodies;
    }

    private byte check(int message) {
        if (checks[message] == UNCHECKED) {
            int crc = crcs.crc(bodies(), starts[message], starts[message + 1] - starts[message]);
            int right =
                    Batches.checksum(crc, batch.topicName(topics[message]), routings[message], batch.place(message));
            checks[message] = right == checksums[message] ? RIGHT : CORRECTED;
            checksums[message] = right;
        }
        return checks[message];
    }

    private void copyBodies(int[] chosen, int count, ByteBuf out) {
        ByteBuffer from = bodies().clear();
        ByteBuffer to = out.internalNioBuffer(out.writerIndex(), out.writableBytes());
        int written = 0;
        for (int first = 0, next; first < count; first = next) {
            next = first + 1;
            while (next < count && chosen[next] == chosen[next - 1] + 1) {
                next++;
            }
            int length = starts[chosen[next - 1] + 1] - starts[chosen[first]];
            to.put(to.position() + written, from, starts[chosen[first]], length);
            written += length;
        }
        out.writerIndex(out.writerIndex() + written);
    }

    private Compression compress(int[] chosen, int count, ByteBuf plain) {
        BitSet pins = new BitSet();
        for (int i = 0; i < count; i++) {
            pins.set(i, batch.isPinned(chosen[i]));
        }
        return batch.compression().pack(plain, 0, pins.isEmpty() ? null : new Preamble(0, pins, count));
    }

    /** Returns how many topics they have. */
    private int writeRows(int[] chosen, int count, ByteBuf out) {
        ByteBuffer rows = out.internalNioBuffer(out.writerIndex(), count * ROW_BYTES);
        int topicCount = 0;
        int end = 0;
        for (int i = 0; i < count; i++) {
            int message = chosen[i];
            int topic = topics[message];
            if (newNumbers[topic] == 0) {
                usedTopics[topicCount++] = topic;
                newNumbers[topic] = topicCount;
            }
            end += starts[message + 1] - starts[message];
            rows.putChar((char) (newNumbers[topic] - 1))
                    .putInt(routings[message])
                    .putInt(end);
            rows.putInt(checksums[message]).putInt(batch.place(message));
        }
        out.writerIndex(out.writerIndex() + count * ROW_BYTES);
        return topicCount;
    }
}
