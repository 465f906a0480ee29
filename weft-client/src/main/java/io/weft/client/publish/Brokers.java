package io.weft.client.publish;

import io.weft.client.context.ClientContext;
import io.weft.protocol.front.Describe.Server;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.HedgeBudget;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one loop knows of the cluster's brokers, whichever of its connections it learnt that on. */
final class Brokers {
    private static final Logger LOG = LoggerFactory.getLogger(Brokers.class);
    private static final long LONGEST_GRACE_NS = 2_000_000_000L;
    private static final long WELCOME_NS = 10_000_000_000L;

    final Loop loop;
    final Timers timers;
    final Latency latency = new Latency();
    final HedgeBudget hedges;
    final BandwidthProbe bandwidth;
    final PreferredPlaces preferred = new PreferredPlaces();
    final Counts counts = new Counts();
    /** How many clients its publishers speak for now. */
    volatile IntSupplier clients = () -> 1;
    /** The index of the broker that this client is a part of, or -1. */
    int local = -1;
    /** How many links owe answers. */
    int busyLinks;
    /** Whether the broker that was heard last has room to spare, so that fewer brokers might do. */
    boolean underused;

    /** Follows the sizes of the batches that are sent. */
    int usualBatchBytes;

    /** When any link last heard its broker. */
    long heardNs = Long.MIN_VALUE;
    /** No batch that was left with a silent broker is sent again before this. */
    long resendsFromNs = Long.MIN_VALUE;

    private final ClientContext context;
    private final int lane;
    private final UploadWindow.Shared windows;
    /** Kept as long as the links that share them, also while a broker is away. */
    private final Map<String, RemoteBroker> known = new LinkedHashMap<>();

    private List<String> addresses = List.of();
    private BrokerRing ring = BrokerRing.EMPTY;
    private BrokerRing otherRacks = BrokerRing.EMPTY;

    /** The ids of all brokers that it has heard of. */
    private final Set<Integer> met = new HashSet<>();

    /** Those that the latest new ids belong to, and when they came. */
    private List<String> newcomers = List.of();

    private long newcomersNs;
    private int digest;
    private String trouble = "";
    private long troubleNs;
    private long turn;
    private long turnReadNs = Long.MIN_VALUE;

    Brokers(ClientContext context, int lane) {
        this.context = context;
        this.loop = context.loop();
        this.timers = new Timers(loop);
        this.hedges = new HedgeBudget(loop.nowNs());
        this.bandwidth = new BandwidthProbe(loop, timers);
        this.lane = lane;
        this.windows = new UploadWindow.Shared(loop, latency);
    }

    /** Those of {@link #ring}, and then those of {@link #otherRacks}. It is the same list until the brokers change. */
    List<String> addresses() {
        return addresses;
    }

    /** The brokers in this client's rack, or all if it has none there. */
    BrokerRing ring() {
        return ring;
    }

    BrokerRing otherRacks() {
        return otherRacks;
    }

    RemoteBroker at(String address) {
        return known.computeIfAbsent(address, unused -> {
            BrokerHealth health = new BrokerHealth(latency, (from, to) -> {
                LOG.debug("Broker {} was {} and is {}", address, from, to);
                if (from == PeerHealth.State.HEALTHY) {
                    counts.onBrokerLeft();
                }
            });
            return new RemoteBroker(
                    loop,
                    timers,
                    latency,
                    new Endpoint(address, Service.BROKER, lane),
                    health,
                    new UploadWindow(windows));
        });
    }

    /** The current turn of the {@link BrokerPreference}. */
    long turn(long nowNs) {
        if (turnReadNs < nowNs - Times.TICK_NS) {
            turnReadNs = nowNs;
            turn = BrokerPreference.turn(loop.wallMs());
        }
        return turn;
    }

    /** A broker that was just added has an even chance, whatever the {@link BrokerPreference}. Returns its index if it is drawn, or -1. */
    int drawNewcomer(long nowNs) {
        if (newcomers.isEmpty() || addresses.isEmpty() || nowNs - newcomersNs > WELCOME_NS) {
            return -1;
        }
        int index = loop.random().nextInt(ring.brokers().size());
        return newcomers.contains(addresses.get(index)) ? index : -1;
    }

    /** Draws the brokers for a {@link BandwidthProbe}, the healthiest first. */
    List<Endpoint> drawOthers(BrokerHealth than, long nowNs) {
        List<String> others = new ArrayList<>(addresses);
        others.removeIf(address -> at(address).health.equals(than));
        Collections.shuffle(others, new Random(loop.random().nextLong()));
        others.sort(Comparator.comparing(address -> at(address).health.state(nowNs)));
        return others.stream()
                .limit(BandwidthProbe.BROKERS)
                .map(address -> new Endpoint(address, Service.BROKER, lane))
                .toList();
    }

    void onTopology() {
        List<Server> servers =
                context.topology().servers().stream().filter(Server::broker).toList();
        Set<String> before = Set.copyOf(addresses);
        layOut(servers);
        local = addresses.indexOf(context.ownNode());
        boolean isFirst = met.isEmpty();
        List<String> added = new ArrayList<>();
        for (Server server : servers) {
            if (met.add(server.id()) && !isFirst) {
                added.add(server.address());
            } else if (!isFirst && !before.contains(server.address())) {
                at(server.address()).health.onReturned(loop.nowNs());
            }
        }
        if (!added.isEmpty()) {
            newcomers = added;
            newcomersNs = loop.nowNs();
        }
        digest = BrokerOutcomes.digest(servers.stream().mapToInt(Server::id));
    }

    private void layOut(List<Server> servers) {
        Predicate<Server> sharesRack = context.sharesRack();
        Predicate<Server> isNear = servers.stream().anyMatch(sharesRack) ? sharesRack : server -> true;
        ring = ring.with(servers.stream().filter(isNear).map(Server::address).toList());
        otherRacks = otherRacks.with(
                servers.stream().filter(isNear.negate()).map(Server::address).toList());
        List<String> all = Stream.concat(ring.brokers().stream(), otherRacks.brokers().stream())
                .toList();
        addresses = all.equals(addresses) ? addresses : all;
    }

    void onSend(boolean again, int bytes, long nowNs) {
        counts.onSend(again);
        if (!again) {
            hedges.onFirstSend(bytes, nowNs);
        }
    }

    /** If no other broker was heard meanwhile, the stall was everybody's, and they come back one by one. */
    void onSilenceEnded(long silenceNs, long nowNs) {
        if (heardNs <= nowNs - silenceNs / 2) {
            resendsFromNs = Math.max(resendsFromNs, nowNs + Math.min(silenceNs / 4, LONGEST_GRACE_NS));
            known.values().forEach(broker -> broker.window.onStall(silenceNs));
        }
    }

    void compare(int theirDigest) {
        if (theirDigest != digest) {
            context.dispute();
        }
    }

    void onLinkDown(String address, Failure cause) {
        trouble = " (broker " + address + ": " + cause.message() + ")";
        troubleNs = loop.nowNs();
        context.silences().onSilent(address, troubleNs);
        context.refresh();
    }

    /** The latest failure of a link, to be put into a sentence, or nothing. */
    String trouble() {
        return loop.nowNs() - troubleNs < Times.RECENT_FAILURE_NS ? trouble : "";
    }

    void close() {
        bandwidth.close();
        known.values().forEach(RemoteBroker::close);
    }
}
