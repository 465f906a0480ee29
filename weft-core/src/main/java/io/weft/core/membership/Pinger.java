package io.weft.core.membership;

import io.weft.core.context.PauseDetector;
import io.weft.core.membership.PeerMessages.Ping;
import io.weft.core.membership.PeerMessages.Pong;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.NodeConnectionLimit;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pings a few members and says which are silent. A round trip is needed, so a link that fails one way is caught too.
 *
 * <p>Silence is counted in this loop's own ticks, never by the clock, so a pause of the watcher counts as one tick. Signs
 * of a busy machine (an answer that nearly came too late, or a late tick) raise the limit for a while, to twice at most.
 * A lasting shortage of processors raises it further: see {@link PauseDetector}.
 * A watcher that hears nobody suspects itself first: it waits much longer, and starts afresh at the first answer.
 */
public final class Pinger {
    /** Ticks in one failure timeout. */
    public static final int TICKS = 5;

    private static final int LONG_TICKS = 4 * TICKS;
    /** A large network may take seconds to set up a path, and most of all when a whole cluster starts or a rack is lost. */
    private static final int NEW_PATH_TICKS = 8 * LONG_TICKS;

    private static final int PATIENT_FOR_TICKS = 40 * TICKS;

    private final Loop loop;
    private final int node;
    private final Runnable onSilence;
    private final ObjLongConsumer<Member> onPong;
    private final Map<Long, Target> targets = new TreeMap<>();
    private long tickNs;
    private PauseDetector pauses;
    private long lastTickNs;
    private long tickDelayNs;
    private boolean large;

    /**
     * @param node the watcher's own id
     * @param onSilence runs when a member is found gone between ticks
     * @param onPong gets the leader's leader term that a member knows
     */
    public Pinger(Loop loop, int node, long timeoutNs, Runnable onSilence, ObjLongConsumer<Member> onPong) {
        this.loop = loop;
        this.node = node;
        this.tickNs = timeoutNs / TICKS;
        this.pauses = new PauseDetector(loop, tickNs, TICKS);
        this.onSilence = onSilence;
        this.onPong = onPong;
        this.lastTickNs = loop.nowNs();
    }

    public void setTimeout(long timeoutNs) {
        tickNs = timeoutNs / TICKS;
        pauses = new PauseDetector(loop, tickNs, TICKS);
        lastTickNs = loop.nowNs();
    }

    /** In a large cluster, a member has far longer for its first answer. Those that have watched it before do not wait for that. */
    public void setLargeCluster(boolean isLarge) {
        large = isLarge;
    }

    /** Watches these members and no others. */
    public void watch(Collection<Member> members) {
        Map<Long, Target> before = new TreeMap<>(targets);
        targets.clear();
        for (Member member : members) {
            targets.computeIfAbsent(
                    member.incarnation(), key -> before.containsKey(key) ? before.remove(key) : new Target(member));
        }
        before.values().forEach(Target::disconnect);
    }

    /** Call this {@link #TICKS} times in each timeout. */
    public void tick() {
        int lateTicks = (int) Math.min(TICKS, pauses.tick() - 1);
        tickDelayNs = Math.max(0, loop.nowNs() - lastTickNs - tickNs);
        lastTickNs = loop.nowNs();
        for (Target target : targets.values()) {
            target.tick(lateTicks);
        }
    }

    /** The incarnations that have been silent for longer than their limit. */
    public List<Long> silent() {
        return isCutOff() ? silentLong() : select(target -> target.missed >= target.limit() || target.isGone());
    }

    /** The incarnations that have been silent for several timeouts. */
    public List<Long> silentLong() {
        return select(target -> target.missed >= LONG_TICKS + pauses.starvedTicks());
    }

    /** Whether a member that is watched has answered the latest ping. */
    public boolean hasAnswered(long incarnation) {
        Target target = targets.get(incarnation);
        return target != null && target.hasAnswered && target.missed == 0;
    }

    public boolean hasEverAnswered(long incarnation) {
        Target target = targets.get(incarnation);
        return target != null && target.hasAnswered;
    }

    /**
     * Whether another member has left two pings unanswered, and those of so much longer. It takes more on a busy machine.
     */
    public boolean isSuspect(long incarnation, long longerNs, int moreBeforeFirstAnswer) {
        Target target = targets.get(incarnation);
        return target != null
                && target.member.id() != node
                && target.missed >= 2 + longerNs / tickNs + target.allowedTicks(moreBeforeFirstAnswer);
    }

