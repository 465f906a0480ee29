package io.weft.core.group;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.Handout;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a group knows of messages that it has not committed: which it skips, and how often members that count have been handed each.
 * A commit past them forgets both. A member that reads on only lengthens one handout, so there are few of those.
 */
final class Uncommitted {
    static final int MAX_SKIPPED = 1024;
    static final int SKIP_BYTES = Long.BYTES;
    static final int HANDOUT_BYTES = 64;

    /** Beyond this, the oldest is forgotten. */
    private static final int MAX_HANDOUTS = 2 * Coordinator.MAX_MEMBERS;

    private static final long[] NONE = {};

    private final List<Handout> handouts = new ArrayList<>();

    /** In order. It is replaced and never changed, so answers may hold it. */
    private long[] skipped = NONE;

    @Sized
    record Saved(String group, long[] skipped, List<Handout> handouts) {}

    Saved save(String group) {
        return new Saved(group, skipped, List.copyOf(handouts));
    }

    void load(Saved saved) {
        skipped = saved.skipped;
        handouts.addAll(saved.handouts);
    }

    int bytes() {
        return SKIP_BYTES * skipped.length + HANDOUT_BYTES * handouts.size();
    }

    long[] skipped() {
        return skipped;
    }

    boolean skips(long position) {
        return Arrays.binarySearch(skipped, position) >= 0;
    }

    List<Handout> handoutsOf(Slots slots) {
        return handouts.stream()
                .filter(handout -> !slots.without(handout.slots()).equals(slots))
                .toList();
    }

    void skip(long position) {
        skipped = LongStream.concat(Arrays.stream(skipped), LongStream.of(position))
                .sorted()
                .toArray();
    }

    void count(Handout next) {
        Slots slots = next.slots();
        long from = next.from();
        Handout before =
                first(handout -> handout.to() == next.from() && handout.slots().equals(slots));
        if (before != null) {
            add(before, -1);
            from = before.from();
        }
        addOnce(new Handout(slots, from, next.to(), 1));
    }

    /** Shortens a handout that ends with these messages. Any such has the same effect on the counts. */
    void takeBack(Handout rest) {
        Handout whole = first(handout -> handout.to() == rest.to()
                && handout.from() <= rest.from()
                && handout.slots().equals(rest.slots()));
        if (whole != null) {
            add(whole, -1);
            if (whole.from() < rest.from()) {
                addOnce(new Handout(whole.slots(), whole.from(), rest.from(), 1));
            }
        }
    }

    private void addOnce(Handout range) {
        add(range, 1);
        if (handouts.size() > MAX_HANDOUTS) {
            handouts.remove(0);
        }
    }

    void onCommitted(long[] positions) {
        handouts.removeIf(handout -> handout.slots().stream().allMatch(slot -> positions[slot] >= handout.to()));
        if (skipped.length > 0) {
            // Nobody has said in which slot a skipped message lies.
            long lowest = Arrays.stream(positions).min().orElseThrow();
            skipped = Arrays.stream(skipped).filter(at -> at >= lowest).toArray();
        }
    }

    /** Forgets all from a position on, where other messages may come to lie. */
    void cutAt(long position) {
        skipped = Arrays.stream(skipped).filter(at -> at < position).toArray();
        handouts.removeIf(handout -> handout.from() >= position);
        handouts.replaceAll(old -> new Handout(old.slots(), old.from(), Math.min(old.to(), position), old.times()));
    }

    /** A handout does not name its topics, so it would count for new ones too. */
    void onTopicsChanged() {
        handouts.clear();
    }

    private void add(Handout range, int times) {
        Handout same = first(handout -> handout.from() == range.from()
                && handout.to() == range.to()
                && handout.slots().equals(range.slots()));
        int sum = times + (same == null ? 0 : Math.min(same.times(), Integer.MAX_VALUE / (2 * MAX_HANDOUTS)));
        handouts.remove(same);
        if (sum > 0) {
            handouts.add(new Handout(range.slots(), range.from(), range.to(), sum));
        }
    }

    private @Nullable Handout first(Predicate<Handout> test) {
        return handouts.stream().filter(test).findFirst().orElse(null);
    }
}
