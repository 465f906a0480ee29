package io.weft.protocol.net.netty;

import java.util.ArrayDeque;

/** What a connection was given to send before the WELCOME, which tells whether frames get {@link Checksums}. */
final class HeldFrames {
    private final ArrayDeque<Runnable> sends = new ArrayDeque<>();
    private long bytes;

    void add(int frameBytes, Runnable send) {
        bytes += frameBytes;
        sends.add(send);
    }

    /** Those who send must wait then, as they would for a socket. */
    boolean isFull() {
        return bytes > Frames.UNWRITABLE_BYTES;
    }

    /** A connection that has ended releases them instead. */
    void sendAll() {
        sends.forEach(Runnable::run);
    }
}
