package io.weft.core.root;

import io.weft.core.view.ShardInfo;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import java.util.List;

/** How a shard takes back the slices that have no grant. */
public final class ShardRenewal {
    private ShardRenewal() {}

    /** The command that gives it a new generation where it is. It does nothing once this one has ended. */
    public static Request<Done> of(ShardInfo shard) {
        return new Shards.Rearrange(List.of(shard.generation()), List.of(Shards.Slot.of(shard)));
    }
}
