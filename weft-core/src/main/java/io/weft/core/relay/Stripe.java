package io.weft.core.relay;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a head has of some slots of some topics: blocks, and the gatherings that are building more. Its filter never changes, and no
 * position lies in two of these. To gather other keys is to go on in another stripe.
 */
final class Stripe {
    final Filter filter;

    /** By their first positions. */
    final TreeMap<Long, Block> blocks = new TreeMap<>();

    /** By the first position that they have not built. */
    final TreeMap<Long, Gathering> gatherings = new TreeMap<>();

    /** When {@link #takeWanted} was last called. */
    long talliedBeat;

    private Set<String> wantedTopics = new HashSet<>();
    private Slots wantedSlots = Slots.NONE;
    private boolean wantsEveryTopic;
    private final Set<Filter> wantedFilters = new HashSet<>();

    Stripe(Filter filter, long beat) {
        this.filter = filter;
        this.talliedBeat = beat;
    }

    boolean isEmpty() {
        return blocks.isEmpty() && gatherings.isEmpty();
    }

    @Nullable
    Block blockAt(long position) {
        Map.Entry<Long, Block> floor = blocks.floorEntry(position);
        return floor == null || floor.getValue().end <= position ? null : floor.getValue();
    }

    /** The one that will get there, sooner or later. */
    @Nullable
    Gathering gatheringFor(long position) {
        Map.Entry<Long, Gathering> floor = gatherings.floorEntry(position);
        return floor == null || position >= floor.getValue().limit() ? null : floor.getValue();
    }

    /** Where its next block or gathering begins, above a position. */
    long nextStart(long position) {
        return Math.min(
                Objects.requireNonNullElse(blocks.higherKey(position), Long.MAX_VALUE),
                Objects.requireNonNullElse(gatherings.higherKey(position), Long.MAX_VALUE));
    }

    void noteWanted(Part part) {
        if (part.countedIn != wantedTopics) {
            part.countedIn = wantedTopics;
            noteWanted(part.filter);
        }
    }

    void noteWanted(Filter wanted) {
        wantedFilters.add(wanted);
        wantedSlots = wantedSlots.with(wanted.slots());
        if (!wantsEveryTopic) {
            wantedTopics.addAll(wanted.topics());
            wantsEveryTopic = wanted.topics().isEmpty() || wantedTopics.size() > Filter.MAX_TOPICS;
        }
    }

    /** The sizes of the different filters that {@link #takeWanted} would cover, together. */
    long wantedSize() {
        return wantedFilters.stream().mapToLong(Filter::size).sum();
    }

    /** The narrowest filter for all that has been wanted of it since the last call. */
    Filter takeWanted(long beat) {
        Filter wanted = new Filter(wantsEveryTopic ? List.of() : List.copyOf(wantedTopics), wantedSlots);
        wantedTopics = new HashSet<>();
        wantedSlots = Slots.NONE;
        wantsEveryTopic = false;
        wantedFilters.clear();
        talliedBeat = beat;
        return wanted;
    }
}
