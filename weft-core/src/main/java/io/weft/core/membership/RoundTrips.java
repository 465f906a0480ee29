package io.weft.core.membership;

import io.weft.core.context.Cluster;
import io.weft.core.membership.PeerMessages.Ping;
import io.weft.core.membership.PeerMessages.Pong;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Measures the delay to a few members, with one ping in flight to each. A round trip counts by the share of time that it
 * took up, so one lost packet among a hundred quick ones shows as it would in the tail of real requests.
 */
public final class RoundTrips {
    /** Asks a node to measure its delays to these incarnations, in {@link #WINDOWS} windows in a row. */
    @Tag(0x4C523A2E)
    public record MeasureDelays(List<Long> incarnations, long windowNs) implements Request<Measured> {}

    /** {@code silent} are those that never answered, unless none did. */
    public record Measured(List<Window> windows, List<Long> silent) {}

    public record Window(List<Delay> delays) {}

    public record Delay(long incarnation, long delayNs) {}

    public static final int WINDOWS = 2;

    private static final int PINGS_IN_WINDOW = 100;

    private final Loop loop;
    private final Map<Long, Target> targets = new TreeMap<>();
    private long pauseNs;
    private long windowStartNs;

    public RoundTrips(Loop loop) {
        this.loop = loop;
        this.windowStartNs = loop.nowNs();
    }

    /** Answers a {@link MeasureDelays}, leaving this node out. */
    static void measure(Cluster cluster, MeasureDelays request, Consumer<Measured> onDone) {
        RoundTrips trips = new RoundTrips(cluster.loop());
        trips.ping(
                cluster.view().members().values().stream()
                        .filter(member -> member.id() != cluster.self().id()
                                && request.incarnations.contains(member.incarnation()))
                        .toList(),
                request.windowNs / PINGS_IN_WINDOW);
        trips.collect(request.windowNs, new ArrayList<>(), onDone);
    }

    private void collect(long windowNs, List<Window> windows, Consumer<Measured> onDone) {
        loop.schedule(windowNs, () -> {
            windows.add(endWindow());
            if (windows.size() < WINDOWS) {
                collect(windowNs, windows, onDone);
            } else {
                List<Long> silent = targets.values().stream()
                        .filter(target -> !target.hasAnswered)
                        .map(target -> target.member.incarnation())
                        .toList();
                onDone.accept(new Measured(windows, silent.size() == targets.size() ? List.of() : silent));
                ping(List.of(), 0);
            }
        });
    }

    /** Pings these members and no others, with a pause after each answer. Call it as a window begins. */
    public void ping(Collection<Member> members, long newPauseNs) {
        pauseNs = newPauseNs;
        Map<Long, Target> before = new TreeMap<>(targets);
        targets.clear();
        for (Member member : members) {
            targets.computeIfAbsent(
                    member.incarnation(), key -> before.containsKey(key) ? before.remove(key) : new Target(member));
        }
        before.values().forEach(target -> target.session.close());
    }

    /** Asks a member. The pings' connection takes the request, since opening one would wait twice in a link's growing queue. */
    public <R> void ask(
            Member member, Request<R> request, long timeoutNs, Consumer<R> onReport, Consumer<Failure> onFailure) {
        Target target = targets.get(member.incarnation());
        if (target != null && target.session.isOpen()) {
            target.session.call(request, timeoutNs, onReport, onFailure);
        } else {
            OneCall.send(loop, new Endpoint(member.address(), Service.PEER), request, timeoutNs, onReport, onFailure);
        }
    }

    /** The delays since the last call. That of a member which has not answered is the window's length. */
    public Window endWindow() {
        List<Delay> delays = targets.values().stream().map(Target::endWindow).toList();
        windowStartNs = loop.nowNs();
        return new Window(delays);
    }

    private final class Target {
        private final Member member;
        private final Routes routes = new Routes().onNotice(Pong.class, (from, pong) -> onPong());
        private Session session;
        private boolean waiting;
        private boolean hasAnswered;
        private long sentNs;
        private double squaredNs;

        Target(Member member) {
            this.member = member;
            this.session = connect();
            send(loop.nowNs());
        }

        private Session connect() {
            return Session.connect(loop, new Endpoint(member.address(), Service.PEER), routes);
        }

        /** The time counts from when the ping was due, so that this node's own stalls show too. */
        private void send(long dueNs) {
            waiting = true;
            sentNs = dueNs;
            if (session.isOpen()) {
                session.tell(new Ping(member.incarnation()));
            }
        }

        private void onPong() {
            if (!waiting) {
                return;
            }
            countWait();
            waiting = false;
            hasAnswered = true;
            long dueNs = loop.nowNs() + pauseNs;
            loop.schedule(pauseNs, () -> send(dueNs));
        }

        private void countWait() {
            double waitNs = Math.min(loop.nowNs() - sentNs, loop.nowNs() - windowStartNs);
            squaredNs += waitNs * waitNs;
        }

        Delay endWindow() {
            if (waiting) {
                countWait();
                // A new connection gets through as soon as a link heals, where the old one waits out TCP's back-off.
                if (!session.isOpen() || loop.nowNs() - sentNs > Times.CALL_NS) {
                    session.close();
                    session = connect();
                    send(loop.nowNs());
                } else if (!hasAnswered) {
                    // This reveals a lost packet to TCP, so that a lossy link is not taken for a broken one.
                    session.tell(new Ping(member.incarnation()));
                }
            }
            long delayNs = (long) (squaredNs / Math.max(1, loop.nowNs() - windowStartNs));
            squaredNs = 0;
            return new Delay(member.incarnation(), delayNs);
        }
    }
}
