package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.ShardRequests;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.Granted;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the committed state of a range of buckets and keeps it current: it loads their checkpoints, and then replays
 * every later slice. A warm standby and a cold takeover are both this, and differ only in when it was started.
 *
 * <p>It keeps true that its buckets reflect every slice in the epochs below {@link #hasReached}'s bound exactly once. If a
 * checkpoint or an epoch is released before it gets there, it starts again from the newer checkpoints.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final int MAX_FETCHES = 8;

    private final SequencerContext context;
    private final int firstBucket;
    private final int endBucket;
    private final Runnable onProgress;
    private Attempt attempt;

    Follower(SequencerContext context, int firstBucket, int endBucket, Runnable onProgress) {
        this.context = context;
        this.firstBucket = firstBucket;
        this.endBucket = endBucket;
        this.onProgress = onProgress;
        this.attempt = new Attempt();
        attempt.start();
    }

    /** Whether every epoch below the given one has been replayed. */
    boolean hasReached(long epoch) {
        return attempt.subscription != null && attempt.nextEpoch >= epoch;
    }

    BucketRange buckets() {
        return attempt.buckets;
    }

    /** A bucket's committed state, if its checkpoint has been loaded and passed. */
    ShardRequests.BucketCopy copy(int bucket) {
        Checkpoints.Checkpoint loaded = attempt.loaded[bucket - firstBucket];
        return hasReached(loaded == null ? 0 : loaded.epoch() + 1)
                ? new ShardRequests.BucketCopy(attempt.nextEpoch, CheckpointRecord.of(attempt.buckets.get(bucket)))
                : ShardRequests.BucketCopy.NONE;
    }

    /** The bucket whose checkpoint was the oldest when they were loaded. */
    int stalestBucket() {
        return attempt.stalestBucket;
    }

    void stop() {
        attempt.end();
    }

    private final class Attempt implements EpochSource.Listener {
        final BucketRange buckets = new BucketRange(firstBucket, endBucket, context.tenant());
        final Checkpoints.@Nullable Checkpoint[] loaded = new Checkpoints.Checkpoint[buckets.size()];
        final RowPrefetcher prefetcher = new RowPrefetcher(buckets);
        final Granted slice = new Granted();
        final IntPredicate lacks = this::lacks;
        final Queue<Checkpoints.Run> unfetched = new ArrayDeque<>();
        final Fetcher fetcher = new Fetcher(context.loop(), context.cluster()::askRoot);
        EpochSource.@Nullable Subscription subscription;
        int fetching;
        int stalestBucket;
        long nextEpoch = Long.MAX_VALUE;
        boolean ended;

        void start() {
            if (!ended) {
                context.cluster()
                        .askRoot(
                                new Checkpoints.AskCheckpoints(firstBucket, endBucket),
                                this::onLatest,
                                failure -> context.loop().schedule(Times.SHORT_RETRY_NS, this::start));
            }
        }

        void end() {
            ended = true;
            fetcher.close();
            if (subscription != null) {
                subscription.cancel();
            }
        }

        private void onLatest(Checkpoints.Latest latest) {
            if (!ended) {
                unfetched.addAll(latest.runs());
                fetchMore();
            }
        }

        private void fetchMore() {
            for (; fetching < MAX_FETCHES && !unfetched.isEmpty(); fetching++) {
                Checkpoints.Run run = unfetched.remove();
                fetcher.fetch(run.checkpoint().ref(), record -> load(run, record), cause -> restart(cause.message()));
            }
            if (fetching == 0) {
                fetcher.close();
                follow();
            }
        }

        private void load(Checkpoints.Run run, ByteBuf record) {
            CheckpointRecord.load(record.slice().skipBytes(Records.HEADER_BYTES), run, buckets);
            Arrays.fill(loaded, run.firstBucket() - firstBucket, run.endBucket() - firstBucket, run.checkpoint());
            fetching--;
            fetchMore();
        }

        private void follow() {
            for (int i = 0; i < loaded.length; i++) {
                Checkpoints.Checkpoint checkpoint = loaded[i];
                long epoch = checkpoint == null ? 0 : checkpoint.epoch();
                if (epoch < nextEpoch) {
                    nextEpoch = epoch;
                    stalestBucket = firstBucket + i;
                }
            }
            subscription = context.epochs().follow(context.loop(), nextEpoch, firstBucket, endBucket, this);
            onProgress.run();
        }

        @Override
        public void onEpoch(Epoch epoch) {
            if (epoch.number() != nextEpoch) {
                throw new IllegalStateException("got epoch " + epoch.number() + " in place of " + nextEpoch);
            }
            slice.start(epoch);
            while (slice.next()) {
                if (slice.overlaps(firstBucket, endBucket)) {
                    SliceRecords.replay(slice, buckets, prefetcher, lacks, skipped -> {});
                }
            }
            nextEpoch++;
            onProgress.run();
        }

        private boolean lacks(int bucket) {
            if (!buckets.has(bucket)) {
                return false;
            }
            Checkpoints.Checkpoint checkpoint = loaded[bucket - firstBucket];
            return checkpoint == null || !checkpoint.covers(nextEpoch, slice);
        }

        @Override
        public void onTrimmed() {
            restart("epoch " + nextEpoch + " has been trimmed");
        }

        private void restart(String reason) {
            LOG.info("Loading buckets {} to {} again: {}", firstBucket, endBucket, reason);
            end();
            attempt = new Attempt();
            context.loop().schedule(Times.SHORT_RETRY_NS, attempt::start);
        }
    }
}
