package io.weft.core.archive.file;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Body;

/**
 * A view of an expanded block: messages of one topic, by partition and then by position.
 *
 * <pre>
 * count    (4)
 * columns  for each, 8 bytes a message. The first five are stored as differences, which compress to next to nothing
 * bodies   as in a batch, uncompressed
 * </pre>
 */
public final class Rows {
    static final int POSITION = 0;
    static final int OFFSET = 1;
    static final int ORDINAL = 2;
    static final int FIRST_SEQUENCE = 3;

    /** The partition (2, of which the top bit is {@link #REPLACED}), the place in its batch (2), and the end of the body (4). */
    static final int LAYOUT = 4;

    static final int PUBLISHER = 5;

    /** The routing number (4), and the publisher's checksum (4). */
    static final int CHECKS = 6;

    static final long REPLACED = Long.MIN_VALUE;
    static final int DIFFERENCED = 5;
    static final int COLUMNS = 7;
    static final int ROW_BYTES = COLUMNS * Long.BYTES;

    private final String topic;
    private final ByteBuf bytes;
    private final int count;

    /** It borrows what {@link PartDecoder#rows} gave. */
    public Rows(String topic, ByteBuf bytes) {
        this.topic = topic;
        this.bytes = bytes;
        this.count = bytes.getInt(0);
    }

    public String topic() {
        return topic;
    }

    public int count() {
        return count;
    }

    public long position(int row) {
        return get(POSITION, row);
    }

    /** Kafka's. */
    public long offset(int row) {
        return get(OFFSET, row);
    }

    /** How many messages its partition had before it. */
    long ordinal(int row) {
        return get(ORDINAL, row);
    }

    public long publisher(int row) {
        return get(PUBLISHER, row);
    }

    /** That of the batch in which it was published. */
    public long firstSequence(int row) {
        return get(FIRST_SEQUENCE, row);
    }

    /** Its number in that batch. */
    public int place(int row) {
        return (int) (get(LAYOUT, row) >>> 32) & 0xFFFF;
    }

    public int partition(int row) {
        return partitionIn(get(LAYOUT, row));
    }

    /** Whether a later message of its key lies in another partition. Kafka's consumers still get it, and Weft's readers do not. */
    public boolean isReplaced(int row) {
        return (get(LAYOUT, row) & REPLACED) != 0;
    }

    public int routing(int row) {
        return (int) (get(CHECKS, row) >>> 32);
    }

    public int checksum(int row) {
        return (int) get(CHECKS, row);
    }

    int bodyBytes(int row) {
        return bodyIndex(row + 1) - bodyIndex(row);
    }

    public Body body(int row, Body reused) {
        return reused.parse(bytes, bodyIndex(row), bodyIndex(row + 1));
    }

    public boolean isTombstone(int row, Body reused) {
        return body(row, reused).valueLength() < 0 && reused.keyLength() >= 0;
    }

    public void copyBody(int row, ByteBuf out) {
        out.writeBytes(bytes, bodyIndex(row), bodyBytes(row));
    }

    /** The first row that lies in a partition at or after a position, or in a later partition. */
    public int find(int partition, long position) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (partition(middle) == partition ? position(middle) < position : partition(middle) < partition) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    static long layout(int partition, int place) {
        return (long) partition << 48 | (long) place << 32;
    }

    static int partitionIn(long layout) {
        return (int) ((layout & ~REPLACED) >>> 48);
    }

    static long checks(int routing, int checksum) {
        return (long) routing << 32 | Integer.toUnsignedLong(checksum);
    }

    static int index(int column, int row, int count) {
        return Integer.BYTES + (column * count + row) * Long.BYTES;
    }

    long get(int column, int row) {
        return bytes.getLong(index(column, row, count));
    }

    private int bodyIndex(int row) {
        return index(COLUMNS, 0, count) + (row == 0 ? 0 : (int) get(LAYOUT, row - 1));
    }
}
