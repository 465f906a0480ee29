package io.weft.kafka.fetch;

import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Moves some partitions through the cache's blocks, on one loop, until they are done, its owner has enough or the time is up. No
 * partition's cursor passes a message of its own that it has not taken.
 *
 * <p>It waits for two places at most: that of the partition furthest behind, which those between will share, and that
 * of the one furthest ahead, so that a replay does not hold up the tail.
 */
final class Walk {
    private static final int BLOCKS_PER_STEP = 1024;

    private final Loop loop;
    private final BlockCache cache;
    private final List<? extends Partition> partitions;
    private final BooleanSupplier hasEnough;
    private final long nearestEnd;
    private final Set<String> topics;
    private final List<PendingRead> wants = new ArrayList<>(2);
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final long since;
    private long passedBytes;
    private boolean failed;

    /** The owner is asked whether it has enough after each block that has one of the topics. */
    Walk(FetchHandler.Context context, List<? extends Partition> partitions, BooleanSupplier hasEnough) {
        this.loop = context.loop();
        this.cache = context.cache();
        this.partitions = partitions;
        this.hasEnough = hasEnough;
        this.nearestEnd = partitions.stream()
                .filter(partition -> !partition.isDone())
                .mapToLong(partition -> partition.until)
                .min()
                .orElse(0);
        this.since = cache.interests.hold(partitions, context.epochs().get().current());
        this.topics = partitions.stream().map(partition -> partition.topic).collect(Collectors.toSet());
    }

    CompletableFuture<Void> start(long timeoutMs) {
        Loop.Timer timer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(timeoutMs), () -> step(true));
        step(false);
        return ended.whenComplete((done, thrown) -> {
            timer.cancel();
            cache.interests.release(partitions);
        });
    }

    /** Looks again, and ends if this is the last time or the owner has enough. */
    void step(boolean last) {
        try {
            if (!ended.isDone()) {
                look(last);
            }
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    private void look(boolean last) {
        withdrawWants();
        long lowest = Long.MAX_VALUE;
        long highest = -1;
        for (Partition partition : partitions) {
            advance(partition);
            if (!partition.isDone()) {
                lowest = Math.min(lowest, partition.cursor);
                highest = Math.max(highest, partition.cursor);
            }
        }
        if (last || failed || highest < 0 || hasEnough.getAsBoolean()) {
            cache.readAhead(lowest, 2 * passedBytes);
            ended.complete(null);
            return;
        }
        want(lowest);
        if (highest != lowest) {
            want(highest);
        }
    }

    private void advance(Partition partition) {
        for (int left = BLOCKS_PER_STEP; left > 0 && !partition.isDone(); left--) {
            Block block = cache.at(partition.cursor, since);
            if (block == null) {
                return;
            }
            try {
                partition.pass(block);
                if (partition.isDone() && !partition.resumes()) {
                    cache.onLeft(block.to());
                }
                passedBytes += block.recordBytes();
            } finally {
                block.release();
            }
        }
    }

    /** Runs on a scan's loop. */
    private boolean cares(Block block) {
        return topics.contains(TopicTable.WHOLE_LOG)
                || !Collections.disjoint(topics, block.topics())
                || block.to() >= nearestEnd;
    }

    private void want(long position) {
        PendingRead pending = new PendingRead(position, since, this::cares, () -> loop.execute(() -> step(false)));
        wants.add(pending);
        cache.want(pending);
    }

    private void withdrawWants() {
        for (PendingRead pending : wants) {
            cache.withdraw(pending);
            failed |= pending.failed;
            for (Partition partition : partitions) {
                if (!partition.isDone() && partition.cursor >= pending.from && partition.cursor < pending.position) {
                    partition.cursor = Math.min(partition.until, pending.position);
                }
            }
        }
        wants.clear();
    }
}
