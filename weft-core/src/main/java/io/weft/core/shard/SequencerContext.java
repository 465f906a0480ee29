package io.weft.core.shard;

import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.LocalRoot;
import io.weft.core.history.Lineage;
import io.weft.core.host.Host;
import io.weft.core.view.ClusterView;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all the shards and followers of one sequencer loop work with. {@code root} is there if this is its loop. */
record SequencerContext(
        Host host,
        Cluster cluster,
        EpochSource epochs,
        ShardState<?> tenant,
        Supplier<ShardSettings> settingsInForce,
        ShardMetrics metrics,
        SessionNumbers brokers,
        KeyLoader keyLoader,
        ShardRouter router,
        @Nullable LocalRoot root) {
    /** The lowest identity of this history. A new history gives every shard a new generation. */
    long firstIdentity() {
        return firstIdentity(cluster.view());
    }

    static long firstIdentity(ClusterView view) {
        Lineage lineage = view.fact(Lineage.class);
        return lineage == null ? 0 : Buckets.publisher(0, lineage.firstSerial() << Buckets.SLOT_BITS);
    }

    /** The limits and expiry times among these can change. */
    ShardSettings settings() {
        return settingsInForce.get();
    }

    Loop loop() {
        return cluster.loop();
    }
}
