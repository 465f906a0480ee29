package io.weft.kafka;

import io.weft.kafka.common.Budget;
import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.PeerSpeed;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.FlowControl;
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
 *
 * <p>A request holds its memory for as long as its client's link needs. So the one that is next also needs a turn in a {@link FrameQueue}, which keeps
 * slow clients to a part of the memory. It steps aside until it has that.
 */
final class RequestQueue {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int WINDOW_SECONDS = 2;
    private static final long LEAST_BYTES_PER_S = 2 << 20;

    /** What is kept of the peak for each second in which something is answered. A stall therefore leaves it as it was. */
    private static final double PEAK_KEPT = 0.9;

    private final Loop loop;
    private final Budget memory;
    private final FrameQueue turns;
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
        private final PeerSpeed speed;
        private Reservation turn = Reservation.NONE;
        private long startTag;
        private long finishTag;
        private long number;
        private int bytes;

        Place(Loop loop, Runnable onAdmitted) {
            this.speed = new PeerSpeed(loop, loop::nowNs);
            this.onAdmitted = onAdmitted;
        }
    }

    RequestQueue(Loop loop, Budget memory) {
        this.loop = loop;
        this.memory = memory;
        this.turns = memory.newFrameQueue();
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
            return take(place);
        }
        enqueue(place);
        return false;
    }

    /** The place's request is whole. */
    void onArrived(Place place) {
        place.turn.release();
        place.turn = Reservation.NONE;
    }

    void leave(Place place) {
        dequeue(place);
        place.turn.cancel();
        place.turn = Reservation.NONE;
    }

    /** Whether others wait for the memory of requests that are arriving. */
    boolean isMemoryAwaited() {
        return turns.isAwaited() || (isAwaited() && memory.freeBytes() <= 0);
    }

    private boolean isAwaited() {
        return !waiting.isEmpty();
    }

    private void enqueue(Place place) {
        waiting.add(place);
        waitingBytes += place.bytes;
    }

    private void dequeue(Place place) {
        waitingBytes -= waiting.remove(place) ? place.bytes : 0;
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

    double bytesPerS() {
        return Math.max(LEAST_BYTES_PER_S, peakBytesPerS);
    }

    private boolean hasRoom() {
        return inServiceBytes < WINDOW_SECONDS * bytesPerS() && memory.hasRoomOrElse(serve);
    }

    /** Returns false if it must first wait for a turn. */
    private boolean take(Place place) {
        virtualBytes = Math.max(virtualBytes, place.startTag);
        if (place.turn == Reservation.NONE && place.bytes > FlowControl.FREE_BYTES) {
            Runnable onTurn = () -> {
                enqueue(place);
                serve();
            };
            place.turn = new Reservation(turns, place.speed, place.bytes, onTurn, ended -> {});
            if (!place.turn.request()) {
                return false;
            }
        }
        memory.take(place.bytes);
        return true;
    }

    private void serve() {
        serving = false;
        while (isAwaited() && hasRoom()) {
            Place next = waiting.first();
            dequeue(next);
            if (take(next)) {
                next.onAdmitted.run();
            }
        }
    }
}
