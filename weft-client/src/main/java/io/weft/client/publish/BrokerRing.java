package io.weft.client.publish;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The circle of places that each {@link Neighbourhood} is cut from. A broker that leaves keeps its place, and one that is added gets none,
 * so no other broker moves. It is laid out afresh only when it has become a poor picture of the cluster.
 */
final class BrokerRing {
    static final BrokerRing EMPTY = new BrokerRing(List.of(), List.of());
    static final int VACANT = -1;

    private final List<String> places;
    private final List<String> brokers;
    private final int[] byPlace;
    private final BitSet placed = new BitSet();

    private BrokerRing(List<String> places, List<String> brokers) {
        this.places = places;
        this.brokers = brokers;
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < brokers.size(); index++) {
            indexes.put(brokers.get(index), index);
        }
        this.byPlace = places.stream()
                .mapToInt(address -> indexes.getOrDefault(address, VACANT))
                .toArray();
        for (int index : byPlace) {
            if (index != VACANT) {
                placed.set(index);
            }
        }
    }

    /** The ring once the brokers have these addresses. */
    BrokerRing with(List<String> addresses) {
        if (addresses.equals(brokers)) {
            return this;
        }
        BrokerRing kept = new BrokerRing(places, addresses);
        boolean fits = 2 * kept.placed.cardinality() > Math.max(places.size(), addresses.size());
        return fits && !places.equals(addresses) ? kept : new BrokerRing(addresses, addresses);
    }

    /** The addresses of the present brokers, which all indexes refer to. */
    List<String> brokers() {
        return brokers;
    }

    int places() {
        return byPlace.length;
    }

    /** Whether each broker's index is its place. */
    @SuppressWarnings("ReferenceEquality")
    boolean isExact() {
        return places == brokers;
    }

    /** A broker's index, or {@link #VACANT}. */
    int at(int place) {
        return byPlace[place];
    }

    boolean hasPlace(int index) {
        return placed.get(index);
    }
}
