package io.weft.testing.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Counts the bytes of one direction of a connection over {@link SharedLink}s: written, through the sender's link, through the
 * receiver's, arrived, and read. As with TCP, no more leaves than the receiver's socket can hold.
 */
final class SimStream {
    private static final int WINDOW_BYTES = 128 << 10;

    /** What the sender's kernel takes beyond what has left. */
    private static final int SEND_BUFFER_BYTES = 64 << 10;

    private final SimWorld world;
    private final SimMachine from;
    private final SimMachine to;
    private final Runnable onArrived;
    private final Runnable onSent;
    private final Stage out;
    private final Stage in;
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long writtenBytes;
    private long arrivedBytes;
    private long readBytes;
    private boolean closed;

    private record Mark(long offset, Runnable onSent) {}

    SimStream(SimWorld world, SimMachine from, SimMachine to, Runnable onSent, Runnable onArrived) {
        this.world = world;
        this.from = from;
        this.to = to;
        this.onSent = onSent;
        this.onArrived = onArrived;
        this.out = new Stage(from, true, () -> Math.min(writtenBytes, readBytes + WINDOW_BYTES));
        this.in = new Stage(to, false, () -> out.passedBytes);
    }

    /** Returns the offset at which these bytes end. */
    long write(int bytes) {
        writtenBytes += bytes;
        out.offer();
        return writtenBytes;
    }

    /** The receiver has taken all up to an offset from its socket. */
    void readUpTo(long offset) {
        readBytes = Math.max(readBytes, Math.min(offset, arrivedBytes));
        out.offer();
    }

    long writtenBytes() {
        return writtenBytes;
    }

    /** How much the sender's kernel has taken. */
    long sentBytes() {
        return Math.min(writtenBytes, out.passedBytes + SEND_BUFFER_BYTES);
    }

    long arrivedBytes() {
        return arrivedBytes;
    }

    long readBytes() {
        return readBytes;
    }

    /** Runs a task once the kernel has taken all that is written so far. */
    void whenSent(Runnable task) {
        marks.add(new Mark(writtenBytes, task));
        runMarks();
    }

    /** Drops what the sender's kernel has not taken, and returns where the stream now ends. */
    long truncate() {
        writtenBytes = sentBytes();
        return writtenBytes;
    }

    /** The sender has closed, so what waited for its bytes to leave waits no longer. */
    void abandonMarks() {
        while (!marks.isEmpty()) {
            marks.remove().onSent.run();
        }
    }

    /** The receiver has gone, so nothing more takes the links. */
    void close() {
        closed = true;
    }

    private void runMarks() {
        while (!marks.isEmpty() && marks.element().offset <= sentBytes()) {
            marks.remove().onSent.run();
        }
    }

    private void onPassed(Stage stage) {
        if (stage == out) {
            runMarks();
            onSent.run();
            in.offer();
        } else {
            long offset = in.passedBytes;
            world.at(world.nowNs() + world.network().delayNs(from, to, 0), () -> {
                arrivedBytes = Math.max(arrivedBytes, offset);
                onArrived.run();
            });
        }
    }

    private final class Stage implements SharedLink.Flow {
        private final SimMachine machine;
        private final boolean outward;
        private final LongSupplier limit;
        private long passedBytes;
        private boolean queued;

        Stage(SimMachine machine, boolean outward, LongSupplier limit) {
            this.machine = machine;
            this.outward = outward;
            this.limit = limit;
        }

        void offer() {
            if (queued || readyBytes() == 0) {
                return;
            }
            queued = true;
            SharedLink link = world.network().sharedLink(machine, outward);
            if (!world.network().carries(from, to)) {
                world.network().whenChanged(() -> onPassed(0));
            } else if (link == null) {
                onPassed(readyBytes());
            } else {
                link.add(this);
            }
        }

        @Override
        public long readyBytes() {
            return closed ? 0 : limit.getAsLong() - passedBytes;
        }

        @Override
        public void onPassed(long bytes) {
            passedBytes += bytes;
            queued = false;
            SimStream.this.onPassed(this);
            offer();
        }
    }
}
