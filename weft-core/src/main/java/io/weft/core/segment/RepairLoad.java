package io.weft.core.segment;

/**
 * The repair orders that one broker has. The copy of a small segment is mostly waiting, for threads, disks and the root, so
 * several may be under way. A large one goes alone, which bounds the memory that their steps take.
 */
public final class RepairLoad {
    private static final int MOST_ORDERS = 8;
    private static final int MOST_BYTES = 16 << 20;

    private int orders;
    private long bytes;

    public boolean hasRoomFor(int segmentBytes) {
        return orders == 0 || (orders < MOST_ORDERS && bytes + segmentBytes <= MOST_BYTES);
    }

    public long bytes() {
        return bytes;
    }

    public void add(int segmentBytes) {
        orders++;
        bytes += segmentBytes;
    }

    public void remove(int segmentBytes) {
        orders--;
        bytes -= segmentBytes;
    }
}
