package io.weft.core.writer;

import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Session;
import org.jspecify.annotations.Nullable;

/** One writer's connection to one incarnation of a replica. */
final class Peer {
    final Replica replica;
    final Member broker;
    final Endpoint endpoint;
    final PeerHealth health;
    final Probe probe;
    private final Transfer transfer = new Transfer();

    @Nullable
    Session session;

    /** Whether it was late when last judged, and did not answer its probe either. */
    boolean silent;

    long heardNs = Long.MIN_VALUE;

    /** Whether it has been asked if it has room, and has not answered. */
    boolean asking;
    /** Whether it is down because its disk is full. */
    boolean full;

    private long reportedNs = Long.MIN_VALUE;
    private long unreportedNs;
    private int unreported;

    Peer(Loop loop, Replica replica, Member broker, Endpoint endpoint, PeerHealth health) {
        this.replica = replica;
        this.broker = broker;
        this.endpoint = endpoint;
        this.health = health;
        this.probe = new Probe(loop, endpoint);
    }

    boolean is(PeerHealth.State state) {
        return health.state() == state;
    }

    boolean isUsable() {
        return is(PeerHealth.State.HEALTHY) || is(PeerHealth.State.LATE);
    }

    /** How much of the wait for a sync has passed since the append's bytes last moved. */
    long stillNs(long waitNs, long nowNs) {
        return waitNs == 0 || session == null ? waitNs : transfer.stillNs(session.connection(), nowNs - waitNs, nowNs);
    }

    /** Tells it now and then how long appends take, so that its background work can give way to them. */
    void report(long tookNs, long nowNs) {
        unreportedNs += tookNs;
        unreported++;
        if (reportedNs <= nowNs - StoreMessages.AppendsTook.PERIOD_NS && session != null) {
            if (session.connection().peerRelease() >= 7) {
                session.tell(new StoreMessages.AppendsTook(unreportedNs / unreported));
            }
            reportedNs = nowNs;
            unreportedNs = 0;
            unreported = 0;
        }
    }

    /** It is in no new segment for a while, if there are enough others. */
    void avoid(long nowNs) {
        if (isUsable()) {
            health.avoid(nowNs);
            health.setLate(false);
        }
    }

    /** Closing the session also frees whatever waits to be sent on it. */
    void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
        probe.close();
    }
}
