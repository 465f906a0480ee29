package io.weft.core.catalog;

import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.Member;
import java.util.List;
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

    /** The brokers that the catalog lists for a segment, and those of them whose copies count. */
    private record Listing(List<Member> listed, List<Member> counting) {
        List<Member> withDown() {
            return listed.stream()
                    .filter(holder -> !holder.up() || counting.contains(holder))
                    .toList();
        }
    }

    long underReplicated() {
        ReplicaPlacement placement = copies.promisedPlacement();
        return count(segment -> !placement.hasCopies(segment.counting));
    }

    /** An empty segment counts too, since a record in it may be on its way to the root. */
    long shortOfFaults() {
        ReplicaPlacement placement = copies.placement();
        return root.view().unclosedSegments().values().stream()
                        .filter(segment -> !placement.hasCopies(listing(segment).counting))
                        .count()
                + copies.segmentsWhere(nodes -> !placement.hasCopies(copies.counting(nodes)));
    }

    long inTooFewRacks() {
        return RackRule.isWanted(root.view().members().values(), root.promisedFaults() + 1)
                ? count(segment -> ReplicaPlacement.racks(segment.counting) < 2)
                : 0;
    }

    /** Those that lack a copy which one broker could send and another take. One that is still checking its disk could do either. */
    long repairable(boolean countsDown, Predicate<Member> refusesCopies) {
        ReplicaPlacement placement = copies.promisedPlacement();
        return count(segment -> !placement.isEnough(countsDown ? segment.withDown() : segment.counting)
                && segment.listed.stream().anyMatch(holder -> copies.serves(holder.id()))
                && placement.next(segment.counting, 0, refusesCopies.negate()) != null);
    }

    private long count(Predicate<Listing> fallsShort) {
        SoundHolders sound = new SoundHolders(
                root.view().members().values(), copies::counts, Math.max(root.faults(), root.promisedFaults()) + 1);
        long open = root.view().unclosedSegments().values().stream()
                .filter(segment -> !sound.includeReplicas(segment.replicas()))
                .filter(segment -> segment.closing() || unclosed.soFar(segment).length() > 0)
                .map(this::listing)
                .filter(fallsShort)
                .count();
        return open
                + copies.segmentsWhere(nodes -> !sound.include(nodes)
                        && fallsShort.test(new Listing(copies.membersOf(nodes), copies.counting(nodes))));
    }

    private Listing listing(SegmentInfo segment) {
        return new Listing(
                copies.membersOf(segment.replicas()),
                copies.membersOf(segment.replicas().stream()
                        .filter(replica -> root.view().isUp(replica.node(), replica.incarnation()))
                        .toList()));
    }
}
