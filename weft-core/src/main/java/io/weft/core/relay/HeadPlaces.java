package io.weft.core.relay;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Gives each crowd its heads. A crowd is the readers that want the same slots of the same topics. It stays together, since every head
 * that serves one of them takes in all that they want. It goes to the first server in its rank that has room, and gets several only if
 * it is too much for one.
 *
 * <p>Servers are not equally strong, and nobody knows their links. One whose readers get the log later than others do counts as
 * smaller, until crowds have left it.
 */
final class HeadPlaces {
    /** What a server sends to its subscribers with time to spare. Less than this is not worth gathering twice. */
    static final long SERVER_BYTES_PER_S = 256 << 20;

    /** Relays have nothing else to do, so they share the work from this load on. Below it, crowds need no advice to find theirs. */
    private static final long LIGHT_BYTES_PER_S = SERVER_BYTES_PER_S / 4;

    /** How much more than its share a server may have. */
    private static final double SLACK = 1.1;

    /** A move wastes the frames on their way, and rates are noisy, so a crowd bears so much more where it is. */
    private static final double INERTIA = 1.25;

    /** What is left of a server's size once each of its readers has reported a delay. */
    private static final double SHRINKAGE = 0.6;

    private static final double LEAST_SIZE = 0.05;

    /** Late reports are forgotten so slowly that a weak server is seldom tried again. */
    private static final double DOUBLING_NS = 5.0 * Times.FORGET_NS;

    private final LongSupplier clockNs;
    private final Map<Wish, Crowd> crowds = new HashMap<>();
    private final Map<String, Server> servers = new HashMap<>();

    /** Follows the median of all reported delays. */
    private double usualDelayNs = Times.FAST_TICK_NS;

    /** What the readers of a crowd have in common. */
    record Wish(List<String> ring, boolean relayed, String kind, Slots slots) {}

    /** {@code load} is the bytes a second that its reader counts for. */
    record Place(Wish wish, String server, long load) {}

    private static final class Crowd {
        final Map<String, Integer> readersByServer = new HashMap<>();
        List<String> heads = List.of();
        int readers;
        long load;
    }

    private static final class Server {
        /** Each crowd counts at its heads, also while its readers have yet to hear of a move. */
        long load;

        int readers;
        double size = 1;
        long sizedNs;
    }

    HeadPlaces(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    /**
     * Places one more reader. A rank must not be empty.
     *
     * @param rank the servers of the wish's ring, the best first
     * @param current where it is
     */
    Place take(Wish wish, List<String> rank, String current, long load) {
        Crowd crowd = crowds.computeIfAbsent(wish, unused -> new Crowd());
        count(crowd, -1);
        crowd.readers++;
        crowd.load += load;
        List<String> before = crowd.heads.isEmpty() ? List.of(current) : crowd.heads;
        int wanted = Math.min(crowd.readers, parts(crowd.load, rank, crowd.load, crowd.heads.size()));
        crowd.heads = choose(rank, before, wanted, crowd.load, wish.relayed ? LIGHT_BYTES_PER_S : SERVER_BYTES_PER_S);
        count(crowd, 1);
        String server = crowd.heads.stream()
                .min(Comparator.comparingDouble(
                        each -> crowd.readersByServer.getOrDefault(each, 0) - (each.equals(current) ? 1.5 : 0)))
                .orElseThrow();
        seat(crowd, server, 1);
        return new Place(wish, server, load);
    }

    void giveBack(Place place) {
        Crowd crowd = Objects.requireNonNull(crowds.get(place.wish));
        count(crowd, -1);
        crowd.readers--;
        crowd.load -= place.load;
        count(crowd, 1);
        seat(crowd, place.server, -1);
        if (crowd.readers == 0) {
            crowds.remove(place.wish);
        }
        servers.values().removeIf(server -> server.load == 0 && server.readers == 0 && size(server) == 1);
    }

    /** Says how long after its ordering a reader that was waiting for a position got it. */
    void onDelay(Place place, long delayNs) {
        Server server = server(place.server);
        // A lone reader's delay may well be its own.
        if (delayNs > 2 * usualDelayNs + Times.TICK_NS && server.readers > 1) {
            server.size = Math.max(LEAST_SIZE, size(server) * Math.pow(SHRINKAGE, 1.0 / server.readers));
            server.sizedNs = clockNs.getAsLong();
        }
        usualDelayNs *= delayNs > usualDelayNs ? 1.05 : 1 / 1.05;
    }

    /** Over how many of a ring's servers a load that has been placed should be spread. {@code before} is the last answer. */
    int parts(long load, List<String> ring, int before) {
        return parts(load, ring, 0, before);
    }

    private int parts(long load, List<String> ring, long unplaced, int before) {
        double exact = load / Math.max(SERVER_BYTES_PER_S, SLACK * share(ring, unplaced, false));
        boolean stays = before >= exact && before - 1 < exact * INERTIA;
        return Math.max(1, Math.min(ring.size(), stays ? before : (int) Math.ceil(exact)));
    }

    private List<String> choose(List<String> rank, List<String> before, int count, long load, long leastLimit) {
        double limit = Math.max(Math.max(leastLimit, (double) load / count), SLACK * share(rank, load, true));
        Map<String, Double> fullness = new HashMap<>();
        for (String name : rank) {
            Server server = servers.getOrDefault(name, new Server());
            double room = limit * size(server) * (before.contains(name) ? INERTIA : 1);
            fullness.put(name, Math.max(1, (server.load + load / count) / room));
        }
        List<String> best = new ArrayList<>(rank);
        // Under a load, room comes and goes with the noise in the rates, and to follow it would keep crowds moving.
        boolean stays = limit > leastLimit;
        best.sort(Comparator.comparingDouble((String name) -> fullness.getOrDefault(name, 1.0))
                .thenComparing(name -> stays && !before.contains(name)));
        return List.copyOf(best.subList(0, count));
    }

    /** What a server of full size has if all have their shares. */
    private double share(List<String> ring, long unplaced, boolean bySize) {
        double load = unplaced;
        double sizes = 0;
        for (String name : ring) {
            Server server = servers.get(name);
            load += server == null ? 0 : server.load;
            sizes += server == null || !bySize ? 1 : size(server);
        }
        return load / sizes;
    }

    private double size(Server server) {
        return server.size == 1
                ? 1
                : Math.min(1, server.size * Math.pow(2, (clockNs.getAsLong() - server.sizedNs) / DOUBLING_NS));
    }

    private void count(Crowd crowd, int sign) {
        crowd.heads.forEach(head -> server(head).load += sign * (crowd.load / crowd.heads.size()));
    }

    private void seat(Crowd crowd, String name, int sign) {
        crowd.readersByServer.merge(name, sign, (sum, more) -> sum + more == 0 ? null : sum + more);
        server(name).readers += sign;
    }

    private Server server(String name) {
        return servers.computeIfAbsent(name, unused -> new Server());
    }
}
