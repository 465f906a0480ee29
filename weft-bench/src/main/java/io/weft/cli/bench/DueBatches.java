package io.weft.cli.bench;

/** The batches of one publisher that are due and not yet made. It is bounded by the length of the run. */
final class DueBatches {
    private static final long[] NONE = {};

    /** A ring of pairs: due time and messages. */
    private long[] ring = NONE;

    private int head;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void add(long dueNs, int messages) {
        makeRoom();
        put((head + size) % ring.length, dueNs, messages);
    }

    void addFirst(long dueNs, int messages) {
        makeRoom();
        head = Math.floorMod(head - 2, ring.length);
        put(head, dueNs, messages);
    }

    /** When the first batch was due. */
    long dueNs() {
        return ring[head];
    }

    /** Takes the first batch off, and returns its number of messages. */
    int remove() {
        int messages = (int) ring[head + 1];
        head = (head + 2) % ring.length;
        size -= 2;
        return messages;
    }

    private void put(int index, long dueNs, int messages) {
        ring[index] = dueNs;
        ring[index + 1] = messages;
        size += 2;
    }

    private void makeRoom() {
        if (size == ring.length) {
            long[] larger = new long[Math.max(4, 2 * size)];
            System.arraycopy(ring, head, larger, 0, size - head);
            System.arraycopy(ring, 0, larger, size - head, head);
            ring = larger;
            head = 0;
        }
    }
}
