package io.weft.cli.pipe;

import java.time.Duration;

/**
 * Holds up the input while more is unanswered than the cluster has lately taken in a small part of the timeout. A file can wait, but lines
 * in the publisher's buffer time out, and under a quota a full buffer can take longer than that.
 */
final class InputWindow {
    private static final int LEAST_BYTES = 16 << 10;
    private static final int BATCHES_IN_WINDOW = 8;
    private static final int PARTS_OF_TIMEOUT = 6;

    private final double memoryNs;
    private long unansweredBytes;
    private double recentBytes;
    private long answeredNs = System.nanoTime();
    private volatile long windowBytes = LEAST_BYTES;

    InputWindow(Duration timeout) {
        this.memoryNs = (double) timeout.toNanos() / PARTS_OF_TIMEOUT;
    }

    /** A broker takes a batch of any size on a quota, and the next one waits until that is paid for. So batches are small while the window is. */
    long batchBytes() {
        return Math.max(LEAST_BYTES / 2, windowBytes / BATCHES_IN_WINDOW);
    }

    /** An interrupt ends the wait, and is left for the caller's next one. */
    synchronized void take(int bytes) {
        try {
            while (unansweredBytes >= windowBytes) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        unansweredBytes += bytes;
    }

    synchronized void onAnswered(int bytes) {
        long nowNs = System.nanoTime();
        recentBytes = recentBytes * Math.exp((answeredNs - nowNs) / memoryNs) + bytes;
        windowBytes = LEAST_BYTES + (long) recentBytes;
        answeredNs = nowNs;
        unansweredBytes -= bytes;
        notifyAll();
    }
}
