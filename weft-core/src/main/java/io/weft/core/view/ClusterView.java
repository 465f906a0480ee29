package io.weft.core.view;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The part of the root's state that every node caches. It is immutable, and shares all that did not change with the
 * version before it, so a change costs little however large the cluster is.
 *
 * @param version rises with every committed change
 * @param shards in order of their buckets, which they cover whole
 * @param unclosedSegments those that are open or closing
 * @param nextSegment every segment with a lower id is either listed here or closed
 * @param start the trim point: the first position that is kept
 * @param leader term that of the leader under which this version was committed
 * @param leader that leader's node, which may have lost the lead since
 * @param facts by their tags. There are none until the cluster has format 2
 */
public record ClusterView(
        long version,
        SortedMap<Integer, Member> members,
        List<ShardInfo> shards,
        SortedMap<Long, SegmentInfo> unclosedSegments,
        long nextSegment,
        long start,
        long leaderTerm,
        int leader,
        SortedMap<Integer, ViewChange.FactSet> facts) {
    public static final ClusterView EMPTY =
            new ClusterView(0, TreePMap.empty(), List.of(), TreePMap.empty(), 1, 0, 0, 0, TreePMap.empty());

    /** Whether every member runs a release that knows a format. It never turns false again. */
    public boolean hasFormat(int format) {
        return format() >= format;
    }

    /** The newest format that the cluster may use. */
    public int format() {
        Upgrade.Finished finished = fact(Upgrade.Finished.class);
        return finished == null ? 1 : finished.format();
    }

    /** The latest fact of a type, or null if none was ever set. Callers share it, so do not change its arrays. */
    public <T extends Record> @Nullable T fact(Class<T> type) {
        ViewChange.FactSet fact = facts.get(Wire.tag(type));
        return fact == null ? null : DecodedFact.of(fact, type);
    }

    public @Nullable ShardInfo shardOf(int bucket) {
        for (ShardInfo shard : shards) {
            if (shard.owns(bucket)) {
                return shard;
            }
        }
        return null;
    }

    public @Nullable ShardInfo shard(int id) {
        for (ShardInfo shard : shards) {
            if (shard.id() == id) {
                return shard;
            }
        }
        return null;
    }

    /** Whether this is a node's current incarnation, and has not been declared dead. */
    public boolean isUp(int node, long incarnation) {
        Member member = members.get(node);
        return member != null && member.up() && member.incarnation() == incarnation;
    }

    /** The member that is up at an address, or null. */
    public @Nullable Member upAt(String address) {
        return members.values().stream()
                .filter(member -> member.up() && member.address().equals(address))
                .findFirst()
                .orElse(null);
    }

    public boolean hasBrokerDown() {
        return members.values().stream().anyMatch(member -> member.has(Role.BROKER) && !member.up());
    }

    /** The next version. The members are the same object as before unless they changed, and so are the others. */
    public ClusterView with(ViewChange change) {
        SortedMap<Integer, Member> newMembers = members;
        List<ShardInfo> newShards = shards;
        SortedMap<Long, SegmentInfo> newSegments = unclosedSegments;
        long newNextSegment = nextSegment;
        long newStart = start;
        long newLeaderTerm = leaderTerm;
        int newLeader = leader;
        SortedMap<Integer, ViewChange.FactSet> newFacts = facts;
        if (change instanceof ViewChange.MemberSet set) {
            newMembers = persistent(members).plus(set.member().id(), set.member());
        } else if (change instanceof ViewChange.MemberRemoved removed) {
            newMembers = persistent(members).minus(removed.node());
        } else if (change instanceof ViewChange.ShardsSet set) {
            newShards = shardsAfter(set);
        } else if (change instanceof ViewChange.SegmentSet set) {
            newSegments = persistent(unclosedSegments).plus(set.segment().id(), set.segment());
            newNextSegment = Math.max(nextSegment, set.segment().id() + 1);
        } else if (change instanceof ViewChange.SegmentClosed closed) {
            newSegments = persistent(unclosedSegments).minus(closed.segment());
        } else if (change instanceof ViewChange.TermBegan began) {
            newLeaderTerm = began.leaderTerm();
            newLeader = began.leader();
        } else if (change instanceof ViewChange.FactSet fact) {
            newFacts = persistent(facts).plus(fact.tag(), fact);
        } else if (change instanceof ViewChange.FactCleared cleared) {
            newFacts = persistent(facts).minus(cleared.tag());
        } else {
            newStart = ((ViewChange.StartSet) change).start();
        }
        return new ClusterView(
                version + 1,
                newMembers,
                newShards,
                newSegments,
                newNextSegment,
                newStart,
                newLeaderTerm,
                newLeader,
                newFacts);
    }

    private List<ShardInfo> shardsAfter(ViewChange.ShardsSet set) {
        List<ShardInfo> result = new ArrayList<>(shards);
        result.removeIf(shard -> set.removed().contains(shard.id())
                || set.changed().stream().anyMatch(changed -> changed.id() == shard.id()));
        result.addAll(set.changed());
        result.sort(Comparator.comparingInt(ShardInfo::firstBucket));
        return List.copyOf(result);
    }

    private static <K, V> TreePMap<K, V> persistent(SortedMap<K, V> map) {
        return map instanceof TreePMap<K, V> shared ? shared : TreePMap.fromSortedMap(map);
    }
}
