package io.weft.core.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.weft.core.context.ShardRequests;
import io.weft.core.root.AskWarm;
import io.weft.core.view.ClusterView;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops the shards and followers of one loop as the view changes.
 *
 * <p>It keeps true that a generation is started at most once, only on the incarnation that it was given to, and only from
 * a state with every epoch before its first. A follower runs for each shard that this loop stands by for, is taking over,
 * or has lately been asked about. A read-only cluster runs only followers.
 */
final class ShardRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRunner.class);

    private final SequencerContext context;
    private final Loop loop;
    private final IntPredicate isOnThisLoop;
    private final List<Shard> shards = new ArrayList<>();
    private final EndedShards ended;
    private final @Nullable Shard[] byBucket = new Shard[Buckets.COUNT];
    private final Map<Range, Follower> followers = new LinkedHashMap<>();
    private final Map<Range, Loop.Timer> askedFor = new LinkedHashMap<>();
    /** Generations of this loop that wait for their followers, and since when. */
    private Map<ShardInfo, Long> takeovers = new LinkedHashMap<>();

    private long firstIdentity;
    private @Nullable Failure readOnlyRefusal;

    private record Range(int first, int end) {
        static Range of(ShardInfo shard) {
            return new Range(shard.firstBucket(), shard.endBucket());
        }
    }

    ShardRunner(SequencerContext context, IntPredicate isOnThisLoop) {
        this.context = context;
        this.loop = context.loop();
        this.isOnThisLoop = isOnThisLoop;
        this.ended = new EndedShards(context);
        context.cluster().onChange(this::reconcile);
    }

    @Nullable
    Shard ownerOf(int bucket) {
        return byBucket[bucket];
    }

    List<Shard> shards() {
        return shards;
    }

    /** In a read-only cluster: a bucket that this loop would own, once its follower has caught up. */
    @Nullable
    Bucket followed(int bucket) {
        for (ShardInfo shard : readOnlyRefusal() == null ? Set.<ShardInfo>of() : takeovers.keySet()) {
            if (shard.owns(bucket) && follow(Range.of(shard)).hasReached(shard.firstEpoch())) {
                return follow(Range.of(shard)).buckets().get(bucket);
            }
        }
        return null;
    }

    @Nullable
    Failure readOnlyRefusal() {
        return readOnlyRefusal;
    }

    /** Follows a range for a while, and says whether it is ready to be taken over. */
    boolean warm(AskWarm ask) {
        Range range = new Range(ask.firstBucket(), ask.endBucket());
        Loop.Timer earlier = askedFor.put(range, loop.schedule(Times.LONG_IDLE_NS, () -> {
            askedFor.remove(range);
            reconcile();
        }));
        if (earlier != null) {
            earlier.cancel();
        }
        return follow(range).hasReached(ask.sinceEpoch());
    }

    ShardRequests.BucketCopy copy(int bucket) {
        return followers.entrySet().stream()
                .filter(follower -> follower.getKey().first <= bucket && bucket < follower.getKey().end)
                .map(follower -> follower.getValue().copy(bucket))
                .max(Comparator.comparingLong(ShardRequests.BucketCopy::epoch))
                .orElse(ShardRequests.BucketCopy.NONE);
    }

    ShardRequests.OwnedCopy copyOwned(int bucket) {
        return Stream.concat(shards.stream(), ended.all().stream())
                .filter(shard -> shard.buckets.has(bucket))
                .max(Comparator.comparingLong(shard -> shard.info.generation()))
                .map(shard -> shard.copy(bucket))
                .orElse(ShardRequests.OwnedCopy.NONE);
    }

    void reconcile() {
        ClusterView view = context.cluster().view();
        readOnlyRefusal = Partner.isReadOnly(view) ? Partner.refusalIn(view) : null;
        long first = context.firstIdentity();
        boolean isNewHistory = first != firstIdentity;
        if (isNewHistory) {
            // A recovery may have replaced the checkpoints that these began with.
            firstIdentity = first;
            List.copyOf(followers.keySet()).forEach(this::unfollow);
        }
        Member self = context.cluster().self();
        List<ShardInfo> owned = new ArrayList<>();
        List<Range> wanted = new ArrayList<>(askedFor.keySet());
        GatheredShards gathered = GatheredShards.in(context.cluster().view());
        for (ShardInfo shard : context.cluster().view().shards()) {
            if (shard.node() == self.id() && shard.incarnation() == self.incarnation()) {
                if (gathered.includes(shard) ? context.root() != null : isOnThisLoop.test(shard.id())) {
                    owned.add(shard);
                }
            } else if (shard.standby() == self.id() && isOnThisLoop.test(shard.id())) {
                wanted.add(Range.of(shard));
            }
        }
        for (Shard shard : List.copyOf(shards)) {
            if (owned.removeIf(info -> info.id() == shard.info.id() && info.generation() == shard.info.generation())) {
                shard.onClusterChange();
            } else {
                stop(shard);
            }
        }
        if (isNewHistory) {
            ended.clear();
        }
        Map<ShardInfo, Long> earlier = takeovers;
        takeovers = new LinkedHashMap<>();
        for (ShardInfo shard : owned) {
            takeovers.put(shard, earlier.getOrDefault(shard, loop.nowNs()));
            wanted.add(Range.of(shard));
        }
        for (Range range : List.copyOf(followers.keySet())) {
            if (!wanted.contains(range)) {
                unfollow(range);
            }
        }
        wanted.forEach(this::follow);
        takeOverWhatIsReady();
    }

    private Follower follow(Range range) {
        return followers.computeIfAbsent(
                range, key -> new Follower(context, range.first, range.end, this::takeOverWhatIsReady));
    }

    private void unfollow(Range range) {
        Follower follower = followers.remove(range);
        if (follower != null) {
            follower.stop();
        }
        Loop.Timer asked = askedFor.remove(range);
        if (asked != null) {
            asked.cancel();
        }
    }

    private void takeOverWhatIsReady() {
        if (takeovers.isEmpty() || readOnlyRefusal != null) {
            return;
        }
        for (ShardInfo info : List.copyOf(takeovers.keySet())) {
            Follower follower = follow(Range.of(info));
            if (follower.hasReached(info.firstEpoch())) {
                unfollow(Range.of(info));
                long tookNs = loop.nowNs() - Objects.requireNonNull(takeovers.remove(info));
                Shard shard = new Shard(context, info, follower);
                shards.add(shard);
                Arrays.fill(byBucket, info.firstBucket(), info.endBucket(), shard);
                context.metrics().takeover().record(tookNs, NANOSECONDS);
                LOG.info(
                        "Took over shard {} at generation {} in {} ms",
                        info.id(),
                        info.generation(),
                        NANOSECONDS.toMillis(tookNs));
            }
        }
    }

    private void stop(Shard shard) {
        LOG.info("Generation {} of shard {} has ended", shard.info.generation(), shard.info.id());
        shards.remove(shard);
        Arrays.fill(byBucket, shard.info.firstBucket(), shard.info.endBucket(), null);
        shard.stop();
        ShardInfo next = context.cluster().view().shard(shard.info.id());
        if (next != null && next.node() == shard.info.node()) {
            ended.keep(shard);
        }
    }
}
