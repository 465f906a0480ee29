package io.weft.core.shard;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Propose;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.Outcomes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides one generation's conditional batches. It keeps true that such a batch is released only if its key has no message at or
 * after the position that it names.
 *
 * <p>All of its state is soft. It does not recognize a repeat: a batch that has been ordered fails its own condition from then on.
 */
final class Conditions {
    private static final int MOST_WAITING = Slices.MAX_ANSWERS;

    private final Loop loop;
    private final SessionNumbers brokers;
    private final Slices slices;
    private final OpenSegments segments;
    private final ShardOutcomeFrames hints;
    private final Counter ordered;
    private final Counter conflicts;
    private final Counter belowFloor;

    /** The keys whose last batch has no grant yet, with what waits for that. A reader may have seen its position already. */
    private final Map<KeyHash, List<Waiting>> pending = new HashMap<>();

    private final Descriptor resumed = new Descriptor();

    /** Null until the first grant, below which lie all messages of earlier owners. */
    private @Nullable KnownKeys known;

    private int waiting;
    private boolean stopped;

    private record Waiting(int broker, byte[] descriptor) {}

    Conditions(
            SequencerContext context,
            BucketRange buckets,
            ShardMemory shares,
            Slices slices,
            OpenSegments segments,
            ShardOutcomeFrames hints) {
        this.loop = context.loop();
        this.brokers = context.brokers();
        this.slices = slices;
        this.segments = segments;
        this.hints = hints;
        this.ordered = context.metrics().conditionsMet();
        this.conflicts = context.metrics().conflicts();
        this.belowFloor = context.metrics().conditionsBelowFloor();
        slices.await(new SealedSlice.Waiter(
                grant -> known = new KnownKeys(context, buckets, shares, grant.firstPosition()), () -> {}));
    }

    /** Answers the descriptor that has been read from an index, or has it wait. The caller sends the hints. */
    void decide(Descriptor batch, ByteBuf frame, int at) {
        int next = Descriptors.next(frame, at);
        KeyHash key = KeyHash.read(frame, next - KeyHash.BYTES);
        List<Waiting> queue = pending.get(key);
        if (known == null || !segments.isKnown(batch.segment) || (queue != null && waiting >= MOST_WAITING)) {
            hints.add(batch, ShardOutcomes.NOT_NOW, ShardOutcomes.NOT_TAKEN);
        } else if (queue != null) {
            brokers.retain(batch.broker);
            queue.add(new Waiting(batch.broker, ByteBufUtil.getBytes(frame, at, next - at)));
            waiting++;
        } else {
            check(known, batch, key);
        }
    }

    void stop() {
        stopped = true;
        if (known != null) {
            known.stop();
        }
    }

    private void check(KnownKeys keys, Descriptor batch, KeyHash key) {
        int bucket = Buckets.ofPublisher(batch.publisher);
        KnownKeys.End end = keys.end(batch.digest.topic(), bucket, key);
        if (unchangedSince(batch) >= end.position()) {
            release(keys, batch, bucket, key);
        } else if (end.isExact()) {
            conflicts.increment();
            slices.answer(batch, Outcomes.CONFLICT, end.position() - 1);
        } else {
            belowFloor.increment();
            slices.answer(batch, Outcomes.BELOW_FLOOR, end.position());
            keys.want(batch.digest.topic(), unchangedSince(batch));
        }
    }

    private void release(KnownKeys keys, Descriptor batch, int bucket, KeyHash key) {
        if (!segments.isOpen(batch.segment)) {
            hints.add(batch, Outcomes.RESEND, 0);
            return;
        }
        long last = Grants.plus(slices.order(batch, 0), batch.messages - 1);
        ordered.increment();
        pending.put(key, new ArrayList<>());
        Consumer<Propose.Grant> onGranted = grant -> {
            long end = slices.grants().resolve(last) + 1;
            keys.put(bucket, key, end);
            endWait(key, end);
        };
        slices.await(new SealedSlice.Waiter(onGranted, () -> endWait(key, 0)));
    }

    /** A decision may seal a slice, which must not happen within a grant. */
    private void endWait(KeyHash key, long end) {
        List<Waiting> queue = Objects.requireNonNull(pending.remove(key));
        if (!queue.isEmpty()) {
            loop.execute(() -> {
                queue.forEach(each -> resume(each, end));
                hints.send();
            });
        }
    }

    /** One that the granted batch has beaten does not wait for the key's next, or on a busy key it might wait for ever. */
    private void resume(Waiting batch, long end) {
        ByteBuf bytes = Unpooled.wrappedBuffer(batch.descriptor);
        resumed.read(batch.broker, bytes, 0);
        waiting--;
        if (stopped || slices.isFull()) {
            hints.add(resumed, ShardOutcomes.NOT_NOW, ShardOutcomes.NOT_TAKEN);
        } else if (unchangedSince(resumed) < end) {
            conflicts.increment();
            slices.answer(resumed, Outcomes.CONFLICT, end - 1);
        } else {
            decide(resumed, bytes, 0);
        }
        brokers.release(batch.broker);
    }

    private static long unchangedSince(Descriptor batch) {
        return batch.confirmed;
    }
}
