package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a slow server from a slow client or a busy cluster, by timing echoes. A
 * server is slow if most of its last echoes took much longer than those of the others do.
 */
final class Delays {
    /** How often a server should be probed at least. The moments must be random, or a fault with a period could hide. */
    static final long PERIOD_NS = PeerHealth.TOLERANCE_NS;

    private static final int SAMPLES = 5;
    private static final long MARGIN_NS = PERIOD_NS / 20;
    private static final long TIMEOUT_NS = 20 * PERIOD_NS;

    /** Older echoes say nothing about a server now. */
    private static final long FRESH_NS = 10 * PERIOD_NS;

    /** How long a late echo shows that the servers are busy. */
    private static final long BUSY_NS = 100 * PERIOD_NS;

    /** So many quick echoes of the others show that they are not busy, or a third of that from each if they are fewer than three. */
    private static final int WITNESS_ECHOES = 30;

    private final Loop loop;
    private final Map<String, Server> servers = new LinkedHashMap<>();

    /** Outlasts a server's other samples. */
    private final Map<String, Worst> worst = new LinkedHashMap<>();

    private record Worst(long delayNs, long atNs) {}

    private enum State {
        IDLE,
        CONNECTING,
        ASKING
    }

    private static final class Server {
        final long[] samplesNs = new long[SAMPLES];
        int count;
        long sentNs;
        long probedNs;
        State state = State.IDLE;

        /** When its last pulse came, unless there was none. */
        long pulsedNs;

        boolean pulsed;

        /** Whether any was late since it was last due for an echo. */
        boolean pulsedLate;

        void add(long sampleNs) {
            samplesNs[count++ % SAMPLES] = sampleNs;
        }

        /** It has said so itself. */
        void markSlow() {
            Arrays.fill(samplesNs, TIMEOUT_NS);
            count++;
        }

        int lateEchoes(long usualNs) {
            int late = 0;
            for (long sampleNs : samplesNs) {
                late += sampleNs > 2 * usualNs + MARGIN_NS ? 1 : 0;
            }
            return late;
        }

        long latestNs() {
            return samplesNs[(count - 1) % SAMPLES];
        }
    }

    Delays(Loop loop) {
        this.loop = loop;
    }

    /** Sends an echo. One that is still out, or a connection that is still unanswered, counts for what it has taken so far. */
    void probe(String address, Session session) {
        long nowNs = loop.nowNs();
        servers.values().removeIf(server -> nowNs - server.probedNs > FRESH_NS);
        Server server = servers.computeIfAbsent(address, unused -> new Server());
        server.probedNs = nowNs;
        int release = session.connection().peerRelease();
        if (server.state == State.ASKING || (server.state == State.CONNECTING && release == 0)) {
            add(address, server);
            return;
        }
        server.sentNs = nowNs;
        server.state = release == 0 ? State.CONNECTING : State.IDLE;
        if (release != 0) {
            server.state = State.ASKING;
            session.call(
                    new Echo(),
                    TIMEOUT_NS,
                    done -> {
                        server.state = State.IDLE;
                        add(address, server);
                    },
                    failure -> {
                        server.state = State.CONNECTING;
                        if (failure.code() == Failure.Code.UNAVAILABLE) {
                            server.markSlow();
                        }
                    });
        }
    }

    void onPulse(String address, long lateNs) {
        Server server = servers.get(address);
        if (server != null) {
            server.pulsed = true;
            server.pulsedNs = loop.nowNs();
            server.pulsedLate |= lateNs > MARGIN_NS;
        }
    }

    /** Ask when an echo is due. Pulses stand in for it if they show that nothing has changed since a fresh and quick one. */
    boolean needsNoEcho(String address) {
        Server server = servers.get(address);
        if (server == null) {
            return false;
        }
        boolean steady = server.pulsed && loop.nowNs() - server.pulsedNs < PERIOD_NS * 3 / 2 && !server.pulsedLate;
        server.pulsedLate = false;
        return steady && loop.nowNs() - server.probedNs < FRESH_NS - 2 * PERIOD_NS && !mayBeSlow(address);
    }

    private void add(String address, Server server) {
        Worst sample = new Worst(loop.nowNs() - server.sentNs, loop.nowNs());
        server.add(sample.delayNs);
        worst.values().removeIf(old -> sample.atNs - old.atNs > BUSY_NS);
        worst.merge(address, sample, (old, latest) -> 2 * latest.delayNs > old.delayNs ? latest : old);
    }

    /** False if its last echoes were all so quick that no comparison could count against it. A starved server has quick ones too. */
    boolean mayBeSlow(String address) {
        Server server = servers.get(address);
        if (server == null || (server.state == State.IDLE && server.lateEchoes(0) == 0)) {
            return false;
        }
        long busyNs = 2 * busyNs(address);
        return server.lateEchoes(busyNs) > 0
                || (server.state != State.IDLE && loop.nowNs() - server.sentNs > 2 * busyNs);
    }

    boolean isSlow(String address) {
        return lateEchoes(address) > SAMPLES / 2;
    }

    /**
     * A stricter verdict, for when several servers may be busy out of step: no recent echo of any other was nearly as late, though
     * they have sent many, and nor have two others been lately.
     */
    boolean isAloneSlow(String address) {
        Server judged = servers.get(address);
        if (judged == null || judged.lateEchoes(0) <= SAMPLES / 2) {
            return false;
        }
        List<Server> others =
                servers.values().stream().filter(server -> server != judged).toList();
        int echoes = others.stream().mapToInt(server -> server.count).sum();
        if (others.isEmpty() || echoes < Math.min(WITNESS_ECHOES, WITNESS_ECHOES / 3 * others.size())) {
            return false;
        }
        long recentNs = others.stream()
                .flatMapToLong(server -> Arrays.stream(server.samplesNs))
                .max()
                .orElse(0);
        return judged.lateEchoes(2 * Math.max(recentNs, busyNs(address))) > SAMPLES / 2;
    }

    /** How late two of the other servers have been lately, beyond the margin that any echo may take. */
    private long busyNs(String address) {
        return worst.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(address))
                .map(entry -> Math.max(0, entry.getValue().delayNs - MARGIN_NS))
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }

    /** How many of its last echoes were late. */
    int lateEchoes(String address) {
        Server judged = servers.get(address);
        List<Server> others = servers.values().stream()
                .filter(server -> server != judged && server.count > 0)
                .sorted(Comparator.comparingLong(Server::latestNs))
                .toList();
        if (judged == null || others.isEmpty()) {
            return 0;
        }
        return judged.lateEchoes(others.get((others.size() - 1) / 2).latestNs());
    }
}
