package io.weft.core.view;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fact of the view: the generations of shards that run on their node's root loop, and not on a loop for shards. A
 * generation is listed before it begins and stays listed until it has ended, so it never runs on two loops.
 */
@Tag(0x9E5270EF)
public record GatheredShards(List<Long> generations) {
    private static final GatheredShards NONE = new GatheredShards(List.of());

    public static GatheredShards in(ClusterView view) {
        GatheredShards fact = view.fact(GatheredShards.class);
        return fact == null ? NONE : fact;
    }

    public boolean includes(ShardInfo shard) {
        return generations.contains(shard.generation());
    }

    /** Where a shard's owner listens, or null if it has none that is up. */
    public static @Nullable Endpoint ownerOf(ClusterView view, ShardInfo shard) {
        Member owner = view.members().get(shard.node());
        return owner == null || !owner.up() ? null : endpoint(owner, shard.id(), in(view).includes(shard));
    }

    public static Endpoint endpoint(Member node, int shard, boolean gathered) {
        return gathered
                ? new Endpoint(node.address(), Service.GATHERED_SHARDS)
                : new Endpoint(node.address(), Service.SHARD, shard);
    }
}
