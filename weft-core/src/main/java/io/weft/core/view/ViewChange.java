package io.weft.core.view;

import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;

/** The step from one version of a {@link ClusterView} to the next. */
public sealed interface ViewChange {
    @Tag(0xC7729B48)
    record MemberSet(Member member) implements ViewChange {}

    @Tag(0x158F1446)
    record MemberRemoved(int node) implements ViewChange {}

    /** Adds or replaces some shards and drops others, in one step, so that the buckets stay covered. */
    @Tag(0x1925DBAD)
    record ShardsSet(List<ShardInfo> changed, List<Integer> removed) implements ViewChange {}

    /** Opens a segment or marks it as closing, and raises {@code nextSegment} above its id. */
    @Tag(0xB70D504F)
    record SegmentSet(SegmentInfo segment) implements ViewChange {}

    @Tag(0xDB692A5F)
    record SegmentClosed(long segment) implements ViewChange {}

    /** A new leader's first change. */
    @Tag(0x1AD4DB89)
    record TermBegan(long leaderTerm, int leader) implements ViewChange {}

    /** Moves the trim point. */
    @Tag(0x5256F0C0)
    record StartSet(long start) implements ViewChange {}

    /** Makes a fact as if it had never been set. From format 6 on. */
    @Tag(0x57DB0013)
    record FactCleared(int tag) implements ViewChange {}

    /** Sets one of the view's facts: a small record, of which there is one for each type. See {@link ClusterView#fact}. */
    @Tag(0x22235E36)
    record FactSet(int tag, byte[] value) implements ViewChange {
        public static FactSet of(Record fact) {
            return new FactSet(Wire.tag(fact.getClass()), Wire.toBytes(fact.getClass(), fact));
        }
    }
}
