package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The books of {@link HeadPlaces}: which reader has been given which server, and the sums of that. A <i>need</i> is the bytes a second
 * that keep a reader level with the log. A <i>weight</i> counts its frames too, and is zero unless it subscribes.
 */
final class Seating {
    /** What a reader weighs besides its bytes a second, since each gets its own frames. */
    static final long READER_WEIGHT = 8 << 20;

    /** A server has room if it can send so many times what its readers need. It is more than they ask for, so that moves end. */
    static final double SPARE = 1.5;

    private final LongSupplier clockNs;
    private final Map<Object, Crowd> crowds = new HashMap<>();
    private final Map<String, Server> servers = new HashMap<>();
    private long sweep;

    /** One reader. */
    abstract static class Seat {
        HeadPlaces.Choice choice;
        Crowd crowd = new Crowd(null);
        long need;
        long weight;

        /** How it fares at the server that it has been given. Null until it says so. */
        @Nullable
        Standing standing;

        /** Whether it keeps away from that server. */
        boolean shuns;

        private @Nullable Portion portion;

        Seat(HeadPlaces.Choice choice) {
            this.choice = choice;
        }

        /** Another's report has changed its advice. */
        abstract void onNewAdvice();

        Portion portion() {
            return Objects.requireNonNull(portion);
        }

        Server server() {
            return portion().server;
        }

        boolean isSingle() {
            return crowd.key == null;
        }

        Hold hold() {
            return standing == null ? Hold.NONE : standing.hold();
        }

        /** How many times its need it gets while it is held back. */
        double pace() {
            return hold() == Hold.NONE ? Standing.CATCH_UP : got() / (need + 1.0);
        }

        /** Whether it is behind and gains too little, though it may not know why yet. */
        boolean isShort() {
            return standing != null && standing.behind() && got() < Standing.CATCH_UP * need;
        }

        boolean isLosing() {
            return pace() < 1;
        }

        /** Takes in a report. */
        void update(long newNeed, boolean subscribes, @Nullable Standing latest, String shunned) {
            count(-1);
            need = subscribes ? newNeed : 0;
            weight = subscribes ? READER_WEIGHT + need : 0;
            String name = portion == null ? null : portion.server.name;
            standing = latest != null && latest.server().equals(name) ? latest : null;
            shuns = shunned.equals(name);
            count(1);
        }

        private long got() {
            // One that has just caught up takes less from now on, and may not say so for seconds.
            return standing == null ? 0 : Math.min(standing.gotBytesPerS(), standing.behind() ? Long.MAX_VALUE : need);
        }

        private void count(int sign) {
            if (portion != null) {
                portion.need += sign * need;
                portion.weight += sign * weight;
                portion.server.need += sign * need;
                portion.server.weight += sign * weight;
                portion.server.got += sign * got();
            }
        }
    }

    /** The readers that want the same slots of the same topics. */
    static final class Crowd {
        final Map<Server, Portion> portions = new LinkedHashMap<>();
        private final @Nullable Object key;

        private Crowd(@Nullable Object key) {
            this.key = key;
        }

        long weightAt(Server server) {
            Portion portion = portions.get(server);
            return portion == null ? 0 : portion.weight;
        }
    }

    /** Those of a crowd who sit at one server. */
    static final class Portion {
        final Crowd crowd;
        final Server server;
        final Set<Seat> seats = new LinkedHashSet<>();
        long need;
        long weight;

        private Portion(Crowd crowd, Server server) {
            this.crowd = crowd;
            this.server = server;
        }

        Seat any() {
            return seats.iterator().next();
        }

        double pace() {
            return seats.stream().mapToDouble(Seat::pace).average().orElseThrow();
        }
    }

    static final class Server {
        final String name;
        final Capacity capacity;
        final Map<Crowd, Portion> portions = new LinkedHashMap<>();
        long need;
        long weight;

        /** What those of its readers get who have said so. */
        long got;

        private long arrivalNs;

        private Server(String name, long nowNs) {
            this.name = name;
            this.capacity = new Capacity(nowNs);
        }

        Stream<Seat> seats() {
            return portions.values().stream().flatMap(portion -> portion.seats.stream());
        }

        /** Whether all its readers could still catch up if they needed so much more. */
        boolean hasRoom(long more, long nowNs) {
            return SPARE * (need + more) <= capacity.measured() && isWell(nowNs);
        }

        /** Whether many of its readers have only just been sent there, and may or may not be using its link. */
        boolean awaitsReports(long nowNs) {
            return nowNs - arrivalNs < 3 * Times.SLOW_TICK_NS
                    && 4
                                    * seats().filter(seat -> seat.standing == null)
                                            .mapToLong(seat -> seat.need)
                                            .sum()
                            > need;
        }

        boolean isWell(long nowNs) {
            return !capacity.wasJustShunned(nowNs) && !capacity.isHolding(nowNs);
        }

        boolean hasProvenRoom(long more) {
            return SPARE * (need + more) <= capacity.proven();
        }

        /** One that has not been measured, and yet has no room, counts as just full. */
        double fullness(long more, long nowNs) {
            return capacity.isMeasured() ? (need + more) / capacity.hoped(nowNs) : 1;
        }
    }

    Seating(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    Server server(String name) {
        return servers.computeIfAbsent(name, unused -> new Server(name, clockNs.getAsLong()));
    }

    /** The mean weight of some servers. */
    double share(List<String> ring) {
        return ring.stream().mapToLong(name -> server(name).weight).average().orElse(0);
    }

    /** It must be moved to a server next. */
    void join(Seat seat, @Nullable Object crowd) {
        seat.crowd = crowd == null ? seat.crowd : crowds.computeIfAbsent(crowd, Crowd::new);
    }

    void move(Seat seat, Server to) {
        if (seat.portion == null || seat.portion.server != to) {
            unseat(seat);
            Portion portion = to.portions.computeIfAbsent(seat.crowd, crowd -> new Portion(crowd, to));
            seat.crowd.portions.put(to, portion);
            portion.seats.add(seat);
            to.arrivalNs = clockNs.getAsLong();
            seat.portion = portion;
            seat.standing = null;
            seat.shuns = false;
            seat.count(1);
        }
    }

    void leave(Seat seat) {
        unseat(seat);
        if (seat.crowd.portions.isEmpty()) {
            crowds.remove(seat.crowd.key);
        }
    }

    void forgetIdleServers(long nowNs) {
        if (nowNs / Times.LONG_IDLE_NS != sweep) {
            sweep = nowNs / Times.LONG_IDLE_NS;
            servers.values().removeIf(server -> server.portions.isEmpty() && !server.capacity.isWorthKeeping(nowNs));
        }
    }

    private static void unseat(Seat seat) {
        Portion portion = seat.portion;
        seat.count(-1);
        seat.portion = null;
        if (portion != null && portion.seats.remove(seat) && portion.seats.isEmpty()) {
            portion.crowd.portions.remove(portion.server);
            portion.server.portions.remove(portion.crowd);
        }
    }
}
