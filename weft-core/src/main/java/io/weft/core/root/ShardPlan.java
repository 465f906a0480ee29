package io.weft.core.root;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Shards.Rearrange;
import io.weft.core.root.Shards.Slot;
import io.weft.core.view.ClusterView;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.front.Buckets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works out the next step from the shards as they are towards the shards as they should be. */
final class ShardPlan {
    /** In bytes of slices a second, and about 10,000 batches. A node with less to do is not worth a stall. */
    static final long LEAST_LOAD = 160 << 10;

    private final ClusterView view;
    private final SlowNodes slow;
    private final int wanted;
    private final IntUnaryOperator pinOf;
    private final IntToLongFunction loadOf;

    /** {@code pinOf} gives the node on which the operator wants a shard, or 0. */
    ShardPlan(ClusterView view, int wanted, IntUnaryOperator pinOf, IntToLongFunction loadOf) {
        this.view = view;
        this.slow = SlowNodes.in(view);
        this.wanted = wanted;
        this.pinOf = pinOf;
        this.loadOf = loadOf;
    }

    /** The step that must come before any other, or null. */
    @Nullable
    Rearrange required() {
        if (view.shards().isEmpty()) {
            return recut(List.of(), 0, Buckets.COUNT);
        }
        Rearrange step = evacuate();
        step = step != null ? step : reshard();
        return step != null ? step : obeyPins();
    }

    /** The step that puts all shards which the operator has not placed on one node's root loop, or null if they are there. */
    @Nullable
    Rearrange gather(Member host) {
        if (view.shards().isEmpty()) {
            return new Rearrange(
                    List.of(),
                    IntStream.range(0, wanted)
                            .mapToObj(id -> new Slot(id, boundary(id), boundary(id + 1), host.id(), host.incarnation()))
                            .toList());
        }
        GatheredShards gathered = GatheredShards.in(view);
        List<ShardInfo> away = view.shards().stream()
                .filter(shard -> isMovable(shard) && !(shard.node() == host.id() && gathered.includes(shard)))
                .toList();
        return away.isEmpty()
                ? null
                : new Rearrange(
                        generations(away),
                        away.stream().map(shard -> slot(shard, host)).toList());
    }

    /** The next step towards even loads, or null. Shards are balanced only onto nodes that are steady. */
    @Nullable
    Rearrange spread(Predicate<Member> isSteady) {
        Rearrange step = reassign(
                view.shards().stream().filter(GatheredShards.in(view)::includes).toList());
        step = step != null ? step : balance(isSteady);
        return step != null ? step : swap(isSteady);
    }

    private @Nullable Rearrange evacuate() {
        return reassign(view.shards().stream()
                .filter(shard -> taker(shard.node()) == null)
                .toList());
    }

    private @Nullable Rearrange reassign(List<ShardInfo> leaving) {
        if (leaving.isEmpty()) {
            return null;
        }
        ShardPlacement placement = placementWithout(leaving);
        List<Slot> slots = new ArrayList<>();
        for (ShardInfo shard : leaving) {
            Member owner = placement.takeOwner(shard.standby());
            if (owner == null) {
                return null;
            }
            slots.add(slot(shard, owner));
        }
        return new Rearrange(generations(leaving), slots);
    }

    /** Recuts the first run of shards that is wrong and has both ends on wanted boundaries. The others carry on. */
    private @Nullable Rearrange reshard() {
        List<ShardInfo> run = new ArrayList<>();
        for (ShardInfo shard : view.shards()) {
            run.add(shard);
            if (boundary(boundaryAt(shard.endBucket())) == shard.endBucket()) {
                int firstBucket = run.get(0).firstBucket();
                if (run.size() > 1 || boundaryAt(shard.endBucket()) - boundaryAt(firstBucket) > 1) {
                    return recut(run, firstBucket, shard.endBucket());
                }
                run.clear();
            }
        }
        return null;
    }

