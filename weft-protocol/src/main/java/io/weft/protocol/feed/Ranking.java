package io.weft.protocol.feed;

import java.util.Comparator;
import java.util.List;

/** Rendezvous hashing. Everybody agrees on the order of any two servers for a key, so losing a server moves only its own keys. */
public final class Ranking {
    private Ranking() {}

    /** The best comes first. */
    public static List<String> of(long key, List<String> servers) {
        return servers.stream()
                .sorted(Comparator.comparingLong((String server) -> mix(mix(key) + server.hashCode()))
                        .reversed())
                .toList();
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    }
}
