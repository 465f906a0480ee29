package io.weft.core.shard;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.Consumer;

/** A bucket of a read-only cluster, as a {@link Follower} has it. It answers questions at once, and records nothing. */
record FollowedBucket<S extends ShardState.State<S>>(Loop loop, Bucket bucket) implements ShardState.Owned<S> {
    @Override
    @SuppressWarnings("unchecked")
    public S state() {
        return (S) bucket.tenantState();
    }

    @Override
    public boolean hasState() {
        return bucket.hasTenantState();
    }

    @Override
    public boolean hasMemory(int bytes, int percent, long user) {
        return false;
    }

    @Override
    public void record(byte[] record) {
        throw new IllegalStateException("a read-only cluster was to change a bucket");
    }

    @Override
    public <R> void reply(Reply<R> reply, R value) {
        reply.send(value);
    }

    @Override
    public <R> void replyIfOwner(Reply<R> reply, R value) {
        reply.send(value);
    }

    @Override
    public <R> void ask(int other, Request<R> request, Consumer<R> onReply, Runnable onFailure) {
        loop.execute(onFailure);
    }

    @Override
    public void refuse(Reply<?> reply, Failure failure) {
        reply.fail(failure);
    }
}
