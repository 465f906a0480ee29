package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The view's fact that names the cluster's history.
 *
 * @param era that of the root's log when this log began. It rises when a recovery may have dropped committed entries
 * @param firstSerial publishers' identities are numbered from here, so that those of other histories mean nothing
 * @param number stands for the history where there is room for no more, as in Kafka's leader epochs. It is above its
 *     ancestors', and follows the time of day, so that it is also above that of a cluster which this one has replaced
 * @param ancestors the histories that recoveries have ended, the latest first
 */
@Tag(0x6DC3EC6B)
public record Lineage(History history, int era, long firstSerial, int number, List<Ancestor> ancestors) {
    private static final int MAX_ANCESTORS = 64;
    private static final long START_OF_2025_S = 1_735_689_600;

    /** A clock that is far ahead must leave numbers for later histories. */
    private static final int LAST_TIMED_NUMBER = Integer.MAX_VALUE - (1 << 20);

    /** The positions below {@code sharedEnd} mean what they did in that history, unless they were given up. */
    public record Ancestor(int number, long sharedEnd) {}

    /** A cluster that release 0.1 created has no such fact until its upgrade has ended. */
    public static Lineage of(ClusterView view, String clusterId) {
        Lineage fact = view.fact(Lineage.class);
        return fact != null ? fact : inherited(clusterId, 0);
    }

    public static Lineage inherited(String clusterId, int era) {
        return new Lineage(History.inherited(clusterId), era, 0, 0, List.of());
    }

    public static Lineage first(History history, int era, long firstSerial, long wallMs) {
        return new Lineage(history, era, firstSerial, numberAbove(0, wallMs), List.of());
    }

    /** That of a history which goes on from this one at a position. */
    public Lineage next(History next, int nextEra, long nextFirstSerial, long position, long wallMs) {
        List<Ancestor> all = Stream.concat(Stream.of(new Ancestor(number, position)), ancestors.stream())
                .map(ancestor -> new Ancestor(ancestor.number, Math.min(position, ancestor.sharedEnd)))
                .limit(MAX_ANCESTORS)
                .toList();
        return new Lineage(next, nextEra, nextFirstSerial, numberAbove(number, wallMs), all);
    }

    /** Whether this is the other history, or goes on from it. */
    public boolean includes(Lineage other) {
        return history.equals(other.history)
                || ancestors.stream().anyMatch(ancestor -> ancestor.number == other.number);
    }

    /** Where this history parts from the one of a number, if it goes on from that. */
    public OptionalLong sharedEndWith(int ancestorNumber) {
        return ancestors.stream()
                .filter(ancestor -> ancestor.number == ancestorNumber)
                .mapToLong(Ancestor::sharedEnd)
                .findAny();
    }

    private static int numberAbove(int number, long wallMs) {
        return (int) Math.max(number + 1, Math.min(LAST_TIMED_NUMBER, wallMs / 1000 - START_OF_2025_S));
    }
}
