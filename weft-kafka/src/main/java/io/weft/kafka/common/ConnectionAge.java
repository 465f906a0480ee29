package io.weft.kafka.common;

import io.weft.protocol.net.Loop;

/** How long ago a connection's client can have sent its first request. It is made when the connection is accepted. */
public final class ConnectionAge {
    private final Loop loop;
    private final long acceptedNs;
    private final boolean mayHaveWaited;

    /** @param mayHaveWaited whether the listener has just woken from a pause, in which the connection may have been made */
    public ConnectionAge(Loop loop, boolean mayHaveWaited) {
        this.loop = loop;
        this.acceptedNs = loop.nowNs();
        this.mayHaveWaited = mayHaveWaited;
    }

    /** Whether it was made after an event whose age another node has just told. No clocks are compared. */
    public boolean isUnder(long ageNs) {
        return !mayHaveWaited && loop.nowNs() - acceptedNs < ageNs;
    }
}
