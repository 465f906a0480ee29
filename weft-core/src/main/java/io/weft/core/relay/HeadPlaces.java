package io.weft.core.relay;

import io.weft.core.relay.Seating.Portion;
import io.weft.core.relay.Seating.Seat;
import io.weft.core.relay.Seating.Server;
import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each reader its head. <b>Whoever loses ground moves to a server that has room.</b> A server's capacity is what its readers got
 * while it held them back, and one that has never done so is taken to have room. Each move is booked before the next is chosen, and only
 * the excess moves, so there are no herds.
 *
 * <p>While all keep up, the work is merely kept about even. A crowd stays together, since every head that serves one of its readers takes
 * in all that they want. It goes to the first server in its rank that has less than its share.
 */
final class HeadPlaces {
    /** The weight of 32 readers. Less is not worth gathering twice, unless they lose ground. */
    static final long HEAD_WEIGHT = 32 * Seating.READER_WEIGHT;

    /** Relays have nothing else to do, so they share the work from this weight on. Below it, crowds need no advice to find theirs. */
    private static final long LIGHT_WEIGHT = HEAD_WEIGHT / 4;

    /** How much more than its share a server is given. */
    private static final double SLACK = 1.1;

    /** A move wastes the frames on their way, and rates are noisy, so a crowd bears so much more where it is. */
    private static final double INERTIA = 1.25;

    /** One verdict spreads a crowd over at most so many more heads, since each takes it from the brokers again. */
    private static final int MOST_NEW_HEADS = 7;

    private final LongSupplier clockNs;
    private final Seating seating;

    /** Until then, readers are catching up after a move. */
    private long unsettledUntilNs;

    /**
     * Where a reader may sit.
     *
     * @param rank the servers of its ring, the best first. It is not empty
     * @param far gives those of other zones
     */
    record Choice(List<String> rank, Supplier<List<String>> far, boolean relayed) {
        boolean allows(String server) {
            return rank.contains(server) || far.get().contains(server);
        }
    }

    HeadPlaces(LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.seating = new Seating(clockNs);
        this.unsettledUntilNs = clockNs.getAsLong();
    }

    /** Seats a new reader. One that is being served stays there. Equal {@code crowd}s meet, and null is for one that need meet nobody. */
    void admit(Seat seat, @Nullable Object crowd, String current, boolean isServed) {
        seating.join(seat, crowd);
        boolean stays = isServed && seat.choice.allows(current);
        seating.move(seat, stays ? seating.server(current) : placeFor(seat, current));
    }

    void release(Seat seat) {
        seating.leave(seat);
    }

    /** A reader that keeps away from its server and loses ground at another counts where it is. */
    void follow(Seat seat, Standing standing) {
        String at = standing.server();
        if (standing.hold() != Hold.NONE && !at.equals(seat.server().name) && seat.choice.allows(at)) {
            seat.server().capacity.onShunned(clockNs.getAsLong());
            seating.move(seat, seating.server(at));
        }
    }

    /** Acts on what a seated reader has just reported. */
    void review(Seat seat) {
        long nowNs = clockNs.getAsLong();
        Server server = seat.server();
        Set<Seat> told = new LinkedHashSet<>();
        server.capacity.onServed(server.got);
        seating.forgetIdleServers(nowNs);
        if (!seat.choice.allows(server.name)) {
            seating.move(seat, placeFor(seat, ""));
        } else if (seat.shuns) {
            evacuate(server, told);
        } else if (seat.hold() != Hold.NONE) {
            unsettledUntilNs = nowNs + Times.RECENT_FAILURE_NS;
            if (server.capacity.isDue(nowNs, () -> server.awaitsReports(nowNs))) {
                relieve(server, told);
            }
        } else if (seat.weight > 0 && nowNs - unsettledUntilNs >= 0) {
            tidy(seat, told);
        }
        told.remove(seat);
        told.forEach(Seat::onNewAdvice);
    }

    /** Over how many of a ring's servers a weight should be spread. {@code before} is the last answer. */
    int parts(long weight, List<String> ring, int before) {
        double exact = weight / Math.max(HEAD_WEIGHT, SLACK * seating.share(ring));
        boolean stays = before >= exact && before - 1 < exact * INERTIA;
        return Math.max(1, Math.min(ring.size(), stays ? before : (int) Math.ceil(exact)));
    }

