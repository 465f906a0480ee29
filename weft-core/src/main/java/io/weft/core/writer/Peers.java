package io.weft.core.writer;

import io.micrometer.core.instrument.MeterRegistry;
import io.weft.core.context.Cluster;
import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.core.view.FullestBrokers;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.PeerGroup;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.PeerHealth.State;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The replicas that one writer knows: its connections to them, and which it would choose, by {@link ReplicaPlacement} and health. */
final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final long LOSS_COUNTS_NS = 50 * PeerHealth.TOLERANCE_NS;
    private static final long JOINS_WAIT_NS = 20 * PeerHealth.TOLERANCE_NS;

    private static final long FIRST_PAUSE_NS = 100 * PeerHealth.TOLERANCE_NS;
    /** With fewer, some brokers' links stay partly idle. Each costs an open segment, and is one more set whose loss would lose data. */
    static final int COPY_SETS = 9;

    final PeerGroup group = new PeerGroup(FIRST_PAUSE_NS, 12 * FIRST_PAUSE_NS);

    final SendWindow window = new SendWindow();

    private final Cluster cluster;
    private final MeterRegistry metrics;
    private final Routes routes;
    private final boolean batches;
    private final boolean mayInsist;
    private final int lane;
    private final int firstFaults;
    private final Map<Replica, Peer> peers = new LinkedHashMap<>();
    private final SilentRack silentRack = new SilentRack(peers.values(), this::canDoWithout);
    private Map<Integer, Member> members = Map.of();
    /** Later members, which differ only by some that have joined. */
    private Map<Integer, Member> grown = Map.of();

    private long placedNs;
    private ReplicaPlacement placement;
    /** Where on the ring the search for replicas starts. */
    private int from;

    private Map<Integer, Member> ruledMembers = Map.of();
    private Map<Integer, ?> facts = Map.of();
    private Set<Integer> fullest = Set.of();
    private List<String> brokerRacks = List.of();
    private int copies;
    private boolean insists;
    private boolean pressed;
    private boolean canSpread;
    private int avoided;
    private long lossCountsUntilNs = Long.MIN_VALUE;
    private long racks;
    private long brokers;
    private boolean changed = true;

    Peers(
            Cluster cluster,
            MeterRegistry metrics,
            Routes routes,
            Kind kind,
            int segmentLane,
            int firstFaults,
            boolean areNew) {
        this.cluster = cluster;
        this.metrics = metrics;
        this.routes = routes;
        this.batches = kind == Kind.BATCHES;
        this.mayInsist = batches && areNew;
        this.lane = batches ? segmentLane : StoreMessages.SYSTEM_LANE;
        this.firstFaults = firstFaults;
        this.copies = firstFaults + 1;
        this.placement = new ReplicaPlacement(List.of(), copies, false);
        this.from = cluster.self().id();
        wander();
    }

    /** A writer of system records has each segment elsewhere, so that no three brokers get all of them. */
    void wander() {
        if (lane == StoreMessages.SYSTEM_LANE) {
            from = ReplicaPlacement.anywhere(cluster.loop().random().nextInt());
        }
    }

    /** Catches up with the view, and returns whether {@link #choose} may now answer differently. */
    boolean refresh() {
        ClusterView view = cluster.view();
        boolean twoRacks = placement.needsTwoRacks();
        int copiesBefore = copies;
        if (ruledMembers != view.members() || facts != view.facts()) {
            ruledMembers = view.members();
            facts = view.facts();
            copies = Faults.in(view, firstFaults).copies();
            insists = mayInsist && RackRule.isInsisted(view, copies);
            twoRacks = insists || RackRule.twoCount(view, copies);
            Set<Integer> before = fullest;
            fullest = batches ? FullestBrokers.in(view) : Set.of();
            changed |= !fullest.equals(before);
        }
        if (copies != copiesBefore
                || twoRacks != placement.needsTwoRacks()
                || (members != view.members() && !awaitsMoreJoins())) {
            placedNs = cluster.loop().nowNs();
            Map<Integer, Member> before = members;
            members = cluster.view().members();
            if (before.values().stream()
                    .anyMatch(was ->
                            was.up() && was.has(Role.BROKER) && !cluster.view().isUp(was.id(), was.incarnation()))) {
                lossCountsUntilNs = cluster.loop().nowNs() + LOSS_COUNTS_NS;
            }
            placement = placement.after(members.values(), copies, twoRacks);
            List<String> addresses = members.values().stream()
                    .filter(member -> member.has(Role.BROKER))
                    .map(Member::address)
                    .toList();
            canSpread = copies > 1 && addresses.size() > 2 * copies && !Endpoint.areOnOneHost(addresses.stream());
            brokers = members.values().stream()
                    .filter(member -> member.takes(Role.BROKER))
                    .count();
            brokerRacks = members.values().stream()
                    .filter(member -> member.takes(Role.BROKER))
                    .map(Member::rack)
                    .distinct()
                    .toList();
            peers.values().stream().filter(peer -> !isUp(peer.replica)).forEach(Peer::disconnect);
            peers.keySet().removeIf(replica -> !isUp(replica));
            for (Member was : before.values()) {
                Member now = members.get(was.id());
                if (now != null && now.takes(Role.BROKER) && now.incarnation() != was.incarnation()) {
                    onReturned(now);
                }
            }
            changed = true;
        }
        if (!changed) {
            return false;
        }
        makeRoom(List.of());
        if (choose(List.of()) == null) {
            silentRack.end();
        }
        avoided = inState(State.AVOIDED).size();
        List<Replica> best = choose(List.of());
        racks = best == null ? 0 : racks(best);
        changed = false;
        return true;
    }

    /** If this node itself has been away, it has blamed its replicas for that. */
    private void onReturned(Member broker) {
        if (broker.id() == cluster.self().id()) {
            pardonAll();
        } else if (pressed) {
            peer(replica(broker)).health.onReturned(cluster.loop().nowNs());
        }
    }

    /** Each choice of replicas goes through all members and may register spares, so a large cluster's joins are taken in lots. */
    private boolean awaitsMoreJoins() {
        ClusterView view = cluster.view();
        if (racks == 0 || !Tree.mayBeLarge(view) || cluster.loop().nowNs() - placedNs > JOINS_WAIT_NS) {
            return false;
        }
        if (grown != view.members()
                && members.values().stream()
                        .allMatch(old -> old.equals(view.members().get(old.id())))) {
            grown = view.members();
        }
        return grown == view.members();
    }

    /** Pardons avoided replicas if there are too few others beside the given ones, and if that helps. */
    void makeRoom(List<Replica> without) {
        if (place(replica -> !without.contains(replica) && (isUsable(replica) || is(replica, State.AVOIDED))) != null) {
            peers.values().stream()
                    .filter(peer -> peer.is(State.AVOIDED))
                    .sorted(Comparator.comparingLong(peer -> peer.health.avoidedUntilNs()))
                    .takeWhile(peer -> choose(without) == null)
                    .forEach(peer -> peer.health.pardon());
        }
    }

    /** Whether the brokers are so few that all of them keep each other's copies. */
    boolean areFew() {
        return brokers <= 2L * copies;
    }

    /**
     * Whether more copy sets could help. Brokers on one host share no links, and a few already keep each other's copies. Those that are down
     * count, since a loss is no time to give up balance.
     */
    boolean canSpread() {
        return canSpread;
    }

    /** A writer that is pressed places its copies for speed alone, on the {@link FullestBrokers} too. */
    void setPressed(boolean isPressed) {
        changed |= pressed != isPressed && !fullest.isEmpty();
        pressed = isPressed;
    }

    int copies() {
        return copies;
    }

    boolean isPressed() {
        return pressed;
    }

    void onSilent(Peer peer, long nowNs) {
        silentRack.onSilent(peer, cluster.self(), nowNs);
    }

    void pardonAll() {
        peers.values().forEach(peer -> peer.health.pardon());
    }

    /** Lets pauses run out, asks those that refused whether they have room, and hangs up on those not wanted. */
    void review(long nowNs, Predicate<Replica> wanted) {
        changed |= silentRack.endsAt(nowNs);
        for (Peer peer : peers.values()) {
            peer.health.onTick(nowNs);
            if (!peer.is(State.DOWN)) {
                if (peer.session != null && !wanted.test(peer.replica)) {
                    peer.disconnect();
                }
            } else if (!peer.asking) {
                peer.asking = true;
                session(peer)
                        .call(
                                new StoreMessages.AskRoom(),
                                Probe.TIMEOUT_NS,
                                done -> {
                                    peer.asking = false;
                                    peer.full = false;
                                    peer.health.setDown(false);
                                },
                                failure -> {
                                    peer.asking = false;
                                    onRefusal(peer, failure);
                                });
            }
        }
    }

    /** Stops using a replica that refused an append or lost its connection. */
    void onRefusal(Peer peer, Failure failure) {
        boolean full = failure.code() == Failure.Code.FULL;
        changed |= full != peer.full;
        peer.full = full;
        if (!full) {
            peer.avoid(cluster.loop().nowNs());
            peer.disconnect();
        }
        peer.health.setDown(true);
        peer.health.setLate(false);
    }

    /** The best replicas that leave out the given ones, or null if there are not enough. */
    @Nullable
    List<Replica> choose(List<Replica> without) {
        Predicate<Replica> usable = replica -> isUsable(replica) && !without.contains(replica);
        List<Replica> nearest = place(usable);
        if (nearest == null || pressed || nearest.stream().noneMatch(replica -> fullest.contains(replica.node()))) {
            return nearest;
        }
        List<Replica> roomy = place(usable.and(replica -> !fullest.contains(replica.node())));
        return roomy != null && racks(roomy) >= racks(nearest) ? roomy : nearest;
    }

    /**
     * For each other rack that all the given sets use, the best replicas outside it. A rack may take the root's leader with it, and then no segment can be
     * registered. Among many racks, the loss of one stops few writers.
     */
    List<List<Replica>> outsideEachRack(List<List<Replica>> held) {
        List<List<Replica>> sets = new ArrayList<>();
        for (String rack : batches && brokerRacks.size() <= 2 * copies ? brokerRacks : List.<String>of()) {
            Predicate<Replica> isInside = replica -> members(List.of(replica)).stream()
                    .anyMatch(member -> member.rack().equals(rack));
            if (!rack.equals(cluster.self().rack())
                    && held.stream().allMatch(replicas -> replicas.stream().anyMatch(isInside))) {
                Stream.ofNullable(place(isInside.negate().and(this::isUsable))).forEach(sets::add);
            }
        }
        return sets;
    }

    /** The best set and some others, in as many racks. */
    List<List<Replica>> copySets() {
        Set<Set<Replica>> seen = new HashSet<>();
        // Among few brokers, many permutations give the same set.
        return IntStream.range(0, 3 * COPY_SETS)
                .mapToObj(placement::permuted)
                .flatMap(alternative -> Stream.ofNullable(place(alternative, this::isUsable)))
                .filter(replicas -> keepsRacks(replicas) && seen.add(Set.copyOf(replicas)))
                .limit(COPY_SETS)
                .toList();
    }

    /** Whether a writer that has no place should blame full disks. If one rack has room, it waits for the root to give the others up. */
    boolean isAnyFull() {
        return peers.values().stream().anyMatch(peer -> peer.full)
                && (insists || place(placement.after(members.values(), copies, false), this::isUsable) == null);
    }

    private boolean canDoWithout(String rack) {
        return placement.complete(List.of(), from, member -> !member.rack().equals(rack)) != null;
    }

    boolean isLocal(Peer peer) {
        return peer.replica.node() == cluster.self().id();
    }

    boolean isUsable(Replica replica) {
        Peer peer = peers.get(replica);
        return isUp(replica) && (peer == null || peer.isUsable());
    }

    boolean is(Replica replica, State state) {
        Peer peer = peers.get(replica);
        return peer != null && peer.is(state);
    }

    List<Replica> inState(State state) {
        return peers.keySet().stream().filter(replica -> is(replica, state)).toList();
    }

    /** How many were avoided at the last {@link #refresh}. A broker that has just died counts too, since its load makes others seem slow. */
    int avoided() {
        return avoided + (cluster.loop().nowNs() < lossCountsUntilNs ? 1 : 0);
    }

    /** Whether a segment that was registered earlier is on as many machines, and in as many racks, as the cluster now calls for. */
    boolean isSpread(SegmentInfo segment) {
        return placement.isSpread(members(segment.replicas()));
    }

    /** Whether some replicas are in as many racks as the best ones. Slowness alone is no reason to have fewer. */
    boolean keepsRacks(List<Replica> replicas) {
        return racks(replicas) >= racks;
    }

    /** Connects ahead of need, so that a hedge waits for no handshake. */
    void connect(SegmentInfo spare) {
        spare.replicas().stream().filter(this::isUsable).forEach(replica -> session(peer(replica)));
    }

    OpenSegment open(SegmentInfo info, long nowNs) {
        Peer[] replicas = info.replicas().stream().map(this::peer).toArray(Peer[]::new);
        Session[] sessions = new Session[replicas.length];
        for (int i = 0; i < replicas.length; i++) {
            sessions[i] = session(replicas[i]);
        }
        return new OpenSegment(info, replicas, sessions, nowNs);
    }

    void close() {
        peers.values().forEach(Peer::disconnect);
    }

    private @Nullable List<Replica> place(Predicate<Replica> usable) {
        return place(placement, usable);
    }

    private @Nullable List<Replica> place(ReplicaPlacement by, Predicate<Replica> usable) {
        List<Member> chosen =
                by.complete(List.of(), from, member -> !silentRack.has(member) && usable.test(replica(member)));
        return chosen == null ? null : chosen.stream().map(Peers::replica).toList();
    }

    private long racks(List<Replica> replicas) {
        return members(replicas).stream().map(Member::rack).distinct().count();
    }

    private List<Member> members(List<Replica> replicas) {
        return replicas.stream()
                .map(replica -> members.get(replica.node()))
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean isUp(Replica replica) {
        Member member = members.get(replica.node());
        return member != null && member.up() && member.incarnation() == replica.incarnation();
    }

    private Peer peer(Replica replica) {
        Member broker = Objects.requireNonNull(members.get(replica.node()));
        return peers.computeIfAbsent(
                replica,
                key -> new Peer(
                        cluster.loop(),
                        key,
                        broker,
                        new Endpoint(broker.address(), Service.STORE, lane),
                        new PeerHealth(group, (last, next) -> onChange(key, last, next))));
    }

    private void onChange(Replica replica, State last, State next) {
        boolean passing = next == State.LATE || (last == State.LATE && next == State.HEALTHY);
        changed |= !passing;
        String state = next.name().toLowerCase(Locale.ROOT);
        LOG.atLevel(passing ? Level.DEBUG : Level.INFO).log("Node {} is now {} as a replica", replica.node(), state);
        metrics.counter("weft.store.replica.changes", "to", state).increment();
    }

    private Session session(Peer peer) {
        if (peer.session == null || !peer.session.isOpen()) {
            peer.session = Session.connect(cluster.loop(), peer.endpoint, routes);
        }
        return peer.session;
    }

    private static Replica replica(Member member) {
        return new Replica(member.id(), member.incarnation());
    }
}
