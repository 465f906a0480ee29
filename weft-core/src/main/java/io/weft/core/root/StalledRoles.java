package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.context.ProgressJudge;
import io.weft.core.context.ProgressJudge.Progress;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the leader does about voters and shards that the {@link ProgressJudge} finds stalled.
 *
 * <p>Echoes wait for no disk, so a voter whose disk hangs or is full shows only here. It counts as absent, and hands over if it leads.
 *
 * <p>A batch segment closes once every shard has confirmed, and a broker takes its inventory only after that. A shard that cannot load, or whose slices
 * are refused, never confirms, and would so hide the very loss that holds it up. A new generation counts as a confirmation, so it gets one on the same
 * node. One that is only slow to load must then reach a later epoch, so the time that it is given doubles.
 *
 * <p>While processors are short, both get as much more time as a silent leader does. A shard also gets the patience of the {@link Remedies}.
 */
final class StalledRoles {
    private static final int MOST_DOUBLINGS = 4;

    private final LeaderTerm leadership;
    private final RootMachine machine;
    private final Consensus consensus;
    private final ProgressJudge<Integer> voters = new ProgressJudge<>();
    private final ProgressJudge<Long> generations = new ProgressJudge<>();

    /** By shard: the generations that it was given since it last had a slice granted. */
    private final Map<Integer, Integer> renewals = new HashMap<>();

    private List<Integer> stalledVoters = List.of();
    private Set<Long> closing = Set.of();
    private long checkedNs;

    StalledRoles(LeaderTerm leadership, RootMachine machine, Consensus consensus) {
        this.leadership = leadership;
        this.machine = machine;
        this.consensus = consensus;
        this.checkedNs = leadership.workingNs();
    }

    /** Those that have stored no new entry for some seconds. */
    List<Integer> voters() {
        return stalledVoters;
    }

    /** Call it at each {@link Times#SLOW_TICK_NS}. Time in which the root itself commits nothing is not held against a shard. */
    void check() {
        checkVoters();
        if (leadership.workingNs() - checkedNs > Times.SLOW_TICK_NS / 2) {
            checkedNs = leadership.workingNs();
            checkShards();
        }
    }

    private static long checksIn(long timeNs) {
        return timeNs / Times.SLOW_TICK_NS;
    }

    private void checkVoters() {
        Map<Integer, Progress> stored = consensus.storedEntries();
        voters.retain(stored.keySet());
        stalledVoters = stored.entrySet().stream()
                .filter(voter -> voters.check(voter.getKey(), voter.getValue())
                        >= checksIn(Times.LONG_CALL_NS + consensus.starvedNs()))
                .map(Map.Entry::getKey)
                .toList();
        if (stalledVoters.contains(consensus.leader()) && consensus.voters().size() > 2 * stalledVoters.size()) {
            // The followers commit without it, and all that it cannot write would pile up in its memory.
            // If they are too few for that, they could not elect another either.
            consensus.handOver(node -> !stalledVoters.contains(node), done -> {});
        }
    }

    private void checkShards() {
        Set<Long> closingBefore = closing;
        closing = machine.view().unclosedSegments().values().stream()
                .filter(SegmentInfo::closing)
                .map(SegmentInfo::id)
                .collect(Collectors.toSet());
        boolean isHeldUp = closing.stream().anyMatch(closingBefore::contains);
        List<ShardInfo> shards = machine.view().shards();
        generations.retain(shards.stream().map(ShardInfo::generation).toList());
        renewals.keySet().removeIf(id -> machine.view().shard(id) == null);
        for (ShardInfo shard : shards) {
            long slices = machine.grantedSlices(shard);
            if (slices > 0) {
                renewals.remove(shard.id());
            }
            int doublings = Math.min(MOST_DOUBLINGS, renewals.getOrDefault(shard.id(), 0));
            long patience = checksIn(Times.CALL_NS + Times.SHORT_CALL_NS) << doublings;
            int stalled = generations.check(shard.generation(), Progress.moving(slices, isHeldUp));
            if (stalled
                            > patience
                                    + checksIn(Math.max(
                                            consensus.starvedNs(),
                                            leadership.remedies().patienceNs()))
                    && stalled % (patience + 1) == 0) {
                leadership.submit(
                        new Shards.Rearrange(List.of(shard.generation()), List.of(Shards.Slot.of(shard))),
                        done -> renewals.merge(shard.id(), 1, Integer::sum),
                        failure -> {});
            }
        }
    }
}
