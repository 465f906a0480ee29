package io.weft.protocol.feed;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Cuts the log into stripes of equally many positions, and ranks the servers for each in a way that all agree on. */
public record Stripes(int positions) {
    /** The most stripes that are pulled as one. More would take too long to cross one link. */
    public static final int MAX_STRETCH = 4;

    /** The same where single batches span several. */
    public static final int MAX_STRETCH_FOR_BATCHES = 128;

    private static final int BATCHES_IN_A_STRETCH = 8;
    private static final int SERVERS_FOR_EACH_STRETCH = 64;

    public Stripes {
        if (positions < 1) {
            throw new IllegalArgumentException("a stripe needs at least one position");
        }
    }

    /**
     * How many stripes a filtered reader pulls as one from so many servers. A log needs servers in proportion to its rate,
     * so this keeps the reader's pulls a second level. Heartbeats are spaced out by as much.
     */
    public static int stretchFor(int servers) {
        return Math.min(MAX_STRETCH, Integer.highestOneBit(Math.max(1, servers / SERVERS_FOR_EACH_STRETCH)));
    }

    /**
     * How many stripes to pull as one, where a batch takes so many positions. A batch is fetched and sent for each pull that it
     * reaches into.
     */
    public int stretchForBatch(int span) {
        return span <= 2L * positions
                ? 1
                : Math.min(MAX_STRETCH_FOR_BATCHES, BATCHES_IN_A_STRETCH * Integer.highestOneBit(span / positions));
    }

    public Stripes stretched(int stretch) {
        return new Stripes((int) Math.min(Integer.MAX_VALUE, (long) positions * stretch));
    }

    /** How many stripes a range touches, up to {@link #MAX_STRETCH}. */
    public int stretchOf(long from, long to) {
        return (int) Math.min(MAX_STRETCH, (to - 1) / positions - from / positions + 1);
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
        long stripe = position / positions;
        // Neighbours go to different loops, and so do stripes that are a whole stretch apart.
        return Math.floorMod(stripe + stripe / MAX_STRETCH, lanes);
    }

    private long rank(long position, String server) {
        return mix(mix(position / positions) + server.hashCode());
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    }
}