    /** Moves away what a server that holds readers back cannot serve with room for them to catch up. */
    private void relieve(Server server, Set<Seat> told) {
        List<Seat> heard = server.seats().filter(seat -> seat.standing != null).toList();
        double heardNeed = need(heard, any -> true);
        double excess = need(heard, Seat::isLosing);
        // What holds back only a few may be their own links.
        boolean isFull = 4 * need(heard, Seat::isShort) >= heardNeed;
        boolean isQueued = heard.stream().anyMatch(seat -> seat.hold() == Hold.LINK);
        double served = served(server);
        if (isFull) {
            excess = served < Standing.CATCH_UP * server.need ? server.need - served / Seating.SPARE : 0;
            if (isQueued) {
                server.capacity.onFull(served, server.need, clockNs.getAsLong());
            } else {
                server.capacity.onStarved(clockNs.getAsLong());
            }
        } else if (isQueued && isTight(heard.get(0))) {
            // TCP may let a few bear all of a full link's loss.
            server.capacity.onFull(served, server.need, clockNs.getAsLong());
        }
        double goal = server.need - excess;
        Set<Server> touched = new LinkedHashSet<>(List.of(server));
        List<Portion> portions = new ArrayList<>(server.portions.values());
        portions.sort(Comparator.comparingDouble(portion -> portion.pace()));
        for (Portion portion : portions) {
            if (server.need > goal
                    && portion.need > 0
                    && (isFull || portion.seats.stream().anyMatch(Seat::isLosing))) {
                shed(portion, goal, isFull, touched);
            }
        }
        touched.forEach(each -> each.seats().forEach(told::add));
    }

    private void shed(Portion portion, double goal, boolean isFull, Set<Server> touched) {
        Server from = portion.server;
        List<Seat> seats = new ArrayList<>(portion.seats);
        // More heads would only ask more of the brokers, if it is they who are slow.
        boolean isQueued = seats.stream().anyMatch(seat -> seat.hold() == Hold.LINK);
        boolean fitsOne = isFull ? portion.need <= goal : seats.stream().allMatch(Seat::isLosing);
        if (fitsOne || !isQueued) {
            Server roomy = roomFor(portion.any(), portion.need, isQueued, any -> true);
            Server to = roomy != null || (isQueued && maySplit(portion)) || !isFull
                    ? roomy
                    : lessFull(portion.any(), portion.need, goal, each -> each.isWell(clockNs.getAsLong()));
            if (to != null) {
                seats.forEach(seat -> seating.move(seat, to));
                touched.add(to);
                return;
            }
        }
        if (!maySplit(portion)) {
            return;
        }
        int mostHeads = portion.crowd.portions.size() + MOST_NEW_HEADS;
        seats.sort(Comparator.comparingDouble(Seat::pace));
        for (Seat seat : seats) {
            if (isQueued && from.need > goal && (isFull || seat.isLosing())) {
                Predicate<Server> isHead = portion.crowd.portions::containsKey;
                // Each new head of a crowd is given as much as this server can bear.
                Server to = roomFor(seat, seat.need, false, isHead.and(each -> each.need + seat.need <= goal));
                Predicate<Server> allowed = isHead.or(any -> portion.crowd.portions.size() < mostHeads);
                to = to != null ? to : roomFor(seat, seat.need, true, allowed);
                to = to != null || !isFull ? to : lessFull(seat, seat.need, goal, allowed);
                if (to != null) {
                    seating.move(seat, to);
                    touched.add(to);
                }
            }
        }
    }

    /** Whether a crowd is most of its head's work. Any other moves whole or stays, since its parts would each be gathered again. */
    private static boolean maySplit(Portion portion) {
        return portion.seats.size() == 1 || 2 * portion.need > portion.server.need;
    }

    /** The best of the other servers that have room, with room that has been seen first. Other zones count once one would need more than any here has served. */
    private @Nullable Server roomFor(Seat seat, long need, boolean mayGoFar, Predicate<Server> allowed) {
        long nowNs = clockNs.getAsLong();
        Predicate<Server> fits = allowed.and(each -> each != seat.server() && each.hasRoom(need, nowNs));
        Comparator<Server> order = Comparator.comparing((Server each) -> each.capacity.isShunned(nowNs))
                .thenComparingDouble(each -> each.hasProvenRoom(need) ? each.need - each.capacity.proven() : each.need);
        double mostSeen =
                ring(seat).mapToDouble(each -> each.capacity.proven()).max().orElseThrow();
        return ring(seat)
                .filter(fits.and(each -> each.need + need <= mostSeen))
                .min(order)
                .or(() -> Stream.concat(ring(seat), far(seat, mayGoFar))
                        .filter(fits)
                        .min(order))
                .orElse(null);
    }

    /** For when none has room: of those that would be less full, the one with most to spare. Old measurements count for less, so a link that has grown is found. */
    private @Nullable Server lessFull(Seat seat, long need, double goal, Predicate<Server> allowed) {
        long nowNs = clockNs.getAsLong();
        Server from = seat.server();
        double fullness = from.need / (Seating.SPARE * goal);
        return Stream.concat(ring(seat), far(seat, seat.hold() == Hold.LINK))
                .filter(allowed.and(each -> each != from))
                .filter(each -> Standing.CATCH_UP * fullness > 1 && SLACK * each.fullness(need, nowNs) < fullness)
                .max(Comparator.comparingDouble(each -> (each.need + need) / each.fullness(need, nowNs) - each.need))
                .orElse(null);
    }

