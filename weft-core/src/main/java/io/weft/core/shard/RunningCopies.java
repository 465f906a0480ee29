package io.weft.core.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.context.ShardRequests.BucketCopy;
import io.weft.core.context.ShardRequests.CopyBucket;
import io.weft.core.context.ShardRequests.CopyOwnedBucket;
import io.weft.core.context.ShardRequests.OwnedCopy;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Steps;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;

/** Asks the running sequencers, for a recovery, what they have of a bucket in memory. */
final class RunningCopies {
    private final ClusterView view;
    private final Sessions sessions;

    RunningCopies(Loop loop, ClusterView view) {
        this.view = view;
        this.sessions = new Sessions(loop, new Routes());
    }

    CompletableFuture<BucketCopy> ofStandby(int bucket) {
        ShardInfo shard = view.shardOf(bucket);
        Member standby = shard == null ? null : view.members().get(shard.standby());
        return shard == null || standby == null || !standby.up()
                ? completedFuture(BucketCopy.NONE)
                : ask(new Endpoint(standby.address(), Service.SHARD, shard.id()), new CopyBucket(bucket));
    }

    /** The generation that has it may have run on the root's loop, wherever the present one is. */
    CompletableFuture<OwnedCopy> ofOwner(int bucket) {
        ShardInfo shard = view.shardOf(bucket);
        Member owner = shard == null ? null : view.members().get(shard.node());
        if (shard == null || owner == null || !owner.up() || !owner.has(Role.SEQUENCER)) {
            return completedFuture(OwnedCopy.NONE);
        }
        CopyOwnedBucket request = new CopyOwnedBucket(bucket);
        CompletableFuture<OwnedCopy> gathered = owner.has(Role.ROOT)
                ? ask(new Endpoint(owner.address(), Service.GATHERED_SHARDS), request)
                : completedFuture(OwnedCopy.NONE);
        return ask(new Endpoint(owner.address(), Service.SHARD, shard.id()), request)
                .thenCombine(gathered, (one, other) -> one.generation() > other.generation() ? one : other);
    }

    void close() {
        sessions.close();
    }

    private <R> CompletableFuture<R> ask(Endpoint endpoint, Request<R> request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        sessions.to(endpoint).call(request, Times.LONG_CALL_NS, reply::complete, Steps.failing(reply));
        return reply;
    }
}
