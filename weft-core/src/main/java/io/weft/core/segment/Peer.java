package io.weft.core.segment;

import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import org.jspecify.annotations.Nullable;

/** What one writer knows of one incarnation of a replica. */
final class Peer {
    final Replica replica;
    final Endpoint endpoint;

    /** Asks behind the appends, so it is answered once they have arrived. */
    final Probe behind;

    /** Asks on a connection of its own, so it is answered however full the link or slow the disk is. */
    final Probe beside;

    @Nullable
    Session session;

    @Nullable
    Session besideSession;

    /** A moving average of the time from an append to its sync, or 0 if none has been timed. */
    long latencyNs;

    /** The longest of those times, which fades by half in about two seconds. */
    long peakLatencyNs;

    /** How many checks in a row found it stalled, and how many found it slower than the others. */
    int stalledChecks;

    int slowChecks;

    /** It is avoided while there are enough others. */
    boolean shunned;

    long shunnedSinceNs;
    long shunNs;

    /** It is not used at all, until it has answered that it has room. */
    boolean barred;

    boolean full;
    boolean asking;

    Peer(Loop loop, Replica replica, Endpoint endpoint) {
        this.behind = new Probe(loop);
        this.beside = new Probe(loop);
        this.replica = replica;
        this.endpoint = endpoint;
    }

    void onLatency(long sampleNs) {
        peakLatencyNs = Math.max(peakLatencyNs, sampleNs);
        latencyNs = latencyNs == 0 ? sampleNs : latencyNs + (sampleNs - latencyNs) / 4;
    }

    /** Closing the session also frees whatever waits to be sent on it. */
    void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
        if (besideSession != null) {
            besideSession.close();
            besideSession = null;
        }
        behind.reset();
        beside.reset();
    }
}
