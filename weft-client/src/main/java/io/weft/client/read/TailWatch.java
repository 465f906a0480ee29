package io.weft.client.read;

import io.weft.protocol.index.Entries;
import java.util.ArrayDeque;

/**
 * Tells whether a reader keeps up with the log: its entries were {@link Entries#RECENT recent} when they were sent, and have not
 * waited long since. Replicas then do not pace it, however old the bytes are, as they are when a publisher's long gap closes.
 */
final class TailWatch {
    /** A reader that is behind must come so many times nearer, or many would take the last seconds together at full speed. */
    private static final int NEARER = 6;

    /** Entries below the first of these are old. */
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

    /** One that begins at the tail has never been behind. */
    private boolean keepsUp = true;

    private record Arrival(long position, long atNs) {}

    /** Entries from a position on have arrived. */
    void onEntries(long position, boolean recent, long nowNs) {
        while (!arrivals.isEmpty() && (!recent || nowNs - arrivals.getFirst().atNs > Entries.RECENT_NS)) {
            arrivals.removeFirst();
        }
        // Entries that arrive within a tick share a time, which bounds the queue.
        if (recent && (arrivals.isEmpty() || nowNs - arrivals.getLast().atNs > ChunkSource.TICK_NS)) {
            arrivals.add(new Arrival(position, nowNs));
        }
    }

    /** The reader has the bytes below a position, and may have asked for those of all its entries. */
    boolean keepsUpAt(long position, boolean askedAll, long nowNs) {
        Arrival reached = null;
        while (!arrivals.isEmpty() && arrivals.getFirst().position <= position) {
            reached = arrivals.removeFirst();
        }
        if (reached != null) {
            arrivals.addFirst(reached);
        }
        keepsUp = reached != null
                && (keepsUp || askedAll)
                && nowNs - reached.atNs < Entries.RECENT_NS / (keepsUp ? 1 : NEARER);
        return keepsUp;
    }
}
