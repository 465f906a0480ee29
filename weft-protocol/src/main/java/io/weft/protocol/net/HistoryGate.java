package io.weft.protocol.net;

import io.weft.protocol.wire.Failure;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A process's history, and the sessions that rely on it. It keeps true that a connection which expects another history
 * is served nothing, and that one which was let in is closed when the history changes under it. Any thread may use it.
 */
public final class HistoryGate {
    private final Map<Session, Guest> guests = new ConcurrentHashMap<>();
    private final AtomicLong arrivals = new AtomicLong();
    private volatile History history = History.NONE;
    private volatile long firstSerial;
    private volatile @Nullable PrimaryNote primary;

    private record Guest(long number, Session session, Loop loop, History expected) {}

    public History history() {
        return history;
    }

    /** If a recovery began this history, the publishers of earlier ones have serials below this. Otherwise it is 0. */
    public long firstSerial() {
        return firstSerial;
    }

    /** Call it before anything of the new history reaches the loops that serve. */
    public void enter(History next, long nextFirstSerial) {
        if (next.equals(history)) {
            return;
        }
        firstSerial = nextFirstSerial;
        history = next;
        close(expected -> expected.equals(History.FIRST_MET) || next.excludes(expected));
    }

    /** Null unless the cluster only serves readers. Read it after {@link #admit}. */
    public @Nullable PrimaryNote primary() {
        return primary;
    }

    /** When the cluster stops ordering, its clients have to connect again, and so hear of that before any further answer. */
    public void setPrimary(@Nullable PrimaryNote next) {
        boolean stopsOrdering = primary == null && next != null;
        primary = next;
        if (stopsOrdering) {
            close(expected -> !expected.equals(history.anyBranch()));
        }
    }

    /** In order of arrival, so that a simulated run repeats. */
    private void close(Predicate<History> expects) {
        guests.values().stream()
                .filter(guest -> expects.test(guest.expected))
                .sorted(Comparator.comparingLong(Guest::number))
                .forEach(guest -> guest.loop.execute(guest.session::close));
    }

    /** What a connection from this process expects. A node must still learn of a new history from peers and voters. */
    public History expectedAt(Endpoint endpoint) {
        boolean bound = endpoint.service() != Service.PEER && endpoint.service() != Service.RAFT;
        return bound && endpoint.history().equals(History.NONE) ? history.anyBranch() : endpoint.history();
    }

    /**
     * On the session's loop: takes in a session before it has had a frame, and returns the history to name in its
     * WELCOME. If that excludes the expected one, refuse the connection with {@link #refusal}.
     */
    public History admit(Session session, Loop loop, History expected) {
        if (!expected.equals(History.NONE)) {
            guests.put(session, new Guest(arrivals.incrementAndGet(), session, loop, expected));
            session.whenClosed(() -> guests.remove(session));
        }
        return history;
    }

    public static Failure refusal(History own) {
        return new Failure(Failure.Code.UNAVAILABLE, "this node has another history, " + own);
    }
}
