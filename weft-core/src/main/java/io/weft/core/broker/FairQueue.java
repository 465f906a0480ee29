package io.weft.core.broker;

import java.util.Comparator;
import java.util.TreeSet;

/**
 * A weighted fair queue. Those who keep coming back get amounts in proportion to their weights, whatever the size of their requests, and a small request
 * from one who has had little goes to the front.
 *
 * <p>Its clock counts what each would have had if all were served at once, bit by bit. Requests go in the order in which that
 * would end them.
 */
final class FairQueue<T> {
    /** One who may wait, and what they have had. */
    static final class Place<T> {
        private final T owner;
        private double start;
        private double end;
        private int weight = 1;
        private long arrival;
        private boolean waits;

        Place(T owner) {
            this.owner = owner;
        }

        boolean waits() {
            return waits;
        }

        /** They did not use this much of what they were served. */
        void refund(int units) {
            start -= waits ? 0 : (double) units / weight;
        }
    }

    private final TreeSet<Place<T>> waiting = new TreeSet<>(
            Comparator.<Place<T>>comparingDouble(place -> place.end).thenComparingLong(place -> place.arrival));
    private double clock;
    /** The largest recent request. One who comes straight back may be this far behind the clock without having been idle. */
    private double lag;

    private long arrivals;
    /** Of all who wait. */
    private long weights;

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    T first() {
        return waiting.first().owner;
    }

    /** Adds a request, or changes one that waits. */
    void add(Place<T> place, int units, int weight) {
        if (place.waits) {
            waiting.remove(place);
            weights -= place.weight;
        } else {
            place.start = Math.max(place.start, clock - lag);
            place.arrival = arrivals++;
            place.waits = true;
        }
        place.weight = weight;
        weights += weight;
        place.end = place.start + (double) units / weight;
        waiting.add(place);
    }

    void remove(Place<T> place) {
        if (place.waits) {
            waiting.remove(place);
            weights -= place.weight;
            place.waits = false;
        }
    }

    /** Removes one who waits, and counts what they got. */
    void serve(Place<T> place, int units) {
        clock = Math.max(clock + (double) units / weights, place.start);
        lag = Math.max((double) units / place.weight, lag - lag / 64);
        remove(place);
        place.start += (double) units / place.weight;
    }
}
