package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.client.KafkaArchive;
import io.weft.client.WeftException;
import io.weft.kafka.common.Futures;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves partitions through their topics' own files, which have the records below the log's start, and the compacted ones. Compaction
 * leaves gaps, so these records bring their offsets, where the log's are counted.
 *
 * <p>A partition gets one answer's records. If the files have none left for it, it gets its count from the index, and may {@link Walk} on.
 *
 * @param <P> the kind of partition
 */
final class ArchiveWalk<P extends Partition> {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveWalk.class);
    private static final Interests.Selection EVERYTHING = new Interests.Selection(0, 0, true, Map.of(), Filter.ALL);
    private static final int READS_AT_ONCE = 4;
    private static final int LEAST_BYTES = 16 << 10;
    private static final int MOST_BYTES = 1 << 20;

    /** It ends at the first tick at which its owner has something. */
    private static final long TICK_NS = 250_000_000;

    private static final int MOST_TICKS = 20;

    private final FetchHandler.Context context;
    private final Principal principal;
    private final Owner<P> owner;
    private final Set<P> inFiles = new LinkedHashSet<>();
    private final ArrayDeque<P> waiting = new ArrayDeque<>();
    private final CompletableFuture<Set<P>> ended = new CompletableFuture<>();
    private int reads;
    private boolean hasBeenAnswered;
    private boolean hasTimedOut;

    /** The request for which it reads. */
    interface Owner<P> {
        /** How much more the partition could take. */
        int roomBytes(P partition);

        default boolean hasSome() {
            return false;
        }

        void onFailed(P partition, Errors error);
    }

    ArchiveWalk(FetchHandler.Context context, Principal principal, Owner<P> owner) {
        this.context = context;
        this.principal = principal;
        this.owner = owner;
    }

    /** Gives the partitions that have not left the files. */
    CompletableFuture<Set<P>> start(List<P> partitions) {
        return start(partitions, MOST_TICKS);
    }

    boolean hasBeenAnswered() {
        return hasBeenAnswered;
    }

    /** Whether it has waited for as long as it may, and its owner has nothing. */
    boolean hasTimedOut() {
        return hasTimedOut;
    }

    CompletableFuture<Set<P>> start(List<P> partitions, int mostTicks) {
        if (partitions.isEmpty()) {
            return completedFuture(inFiles);
        }
        inFiles.addAll(partitions);
        waiting.addAll(partitions);
        long endNs = context.loop().nowNs() + mostTicks * TICK_NS;
        Loop.Timer ticks = context.loop().every(TICK_NS, () -> {
            if (owner.hasSome() || context.loop().nowNs() - endNs >= 0) {
                hasTimedOut = !owner.hasSome();
                ended.complete(inFiles);
            }
        });
        readMore();
        return ended.whenComplete((done, thrown) -> ticks.cancel());
    }

    private void readMore() {
        while (!ended.isDone()
                && reads < READS_AT_ONCE
                && !waiting.isEmpty()
                && owner.roomBytes(waiting.element()) > 0) {
            P partition = waiting.remove();
            reads++;
            read(partition, partition.cursor).whenComplete((done, thrown) -> {
                if (thrown != null && !ended.isDone()) {
                    fail(partition, Futures.cause(thrown));
                }
                reads--;
                hasBeenAnswered = true;
                readMore();
            });
        }
        if (reads == 0) {
            ended.complete(inFiles);
        }
    }

    /** The partition has no record from its cursor up to {@code from}. */
    private CompletableFuture<Void> read(P partition, long from) {
        int bytes = context.unsent().isHalfSpent()
                ? LEAST_BYTES
                : Math.max(LEAST_BYTES, Math.min(MOST_BYTES, owner.roomBytes(partition)));
        ByteBuf buffer = context.loop().allocator().directBuffer(bytes);
        Block[] block = {new Block(from, EVERYTHING, buffer, 1)};
        LongStream.Builder offsets = LongStream.builder();
        boolean[] isFull = {false};
        context.unsent().take(bytes);
        return new KafkaArchive(context.log(), partition.topic, partition.name.partition())
                .read(from, partition.until, bytes, (message, offset) -> {
                    if (block[0].count() == 0) {
                        // A block spans fewer positions than the hole that a promotion leaves.
                        block[0] = new Block(message.position(), EVERYTHING, buffer, 1);
                    }
                    isFull[0] = isFull[0] || !block[0].add(message);
                    offsets.add(offset);
                })
                .thenApply(end -> {
                    if (!ended.isDone()) {
                        partition.pass(block[0], offsets.build().toArray());
                    }
                    return end;
                })
                .whenComplete((end, thrown) -> {
                    block[0].release();
                    context.unsent().giveBack(bytes);
                })
                .thenCompose(end -> {
                    if (ended.isDone() || block[0].count() > 0) {
                        return completedFuture(null);
                    }
                    return end > from && end < partition.until ? read(partition, end) : leaveAt(partition, end);
                });
    }

    private CompletableFuture<Void> leaveAt(P partition, long position) {
        Query query = new Query(partition.name, Lookup.atPosition(partition.name.partition(), position), false);
        return context.extents().find(principal, position, List.of(query)).thenAccept(extents -> {
            Place place = extents.get(0).found();
            if (!ended.isDone() && place.position() == position) {
                partition.moveTo(position, place.offsetAfterLast());
                inFiles.remove(partition);
            }
        });
    }

    private void fail(P partition, Throwable cause) {
        if (cause instanceof WeftException failure
                && failure.code() == Failure.Code.TRIMMED
                && partition.cursor < partition.extent.start().position()) {
            owner.onFailed(partition, Errors.OFFSET_OUT_OF_RANGE);
            return;
        }
        boolean passes = cause instanceof WeftException failure
                && (failure.code() == Failure.Code.TRIMMED || new Failure(failure.code(), "").isPassing());
        if (!passes) {
            LOG.warn("Cannot read {} for Kafka's consumers: {}", partition.name, cause.getMessage());
        }
        owner.onFailed(partition, passes ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.CORRUPT_MESSAGE);
    }
}
