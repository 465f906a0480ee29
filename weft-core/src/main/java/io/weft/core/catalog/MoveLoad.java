package io.weft.core.catalog;

/** The moves that one broker takes part in. The move of a small segment is mostly waiting, so several may be under way. A large one goes alone. */
final class MoveLoad {
    private static final int MOST_ORDERS = 8;
    private static final int MOST_BYTES = 16 << 20;

    private int orders;
    private long bytes;

    boolean hasRoomFor(int segmentBytes) {
        return orders == 0 || (orders < MOST_ORDERS && bytes + segmentBytes <= MOST_BYTES);
    }

    void add(int segmentBytes) {
        orders++;
        bytes += segmentBytes;
    }
}
