package io.weft.client.read;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerGroup;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The feed servers that one loop has left for being slow. A server comes back once its echoes are quick again and it has
 * rested, and rests twice as long each time, since some faults show only under load. At most a third of a ring is left,
 * so an overload cannot empty it.
 */
final class SlowRelays {
    /** It probes for this long after the last pull that it heard of, so an idle reader sends nothing. */
    private static final long WATCH_NS = 50 * Delays.PERIOD_NS;

    /** With how many other servers a subscriber compares its own at each probe, while that may be slow. */
    private static final int WITNESSES = 3;

    private final Loop loop;

    /** Connections for echoes alone. Behind a frame of its own, any relay at work would seem slow. */
    private final Sessions sessions;

    private final Delays delays;
    private final Set<String> suspects = new LinkedHashSet<>();
    private final PeerGroup group = new PeerGroup(10 * Delays.PERIOD_NS, 12 * WATCH_NS);
    /** Of those that have ever been left. */
    private final Map<String, PeerHealth> health = new LinkedHashMap<>();

    private final Consumer<String> onSlow;
    private final Set<String> awaited = new LinkedHashSet<>();

    private List<String> ring = List.of();
    private long watchedNs;

    private boolean probing;
    private int turn;

    /** {@code onSlow} hears of a slow server at each probe while that rests. */
    SlowRelays(Loop loop, Consumer<String> onSlow) {
        this.onSlow = onSlow;
        this.loop = loop;
        this.sessions = new Sessions(loop, new Routes());
        this.delays = new Delays(loop);
    }

    /** Says that one of some servers is being pulled from. */
    void watch(String server, List<String> servers) {
        awaited.add(server);
        ring = servers;
        watchedNs = loop.nowNs();
        if (!probing) {
            probe();
        }
    }

    /** A pulse has come, so much later than the quickest. */
    void onPulse(String server, long lateNs) {
        delays.onPulse(server, lateNs);
    }

    void pardon(String server) {
        health.remove(server);
        suspects.remove(server);
        awaited.remove(server);
    }

    void close() {
        ring = List.of();
        sessions.close();
    }

    /** Probes the servers that are waited for, any that were late, and the next of the ring to compare them with. */
    private void probe() {
        probing = ring.size() > 1 && loop.nowNs() - watchedNs < WATCH_NS;
        if (!probing) {
            return;
        }
        suspects.removeIf(server -> !judge(server));
        resting().forEach(onSlow);
        // One that the cluster has given up may still have pulls, so it is forgotten only once it has been left.
        suspects.removeIf(server -> resting().contains(server) && !ring.contains(server));
        health.keySet().retainAll(ring);
        // A reader may be stalled while a suspect is undecided.
        long periodNs = resting().containsAll(suspects) ? Delays.PERIOD_NS : Delays.PERIOD_NS / 2;
        loop.schedule(Backoff.jitterNs(periodNs, loop.random()), this::probe);
        awaited.removeIf(delays::needsNoEcho);
        suspects.addAll(awaited);
        if (suspects.stream().anyMatch(delays::mayBeSlow)) {
            for (int left = WITNESSES; left > 0; left--) {
                turn += suspects.contains(ring.get(Math.floorMod(turn, ring.size()))) ? 1 : 0;
                suspects.add(ring.get(Math.floorMod(turn++, ring.size())));
            }
        }
        awaited.clear();
        suspects.forEach(server -> delays.probe(server, sessions.to(new Endpoint(server, Service.FEED))));
    }

    /** Returns whether it must be watched further. */
    private boolean judge(String server) {
        boolean mayLeave = resting().size() < Math.max(1, ring.size() / 3) || !ring.contains(server);
        PeerHealth known = health.get(server);
        if (known != null && known.state() == PeerHealth.State.AVOIDED) {
            if (delays.lateEchoes(server) == 0) {
                known.onTick(loop.nowNs());
            }
        } else if (mayLeave && delays.isAloneSlow(server)) {
            health.computeIfAbsent(server, unused -> new PeerHealth(group)).avoid(loop.nowNs());
        }
        return resting().contains(server) || delays.mayBeSlow(server);
    }

    private List<String> resting() {
        if (health.isEmpty()) {
            return List.of();
        }
        return health.entrySet().stream()
                .filter(server -> server.getValue().state() == PeerHealth.State.AVOIDED)
                .map(Map.Entry::getKey)
                .toList();
    }
}
