package io.weft.client.publish;

import io.weft.protocol.front.Buckets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The order in which one publisher takes brokers. The first {@link #SIZE} follow its bucket on the {@link BrokerRing}, so a shard hears from few.
 *
 * <p>Each broker may cost the publisher a connection, so a change of the brokers must move only their own share. A lot is therefore drawn for each
 * rank, by rendezvous hashing. Its winner takes the rank if the place is vacant, or if the winner has no place.
 */
final class Neighbourhood {
    static final int SIZE = 8;

    /** The first ranks, as far as they were needed for this publisher and ring. */
    private final List<Integer> ranked = new ArrayList<>();

    private BrokerRing rankedOn = BrokerRing.EMPTY;
    private long rankedFor;

    /** The index of the broker of some rank. The ranks below the number of brokers give each broker once. */
    int brokerAt(BrokerRing ring, long publisher, int rank) {
        if (ring.isExact()) {
            return place(Buckets.ofPublisher(publisher), publisher, rank, ring.places());
        }
        if (ring != rankedOn || publisher != rankedFor) {
            ranked.clear();
            rankedOn = ring;
            rankedFor = publisher;
        }
        while (ranked.size() <= rank) {
            ranked.add(next(ring, publisher));
        }
        return ranked.get(rank);
    }

    /** Where there is room for it, each further rank has a run of its own, and neighbouring buckets' lie far apart. */
    int farBrokerAt(BrokerRing ring, long publisher, int rank) {
        if (ring.places() <= 2 * SIZE) {
            return brokerAt(ring, publisher, rank);
        }
        int scattered = (Buckets.ofPublisher(publisher) * 633 + rank * 317) % Buckets.COUNT;
        int index = ring.at(place(scattered, publisher, rank, ring.places()));
        return index != BrokerRing.VACANT
                ? index
                : Math.floorMod(mix(publisher, rank), ring.brokers().size());
    }

    private int next(BrokerRing ring, long publisher) {
        int winner = -1;
        long highest = Long.MIN_VALUE;
        for (int index = 0; index < ring.brokers().size(); index++) {
            long lot =
                    mix(mix(publisher, ranked.size()), ring.brokers().get(index).hashCode());
            if (lot >= highest && !ranked.contains(index)) {
                highest = lot;
                winner = index;
            }
        }
        int neighbour = ring.at(place(Buckets.ofPublisher(publisher), publisher, ranked.size(), ring.places()));
        boolean isFree = neighbour != BrokerRing.VACANT && !ranked.contains(neighbour);
        return isFree && ring.hasPlace(winner) ? neighbour : winner;
    }

    private static long mix(long seed, int salt) {
        return new SplittableRandom(seed * 0x9E3779B97F4A7C15L + salt).nextLong();
    }

    private static int place(int bucket, long publisher, int rank, int places) {
        int neighbours = Math.min(SIZE, places);
        int first = bucket * places / Buckets.COUNT;
        int offset = (int) (publisher * 0x9E3779B97F4A7C15L >>> 40);
        return (first + (rank < neighbours ? (offset + rank) % neighbours : rank)) % places;
    }
}
