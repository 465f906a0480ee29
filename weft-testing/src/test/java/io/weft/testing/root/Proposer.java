package io.weft.testing.root;

import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRequests;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.core.host.Host;
import io.weft.core.root.AskWarm;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.testing.sim.SimWorld;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Stands in for a sequencer: it proposes a slice for each shard of its node every few milliseconds, and is always warm. To the status it also stands in for a store with room. */
final class Proposer {
    private static final long PERIOD_NS = 10_000_000L;

    private final Cluster cluster;
    private final SimWorld world;
    private final GrantBook grants;
    private final Set<Long> started = new HashSet<>();

    private Proposer(Cluster cluster, SimWorld world, GrantBook grants) {
        this.cluster = cluster;
        this.world = world;
        this.grants = grants;
    }

    static void start(Host host, Cluster cluster, SimWorld world, GrantBook grants) {
        Proposer proposer = new Proposer(cluster, world, grants);
        Routes routes = new Routes()
                .onRequest(AskWarm.class, (ask, reply) -> reply.send(new AskWarm.Warm(true)))
                .onRequest(ShardRequests.Close.class, (probe, reply) -> reply.send(new Done()));
        host.serve(Service.SHARD, List.of(new Host.Lane(cluster.loop(), routes)));
        host.serve(Service.GATHERED_SHARDS, List.of(new Host.Lane(cluster.loop(), routes)));
        Routes store = new Routes().onRequest(StoreMessages.AskRoom.class, (ask, reply) -> reply.send(new Done()));
        host.serve(Service.STORE, List.of(new Host.Lane(cluster.loop(), store)));
        cluster.onChange(proposer::takeShards);
        proposer.takeShards();
    }

    private void takeShards() {
        for (ShardInfo shard : cluster.view().shards()) {
            if (shard.incarnation() == cluster.self().incarnation() && started.add(shard.generation())) {
                propose(shard, 0);
            }
        }
    }

    /** It goes on until the root itself fences it, whatever the view says, as a node with a stale view would. */
    private void propose(ShardInfo shard, long number) {
        SliceBody body = new SliceBody.Inline(Unpooled.EMPTY_BUFFER);
        Propose slice = new Propose(
                shard.id(), shard.generation(), number, 1 + (int) (number % 7), body, 0, new long[0], new int[0]);
        cluster.askRoot(
                slice,
                grant -> {
                    grants.record(shard, slice, grant, world.nowNs());
                    cluster.loop().schedule(PERIOD_NS, () -> propose(shard, number + 1));
                },
                failure -> {
                    if (failure.isPassing()) {
                        propose(shard, number);
                    }
                });
    }
}
