package io.weft.core.shard;

import io.weft.core.epoch.Propose;
import io.weft.core.history.Lineage;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ShardInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Goes round a shard's buckets, a few at a time, idle or not, unless there is no disk space. At each step it expires idle publishers, resolves
 * provisional positions and writes a checkpoint.
 *
 * <p>A checkpoint is stored only after the slice that it ends with has been granted, so it holds nothing uncommitted. One
 * that cannot be stored or recorded is dropped: its buckets keep their older checkpoint until the next round.
 */
final class Checkpointer {
    private static final int MAX_BUCKETS_IN_STEP = 16;
    /** A step stops at the bucket that takes it past this, so that it does not hold up descriptors for long. */
    private static final int STEP_BYTES = 128 << 10;

    private static final int MAX_UNSTORED = 8;
    /** Grants are kept for up to two rounds, so this bounds their memory whatever the settings say. */
    private static final long LONGEST_ROUND_NS = 60_000_000_000L;

    private final SequencerContext context;
    private final ShardInfo shard;
    private final BucketRange buckets;
    private final Slices slices;
    private final Consumer<Bucket> sweep;
    private final SegmentWriter writer;
    private final long roundNs;
    private final Map<Long, Unstored> unstored = new LinkedHashMap<>();

    private Loop.Timer timer;
    private int cursor;
    private int doneInRound;
    private long grantedBeforeRound;

    private record Unstored(int firstBucket, int endBucket, long epoch) {}

    /** One step's buckets, on their way to being committed. */
    private final class Step {
        final int first = cursor;
        final CheckpointRecord record = new CheckpointRecord(slices.grants());
        int end = cursor;
        long sliceNumber;
    }

    /** {@code firstBucket} is where to start: at the oldest checkpoint, so that short generations starve no bucket. */
    Checkpointer(
            SequencerContext context,
            ShardInfo shard,
            BucketRange buckets,
            Slices slices,
            Consumer<Bucket> sweep,
            int firstBucket) {
        this.context = context;
        this.shard = shard;
        this.buckets = buckets;
        this.slices = slices;
        this.sweep = sweep;
        this.writer = new SegmentWriter(
                context.host(), context.cluster(), SegmentInfo.Kind.CHECKPOINTS, shard.id(), this::onStored);
        ShardSettings settings = context.settings();
        this.roundNs = Math.min(LONGEST_ROUND_NS, Math.min(settings.checkpointNs(), settings.expiryNs() / 2));
        this.cursor = firstBucket;
        this.timer = stepAfter(Math.min(MAX_BUCKETS_IN_STEP, buckets.size()));
    }

    void stop() {
        timer.cancel();
        writer.close();
    }

    private Loop.Timer stepAfter(int bucketsDone) {
        return context.loop().schedule(roundNs / buckets.size() * bucketsDone, this::step);
    }

    private void step() {
        if (slices.isShortOfSpace()) {
            timer = stepAfter(Math.min(MAX_BUCKETS_IN_STEP, buckets.size()));
            return;
        }
        Step step = new Step();
        int limit = Math.min(buckets.end(), cursor + MAX_BUCKETS_IN_STEP);
        while (step.end < limit && step.record.size() < STEP_BYTES) {
            Bucket bucket = buckets.get(step.end++);
            sweep.accept(bucket);
            bucket.tidy(slices.grants());
            step.record.add(bucket);
        }
        cursor = step.end == buckets.end() ? buckets.first() : step.end;
        step.sliceNumber = slices.sealFor(new SealedSlice.Waiter(grant -> onGranted(step, grant), () -> {}));
    }

    private void onGranted(Step step, Propose.Grant grant) {
        if (unstored.size() < MAX_UNSTORED) {
            long epoch = grant.epoch();
            Lineage lineage = context.cluster().view().fact(Lineage.class);
            CheckpointRecord.Place place = new CheckpointRecord.Place(
                    lineage == null ? 0 : lineage.number(),
                    Math.max(grant.firstPosition(), slices.grants().endPosition()));
            byte[] bytes = step.record.finish(step.first, step.end, shard.generation(), step.sliceNumber, epoch, place);
            unstored.put(step.sliceNumber, new Unstored(step.first, step.end, epoch));
            writer.append(bytes, step.sliceNumber);
            context.metrics().checkpointBytes().increment(bytes.length);
        }
        doneInRound += step.end - step.first;
        if (doneInRound >= buckets.size()) {
            slices.grants().forgetBefore(grantedBeforeRound);
            grantedBeforeRound = slices.grants().endOffset();
            doneInRound = 0;
        }
        timer = stepAfter(step.end - step.first);
    }

    private void onStored(long sliceNumber, long segment, int offset, int length) {
        Unstored stored = Objects.requireNonNull(unstored.remove(sliceNumber));
        Checkpoints.Checkpoint checkpoint = new Checkpoints.Checkpoint(
                stored.firstBucket,
                stored.endBucket,
                shard.generation(),
                sliceNumber,
                stored.epoch,
                new RecordRef(segment, offset, length));
        context.cluster().askRoot(new Checkpoints.RecordCheckpoint(checkpoint), done -> {}, failure -> {
            if (failure.code() == Failure.Code.NOT_FOUND) {
                writer.leave(segment);
            }
        });
    }
}
