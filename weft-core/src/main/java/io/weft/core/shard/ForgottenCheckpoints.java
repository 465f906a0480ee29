package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.epoch.Granted;
import io.weft.core.epochlog.EpochSalvage;
import io.weft.core.history.Lineage;
import io.weft.core.host.Steps;
import io.weft.core.shard.CheckpointRecord.Place;
import io.weft.core.shard.Checkpoints.Checkpoint;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A root that has gone back to an old log names checkpoints that have since been replaced and deleted. This finds the later
 * ones, which the root has forgotten and brokers still have.
 *
 * <p>Such a state may know of messages whose positions are given out again. It keeps true that each is used only up to a
 * position below which the log that it knew and the present one are the same.
 */
final class ForgottenCheckpoints {
    private static final Comparator<Found> BY_AGE = Comparator.<Found>comparingInt(found -> found.place.history())
            .thenComparingLong(found -> found.checkpoint.epoch());

    private final SurvivingCopies surviving;
    private final ClusterView view;
    private final Checkpoints.Latest latest;
    private final ToLongFunction<String> keptFrom;

    /** Null before the root has a table of topics, when offsets are positions. */
    private @Nullable TopicFollower topics;

    /** By bucket: the lost checkpoints for which others are wanted. */
    private final Map<Integer, Checkpoint> lost = new TreeMap<>();

    private final Map<Integer, Found> best = new TreeMap<>();

    private final Map<Integer, ShardState.Rewind> rewinds = new TreeMap<>();

    /** By bucket: how far the log had come when the generation of its lost checkpoint ended. */
    private final long[] generationEnds = new long[Buckets.COUNT];

    private record Found(Checkpoint checkpoint, Place place, long sharedEnd, ByteBuf payload) {}

    ForgottenCheckpoints(SurvivingCopies surviving, Checkpoints.Latest latest, ToLongFunction<String> keptFrom) {
        this.keptFrom = keptFrom;
        this.surviving = surviving;
        this.view = surviving.cluster().view();
        this.latest = latest;
    }

