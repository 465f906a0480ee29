package io.weft.core.catalog;

import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.Member;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.LongStream;

/** Tells a shard whether a transaction's segments have the copies that an acknowledgement needs, and keeps those that lack one for {@link Repairs}. */
public final class CommitCopies {
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Pins pins;

    /** It is not replicated: a commit keeps asking. */
    private final LongSet awaited = new LongLinkedOpenHashSet();

    @Tag(0x5B27D94E)
    public record AskDurable(long[] segments) implements Request<Durability> {
        @Override
        public int release() {
            return 7;
        }
    }

    public record Durability(boolean ofAll) {}

    CommitCopies(RootState root, ClosedSegments closed, Copies copies, Pins pins) {
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.pins = pins;
    }

    Durability check(AskDurable ask) {
        long[] lacking = LongStream.of(ask.segments)
                .filter(segment -> !isDurable(segment))
                .toArray();
        LongStream.of(lacking).forEach(awaited::add);
        return new Durability(lacking.length == 0);
    }

    /** The segments that commits wait for, oldest first. */
    long[] awaited() {
        awaited.removeIf((long segment) -> !pins.has(segment) || isDurable(segment));
        return awaited.toLongArray();
    }

    private boolean isDurable(long segment) {
        List<Member> holders = holders(segment);
        return copies.promisedPlacement().isEnough(holders)
                && (ReplicaPlacement.racks(holders) > 1
                        || !RackRule.isInsisted(root.view(), root.promisedFaults() + 1));
    }

    private List<Member> holders(long segment) {
        SegmentInfo open = root.view().unclosedSegments().get(segment);
        if (open != null) {
            return copies.membersOf(open.replicas().stream()
                    .filter(replica -> root.view().isUp(replica.node(), replica.incarnation()))
                    .toList());
        }
        IntList nodes = closed.holders(segment);
        return nodes == null ? List.of() : copies.counting(nodes);
    }
}
