package io.weft.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.context.ClusterSettings;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ShardPlanTest {
    @Property(tries = 200, seed = "1")
    void reshardingEndsWithEvenShardsSpreadEvenly(
            @ForAll @IntRange(min = 2, max = 12) int nodes,
            @ForAll @IntRange(min = 1, max = ClusterSettings.MAX_SHARDS) int before,
            @ForAll @IntRange(min = 1, max = ClusterSettings.MAX_SHARDS) int after) {
        LoneRoot root = LoneRoot.formed(nodes, before);

        root.apply(new Reshard(after));
        root.settle();

        List<ShardInfo> shards = root.machine.view().shards();
        assertThat(shards).hasSize(after).allSatisfy(shard -> {
            assertThat(shard.endBucket() - shard.firstBucket())
                    .isBetween(Buckets.COUNT / after, Buckets.COUNT / after + 1);
            assertThat(shard.standby()).isNotIn(0, shard.node());
        });
        for (int node = 1; node <= nodes; node++) {
            assertThat(shardsOn(root, node)).isBetween(after / nodes, (after + nodes - 1) / nodes);
        }
    }

    @Property(tries = 100, seed = "1")
    void anyLoadsSettleWithEvenCounts(@ForAll @Size(12) List<@IntRange(max = 100) Integer> loads) {
        LoneRoot root = LoneRoot.formed(4, 12);
        Arrays.setAll(root.loads, shard -> shard < 12 ? loads.get(shard) * ShardPlan.LEAST_LOAD : 0);

        root.settle();

        assertThat(IntStream.rangeClosed(1, 4).map(node -> shardsOn(root, node)))
                .containsOnly(3);
    }

    @Test
    void twoBusyShardsOnOneNodeArePartedUnlessTheyAreLightOrPinned() {
        LoneRoot root = LoneRoot.formed(4, 8);
        List<Integer> busy = root.machine.view().shards().stream()
                .filter(shard -> shard.node() == 2)
                .map(ShardInfo::id)
                .toList();
        busy.forEach(shard -> root.loads[shard] = ShardPlan.LEAST_LOAD / 3);
        assertThat(root.nextStep()).isNull();

        busy.forEach(shard -> root.loads[shard] = ShardPlan.LEAST_LOAD);
        root.apply(new MoveShard(busy.get(0), 2));
        root.settle();

        assertThat(root.shard(busy.get(0)).node()).isEqualTo(2);
        assertThat(root.shard(busy.get(1)).node()).isNotEqualTo(2);
    }

    @Test
    void shardsAvoidTheRootsLeaderWhileOtherNodesHaveNone() {
        assertThat(shardsOn(LoneRoot.formed(5, 4), 1)).isZero();
    }

    @Test
    void aStandbyMovesToAnotherMachineAsSoonAsThereIsOne() {
        LoneRoot root = LoneRoot.formed(1, 1);
        root.apply(LoneRoot.join(2, "machine1", 2));
        assertThat(root.shard(0).standby()).isEqualTo(2);

        root.apply(LoneRoot.join(3, "machine3", 3));

        assertThat(root.shard(0).standby()).isEqualTo(3);
    }

    @Test
    void aDrainedNodeKeepsNoShardAndNoStandby() {
        LoneRoot root = LoneRoot.formed(4, 8);

        root.apply(new Drain(2, true));
        root.settle();

        assertThat(root.machine.view().shards()).noneMatch(shard -> shard.node() == 2 || shard.standby() == 2);
    }

    @Test
    void aStepThatWasPlannedBeforeAFailoverIsRefused() {
        LoneRoot root = LoneRoot.formed(3, 2);
        root.apply(new Reshard(4));
        Shards.Rearrange step = root.nextStep();

        root.apply(new DeclareDead(root.shard(0).node(), root.shard(0).incarnation()));

        assertThat(root.apply(step)).isInstanceOf(Failure.class);
    }

    private static int shardsOn(LoneRoot root, int node) {
        return (int) root.machine.view().shards().stream()
                .filter(shard -> shard.node() == node)
                .count();
    }
}
