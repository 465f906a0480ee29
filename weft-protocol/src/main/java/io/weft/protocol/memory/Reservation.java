package io.weft.protocol.memory;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bytes of a {@link MemoryShare} that are set aside for one frame, or waited for in order. It is used from one loop. */
public final class Reservation {
    /** For a frame that needs none. */
    public static final Reservation NONE = new Reservation(null, 0, () -> {}, ended -> {});

    private enum State {
        NEW,
        WAITING,
        GRANTED,
        RELEASED
    }

    private final @Nullable MemoryShare share;
    private final int bytes;
    private final Runnable onGranted;
    private final Consumer<Reservation> onReleased;
    private final Runnable onTaken = this::onTaken;
    private State state = State.NEW;

    /** {@code onGranted} runs only if {@link #request} has returned false. */
    public Reservation(@Nullable MemoryShare share, int bytes, Runnable onGranted, Consumer<Reservation> onReleased) {
        this.share = share;
        this.bytes = bytes;
        this.onGranted = onGranted;
        this.onReleased = onReleased;
    }

    /** Takes the bytes and returns true, or joins the share's queue. */
    public boolean request(Executor loop) {
        state = share == null || share.takeOrWait(bytes, loop, onTaken) ? State.GRANTED : State.WAITING;
        return isGranted();
    }

    /** The same for a caller that has already been told to wait. */
    public void requestLater(Executor loop) {
        if (request(loop)) {
            state = State.WAITING;
            loop.execute(onTaken);
        }
    }

    public int bytes() {
        return bytes;
    }

    public boolean isGranted() {
        return share == null || state == State.GRANTED;
    }

    /** Gives the bytes back, or leaves the queue. A second call does nothing. */
    public void release() {
        State before = state;
        if (share == null || before == State.RELEASED) {
            return;
        }
        state = State.RELEASED;
        if (before == State.GRANTED) {
            share.giveBack(bytes);
        } else if (before == State.WAITING) {
            share.stopWaiting(onTaken);
        }
        onReleased.accept(this);
    }

    private void onTaken() {
        if (state == State.WAITING) {
            state = State.GRANTED;
            onGranted.run();
        } else if (share != null) {
            share.giveBack(bytes);
        }
    }
}
