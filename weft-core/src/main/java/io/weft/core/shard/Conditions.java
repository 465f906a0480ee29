package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.Outcomes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides one generation's conditional batches. It keeps true that such a batch is released only if its key has no message at or
 * after the position that it names.
 *
 * <p>All of its state is soft. Earlier owners' messages lie below this generation's first grant, where every {@link KeyTable} has
 * its first floor. It does not recognize a repeat: a batch that has been ordered fails its own condition from then on.
 */
final class Conditions {
    private static final int MOST_WAITING = Slices.MAX_ANSWERS;
    private static final long NO_GRANT = -1;

    private final Loop loop;
    private final SessionNumbers brokers;
    private final Slices slices;
    private final OpenSegments segments;
    private final ShardOutcomeFrames hints;
    private final MemoryShare memory;
    private final long bytesForBucket;
    private final @Nullable KeyTable[] tables = new KeyTable[Buckets.COUNT];

    /** The keys whose last batch has no grant yet, with what waits for that. A reader may have seen its position already. */
    private final Map<KeyHash, List<Waiting>> pending = new HashMap<>();

    private final Descriptor resumed = new Descriptor();
    private long firstPosition = NO_GRANT;
    private long countedBytes;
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
        this.memory = context.host().memory().share(MemoryUse.CONDITION_KEYS);
        this.bytesForBucket = shares.quota(memory) / buckets.size();
        slices.await(new SealedSlice.Waiter(grant -> firstPosition = grant.firstPosition(), () -> {}));
    }

    /** Answers the descriptor that has been read from an index, or has it wait. The caller sends the hints. */
    void decide(Descriptor batch, ByteBuf frame, int at) {
        int next = Descriptors.next(frame, at);
        KeyHash key = KeyHash.read(frame, next - KeyHash.BYTES);
        List<Waiting> queue = pending.get(key);
        if (firstPosition == NO_GRANT
                || !segments.isKnown(batch.segment)
                || (queue != null && waiting >= MOST_WAITING)) {
            hints.add(batch, ShardOutcomes.NOT_NOW, 0);
        } else if (queue != null) {
            brokers.retain(batch.broker);
            queue.add(new Waiting(batch.broker, ByteBufUtil.getBytes(frame, at, next - at)));
            waiting++;
        } else {
            check(batch, key);
        }
    }

    void stop() {
        stopped = true;
        memory.giveBack(countedBytes);
    }

    private void check(Descriptor batch, KeyHash key) {
        KeyTable table = table(Buckets.ofPublisher(batch.publisher));
        long end = table.end(key);
        if (end == KeyTable.ABSENT && unchangedSince(batch) < table.floor(key)) {
            slices.answer(batch, Outcomes.BELOW_FLOOR, table.floor(key));
        } else if (unchangedSince(batch) < end) {
            slices.answer(batch, Outcomes.CONFLICT, end - 1);
        } else if (!segments.isOpen(batch.segment)) {
            hints.add(batch, Outcomes.RESEND, 0);
        } else {
            long last = Grants.plus(slices.order(batch, 0), batch.messages - 1);
            pending.put(key, new ArrayList<>());
            slices.await(new SealedSlice.Waiter(
                    grant -> onGranted(table, key, slices.grants().resolve(last) + 1), () -> endWait(key, 0)));
        }
    }

    private void onGranted(KeyTable table, KeyHash key, long end) {
        long bytesBefore = table.bytes();
        table.put(key, end);
        count(table.bytes() - bytesBefore);
        endWait(key, end);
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
            hints.add(resumed, ShardOutcomes.NOT_NOW, 0);
        } else if (unchangedSince(resumed) < end) {
            slices.answer(resumed, Outcomes.CONFLICT, end - 1);
        } else {
            decide(resumed, bytes, 0);
        }
        brokers.release(batch.broker);
    }

    private KeyTable table(int bucket) {
        KeyTable table = tables[bucket];
        if (table == null) {
            table = new KeyTable(firstPosition, bytesForBucket);
            tables[bucket] = table;
            count(table.bytes());
        }
        return table;
    }

    private void count(long addedBytes) {
        if (addedBytes > 0) {
            countedBytes += addedBytes;
            memory.take(addedBytes);
        }
    }

    private static long unchangedSince(Descriptor batch) {
        return batch.confirmed;
    }
}
