package io.weft.cli.pipe;

import java.time.Duration;

/**
 * Holds up the input while more is unanswered than the cluster has lately taken in a small part of the timeout. A file can wait, but lines
 * in the publisher's buffer time out, and under a quota a full buffer can take longer than that.
 */
final class SendWindow {
    private static final int LEAST_BYTES = 512 << 10;
    private static final int PARTS_OF_TIMEOUT = 6;

    private final double memoryNs;
    private long unansweredBytes;
    private double recentBytes;
    private long answeredNs = System.nanoTime();

    SendWindow(Duration timeout) {
        this.memoryNs = (double) timeout.toNanos() / PARTS_OF_TIMEOUT;
    }

    /** An interrupt ends the wait, and is left for the caller's next one. */
    synchronized void take(int bytes) {
        try {
            while (unansweredBytes >= LEAST_BYTES + recentBytes) {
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
        answeredNs = nowNs;
        unansweredBytes -= bytes;
        notifyAll();
    }
}
