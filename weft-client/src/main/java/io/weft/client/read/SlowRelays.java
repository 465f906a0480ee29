package io.weft.client.read;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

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

    private final Loop loop;
    private final Function<String, Session> sessions;
    private final Delays delays;
    private final Set<String> suspects = new LinkedHashSet<>();
    private final Map<String, Long> restingUntilNs = new LinkedHashMap<>();
    private final Map<String, Backoff> rests = new LinkedHashMap<>();
    private Consumer<String> onSlow = server -> {};
    private String awaited = "";
    private List<String> ring = List.of();
    private long watchedNs;
    private boolean probing;
    private int turn;

    SlowRelays(Loop loop, Function<String, Session> sessions) {
        this.loop = loop;
        this.sessions = sessions;
        this.delays = new Delays(loop);
    }

    /** Says that one of some servers is being pulled from. The listener hears of a slow one at each probe while it rests. */
    void watch(String server, List<String> servers, Consumer<String> listener) {
        onSlow = listener;
        awaited = server;
        ring = servers;
        watchedNs = loop.nowNs();
        if (!probing) {
            probe();
        }
    }

    void close() {
        ring = List.of();
    }

    /** Probes the server that is waited for, the next of the ring, and any that were late. */
    private void probe() {
        rests.keySet().removeIf(server -> !ring.contains(server));
        restingUntilNs.keySet().retainAll(rests.keySet());
        probing = ring.size() > 1 && loop.nowNs() - watchedNs < WATCH_NS;
        if (!probing) {
            return;
        }
        loop.schedule(Backoff.jitterNs(Delays.PERIOD_NS, loop.random()), this::probe);
        suspects.removeIf(server -> !ring.contains(server) || !judge(server));
        restingUntilNs.keySet().forEach(onSlow);
        suspects.add(awaited);
        turn += suspects.contains(ring.get(Math.floorMod(turn, ring.size()))) ? 1 : 0;
        suspects.add(ring.get(Math.floorMod(turn++, ring.size())));
        suspects.forEach(server -> delays.probe(server, sessions.apply(server)));
    }

    /** Returns whether it must be watched further. */
    private boolean judge(String server) {
        Long untilNs = restingUntilNs.get(server);
        if (untilNs == null && delays.isSlow(server) && restingUntilNs.size() < Math.max(1, ring.size() / 3)) {
            Backoff rest = rests.computeIfAbsent(server, unused -> new Backoff(FIRST_REST_NS, LONGEST_REST_NS));
            restingUntilNs.put(server, loop.nowNs() + rest.nextNs());
        } else if (untilNs != null && untilNs - loop.nowNs() <= 0 && delays.lateEchoes(server) == 0) {
            restingUntilNs.remove(server);
        }
        return restingUntilNs.containsKey(server) || delays.isAwaited(server) || delays.lateEchoes(server) > 0;
    }
}