    /** Whether a member that is watched refuses connections, as when its process has ended. */
    public boolean isRefused(long incarnation) {
        Target target = targets.get(incarnation);
        return target != null && target.breaks >= 2;
    }

    /** Whether a member is watched, and has taken a connection or had one within the last timeout. It need not answer on it. */
    public boolean isConnected(long incarnation) {
        Target target = targets.get(incarnation);
        return target != null && target.unconnectedTicks < TICKS;
    }

    /** This node's own delay: that of its last tick, and what the answers of all members have in common, if there are several. */
    long ownDelayNs() {
        long leastNs = targets.size() < 2 ? 0 : Long.MAX_VALUE;
        for (Target target : targets.values()) {
            leastNs = Math.min(leastNs, target.trips.delayNs());
        }
        return tickDelayNs + leastNs;
    }

    private boolean isCutOff() {
        int others = 0;
        for (Target target : targets.values()) {
            if (target.member.id() != node) {
                if (target.missed < TICKS - 1) {
                    return false;
                }
                others++;
            }
        }
        return others >= 2;
    }

    private List<Long> select(Predicate<Target> condition) {
        List<Long> selected = new ArrayList<>(0);
        targets.forEach((incarnation, target) -> {
            if (condition.test(target) && (target.hasAnswered || !large || target.missed >= NEW_PATH_TICKS)) {
                selected.add(incarnation);
            }
        });
        return selected;
    }

    private final class Target {
        private final Member member;
        private final Routes routes =
                new Routes().onNotice(Pong.class, this::onPong).onClose(this::onClose);
        private final PingTimer trips = new PingTimer();
        private @Nullable Session session;
        private boolean hasAnswered;
        private int missed;
        private int unconnectedTicks;
        private int breaks;
        private int extraTicks;
        private int patientForTicks;

        Target(Member member) {
            this.member = member;
        }

        /** The first answer has to wait for a connection, and often for a process that is still starting. */
        int limit() {
            return TICKS + allowedTicks(TICKS);
        }

        int allowedTicks(int beforeFirstAnswer) {
            return Math.max(pauses.starvedTicks(), hasAnswered ? extraTicks : beforeFirstAnswer);
        }

        /** Its connection broke and a new one was refused, as when its process has ended. */
        boolean isGone() {
            return hasAnswered && breaks >= 2;
        }

        void tick(int lateTicks) {
            if (--patientForTicks == 0) {
                extraTicks = 0;
            }
            allowFor(lateTicks);
            unconnectedTicks = session != null && session.wasWelcomed() ? 0 : unconnectedTicks + 1;
            // A new connection gets through as soon as a link heals, where the old one waits out TCP's back-off.
            if (++missed % (2 * TICKS) == 0) {
                disconnect();
            }
            ping();
        }

        private void allowFor(int delayTicks) {
            if (hasAnswered && delayTicks >= 2) {
                extraTicks = Math.min(TICKS, Math.max(extraTicks, delayTicks));
                patientForTicks = PATIENT_FOR_TICKS;
            }
        }

        private void ping() {
            if (session == null) {
                Endpoint watched = new Endpoint(member.address(), Service.PEER, NodeConnectionLimit.PING_LANE);
                session = Session.connect(loop, watched, routes);
                trips.onNewConnection();
            }
            trips.onPing(loop.nowNs());
            session.tell(new Ping(member.incarnation()));
        }

        private void onPong(Session from, Pong pong) {
            if (member.id() != node && isCutOff()) {
                targets.values().forEach(target -> target.missed = 0);
            }
            trips.onPong(loop.nowNs());
            allowFor(missed - 1);
            hasAnswered = true;
            missed = 0;
            breaks = 0;
            onPong.accept(member, pong.leaderTerm());
        }

        private void onClose(Session closed, Failure cause) {
            if (closed != session) {
                return;
            }
            session = null;
            if (++breaks == 1) {
                ping();
            } else if (breaks == 2 && hasAnswered) {
                onSilence.run();
            }
        }

        void disconnect() {
            if (session != null) {
                session.close();
                session = null;
            }
        }
    }
}
