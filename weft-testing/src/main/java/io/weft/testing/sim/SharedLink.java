package io.weft.testing.sim;

import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a machine's thin link. As with TCP, the connections that have something to send get equal parts of it. */
final class SharedLink {
    private static final int SEGMENT_BYTES = 16 << 10;

    /** One connection's way through the link. */
    interface Flow {
        /** How much it could pass now. */
        long readyBytes();

        void onPassed(long bytes);
    }

    private final SimWorld world;
    private final Deque<Flow> turns = new ArrayDeque<>();
    private long bytesPerS;
    private int packetBytes;
    private boolean busy;

    SharedLink(SimWorld world, long bytesPerS) {
        this.world = world;
        this.bytesPerS = bytesPerS;
    }

    void setRate(long newBytesPerS) {
        bytesPerS = newBytesPerS;
    }

    /** Each packet then takes as long as so many more bytes would. */
    void setPacketCost(int bytes) {
        packetBytes = bytes;
    }

    /** Gives a flow one turn, after those that wait. */
    void add(Flow flow) {
        turns.add(flow);
        if (!busy) {
            serveNext();
        }
    }

    private void serveNext() {
        Flow flow = turns.poll();
        busy = flow != null;
        if (flow != null) {
            long bytes = Math.min(SEGMENT_BYTES, flow.readyBytes());
            world.at(world.nowNs() + (bytes + packetBytes) * 1_000_000_000L / bytesPerS, () -> {
                flow.onPassed(bytes);
                serveNext();
            });
        }
    }
}
