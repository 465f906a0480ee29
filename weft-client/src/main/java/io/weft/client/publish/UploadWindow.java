package io.weft.client.publish;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits what all of a loop's connections have on the way to one broker. Credit says that the broker has room, but the thin link
 * may be the client's own. Uploads that queued there would all end late, look like silence, and be sent again on the same link.
 *
 * <p>The window is what crosses in the shortest time seen plus {@link #QUEUE_NS}. A batch may go while any of it is left.
 */
final class UploadWindow {
    /** Half of the time after which a batch is overdue. */
    private static final long QUEUE_NS = 100_000_000L;

    private static final int FIRST_BYTES = 256 << 10;
    private static final int LEAST_BYTES = 4 << 10;
    private static final int MOST_GROWTH = 4;

    /** One entry for each link at most. */
    private final Set<Runnable> waiting = new LinkedHashSet<>();

    private final OncePerTurn admit;
    private long limitBytes = FIRST_BYTES;
    private long bytes;
    private long shortestNs = Long.MAX_VALUE;

    UploadWindow(Loop loop) {
        this.admit = new OncePerTurn(loop, this::admit);
    }

    boolean hasRoom() {
        return bytes < limitBytes && waiting.isEmpty();
    }

    /** Runs a link's turn, after those of the links that wait already. */
    void await(Runnable turn) {
        waiting.add(turn);
    }

    /** Returns what is on the way with these bytes. */
    long add(int moreBytes) {
        bytes += moreBytes;
        return bytes;
    }

    void remove(int fewerBytes) {
        bytes -= fewerBytes;
        if (!waiting.isEmpty()) {
            admit.request();
        }
    }

    void onPong(long pathNs) {
        shortestNs = Math.min(shortestNs, pathNs);
    }

    /** A batch took this long there and back, with so many bytes on the way when it left. */
    void onCrossed(long pathNs, long onTheWayBytes) {
        // So little makes no queue, so the way itself has got longer.
        boolean unqueued = limitBytes == LEAST_BYTES && onTheWayBytes <= 2 * LEAST_BYTES;
        shortestNs = Math.min(pathNs, unqueued ? shortestNs + QUEUE_NS / 8 : shortestNs);
        double growth = Math.min(MOST_GROWTH, (double) (shortestNs + QUEUE_NS) / Math.max(1, pathNs));
        long fitBytes = (long) (growth * onTheWayBytes);
        limitBytes = growth >= 1
                ? Math.max(limitBytes, fitBytes)
                : Math.max(Math.max(LEAST_BYTES, limitBytes / 2), Math.min(limitBytes, fitBytes));
    }

    private void admit() {
        while (bytes < limitBytes && !waiting.isEmpty()) {
            Runnable turn = waiting.iterator().next();
            waiting.remove(turn);
            turn.run();
        }
    }
}
