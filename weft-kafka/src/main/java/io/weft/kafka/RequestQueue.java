package io.weft.kafka;

import io.weft.kafka.common.Budget;
import io.weft.protocol.net.Loop;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * Decides whose request one lane reads next. Kafka's clients ask for no credit, so under overload they are held back by not
 * being read, and nothing that has been read is refused for room.
 *
 * <p>A request is read once it has room in memory, and the cluster has less to store than it gets done in two seconds. A longer
 * queue would only make quiet clients wait behind busy ones. Connections that wait get equal numbers of bytes, by start-time
 * fair queueing, so one that sends little goes next.
 */
final class RequestQueue {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int WINDOW_SECONDS = 2;
    private static final long LEAST_BYTES_PER_S = 2 << 20;

    /** What is kept of the peak for each second in which something is answered. A stall therefore leaves it as it was. */
    private static final double PEAK_KEPT = 0.9;

    private final Loop loop;
    private final Budget memory;
    private final Runnable serve = this::serve;
    private final TreeSet<Place> waiting = new TreeSet<>(
            Comparator.<Place>comparingLong(place -> place.startTag).thenComparingLong(place -> place.number));
    private long virtualBytes;
    private long arrivals;
    private long waitingBytes;
    private long inServiceBytes;
    private long secondEndNs;
    private long secondBytes;
    private double peakBytesPerS;
    private boolean serving;

    /** One connection's place. It has at most one request waiting. */
    static final class Place {
        private final Runnable onAdmitted;
        private long startTag;
        private long finishTag;
        private long number;
        private int bytes;

        Place(Runnable onAdmitted) {
            this.onAdmitted = onAdmitted;
        }
    }

    RequestQueue(Loop loop, Budget memory) {
        this.loop = loop;
        this.memory = memory;
        this.secondEndNs = loop.nowNs();
    }

    Budget memory() {
        return memory;
    }

    /** Takes memory for a request and returns true, or returns false and tells the place once it has. */
    boolean admit(Place place, int bytes) {
        place.startTag = Math.max(virtualBytes, place.finishTag);
        place.finishTag = place.startTag + bytes;
        place.number = arrivals++;
        place.bytes = bytes;
        if (waiting.isEmpty() && hasRoom()) {
            take(place);
            return true;
        }
        waiting.add(place);
        waitingBytes += bytes;
        return false;
    }

    void leave(Place place) {
        waitingBytes -= waiting.remove(place) ? place.bytes : 0;
    }

    boolean isAwaited() {
        return !waiting.isEmpty();
    }

    /** Counts the bytes of produce requests that are arriving quickly or being stored. It may be negative. */
    void addInService(long bytes) {
        inServiceBytes += bytes;
        if (bytes < 0 && isAwaited() && !serving) {
            serving = true;
            loop.afterTurn(serve);
        }
    }

    /** A produce request has been stored, or refused. */
    void onAnswered(int bytes) {
        if (loop.nowNs() - secondEndNs >= 0) {
            secondEndNs = loop.nowNs() + SECOND_NS;
            secondBytes = 0;
            peakBytesPerS *= PEAK_KEPT;
        }
        secondBytes += bytes;
        peakBytesPerS = Math.max(peakBytesPerS, secondBytes);
        addInService(-bytes);
    }

    /**
     * How long a client should send nothing, whose request waited so long to be read. It is back before the present queue can have
     * gone, so the cluster never idles for it. Java's client also adds this to the timeouts of the requests that it has sent.
     */
    int throttleMs(long waitedNs) {
        return (int) Math.min(waitedNs / 1e6, waitingBytes * 1e3 / bytesPerS());
    }

    private double bytesPerS() {
        return Math.max(LEAST_BYTES_PER_S, peakBytesPerS);
    }

    private boolean hasRoom() {
        return inServiceBytes < WINDOW_SECONDS * bytesPerS() && memory.hasRoomOrElse(serve);
    }

    private void take(Place place) {
        virtualBytes = place.startTag;
        memory.take(place.bytes);
    }

    private void serve() {
        serving = false;
        while (isAwaited() && hasRoom()) {
            Place next = waiting.first();
            leave(next);
            take(next);
            next.onAdmitted.run();
        }
    }
}
