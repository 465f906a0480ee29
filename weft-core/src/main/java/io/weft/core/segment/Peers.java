package io.weft.core.segment;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.Member;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One writer's opinion of the replicas: which to use, and when to leave one. Besides keeping
 * to the {@link Placement}, it affects only speed.
 *
 * <p>A replica that is late is asked two questions, to tell three causes apart. If it answers neither, it is frozen and is
 * left soon. If it answers only beside the appends, its link is full, and a move would add to the load. If it answers
 * both, its disk is slow: it is judged against the others of its segment, and gets at least three times the longest sync
 * of late. Each move beyond f in a short time doubles the patience, so a writer cannot storm. A slow replica is left only
 * if there is somewhere else to go.
 */
final class Peers {
    /** How often {@link #laggard} is called while appends are outstanding. */
    static final long CHECK_NS = 15_000_000;

    private static final long LATE_NS = 30_000_000;
    private static final long PATIENCE_NS = 90_000_000;
    private static final long ALL_SILENT_NS = 2_000_000_000L;
    private static final long HUNG_NS = 10_000_000_000L;
    private static final long SLOW_NS = 20_000_000;
    private static final int SLOW_CHECKS = 150;
    private static final long FIRST_SHUN_NS = 4_000_000_000L;
    private static final long LONGEST_SHUN_NS = 120_000_000_000L;
    private static final long MOVE_FORGOTTEN_NS = 3_000_000_000L;

    private final Cluster cluster;
    private final Routes routes;
    private final int lane;
    private final int copies;
    private final Map<Replica, Peer> peers = new LinkedHashMap<>();
    private Map<Integer, Member> members = Map.of();
    private Placement placement;
    private int recentMoves;
    private long lastMoveNs;
    private boolean changed = true;

    /** A replica to leave. One that is not stalled is only slow, and may finish what it was sent. */
    record Laggard(Peer peer, boolean stalled) {}

    Peers(Cluster cluster, Routes routes, int lane, int copies) {
        this.cluster = cluster;
        this.routes = routes;
        this.lane = lane;
        this.copies = copies;
        this.placement = new Placement(List.of(), copies);
    }

    /** Catches up with the view and the clock, and returns whether {@link #choose} may now answer differently. */
    boolean refresh() {
        if (members != cluster.view().members()) {
            members = cluster.view().members();
            placement = new Placement(members.values(), copies);
            peers.values().stream().filter(peer -> !isUp(peer.replica)).forEach(Peer::disconnect);
            peers.keySet().removeIf(replica -> !isUp(replica));
            changed = true;
        }
        if (!changed) {
            return false;
        }
        changed = false;
        while (choose(List.of()) == null) {
            Peer earliest = peers.values().stream()
                    .filter(peer -> peer.shunned)
                    .min(Comparator.comparingLong(peer -> peer.shunnedSinceNs))
                    .orElse(null);
            if (earliest == null) {
                break;
            }
            earliest.shunned = false;
        }
        return true;
    }

    /** Lets shuns run out, and asks those that are barred whether they can be used again. */
    void review(long nowNs) {
        if (recentMoves > 0 && nowNs - lastMoveNs > MOVE_FORGOTTEN_NS) {
            recentMoves--;
            lastMoveNs = nowNs;
        }
        for (Peer peer : peers.values()) {
            peer.peakLatencyNs -= peer.peakLatencyNs / 16;
            peer.behind.fade();
            peer.beside.fade();
            if (peer.shunned && nowNs - peer.shunnedSinceNs > peer.shunNs) {
                peer.shunned = false;
                changed = true;
            }
            if (peer.barred && !peer.asking) {
                peer.asking = true;
                session(peer)
                        .call(
                                new StoreMessages.AskRoom(),
                                ALL_SILENT_NS,
                                done -> onRoom(peer, false, false),
                                failure -> onRoom(peer, true, failure.code() == Failure.Code.FULL));
            }
        }
    }

    private void onRoom(Peer peer, boolean barred, boolean full) {
        changed |= peer.barred != barred || peer.full != full;
        peer.asking = false;
        peer.barred = barred;
        peer.full = full;
        if (barred && !full) {
            peer.disconnect();
        }
    }

    /** The best replicas that leave out the given ones, or null if there are not enough. */
    @Nullable
    List<Replica> choose(List<Replica> without) {
        return place(replica -> isUsable(replica) && !without.contains(replica));
    }

    boolean isUsable(Replica replica) {
        Peer peer = peers.get(replica);
        return isUp(replica) && (peer == null || !(peer.shunned || peer.barred));
    }

    /** Whether a segment that was registered earlier is on as many machines as the cluster now calls for. */
    boolean isSpread(SegmentInfo segment) {
        return placement.isSpread(segment.replicas().stream()
                .map(replica -> members.get(replica.node()))
                .filter(Objects::nonNull)
                .toList());
    }

    boolean isAnyFull() {
        return peers.values().stream().anyMatch(peer -> peer.full);
    }

    OpenSegment open(SegmentInfo info, long nowNs) {
        Peer[] replicas = info.replicas().stream().map(this::peer).toArray(Peer[]::new);
        Session[] sessions = new Session[replicas.length];
        for (int i = 0; i < replicas.length; i++) {
            sessions[i] = session(replicas[i]);
        }
        return new OpenSegment(info, replicas, sessions, nowNs);
    }

    /** Stops using a replica that refused an append or dropped its connection. */
    void bar(Peer peer, boolean full, long nowNs) {
        peer.barred = true;
        peer.full = full;
        changed = true;
        if (!full) {
            shun(peer, nowNs);
            peer.disconnect();
        }
    }

