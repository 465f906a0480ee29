package io.weft.core.root;

import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ShardInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A batch segment closes once every shard has confirmed, and a broker takes its inventory only after that. A shard that
 * cannot load, or whose slices are refused, never confirms, and would so hide the very loss that holds it up. A new
 * generation counts as a confirmation, so the leader gives such a shard one, on the same node.
 *
 * <p>But a shard that is only slow to load must then reach a later epoch. So the time that it is given doubles.
 * Time in which the root itself commits nothing is not held against a shard.
 */
final class SilentShards {
    private static final long PERIOD_NS = 2_000_000_000L;
    private static final int MOST_PERIODS = 16;

    private final LeaderTerm leadership;
    private final RootMachine machine;

    /** By shard: for how many periods it has held up a segment since it last had a slice granted. */
    private final Map<Integer, Integer> silentPeriods = new HashMap<>();

    private Set<Long> closing = Set.of();
    private Map<Long, Long> slices = Map.of();
    private long checkedNs;

    SilentShards(LeaderTerm leadership, RootMachine machine) {
        this.leadership = leadership;
        this.machine = machine;
        this.checkedNs = leadership.workingNs();
    }

    void start() {
        leadership.every(PERIOD_NS, this::check);
    }

    private void check() {
        if (leadership.workingNs() - checkedNs < PERIOD_NS / 2) {
            return;
        }
        checkedNs = leadership.workingNs();
        ClusterView view = machine.view();
        Set<Long> closingBefore = closing;
        Map<Long, Long> slicesBefore = slices;
        closing = view.unclosedSegments().values().stream()
                .filter(SegmentInfo::closing)
                .map(SegmentInfo::id)
                .collect(Collectors.toSet());
        slices = view.shards().stream().collect(Collectors.toMap(ShardInfo::generation, machine::grantedSlices));
        boolean isHeldUp = closing.stream().anyMatch(closingBefore::contains);
        silentPeriods.keySet().removeIf(id -> view.shard(id) == null);
        for (ShardInfo shard : view.shards()) {
            Long before = slicesBefore.get(shard.generation());
            if (machine.grantedSlices(shard) > Objects.requireNonNullElse(before, 0L)) {
                silentPeriods.remove(shard.id());
            } else if (before != null && isHeldUp && isDue(silentPeriods.merge(shard.id(), 1, Integer::sum))) {
                leadership.submit(new Shards.Rearrange(List.of(shard.generation()), List.of(Shards.Slot.of(shard))));
            }
        }
    }

    private static boolean isDue(int periods) {
        return Integer.bitCount(periods) == 1 || periods % MOST_PERIODS == 0;
    }
}