    /** Looks for those of some buckets. All else is for afterwards. */
    CompletableFuture<Void> find(EpochSalvage log, IntPredicate wanted) {
        IntStream.range(0, Buckets.COUNT).filter(wanted).forEach(bucket -> lost.put(bucket, latest.of(bucket)));
        Lineage lineage = view.fact(Lineage.class);
        if (lost.isEmpty() || lineage == null || lineage.ancestors().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        long fromEpoch =
                lost.values().stream().mapToLong(Checkpoint::epoch).min().orElseThrow();
        return surviving
                .scanOldCheckpoints(latest.oldestSegment(), (ref, payload) -> offer(lineage, ref, payload))
                .thenCompose(scanned -> best.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : log.walk(fromEpoch, GivenUp.NOTHING, new GenerationEnds())
                                .thenCompose(walked -> readTopics()));
    }

    /** A root that has the table refuses to list names in the earlier way. */
    private CompletableFuture<Void> readTopics() {
        CompletableFuture<Void> read = new CompletableFuture<>();
        surviving.cluster().askRoot(new ListTopics(true), names -> read.complete(null), refusal -> {
            topics = new TopicFollower(surviving.cluster()::askRoot);
            topics.sync(() -> read.complete(null), Steps.failing(read));
        });
        return read;
    }

    /** After a recovery, older topics count on from the log's end. One that was not there below the position begins at its base. */
    private long highestOffset(String name, long position) {
        if (topics == null) {
            return position;
        }
        Topic topic = topics.topic(name);
        return topic == null ? 0 : topic.firstCreated() < position ? position : Math.min(position, topic.base());
    }

    boolean has(int bucket) {
        return best.containsKey(bucket);
    }

    /** The position below which a bucket's state has every message of the present log. */
    long countedEnd(int bucket) {
        Found found = Objects.requireNonNull(best.get(bucket));
        return Math.min(Math.min(found.place.end(), found.sharedEnd), Math.max(view.start(), generationEnds[bucket]));
    }

    /** How many messages a bucket's state may count besides. */
    long forgottenMessages(int bucket) {
        Found found = best.get(bucket);
        return found == null ? 0 : found.place.end() - countedEnd(bucket);
    }

    boolean countForgottenMessages() {
        return best.keySet().stream().anyMatch(bucket -> forgottenMessages(bucket) > 0);
    }

    /** Fills an empty bucket, and returns the groups that cannot be kept. Its names' counts may be too high. */
    List<String> load(int bucket, BucketRange buckets) {
        Found found = Objects.requireNonNull(best.get(bucket));
        CheckpointRecord.load(
                found.payload.duplicate(), new Checkpoints.Run(bucket, bucket + 1, found.checkpoint), buckets);
        buckets.get(bucket).transactors.cutAt(countedEnd(bucket));
        if (forgottenMessages(bucket) == 0 || !buckets.get(bucket).hasTenantState()) {
            return List.of();
        }
        ShardState.State<?> state = buckets.get(bucket).tenantState();
        ShardState.Rewind rewind = state.rewind(new KeptBeginnings());
        if (rewind.isNeeded()) {
            rewinds.put(bucket, rewind);
        }
        return state.cutAt(countedEnd(bucket), topic -> highestOffset(topic, countedEnd(bucket)));
    }

    /** Once the buckets are loaded: undoes the commits of the transactions whose messages may be forgotten. */
    CompletableFuture<Void> rewind(EpochSalvage log) {
        return rewinds.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : log.walk(0, GivenUp.NOTHING, new KeptRecords())
                        .thenRun(() -> rewinds.values().forEach(ShardState.Rewind::finish));
    }

    /** Segment ids rise from one history to the next, so none is taken from a history that had ended before the lost one was written. */
    private void offer(Lineage lineage, RecordRef ref, ByteBuf payload) {
        Place place = CheckpointRecord.placeOf(payload);
        Checkpoint checkpoint = CheckpointRecord.describe(payload, ref);
        if (place == null || checkpoint == null || !CheckpointRecord.isWhole(payload, checkpoint)) {
            return;
        }
        lineage.sharedEndWith(place.history()).ifPresent(sharedEnd -> {
            Found found = new Found(checkpoint, place, sharedEnd, payload.copy());
            for (int bucket = checkpoint.firstBucket(); bucket < checkpoint.endBucket(); bucket++) {
                Checkpoint replaced = lost.get(bucket);
                if (replaced != null
                        && ref.segment() >= replaced.ref().segment()
                        && checkpoint.epoch() > replaced.epoch()) {
                    best.merge(bucket, found, (one, other) -> BY_AGE.compare(one, other) >= 0 ? one : other);
                }
            }
        });
    }

    private final class KeptBeginnings implements ShardState.Beginnings {
        @Override
        public long recordedFrom() {
            return view.start();
        }

        @Override
        public long firstPosition(List<String> names) {
            return names.stream()
                    .flatMap(this::topic)
                    .filter(topic -> topic.settings().outlivesLog())
                    .mapToLong(Topic::lowestFloor)
                    .reduce(ArchiveBounds.logStart(view), Math::min);
        }

        @Override
        public long firstPosition(String name, int partition) {
            return topic(name).mapToLong(topic -> topic.floor(partition)).reduce(keptFrom.applyAsLong(name), Math::max);
        }

        @Override
        public long firstOffset(String name) {
            return topic(name).mapToLong(Topic::base).findAny().orElse(0);
        }

        private Stream<Topic> topic(String name) {
            return Stream.ofNullable(topics == null ? null : topics.topic(name));
        }
    }

    /** A record that is lost only has a group go further back. */
    private final class KeptRecords implements EpochSalvage.Visitor {
        @Override
        public boolean wants(long epoch, Granted slice) {
            return rewinds.keySet().stream().anyMatch(bucket -> slice.overlaps(bucket, bucket + 1));
        }

        @Override
        public void onSlice(long epoch, Granted slice) {
            SliceRecords.publishersOfEntries(slice, change -> {
                ShardState.Rewind rewind = rewinds.get(change.bucket());
                if (rewind != null
                        && change instanceof Change.TenantChanged changed
                        && slice.endPosition() <= countedEnd(change.bucket())) {
                    rewind.onRecord(changed.record());
                }
            });
        }

        @Override
        public void onLostSlice(long epoch, Granted slice, boolean news) {}

        @Override
        public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {}
    }

    /**
     * A rollback is found only after a while, and until then other shards can give positions out again in the same history.
     * No generation outlives a rollback.
     */
    private final class GenerationEnds implements EpochSalvage.Visitor {
        @Override
        public boolean wants(long epoch, Granted slice) {
            lost.forEach((bucket, checkpoint) -> {
                if (epoch <= checkpoint.epoch()
                        || (slice.generation() == checkpoint.generation() && slice.overlaps(bucket, bucket + 1))) {
                    generationEnds[bucket] = Math.max(generationEnds[bucket], slice.endPosition());
                }
            });
            return false;
        }

        @Override
        public void onSlice(long epoch, Granted slice) {}

        @Override
        public void onLostSlice(long epoch, Granted slice, boolean news) {
            wants(epoch, slice);
        }

        /** The forgotten history has trimmed these epochs, so they are its own. */
        @Override
        public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {
            lost.keySet().forEach(bucket -> generationEnds[bucket] = Math.max(generationEnds[bucket], endPosition));
        }
    }
}
