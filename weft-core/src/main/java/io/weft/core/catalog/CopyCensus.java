package io.weft.core.catalog;

import io.weft.core.cluster.RackRule;
import io.weft.core.cluster.ReplicaPlacement;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.Member;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Counts, for the status, the segments whose copies fall short. */
final class CopyCensus {
    private final RootState root;
    private final UnclosedSegments unclosed;
    private final Copies copies;

    CopyCensus(RootState root, UnclosedSegments unclosed, Copies copies) {
        this.root = root;
        this.unclosed = unclosed;
        this.copies = copies;
    }

    long underReplicated() {
        return count(Predicate.not(copies.placement()::hasCopies), false);
    }

    long inTooFewRacks() {
        return RackRule.isWanted(root.view().members().values(), root.faults() + 1)
                ? count(holders -> ReplicaPlacement.racks(holders) < 2, false)
                : 0;
    }

    /** Whether every segment would have enough copies, if the holders that are down came back with theirs. */
    boolean lacksOnlyWhatIsDown() {
        return count(Predicate.not(copies.placement()::isEnough), true) == 0;
    }

    private long count(Predicate<List<Member>> fallsShort, boolean withDown) {
        long open = root.view().unclosedSegments().values().stream()
                .filter(segment -> segment.closing() || unclosed.soFar(segment).length() > 0)
                .filter(segment -> fallsShort.test(holders(segment, withDown)))
                .count();
        return open
                + copies.segmentsWhere(nodes -> fallsShort.test(nodes.intStream()
                        .mapToObj(this::member)
                        .filter(holder -> copies.counts(holder.id()) || (withDown && !holder.up()))
                        .toList()));
    }

    private List<Member> holders(SegmentInfo segment, boolean withDown) {
        return segment.replicas().stream()
                .filter(replica -> root.view().members().containsKey(replica.node()))
                .filter(replica -> root.view().isUp(replica.node(), replica.incarnation())
                        || (withDown && !member(replica.node()).up()))
                .map(replica -> member(replica.node()))
                .toList();
    }

    private Member member(int node) {
        return Objects.requireNonNull(root.view().members().get(node));
    }
}