    /** Shuns and returns a replica that the segment should be left for, if there is one. */
    @Nullable
    Laggard laggard(OpenSegment segment, long nowNs) {
        long patienceNs = patienceNs(PATIENCE_NS, peer -> peer.peakLatencyNs);
        long answerNs = patienceNs(PATIENCE_NS - LATE_NS, peer -> peer.beside.peakNs());
        for (int i = 0; i < segment.peers.length; i++) {
            Peer peer = segment.peers[i];
            long waitNs = segment.waitNs(i, nowNs);
            long othersNs = ALL_SILENT_NS;
            long slowestOtherNs = 0;
            for (int other = 0; other < segment.peers.length; other++) {
                if (other != i) {
                    long otherNs = Math.max(segment.peers[other].latencyNs, segment.waitNs(other, nowNs));
                    othersNs = Math.min(othersNs, otherNs);
                    slowestOtherNs = Math.max(slowestOtherNs, otherNs);
                }
            }
            if (waitNs > LATE_NS) {
                peer.behind.ask(() -> session(peer));
                peer.beside.ask(() -> besideSession(peer));
            }
            boolean frozen = Math.min(waitNs, peer.beside.waitNs(nowNs)) > answerNs && !areAllInSyncs(segment, nowNs);
            boolean queued = peer.behind.waitNs(nowNs) > LATE_NS && waitNs < ALL_SILENT_NS;
            boolean stalled =
                    frozen || (!queued && waitNs > Math.max(patienceNs, Math.min(4 * othersNs, ALL_SILENT_NS)));
            peer.stalledChecks = stalled ? peer.stalledChecks + 1 : 0;
            // A local copy is always the quickest, so being slower than all the others weighs much more.
            int weight = peer.latencyNs > 8 * slowestOtherNs ? 3 : 1;
            // Where the other links are about as full, so would the next one be.
            boolean crowded = 2 * peer.behind.peakNs() > peer.latencyNs && peer.latencyNs < 2 * slowestOtherNs;
            boolean slow = peer.latencyNs > Math.max(SLOW_NS, 8 * othersNs) && !crowded;
            peer.slowChecks = slow ? peer.slowChecks + weight : 0;
            // With nowhere else to go, a new connection may still get through where the old one hangs.
            boolean hung = waitNs > HUNG_NS;
            // Two checks, since after a pause of this loop the answer may be waiting in the socket.
            if (peer.slowChecks >= SLOW_CHECKS && choose(List.of(peer.replica)) != null) {
                shun(peer, nowNs);
                return new Laggard(peer, false);
            }
            if (peer.stalledChecks >= 2 && (hung || canDoWithout(peer))) {
                recentMoves++;
                lastMoveNs = nowNs;
                shun(peer, nowNs);
                peer.disconnect();
                return new Laggard(peer, true);
            }
        }
        return null;
    }

    void close() {
        peers.values().forEach(Peer::disconnect);
    }

    /** A lane that waits for its own sync is silent. If this node's is and all the others are, their shared disk has stalled. */
    private boolean areAllInSyncs(OpenSegment segment, long nowNs) {
        boolean own = false;
        for (Peer peer : segment.peers) {
            own |= peer.replica.node() == cluster.self().id();
            if (peer.beside.waitNs(nowNs) == 0) {
                return false;
            }
        }
        return own;
    }

    private long patienceNs(long leastNs, ToLongFunction<Peer> peakNs) {
        long patienceNs = leastNs << Math.min(5, Math.max(0, recentMoves - copies + 1));
        for (Peer peer : peers.values()) {
            patienceNs = Math.max(patienceNs, Math.min(3 * peakNs.applyAsLong(peer), ALL_SILENT_NS / 2));
        }
        return patienceNs;
    }

    private void shun(Peer peer, long nowNs) {
        boolean again = peer.shunNs > 0 && nowNs - peer.shunnedSinceNs < peer.shunNs + LONGEST_SHUN_NS / 4;
        peer.shunNs = again ? Math.min(LONGEST_SHUN_NS, 2 * peer.shunNs) : FIRST_SHUN_NS;
        peer.shunnedSinceNs = nowNs;
        peer.shunned = true;
        peer.latencyNs = 0;
        peer.peakLatencyNs = 0;
        peer.stalledChecks = 0;
        peer.slowChecks = 0;
        changed = true;
    }

    private @Nullable List<Replica> place(Predicate<Replica> usable) {
        List<Member> chosen =
                placement.complete(List.of(), cluster.self().id(), member -> usable.test(replica(member)));
        return chosen == null ? null : chosen.stream().map(Peers::replica).toList();
    }

    private boolean canDoWithout(Peer peer) {
        return place(other -> !other.equals(peer.replica) && !isBarred(other)) != null;
    }

    private boolean isBarred(Replica replica) {
        Peer peer = peers.get(replica);
        return peer != null && peer.barred;
    }

    private boolean isUp(Replica replica) {
        Member member = members.get(replica.node());
        return member != null && member.up() && member.incarnation() == replica.incarnation();
    }

    private Peer peer(Replica replica) {
        String address = Objects.requireNonNull(members.get(replica.node())).address();
        return peers.computeIfAbsent(
                replica, key -> new Peer(cluster.loop(), key, new Endpoint(address, Service.STORE, lane)));
    }

    private Session session(Peer peer) {
        if (peer.session == null || !peer.session.isOpen()) {
            peer.session = Session.connect(cluster.loop(), peer.endpoint, routes);
        }
        return peer.session;
    }

    private Session besideSession(Peer peer) {
        if (peer.besideSession == null || !peer.besideSession.isOpen()) {
            peer.besideSession = Session.connect(cluster.loop(), peer.endpoint, new Routes());
        }
        return peer.besideSession;
    }

    private static Replica replica(Member member) {
        return new Replica(member.id(), member.incarnation());
    }
}
