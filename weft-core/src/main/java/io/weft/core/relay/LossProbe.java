package io.weft.core.relay;

import io.weft.core.context.Cluster;
import io.weft.core.view.Member;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Answers readers' echoes at a relay, and refuses them while its own link loses packets. A reader's few echoes a second would
 * seldom meet a loss, so the relay sends a hundred a second to each of three nodes, once for all its readers.
 *
 * <p>A lost echo comes only after TCP's timeout of 200 ms. If that happens with two of the three, the fault is here. It counts
 * ticks, so that its own pauses accuse nobody, and it sends nothing while no reader is asking.
 */
final class LossProbe {
    private static final long TICK_NS = 10_000_000;
    private static final int PEERS = 3;
    private static final int OVERDUE_TICKS = 10;

    /** How long a loss counts, and how long it goes on after a reader's echo. */
    private static final int MEMORY_TICKS = 200;

    private final Cluster cluster;
    private final AtomicBoolean lossy;
    private final Sessions sessions;
    private final List<Peer> peers = new ArrayList<>();
    private long ticks;
    private int ticksLeft;

    /** It keeps {@code lossy} up to date for the relay's other loops. */
    LossProbe(Cluster cluster, AtomicBoolean lossy) {
        this.lossy = lossy;
        this.cluster = cluster;
        this.sessions = new Sessions(cluster.loop(), new Routes());
    }

    void answer(Reply<Done> reply) {
        if (ticksLeft == 0) {
            peers.clear();
            cluster.loop().schedule(TICK_NS, this::tick);
        }
        ticksLeft = MEMORY_TICKS;
        if (isLossy()) {
            reply.fail(new Failure(Failure.Code.UNAVAILABLE, "this relay is losing packets"));
        } else {
            reply.send(new Done());
        }
    }

    private boolean isLossy() {
        return peers.stream().filter(peer -> ticks < peer.lossyUntil).count() > PEERS / 2;
    }

    private void tick() {
        if (++ticks % MEMORY_TICKS == 0 || peers.isEmpty()) {
            choosePeers();
        }
        peers.forEach(Peer::tick);
        lossy.set(ticksLeft > 1 && isLossy());
        if (--ticksLeft > 0) {
            cluster.loop().schedule(TICK_NS, this::tick);
        }
    }

    /** The next members by id, so that no node is asked by many. */
    private void choosePeers() {
        SortedMap<Integer, Member> members = cluster.view().members();
        int self = cluster.self().id();
        List<String> next = Stream.concat(
                        members.tailMap(self + 1).values().stream(), members.headMap(self).values().stream())
                .filter(Member::up)
                .limit(PEERS)
                .map(Member::address)
                .toList();
        if (!next.equals(peers.stream().map(peer -> peer.address).toList())) {
            peers.clear();
            next.forEach(address -> peers.add(new Peer(address)));
        }
    }

    private final class Peer {
        final String address;
        long lossyUntil;
        long sentTick;
        boolean asking;

        /** A peer that has always been this far away, or has gone, shows no loss. */
        boolean wasQuick;

        Peer(String address) {
            this.address = address;
        }

        void tick() {
            if (!asking) {
                asking = true;
                sentTick = ticks;
                sessions.to(new Endpoint(address, Service.INDEX))
                        .call(new Echo(), MEMORY_TICKS * TICK_NS, done -> end(true), failure -> end(false));
            } else if (wasQuick && ticks - sentTick == OVERDUE_TICKS) {
                lossyUntil = ticks + MEMORY_TICKS;
            }
        }

        private void end(boolean answered) {
            asking = false;
            wasQuick = answered && ticks - sentTick < OVERDUE_TICKS / 2;
        }
    }
}