    private @Nullable Rearrange recut(List<ShardInfo> run, int firstBucket, int endBucket) {
        ShardPlacement placement = placementWithout(run);
        List<Slot> slots = new ArrayList<>();
        int id = -1;
        for (int i = boundaryAt(firstBucket); i < boundaryAt(endBucket); i++) {
            Member owner = placement.takeOwner(0);
            if (owner == null) {
                return null;
            }
            do {
                id++;
            } while (view.shard(id) != null && !run.contains(view.shard(id)));
            slots.add(new Slot(id, boundary(i), boundary(i + 1), owner.id(), owner.incarnation()));
        }
        return new Rearrange(generations(run), slots);
    }

    private int boundary(int number) {
        return number * Buckets.COUNT / wanted;
    }

    /** The number of the first wanted boundary at or after a bucket. */
    private int boundaryAt(int bucket) {
        return (bucket * wanted + Buckets.COUNT - 1) / Buckets.COUNT;
    }

    private @Nullable Rearrange obeyPins() {
        for (ShardInfo shard : view.shards()) {
            Member target = taker(pinOf.applyAsInt(shard.id()));
            if (target != null && target.id() != shard.node()) {
                return move(shard, target);
            }
        }
        return null;
    }

    private @Nullable Rearrange balance(Predicate<Member> isSteady) {
        ShardPlacement placement = new ShardPlacement(
                SlowNodes.shardTakers(view).stream().filter(isSteady).toList(), view.shards(), view.leader());
        ShardInfo crowded = view.shards().stream()
                .filter(this::isMovable)
                .max(Comparator.comparingInt(shard -> placement.shardsOn(shard.node())))
                .orElse(null);
        if (crowded == null) {
            return null;
        }
        int before = placement.shardsOn(crowded.node());
        Member target = placement.takeOwner(crowded.standby());
        return target != null && placement.shardsOn(target.id()) < before ? move(crowded, target) : null;
    }

    /** Trades a shard of the busiest node for a lighter one, if both nodes end a fifth below its load. Counts stay even. */
    private @Nullable Rearrange swap(Predicate<Member> isSteady) {
        Map<Integer, Long> onNode = new TreeMap<>();
        view.shards().forEach(shard -> onNode.merge(shard.node(), loadOf.applyAsLong(shard.id()), Long::sum));
        int busiest = Collections.max(onNode.keySet(), Comparator.comparing(onNode::get));
        long most = Objects.requireNonNull(onNode.get(busiest));
        Member from = taker(busiest);
        if (most < LEAST_LOAD || from == null) {
            return null;
        }
        Rearrange best = null;
        long lowest = most - most / 5;
        List<ShardInfo> movable = view.shards().stream().filter(this::isMovable).toList();
        for (ShardInfo heavy :
                movable.stream().filter(shard -> shard.node() == busiest).toList()) {
            for (ShardInfo light : movable) {
                Member to = taker(light.node());
                long moved = loadOf.applyAsLong(heavy.id()) - loadOf.applyAsLong(light.id());
                long peak = Math.max(most - moved, onNode.getOrDefault(light.node(), 0L) + moved);
                if (peak < lowest && to != null && isSteady.test(to)) {
                    lowest = peak;
                    best = new Rearrange(
                            generations(List.of(heavy, light)), List.of(slot(heavy, to), slot(light, from)));
                }
            }
        }
        return best;
    }

    private boolean isMovable(ShardInfo shard) {
        return taker(pinOf.applyAsInt(shard.id())) == null;
    }

    private @Nullable Member taker(int node) {
        Member member = view.members().get(node);
        return member != null && member.takes(Role.SEQUENCER) && !slow.includes(member) ? member : null;
    }

    private ShardPlacement placementWithout(List<ShardInfo> shards) {
        List<ShardInfo> others =
                view.shards().stream().filter(shard -> !shards.contains(shard)).toList();
        return new ShardPlacement(SlowNodes.shardTakers(view), others, view.leader());
    }

    private static Rearrange move(ShardInfo shard, Member target) {
        return new Rearrange(List.of(shard.generation()), List.of(slot(shard, target)));
    }

    private static Slot slot(ShardInfo shard, Member owner) {
        return new Slot(shard.id(), shard.firstBucket(), shard.endBucket(), owner.id(), owner.incarnation());
    }

    private static List<Long> generations(List<ShardInfo> shards) {
        return shards.stream().map(ShardInfo::generation).toList();
    }
}
