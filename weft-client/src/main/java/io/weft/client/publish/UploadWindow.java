package io.weft.client.publish;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits what all of a loop's connections have on the way to one broker. Credit says that the broker has room, but the thin link
 * may be the client's own. Uploads that queued there would all end late, look like silence, and be sent again on the same link.
 *
 * <p>The window is what crosses in the shortest time seen plus {@link #QUEUE_NS}. A batch may go while any of it is left.
 * While the way to every broker is very slow, the uploads to all of them count against it. Otherwise each of many clients behind one link
 * would always have a batch on the way for each broker.
 */
final class UploadWindow {
    /** Half of the time after which a batch is overdue. */
    private static final long QUEUE_NS = 100_000_000L;

    /** The patience for ways that take a second. With less, uploads side by side harm nobody, and use the links of more brokers. */
    private static final long SHARED_FROM_NS = 40 * QUEUE_NS;

    private static final int FIRST_BYTES = 256 << 10;
    private static final int LEAST_BYTES = 4 << 10;
    private static final int MOST_GROWTH = 4;

    /** One entry for each link at most. */
    private final Set<Runnable> waiting = new LinkedHashSet<>();

    private final Shared shared;
    private long limitBytes = FIRST_BYTES;
    private long bytes;
    private long shortestNs = Long.MAX_VALUE;

    /** What the windows of one loop have in common. */
    static final class Shared {
        private final Latency latency;
        private final OncePerTurn admit;
        /** The windows at which links wait, the longest first. */
        private final Set<UploadWindow> awaited = new LinkedHashSet<>();

        private long bytes;

        Shared(Loop loop, Latency latency) {
            this.latency = latency;
            this.admit = new OncePerTurn(loop, () -> List.copyOf(awaited).forEach(UploadWindow::admit));
        }
    }

    UploadWindow(Shared shared) {
        this.shared = shared;
    }

    /** Whether the uploads to all brokers count against it. */
    boolean isShared() {
        return shared.latency.congestionNs() > SHARED_FROM_NS;
    }

    boolean hasRoom() {
        return isOpen() && waiting.isEmpty();
    }

    /** Runs a link's turn, after those of the links that wait already. */
    void await(Runnable turn) {
        waiting.add(turn);
        shared.awaited.add(this);
    }

    /** Returns what is on the way with these bytes. */
    long add(int moreBytes) {
        bytes += moreBytes;
        shared.bytes += moreBytes;
        return countedBytes();
    }

    void remove(int fewerBytes) {
        bytes -= fewerBytes;
        shared.bytes -= fewerBytes;
        if (!shared.awaited.isEmpty()) {
            shared.admit.request();
        }
    }

    void onPong(long pathNs) {
        shortestNs = Math.min(shortestNs, pathNs);
    }

    /** After a stall others have backlogs too, so it starts slowly, as TCP does after a timeout. */
    void onStall(long silenceNs) {
        limitBytes = Math.max(LEAST_BYTES, limitBytes / Math.max(1, silenceNs / QUEUE_NS));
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

    private boolean isOpen() {
        return countedBytes() < limitBytes;
    }

    private long countedBytes() {
        return isShared() ? shared.bytes : bytes;
    }

    private void admit() {
        while (isOpen() && !waiting.isEmpty()) {
            Runnable turn = waiting.iterator().next();
            waiting.remove(turn);
            shared.awaited.remove(this);
            if (!waiting.isEmpty()) {
                shared.awaited.add(this);
            }
            turn.run();
        }
    }
}
