package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.context.ShardRequests.BucketCopy;
import io.weft.core.context.ShardRequests.OwnedCopy;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.Consumer;

/**
 * One generation of one shard, from its takeover until the view names another.
 *
 * <p>Its buckets start as the committed state and then run ahead of it, so they end with the generation. It need not
 * know whether it has been deposed: everything final that it says waits for a grant, and the root gives it none then.
 */
final class Shard {
    final ShardInfo info;
    final BucketRange buckets;
    final Orderer orderer;
    final Identities identities;
    final Transactions transactions;
    final KafkaTransactions kafka;

    private final SequencerContext context;
    private final OpenSegments segments;
    private final Slices slices;
    private final OwnershipCheck ownership;
    private final ShardMemory memory;
    private final IdleMarker idleMarker;
    private final Checkpointer checkpointer;
    private final Loop.Timer ticks;
    private boolean stopped;

    /** The follower must have reached the generation's first epoch, and been stopped. */
    Shard(SequencerContext context, ShardInfo info, Follower follower) {
        long startNs = context.loop().nowNs();
        this.context = context;
        this.info = info;
        this.buckets = follower.buckets();
        this.memory = new ShardMemory(context, buckets);
        this.segments = new OpenSegments(context.cluster().view());
        this.slices = new Slices(context, info, segments);
        this.ownership = new OwnershipCheck(context.cluster(), info.generation());
        this.identities = new Identities(context, buckets, memory, slices, startNs);
        TransactorJournal journal = new TransactorJournal(context, buckets, slices, memory, identities.room());
        this.transactions = new Transactions(context, buckets, slices, segments, journal, startNs);
        this.kafka = new KafkaTransactions(context, buckets, slices, journal, transactions);
        this.orderer = new Orderer(context, buckets, memory, slices, segments, identities, transactions, startNs);
        this.idleMarker = new IdleMarker(context, buckets, slices, startNs);
        this.checkpointer = new Checkpointer(context, info, buckets, slices, this::sweep, follower.stalestBucket());
        this.ticks = context.loop().every(Times.TICK_NS, this::onTick);
        context.metrics().gauges().show(info.id(), info.generation(), orderer::holds, identities::publishers);
        // Segments may have begun to close since the generation began.
        slices.want();
    }

    boolean isFull() {
        return slices.isFull();
    }

    boolean isCongested() {
        return slices.isCongested();
    }

    boolean isShortOfSpace() {
        return slices.isShortOfSpace();
    }

    void onClusterChange() {
        if (segments.advance(context.cluster().view())) {
            slices.want();
        }
        slices.onClusterChange();
    }

    void stop() {
        stopped = true;
        ticks.cancel();
        memory.release();
        checkpointer.stop();
        orderer.stop();
        transactions.stop();
        slices.stop();
        context.metrics().gauges().hide(info.id(), info.generation());
    }

    /** For a recovery, also after the generation has ended. */
    OwnedCopy copy(int number) {
        Bucket bucket = buckets.get(number);
        long epoch = slices.committedBelow(number);
        if (epoch > 0) {
            bucket.tidy(slices.grants());
            return new OwnedCopy(info.generation(), new BucketCopy(epoch, CheckpointRecord.of(bucket)), new byte[0]);
        }
        ByteBuf tenant = Unpooled.buffer();
        if (bucket.hasTenantState()) {
            bucket.tenantState().save(tenant);
        }
        return new OwnedCopy(info.generation(), BucketCopy.NONE, ByteBufUtil.getBytes(tenant));
    }

    <S extends ShardState.State<S>> ShardState.Owned<S> owned(int bucket) {
        return new OwnedBucket<>(bucket);
    }

    /** Drops what a bucket need not keep, just before its checkpoint. */
    private void sweep(Bucket bucket) {
        idleMarker.correct(bucket);
        identities.expireIdle(bucket);
        identities.forgetOutcomes(bucket);
        transactions.expireIdle(bucket);
    }

    private void onTick() {
        slices.onTick();
        memory.count(orderer.holds());
        ownership.onTick();
        if (ownership.isInDoubt()) {
            return; // Whoever waits for an answer is silent through no fault of its own.
        }
        idleMarker.onTick();
        transactions.onTick();
        for (int bucket = buckets.first(); bucket < buckets.end() && !isFull(); bucket++) {
            if (buckets.get(bucket).hasTenantState()) {
                tick(buckets.get(bucket).tenantState(), bucket);
            }
        }
    }

    private <S extends ShardState.State<S>> void tick(ShardState.State<S> state, int bucket) {
        state.onTick(owned(bucket));
    }

    private final class OwnedBucket<S extends ShardState.State<S>> implements ShardState.Owned<S> {
        private final int bucket;

        OwnedBucket(int bucket) {
            this.bucket = bucket;
        }

        @Override
        public Loop loop() {
            return context.loop();
        }

        @Override
        @SuppressWarnings("unchecked")
        public S state() {
            return (S) buckets.get(bucket).tenantState();
        }

        @Override
        public boolean hasState() {
            return buckets.get(bucket).hasTenantState();
        }

        @Override
        public boolean hasMemory(int bytes, int percent, long user) {
            return memory.hasRoomForGroups(bytes, percent, user);
        }

        @Override
        public void record(byte[] record) {
            if (!stopped) {
                Change change = new Change.TenantChanged(bucket, record);
                slices.record(change);
                buckets.get(bucket).apply(change);
            }
        }

        @Override
        public <R> void reply(Reply<R> reply, R value) {
            slices.reply(reply, () -> value);
        }

        @Override
        public <R> void replyIfOwner(Reply<R> reply, R value) {
            ownership.reply(reply, value);
        }

        @Override
        public <R> void ask(int other, Request<R> request, Consumer<R> onReply, Runnable onFailure) {
            context.router().ask(other, request, onReply, failure -> onFailure.run());
        }

        @Override
        public void refuse(Reply<?> reply, Failure failure) {
            slices.refuse(reply, failure);
        }
    }
}
