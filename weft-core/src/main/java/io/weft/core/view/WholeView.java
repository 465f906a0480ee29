package io.weft.core.view;

import io.weft.core.segment.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.pcollections.TreePMap;

/** A {@link ClusterView} as it is sent and stored. Its facts travel beside it. */
public record WholeView(
        long version,
        List<Member> members,
        List<ShardInfo> shards,
        List<SegmentInfo> unclosedSegments,
        long nextSegment,
        long start,
        long leaderTerm,
        int leader) {
    public static WholeView of(ClusterView view) {
        return new WholeView(
                view.version(),
                List.copyOf(view.members().values()),
                view.shards(),
                List.copyOf(view.unclosedSegments().values()),
                view.nextSegment(),
                view.start(),
                view.leaderTerm(),
                view.leader());
    }

    public ClusterView toView(List<? extends ViewChange> facts) {
        return new ClusterView(
                version,
                index(members, Member::id),
                shards,
                index(unclosedSegments, SegmentInfo::id),
                nextSegment,
                start,
                leaderTerm,
                leader,
                index(facts.stream().map(ViewChange.FactSet.class::cast).toList(), ViewChange.FactSet::tag));
    }

    private static <K extends Comparable<? super K>, V> TreePMap<K, V> index(List<V> values, Function<V, K> key) {
        SortedMap<K, V> map = new TreeMap<>(Comparator.<K>naturalOrder());
        values.forEach(value -> map.put(key.apply(value), value));
        return TreePMap.fromSortedMap(map);
    }
}
