package io.weft.core.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The seats, whose number is odd, and the learners that wait for one. A node has one seat at most, except in an overlap: while
 * a spare takes over from a voter that still runs, the seats end with a vacant one of that voter's, and then the spare's.
 */
record Members(List<Identity> seats, List<Identity> learners) {
    int majority() {
        return seats.size() / 2 + 1;
    }

    @Nullable
    Identity seatOf(int node) {
        return seats.stream().filter(seat -> seat.node() == node).findFirst().orElse(null);
    }

    /** The nodes that have seats, vacant or not. */
    List<Integer> voters() {
        return seats.stream().map(Identity::node).distinct().toList();
    }

    boolean overlaps() {
        return voters().size() < seats.size();
    }

    /** How many voters may lose their logs. An overlap adds nothing, and neither does the pair of seats with the margin. */
    int faults() {
        return (voters().size() - 1) / 2 - (margin() == null ? 0 : 1);
    }

    @Nullable
    Identity margin() {
        return seats.stream().filter(Identity::isMargin).findAny().orElse(null);
    }

    /** Adds two seats. The second learner waits for the margin. */
    Members withPair(Identity first, Identity second) {
        return new Members(
                Stream.concat(seats.stream(), Stream.of(first, second.asMargin()))
                        .toList(),
                withoutLearner(first.node()).learners);
    }

    /** Removes the margin and one more seat. */
    Members withoutPair(Identity other) {
        return new Members(
                seats.stream()
                        .filter(seat -> !seat.isMargin() && !seat.equals(other))
                        .toList(),
                learners);
    }

    /**
     * The nodes that can have voted under these members, the ones before or the next. A vacant seat's node had the vote before,
     * and a learner may have been given it since.
     */
    List<Integer> witnesses() {
        Stream<Identity> heirs = learners.stream().filter(learner -> {
            Identity seat = seatFor(learner);
            return seat != null && seat.isVacant();
        });
        return Stream.concat(seats.stream(), heirs)
                .map(Identity::node)
                .distinct()
                .toList();
    }

    /** The seat that a learner is to take, if that still exists. */
    @Nullable
    Identity seatFor(Identity learner) {
        Identity own = seatOf(learner.node());
        return own != null ? own : seatOf(learner.seat());
    }

    boolean has(Identity identity) {
        return seats.contains(identity) || learners.contains(identity);
    }

    boolean names(int node) {
        return all().stream().anyMatch(member -> member.node() == node);
    }

    List<Identity> all() {
        List<Identity> all = new ArrayList<>(seats);
        all.addAll(learners);
        return all;
    }

    /** Gives a seat to another identity, which stops being a learner. */
    Members withSeat(Identity old, Identity next) {
        return new Members(
                seats.stream().map(seat -> seat.equals(old) ? next : seat).toList(),
                learners.stream().filter(learner -> !learner.equals(next)).toList());
    }

    /** Begins an overlap. */
    Members withOverlap(Identity old, Identity spare) {
        return new Members(
                Stream.concat(seats.stream(), Stream.of(old.vacated(), spare)).toList(),
                withoutLearner(spare.node()).learners);
    }

    /** In an overlap: the voter that is to leave. */
    Identity leaving() {
        return Objects.requireNonNull(seatOf(seats.get(seats.size() - 2).node()));
    }

    /** In an overlap: the spare that is to stay. */
    Identity arriving() {
        return seats.get(seats.size() - 1);
    }

    /** Ends an overlap, and gives the seat to one of the two. */
    Members withoutOverlap(Identity keeper) {
        return new Members(seats.subList(0, seats.size() - 2), learners).withSeat(leaving(), keeper);
    }

    /** Adds a learner, in place of any earlier one of the same node. */
    Members withLearner(Identity learner) {
        List<Identity> next = new ArrayList<>(withoutLearner(learner.node()).learners);
        next.add(learner);
        return new Members(seats, next);
    }

    Members withoutLearner(int node) {
        return new Members(
                seats,
                learners.stream().filter(learner -> learner.node() != node).toList());
    }
}
