package io.weft.core.shard;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.Lineage;
import io.weft.core.epoch.EpochSource;
import io.weft.core.host.Host;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;

/** What all the shards and followers of one sequencer loop work with. */
record SequencerContext(
        Host host,
        Cluster cluster,
        EpochSource epochs,
        Tenant<?> tenant,
        ShardSettings settings,
        ShardMetrics metrics,
        SessionNumbers brokers) {
    /** The lowest identity of this history. A new history gives every shard a new generation. */
    long firstIdentity() {
        Lineage lineage = cluster.view().fact(Lineage.class);
        return lineage == null ? 0 : Buckets.publisher(0, lineage.firstSerial() << Buckets.SLOT_BITS);
    }

    Loop loop() {
        return cluster.loop();
    }
}
