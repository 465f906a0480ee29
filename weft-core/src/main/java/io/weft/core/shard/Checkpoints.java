package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.Catalog;
import io.weft.core.epoch.Granted;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.WayBack;
import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's record of each bucket's last checkpoint.
 *
 * <p>A checkpoint holds only what has committed, so it is good whoever wrote it, and a deposed shard's is accepted too.
 * A bucket's checkpoint only moves forward. Retention keeps every epoch from {@link #lowestReplayEpoch} on, and a segment
 * of checkpoints is released once all buckets have moved past its last one.
 */
public final class Checkpoints implements RootPart {
    private static final int VERSION = 1;

    /** Where the empty state is. */
    static final RecordRef NOWHERE = new RecordRef(0, 0, 0);

    private final Catalog catalog;
    private final @Nullable Checkpoint[] byBucket = new Checkpoint[Buckets.COUNT];
    private long lowestReplayEpoch;

    /** A stored record with the state of a run of buckets just after a slice, which was granted in {@code epoch}. */
    public record Checkpoint(
            int firstBucket, int endBucket, long generation, long sliceNumber, long epoch, RecordRef ref) {
        /** A recovery's checkpoint of one bucket, which takes in every slice below an epoch and none of that. */
        static Checkpoint before(int bucket, long epoch, RecordRef ref) {
            return new Checkpoint(bucket, bucket + 1, 0, 0, epoch, ref);
        }

        boolean covers(long sliceEpoch, Granted slice) {
            return sliceEpoch < epoch || covers(slice.generation(), slice.sliceNumber());
        }

        /** Whether this takes in a slice of one of its buckets. A bucket's generations only rise. */
        boolean covers(long otherGeneration, long otherSliceNumber) {
            return generation != otherGeneration ? generation > otherGeneration : sliceNumber >= otherSliceNumber;
        }
    }

    /** Fails as not found if the record's segment has been closed. */
    @Tag(0x672A70D9)
    public record RecordCheckpoint(Checkpoint checkpoint) implements Request<Done> {}

    @Tag(0x77D83FD2)
    public record AskCheckpoints(int firstBucket, int endBucket) implements Request<Latest> {}

    /** In order of their buckets. A bucket that is in no run has no checkpoint, and is replayed from epoch 0. */
    public record Latest(List<Run> runs) {
        public long epochOf(int bucket) {
            return of(bucket).epoch;
        }

        /** The lowest segment that has a bucket's checkpoint, or 0 while a bucket has none. */
        public long oldestSegment() {
            return IntStream.range(0, Buckets.COUNT)
                    .mapToLong(bucket -> of(bucket).ref.segment())
                    .min()
                    .orElseThrow();
        }

        Checkpoint of(int bucket) {
            return runs.stream()
                    .filter(run -> run.firstBucket <= bucket && bucket < run.endBucket)
                    .map(Run::checkpoint)
                    .findAny()
                    .orElseGet(() -> Checkpoint.before(bucket, 0, NOWHERE));
        }
    }

    /** A recovery's checkpoint, in place of the one of {@code replacedEpoch}. One that is set back passes over all slices so far. */
    public record Rebuilt(int bucket, long replacedEpoch, boolean setBack, long epoch, RecordRef ref) {}

    /** The buckets for which a checkpoint is the last one. */
    public record Run(int firstBucket, int endBucket, Checkpoint checkpoint) {}

    public Checkpoints(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The lowest epoch that a takeover of any bucket would replay. It never goes back. */
    public long lowestReplayEpoch() {
        return lowestReplayEpoch;
    }

    public Latest all() {
        return latest(0, Buckets.COUNT);
    }

    public boolean canReplace(List<Rebuilt> rebuilt) {
        Latest now = all();
        return rebuilt.stream()
                .allMatch(each -> now.epochOf(each.bucket) == each.replacedEpoch && catalog.isOpen(each.ref.segment()));
    }

    /** From a command that has given every shard a new generation, which begins at {@code nextEpoch}. */
    public void replace(List<Rebuilt> rebuilt, long nextEpoch) {
        for (Rebuilt each : rebuilt) {
            Checkpoint checkpoint = Checkpoint.before(each.bucket, each.setBack ? nextEpoch : each.epoch, each.ref);
            catalog.reference(each.ref, checkpoint.epoch);
            byBucket[each.bucket] = checkpoint;
        }
        findLowest();
    }

    @Override
    public String name() {
        return "checkpoints";
    }

    @Override
    public void register(Requests requests) {
        requests.command(RecordCheckpoint.class, command -> record(command.checkpoint));
        requests.query(AskCheckpoints.class, query -> latest(query.firstBucket, query.endBucket));
    }

    /** Checkpoints only describe the log. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out.writeByte(VERSION), Latest.class, latest(0, Buckets.COUNT));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == VERSION, "unknown version of the root's checkpoints");
        Arrays.fill(byBucket, null);
        for (Run run : Wire.read(in, Latest.class).runs) {
            Arrays.fill(byBucket, run.firstBucket, run.endBucket, run.checkpoint);
        }
        findLowest();
    }

    private Done record(Checkpoint checkpoint) {
        requireRange(checkpoint.firstBucket, checkpoint.endBucket);
        if (!catalog.reference(checkpoint.ref, checkpoint.epoch)) {
            throw new Refusal(Failure.Code.NOT_FOUND, "the checkpoint's segment has been closed");
        }
        for (int bucket = checkpoint.firstBucket; bucket < checkpoint.endBucket; bucket++) {
            Checkpoint last = byBucket[bucket];
            if (last == null
                    || (checkpoint.epoch >= last.epoch
                            && !last.covers(checkpoint.generation, checkpoint.sliceNumber))) {
                byBucket[bucket] = checkpoint;
            }
        }
        findLowest();
        catalog.releaseBelow(SegmentInfo.Kind.CHECKPOINTS, lowestReplayEpoch);
        return new Done();
    }

    private Latest latest(int firstBucket, int endBucket) {
        requireRange(firstBucket, endBucket);
        List<Run> runs = new ArrayList<>();
        for (int first = firstBucket, end; first < endBucket; first = end) {
            Checkpoint checkpoint = byBucket[first];
            end = first + 1;
            while (checkpoint != null && end < endBucket && checkpoint.equals(byBucket[end])) {
                end++;
            }
            if (checkpoint != null) {
                runs.add(new Run(first, end, checkpoint));
            }
        }
        return new Latest(runs);
    }

    private void findLowest() {
        lowestReplayEpoch = Long.MAX_VALUE;
        for (Checkpoint checkpoint : byBucket) {
            lowestReplayEpoch = Math.min(lowestReplayEpoch, checkpoint == null ? 0 : checkpoint.epoch);
        }
    }

    private static void requireRange(int firstBucket, int endBucket) {
        if (firstBucket < 0 || firstBucket >= endBucket || endBucket > Buckets.COUNT) {
            throw new Refusal(Failure.Code.INVALID, "no such buckets: " + firstBucket + " to " + endBucket);
        }
    }
}
