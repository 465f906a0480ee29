package io.weft.protocol.memory;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Room that is set aside for one frame, or waited for in a {@link FrameQueue}. It is used from one loop. */
public final class Reservation {
    /** For a frame that needs none. */
    public static final Reservation NONE =
            new Reservation(null, new PeerSpeed(Runnable::run, () -> 0), 0, () -> {}, ended -> {});

    private enum State {
        NEW,
        WAITING,
        GRANTED,
        RELEASED
    }

    private final @Nullable FrameQueue queue;
    private final PeerSpeed peer;
    private final int bytes;
    private final Runnable onGranted;
    private final Consumer<Reservation> onReleased;
    private FrameQueue.@Nullable Ticket ticket;
    private State state = State.NEW;
    private long grantedNs;

    /** {@code onGranted} runs only if {@link #request} has returned false. */
    public Reservation(
            @Nullable FrameQueue queue,
            PeerSpeed peer,
            int bytes,
            Runnable onGranted,
            Consumer<Reservation> onReleased) {
        this.queue = queue;
        this.peer = peer;
        this.bytes = bytes;
        this.onGranted = onGranted;
        this.onReleased = onReleased;
    }

    /** For a frame that is small enough to take no turn. It is granted, and {@code onReleased} hears when it has been sent or given up. */
    public static Reservation withoutTurn(int bytes, Consumer<Reservation> onReleased) {
        return new Reservation(null, NONE.peer, bytes, NONE.onGranted, onReleased);
    }

    /** Whether it holds memory of a queue, or waits for some. */
    public boolean takesTurn() {
        return queue != null;
    }

    /** Takes the bytes and returns true, or waits for its turn. */
    public boolean request() {
        if (queue != null) {
            grantedNs = peer.clockNs.getAsLong();
            ticket = new FrameQueue.Ticket(bytes, peer.laneFor(bytes), grantedNs, this::grantSoon);
            state = queue.request(ticket) ? State.GRANTED : State.WAITING;
        }
        return isGranted();
    }

    /** The same for a caller that has already been told to wait. */
    public void requestLater() {
        if (request()) {
            state = State.WAITING;
            grantSoon();
        }
    }

    public int bytes() {
        return bytes;
    }

    public boolean isGranted() {
        return queue == null || state == State.GRANTED;
    }

    /** The frame is through. A second call does nothing. */
    public void release() {
        if (state == State.GRANTED) {
            peer.onThrough(bytes, grantedNs);
        }
        cancel();
    }

    /** Gives the room back unused, or leaves the queue. A second call does nothing. */
    public void cancel() {
        if (this == NONE || state == State.RELEASED) {
            return;
        }
        state = State.RELEASED;
        if (queue != null && ticket != null) {
            queue.leave(ticket, peer.clockNs.getAsLong());
        }
        onReleased.accept(this);
    }

    private void grantSoon() {
        peer.loop.execute(() -> {
            if (state == State.WAITING) {
                state = State.GRANTED;
                grantedNs = peer.clockNs.getAsLong();
                onGranted.run();
            }
        });
    }
}
