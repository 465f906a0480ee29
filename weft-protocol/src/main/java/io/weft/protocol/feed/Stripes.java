package io.weft.protocol.feed;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Cuts the log into stripes of equally many positions, and ranks the servers for each in a way that all agree on. */
public record Stripes(int positions) {
    public Stripes {
        if (positions < 1) {
            throw new IllegalArgumentException("a stripe needs at least one position");
        }
    }

    /** The end of the stripe that holds a position. */
    public long endOf(long position) {
        long left = positions - position % positions;
        return Math.min(position, Long.MAX_VALUE - left) + left;
    }

    /**
     * The usable server at a place in the ranking for a position's stripe, from 0, or the last if there are fewer. Losing
     * a server moves only its own stripes.
     */
    public @Nullable String serverOf(long position, List<String> servers, Predicate<String> usable, int place) {
        String found = null;
        long ceiling = Long.MAX_VALUE;
        for (int passed = 0; passed <= place; passed++) {
            long best = Long.MIN_VALUE;
            for (String server : servers) {
                long rank = rank(position, server);
                if (rank > best && rank < ceiling && usable.test(server)) {
                    found = server;
                    best = rank;
                }
            }
            ceiling = best;
        }
        return found;
    }

    /** The servers that rank above a given one for a position's stripe. Every node agrees on each such pair. */
    public List<String> above(long position, List<String> servers, String own) {
        long ownRank = rank(position, own);
        return servers.stream()
                .filter(server -> rank(position, server) > ownRank)
                .toList();
    }

    /** Which of a server's loops caches a position's stripe. */
    public int laneOf(long position, int lanes) {
        return (int) (position / positions % lanes);
    }

    private long rank(long position, String server) {
        return mix(mix(position / positions) + server.hashCode());
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    }
}
