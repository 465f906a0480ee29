package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.FeedMessages.Pulse;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.FeedMessages.Redirect;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.net.Silences;
import io.weft.protocol.wire.Failure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's connections to feed servers, which all its pulls share, and which of those servers it avoids for now. */
public final class FeedClient {
    private static final long AVOID_NS = 5_000_000_000L;

    /** By how much two clocks may part between pulses. */
    private static final long DRIFT_NS = Delays.PERIOD_NS / 2000;

    private final Loop loop;
    private final Silences silences;
    private final Map<Endpoint, Link> links = new LinkedHashMap<>();
    private final Sessions sessions;
    private final ChunkDecoder decoder = new ChunkDecoder();
    private final Map<String, Long> avoidedUntilNs = new HashMap<>();
    private final SlowRelays slow;
    private final int lane;
    private int nextPull;
    private int silencesInARow;
    private long lastSilenceNs;

    FeedClient(Loop loop, Silences silences) {
        this.silences = silences;
        this.loop = loop;
        this.lane = loop.random().nextInt(1 << 20);
        Routes routes = new Routes()
                .onFrame(FrameType.CHUNK, this::onChunk)
                .onNotice(PullFailed.class, (session, notice) -> fail(link(session), notice.pull(), notice.failure()))
                .onNotice(Pulse.class, this::onPulse)
                .onNotice(Redirect.class, this::onRedirect)
                .onClose((session, cause) -> failAll(link(session), cause));
        this.sessions = new Sessions(loop, routes);
        this.slow = new SlowRelays(loop, this::leave);
    }

    /** False for a few seconds after a server has failed or been slow. */
    public boolean isUsable(String server) {
        Long untilNs = avoidedUntilNs.get(server);
        return untilNs == null || untilNs - loop.nowNs() <= 0;
    }

    /** The first of the usable ones that are least likely to be silent. */
    @Nullable
    String firstUsable(Stream<String> servers) {
        List<String> usable = servers.filter(this::isUsable).toList();
        return usable.isEmpty() ? null : usable.get(silences.next(usable, 0, any -> false, loop.nowNs()));
    }

    /** For when none is usable. */
    @Nullable
    String anyOf(ReadPlan plan) {
        List<String> all =
                Stream.concat(plan.ring().stream(), plan.spares().stream()).toList();
        return all.isEmpty() ? null : all.get(loop.random().nextInt(all.size()));
    }

    void avoid(String server) {
        long nowNs = loop.nowNs();
        avoidedUntilNs.values().removeIf(untilNs -> untilNs - nowNs <= 0);
        avoidedUntilNs.put(server, nowNs + AVOID_NS);
    }

    /** How many times the usual silence to put up with. When server after server seems silent, the link is slow. */
    int patience() {
        return loop.nowNs() - lastSilenceNs < AVOID_NS ? Math.max(1, silencesInARow) : 1;
    }

    void onSilence(String server) {
        silences.onSilent(server, loop.nowNs());
        silencesInARow = loop.nowNs() - lastSilenceNs < AVOID_NS ? silencesInARow + 1 : 1;
        lastSilenceNs = loop.nowNs();
    }

    /** See {@link SlowRelays#watch}. */
    void watch(String server, List<String> ring) {
        slow.watch(server, ring);
    }

    /** Takes back what has been held against a server. */
    void pardon(String server) {
        slow.pardon(server);
        avoidedUntilNs.remove(server);
    }

    /** Avoids a server, and fails the pulls that it has. */
    private void leave(String server) {
        if (isUsable(server)) {
            Failure cause = new Failure(Failure.Code.UNAVAILABLE, server + " is slow");
            links.entrySet().stream()
                    .filter(link -> link.getKey().address().equals(server))
                    .map(Map.Entry::getValue)
                    .filter(link -> !link.pulls.isEmpty())
                    .toList()
                    .forEach(link -> {
                        // What is queued for it would keep a full link busy for seconds.
                        link.session.close();
                        failAll(link, cause);
                    });
        }
        avoid(server);
    }

    Loop loop() {
        return loop;
    }

    /** All its pulls at one server share a connection, and different clients use all that server's loops. */
    int lane() {
        return lane;
    }

    int nextPull() {
        return nextPull++;
    }

    Link linkTo(Endpoint server) {
        links.values().removeIf(link -> !link.session.isOpen());
        return links.computeIfAbsent(
                server, unused -> sessions.to(server).attachment(session -> new Link(session, server.address())));
    }

    void close() {
        slow.close();
        sessions.close();
    }

    private void onChunk(Session session, ByteBuf body) {
        Link link = link(session);
        link.frames++;
        link.framedBytes = session.connection().receivedBytes();
        Chunks.Header header = Chunks.readHeader(body);
        Pull pull = link.pulls.get(header.pull());
        if (pull != null) {
            pull.onFrame(header, body, decoder);
        }
    }

    private void onRedirect(Session session, Redirect redirect) {
        InterestReporter reporter = link(session).reporters.get(redirect.reader());
        if (reporter != null) {
            reporter.onRedirect(redirect);
        }
    }

    private void onPulse(Session session, Pulse pulse) {
        Link link = link(session);
        long offsetNs = loop.nowNs() - pulse.sentNs();
        link.quickestNs = link.hasPulsed && offsetNs - link.quickestNs > 0
                ? link.quickestNs + Math.min(offsetNs - link.quickestNs, DRIFT_NS)
                : offsetNs;
        link.hasPulsed = true;
        slow.onPulse(link.server, offsetNs - link.quickestNs);
    }

    private static void failAll(Link link, Failure cause) {
        List.copyOf(link.pulls.keySet()).forEach(pull -> fail(link, pull, cause));
    }

    private static void fail(Link link, int id, Failure failure) {
        Pull pull = link.pulls.get(id);
        if (pull != null) {
            pull.fail(failure);
        }
    }

    private static Link link(Session session) {
        return session.attachment(unused -> new Link(session, ""));
    }

    /** A session with its open pulls. */
    static final class Link {
        final Session session;
        final Map<Integer, Pull> pulls = new LinkedHashMap<>();
        final Map<Integer, InterestReporter> reporters = new HashMap<>();
        long frames;

        /** What it had received when its last frame was complete. */
        long framedBytes;

        private final String server;

        /** The difference of the two clocks, as the quickest recent pulse has shown it. */
        private long quickestNs;

        private boolean hasPulsed;

        Link(Session session, String server) {
            this.server = server;
            this.session = session;
        }
    }
}
