package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Tells a slow server from a slow client or a busy cluster, by timing echoes. A
 * server is slow if most of its last echoes took much longer than those of the others do.
 */
final class Delays {
    /** How often a server should be probed at least. The moments must be random, or a fault with a period could hide. */
    static final long PERIOD_NS = 100_000_000;

    private static final int SAMPLES = 5;
    private static final long MARGIN_NS = 5_000_000;
    private static final long TIMEOUT_NS = 2_000_000_000L;

    /** Older echoes say nothing about a server now. */
    private static final long FRESH_NS = 10 * PERIOD_NS;

    private final Loop loop;
    private final Map<String, Server> servers = new LinkedHashMap<>();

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

        void add(long sampleNs) {
            samplesNs[count++ % SAMPLES] = sampleNs;
        }

        /** It has said so itself. */
        void markSlow() {
            Arrays.fill(samplesNs, TIMEOUT_NS);
            count++;
        }

        int lateEchoes(long usualNs) {
            return (int) Arrays.stream(samplesNs)
                    .filter(sampleNs -> sampleNs > 2 * usualNs + MARGIN_NS)
                    .count();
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
            server.add(nowNs - server.sentNs);
            return;
        }
        server.sentNs = nowNs;
        server.state = release == 0 ? State.CONNECTING : State.IDLE;
        if (release >= new Echo().release()) {
            server.state = State.ASKING;
            session.call(
                    new Echo(),
                    TIMEOUT_NS,
                    done -> {
                        server.state = State.IDLE;
                        server.add(loop.nowNs() - server.sentNs);
                    },
                    failure -> {
                        server.state = State.CONNECTING;
                        if (failure.code() == Failure.Code.UNAVAILABLE) {
                            server.markSlow();
                        }
                    });
        }
    }

    boolean isAwaited(String address) {
        Server server = servers.get(address);
        return server != null && server.state != State.IDLE;
    }

    /** False if its last echo was so quick that no comparison could count against it. */
    boolean mayBeSlow(String address) {
        Server server = servers.get(address);
        return server != null && (server.state != State.IDLE || (server.count > 0 && server.latestNs() > MARGIN_NS));
    }

    boolean isSlow(String address) {
        return lateEchoes(address) > SAMPLES / 2;
    }

    /** A stricter verdict, which never falls while several servers are busy: no recent echo of any other was nearly as late. */
    boolean isAloneSlow(String address) {
        Server judged = servers.get(address);
        LongSummaryStatistics others = servers.values().stream()
                .filter(server -> server != judged)
                .flatMapToLong(server -> Arrays.stream(server.samplesNs, 0, Math.min(SAMPLES, server.count)))
                .summaryStatistics();
        return judged != null && others.getCount() >= SAMPLES && judged.lateEchoes(2 * others.getMax()) > SAMPLES / 2;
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
