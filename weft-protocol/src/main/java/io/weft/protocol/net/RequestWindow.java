package io.weft.protocol.net;

import io.weft.protocol.memory.MemoryShare;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes something that is behind may have asked for at once, on one loop. That is the rate at which answers come, times
 * two round trips and a little. So it doubles with each round trip while the link has room, and then keeps the link full with a
 * short queue. It sets no pace: whoever must yield to publishers waits for that before each request.
 *
 * <p>The round trip is the least time that answers have taken on average over a round, so it includes what busy cores and disks add.
 * A window that has shrunk to one request is not the cause of any queue, so it takes the round trip afresh.
 */
public final class RequestWindow {
    public static final int LEAST_STEP_BYTES = 64 << 10;

    /** The pool of buffers still serves this. */
    public static final int MOST_STEP_BYTES = 2 << 20;

    private static final int FIRST_BYTES = 4 * LEAST_STEP_BYTES;
    private static final int STEPS = 8;

    /** Keeps a near link busy while a thread at either end waits for a core. */
    private static final long SLACK_NS = 20_000_000;

    /** Requests for more than this are answered so late that they are made again. */
    private static final long LONGEST_NS = 1_000_000_000;

    /** A quick answer to a small request says little about the rate of large ones. */
    private static final int MOST_GROWTH = 8;

    private final @Nullable MemoryShare memory;
    private final long mostBytes;
    private long limitBytes = FIRST_BYTES;
    private long askedBytes;
    private long heldBytes;
    private long arrivedBytes;
    private long roundTripNs = Long.MAX_VALUE;

    /** A round ends with the answer to a request that was made in it. */
    private Round round = new Round();

    /** For a caller that charges the memory itself. */
    public RequestWindow(long mostBytes) {
        this(null, mostBytes);
    }

    /** Requests hold memory until they end: no more than {@code mostBytes} and one request, and only the first beyond the share's half. */
    public RequestWindow(@Nullable MemoryShare memory, long mostBytes) {
        this.memory = memory;
        this.mostBytes = mostBytes;
    }

    /** It is always true while no request is open. Ask again whenever one has been answered or has ended. */
    public boolean hasRoom() {
        return heldBytes == 0
                || (askedBytes < limitBytes
                        && heldBytes < mostBytes
                        && (memory == null || !(memory.isHalfSpent() || memory.isAwaited())));
    }

    /** A good size for a request. Several are then under way, and none holds the link for long. */
    public int stepBytes() {
        return (int) Math.max(LEAST_STEP_BYTES, Math.min(limitBytes / STEPS, MOST_STEP_BYTES));
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** Counts a request that is sent now, whether there is room or not. */
    public Slot begin(int bytes, long nowNs) {
        return new Slot(bytes, nowNs);
    }

    private void measure(Slot slot, long nowNs) {
        long tookNs = Math.max(1, nowNs - slot.sentNs);
        long spanNs = Math.min(LONGEST_NS, 2 * Math.min(roundTripNs, tookNs) + SLACK_NS);
        long fitting = (long) ((arrivedBytes - slot.arrivedBefore) * Math.min(MOST_GROWTH, (double) spanNs / tookNs));
        round.add(tookNs, fitting);
        setLimit(Math.max(limitBytes, fitting));
        if (slot.sentIn == round) {
            roundTripNs = limitBytes == LEAST_STEP_BYTES ? round.meanNs() : Math.min(roundTripNs, round.meanNs());
            // One stall does not undo all that was learned.
            setLimit(Math.max(limitBytes / 2, round.fittingBytes));
            round = new Round();
        }
    }

    private void setLimit(long bytes) {
        limitBytes = Math.max(LEAST_STEP_BYTES, Math.min(bytes, mostBytes));
    }

    private static final class Round {
        private long sumNs;
        private int answers;
        private long fittingBytes;

        void add(long tookNs, long fitting) {
            sumNs += tookNs;
            answers++;
            fittingBytes = Math.max(fittingBytes, fitting);
        }

        long meanNs() {
            return sumNs / answers;
        }
    }

    /** One request, from when it is sent until its bytes have left memory. */
    public final class Slot {
        private final long sentNs;
        private final long arrivedBefore = arrivedBytes;
        private final Round sentIn = round;
        private int asked;
        private int held;

        private Slot(int bytes, long nowNs) {
            sentNs = nowNs;
            asked = bytes;
            askedBytes += bytes;
            hold(bytes);
        }

        /** Its answer has come, with so many bytes. They leave the link, and stay in memory. */
        public void onAnswer(int bytes, long nowNs) {
            leaveLink();
            hold(bytes);
            arrivedBytes += bytes;
            measure(this, nowNs);
        }

        /** Its bytes have been used, or it was given up. A second call does nothing. */
        public void end() {
            leaveLink();
            hold(0);
        }

        private void leaveLink() {
            askedBytes -= asked;
            asked = 0;
        }

        private void hold(int bytes) {
            if (memory != null && bytes > held) {
                memory.take(bytes - held);
            } else if (memory != null && bytes < held) {
                memory.giveBack(held - bytes);
            }
            heldBytes += bytes - held;
            held = bytes;
        }
    }
}
