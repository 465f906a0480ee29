package io.weft.client.read;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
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
    private static final long WATCH_NS = 5_000_000_000L;

    private static final long FIRST_REST_NS = 1_000_000_000L;
    private static final long LONGEST_REST_NS = 60_000_000_000L;

    /** With how many other servers a subscriber compares its own at each probe, while that may be slow. */
    private static final int WITNESSES = 3;

    private final Loop loop;

    /** Connections for echoes alone. Behind a frame of its own, any relay at work would seem slow. */
    private final Sessions sessions;

    private final Delays delays;
    private final Set<String> suspects = new LinkedHashSet<>();
    private final Map<String, Long> restingUntilNs = new LinkedHashMap<>();
    private final Map<String, Backoff> rests = new LinkedHashMap<>();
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
        restingUntilNs.keySet().forEach(onSlow);
        // One that the cluster has given up may still have pulls, so it is forgotten only once it has been left.
        suspects.removeIf(server -> restingUntilNs.containsKey(server) && !ring.contains(server));
        rests.keySet().retainAll(ring);
        restingUntilNs.keySet().retainAll(ring);
        // A reader may be stalled while a suspect is undecided.
        long periodNs = restingUntilNs.keySet().containsAll(suspects) ? Delays.PERIOD_NS : Delays.PERIOD_NS / 2;
        loop.schedule(Backoff.jitterNs(periodNs, loop.random()), this::probe);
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
        Long untilNs = restingUntilNs.get(server);
        boolean mayLeave = restingUntilNs.size() < Math.max(1, ring.size() / 3) || !ring.contains(server);
        // A subscriber's move is much work for the next server, so in an overload each move would cause more.

        if (untilNs == null && mayLeave && delays.isAloneSlow(server)) {
            Backoff rest = rests.computeIfAbsent(server, unused -> new Backoff(FIRST_REST_NS, LONGEST_REST_NS));
            restingUntilNs.put(server, loop.nowNs() + rest.nextNs());
        } else if (untilNs != null && untilNs - loop.nowNs() <= 0 && delays.lateEchoes(server) == 0) {
            restingUntilNs.remove(server);
        }
        return restingUntilNs.containsKey(server) || delays.mayBeSlow(server);
    }
}
