package io.weft.testing.kafka;

import io.weft.client.Weft;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.fetch.BlockCache;
import io.weft.kafka.fetch.Fetcher;
import io.weft.kafka.fetch.PartitionSummaries;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.util.List;
import java.util.Objects;

/** A listener's side for consumers, without sockets, on the simulator's first node. Topics get two partitions. */
final class SimFetching {
    private SimFetching() {}

    static Fetcher.Context on(SimCluster cluster) {
        SimHost host = Objects.requireNonNull(cluster.machine(1).host());
        Loop loop = host.newLoop("kafka");
        String address = cluster.machine(1).address();
        Weft weft = Weft.on(List.of(loop), List.of(address));
        long none = Long.MAX_VALUE;
        SharedSettings settings = new SharedSettings(1, 2, none, none, none, none, 1 << 20);
        TopicTable topics = new TopicTable(loop, weft);
        MemoryShare share = host.memory().share(MemoryUse.KAFKA_NOTES);
        return new Fetcher.Context(
                loop,
                weft.log(),
                weft.log()::boundsAsync,
                new PartitionSummaries(loop, weft.log(), topics, share, 2),
                topics,
                new BlockCache(List.of(loop), List.of(loop), address, host.memory(), 1 << 20),
                new Budget(loop, share, 8),
                new Budget(loop, share, 8),
                new Budget(loop, share, 8),
                () -> settings,
                () -> LeaderEpochs.NONE);
    }
}