    /** If most of a server's readers have found it silent or slow, all are given others. That measures it only if its link has a queue. */
    private void evacuate(Server server, Set<Seat> told) {
        List<Seat> seats = server.seats().filter(seat -> seat.weight > 0).toList();
        if (2 * seats.stream().filter(seat -> seat.shuns).count() > seats.size()) {
            if (seats.stream().anyMatch(seat -> seat.hold() == Hold.LINK)) {
                server.capacity.onFull(served(server), server.need, clockNs.getAsLong());
            }
            server.capacity.onShunned(clockNs.getAsLong());
            for (Seat seat : seats) {
                seating.move(seat, placeFor(seat, ""));
                told.add(seat);
            }
        }
    }

    /** Evens the work out, joins a crowd again, and brings it back to its zone. Under a light load it also goes back up its rank. */
    private void tidy(Seat seat, Set<Seat> told) {
        long nowNs = clockNs.getAsLong();
        Portion portion = seat.portion();
        Server from = portion.server;
        boolean isTight = isTight(seat);
        boolean isFar = !seat.choice.rank.contains(from.name);
        if (seat.isSingle() || portion.weight > INERTIA * crowdLimit(seat)) {
            Server to = placeFor(seat, from.name);
            boolean gains = isFar || (!isTight && to.weight + 1.5 * seat.weight < from.weight);
            if (gains
                    && to.hasRoom(seat.need, nowNs)
                    && !to.capacity.isShunned(nowNs)
                    && (!isTight || to.hasProvenRoom(seat.need))) {
                seating.move(seat, to);
            }
            return;
        }
        double limit = Math.max(level(seat), portion.weight);
        boolean mustGo = isFar || (!isTight && from.weight > INERTIA * limit);
        boolean isLight = !isTight && level(seat) == leastLevel(seat);
        Predicate<Server> joins = each -> portion.crowd.portions.containsKey(each)
                && portion.crowd.weightAt(each) + portion.weight <= crowdLimit(seat) / INERTIA;
        ring(seat)
                .takeWhile(each -> mustGo || each != from)
                .filter(each -> each != from && each.hasRoom(portion.need, nowNs) && !each.capacity.isShunned(nowNs))
                .filter(each -> !isTight || each.hasProvenRoom(portion.need))
                .filter(joins.or(each -> (mustGo || isLight) && each.weight + portion.weight <= limit))
                .findFirst()
                .ifPresent(to -> {
                    told.addAll(portion.seats);
                    List.copyOf(portion.seats).forEach(each -> seating.move(each, to));
                });
    }

    /** For a reader that has no claim to any server. {@code current} wins a tie. */
    private Server placeFor(Seat seat, String current) {
        long nowNs = clockNs.getAsLong();
        List<Server> roomy = ring(seat)
                .filter(each -> each.hasRoom(seat.need, nowNs) && !each.capacity.isShunned(nowNs))
                .toList();
        Comparator<Server> lightest = Comparator.comparingLong((Server each) -> each.weight)
                .thenComparing(each -> !each.name.equals(current));
        if (roomy.isEmpty()) {
            return ring(seat)
                    .min(Comparator.comparing((Server each) -> each.capacity.isShunned(nowNs))
                            .thenComparingDouble(each -> each.fullness(seat.need, nowNs)))
                    .orElseThrow();
        }
        double crowdLimit = crowdLimit(seat);
        double level = level(seat);
        Seating.Crowd crowd = seat.crowd;
        Stream<Server> heads = roomy.stream()
                .filter(each -> crowd.portions.containsKey(each) && crowd.weightAt(each) + seat.weight <= crowdLimit)
                .sorted(lightest);
        Stream<Server> inRank = roomy.stream().filter(each -> each.weight + seat.weight <= level);
        return (seat.isSingle() ? Stream.<Server>empty() : Stream.concat(heads, inRank))
                .findFirst()
                .orElseGet(() -> roomy.stream().min(lightest).orElseThrow());
    }

    /** Whether its ring has shown that a server may be too small. Nobody who keeps up is then moved on a guess, or for late echoes. */
    boolean isTight(Seat seat) {
        long nowNs = clockNs.getAsLong();
        return ring(seat).anyMatch(server -> server.capacity.wasFullLately(nowNs));
    }

    private double level(Seat seat) {
        return Math.max(leastLevel(seat), SLACK * seating.share(seat.choice.rank));
    }

    private static long leastLevel(Seat seat) {
        return seat.choice.relayed ? LIGHT_WEIGHT : HEAD_WEIGHT;
    }

    private double crowdLimit(Seat seat) {
        return Math.max(HEAD_WEIGHT, level(seat));
    }

    private Stream<Server> ring(Seat seat) {
        return seat.choice.rank.stream().map(seating::server);
    }

    private Stream<Server> far(Seat seat, boolean allowed) {
        return allowed ? seat.choice.far.get().stream().map(seating::server) : Stream.empty();
    }

    /** Readers that have not reported are taken to fare like the others. */
    private static double served(Server server) {
        return server.got * (server.need / Math.max(1, need(server.seats().toList(), seat -> seat.standing != null)));
    }

    private static double need(List<Seat> seats, Predicate<Seat> counts) {
        return seats.stream().filter(counts).mapToDouble(seat -> seat.need).sum();
    }
}
