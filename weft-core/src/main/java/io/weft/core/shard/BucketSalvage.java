package io.weft.core.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.Remains;
import io.weft.core.cluster.ClusterView;
import io.weft.core.cluster.Member;
import io.weft.core.cluster.ShardInfo;
import io.weft.core.cluster.ShardRequests.BucketCopy;
import io.weft.core.cluster.ShardRequests.CopyBucket;
import io.weft.core.epoch.Granted;
import io.weft.core.host.Steps;
import io.weft.core.index.EpochSalvage;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.shard.Checkpoints.Checkpoint;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.segment.RecordRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Rebuilds the buckets whose checkpoints, or slices since, are lost. Each starts from the latest state that is left: a
 * standby's memory, its checkpoint, an older one, or the empty state at epoch 0. It then takes slices up to the first
 * that is lost. If there is one, the bucket is set back to that point. It is used on the loop of its {@link Remains}.
 */
public final class BucketSalvage {
    private static final long STANDBY_TIMEOUT_NS = 5_000_000_000L;
    private static final RecordRef NOWHERE = new RecordRef(0, 0, 0);

    private final Remains remains;
    private final Loop loop;
    private final Tenant<?> tenant;
    private final BucketRange buckets;
    private final Prefetcher prefetcher;
    private final Checkpoint[] bases = new Checkpoint[Buckets.COUNT];
    private final Map<Integer, ByteBuf> payloads = new TreeMap<>();
    private final BitSet damaged = new BitSet();
    private final BitSet setBack = new BitSet();
    private final BitSet emptied = new BitSet();
    private final SortedMap<String, Long> groups = new TreeMap<>();
    private final SortedMap<String, Long> names = new TreeMap<>();

    /** A bucket's new checkpoint. Unless it is set back, it is the state before {@code epoch}. */
    public record Rebuilt(int bucket, boolean setBack, long epoch, byte[] payload) {}

    public BucketSalvage(Remains remains, Tenant<?> tenant, Checkpoints.Latest latest) {
        this.remains = remains;
        this.loop = remains.cluster().loop();
        this.tenant = tenant;
        this.buckets = new BucketRange(0, Buckets.COUNT, tenant);
        this.prefetcher = new Prefetcher(buckets);
        Arrays.setAll(bases, bucket -> Checkpoint.before(bucket, 0, NOWHERE));
        for (Checkpoints.Run run : latest.runs()) {
            if (remains.lacking().lacks(run.checkpoint().ref())) {
                damaged.set(run.firstBucket(), run.endBucket());
            } else {
                Arrays.fill(bases, run.firstBucket(), run.endBucket(), run.checkpoint());
            }
        }
    }

    /** Hears of each lost slice, before {@link #rebuild}. */
    public void onLostSlice(long epoch, Granted slice) {
        mark(damaged, bucket -> lacks(bucket, epoch, slice));
    }

    /** Hears of each run of lost epochs, before {@link #rebuild}. */
    public void onGap(long endEpoch) {
        mark(damaged, bucket -> bases[bucket].epoch() < endEpoch);
    }

    public CompletableFuture<Void> rebuild(EpochSalvage log) {
        if (damaged.isEmpty()) {
            return completedFuture(null);
        }
        List<Integer> wanted = damaged.stream().boxed().toList();
        return remains.scan(Kind.CHECKPOINTS, this::onScanned)
                .thenCompose(scanned -> askStandbys(wanted))
                .thenCompose(asked -> Steps.forEach(loop, wanted, this::load))
                .thenCompose(loaded -> {
                    mark(setBack, bucket -> damaged.get(bucket) && bases[bucket].epoch() < log.firstEpoch());
                    long from = damaged.stream()
                            .mapToLong(bucket -> bases[bucket].epoch())
                            .min()
                            .orElseThrow();
                    return log.walk(from, GivenUp.NOTHING, new Replay());
                })
                .thenRun(() -> setBack.stream().forEach(this::list));
    }

    /** {@code nextEpoch} is where the walk ended. */
    public List<Rebuilt> rebuilt(long nextEpoch) {
        return damaged.stream()
                .mapToObj(bucket -> new Rebuilt(
                        bucket,
                        setBack.get(bucket),
                        Math.max(nextEpoch, bases[bucket].epoch()),
                        CheckpointRecord.of(buckets.get(bucket))))
                .toList();
    }

    public List<SetBack> groups() {
        return setBacks(groups);
    }

    /** Without the temporary names of Kafka's producers. */
    public List<SetBack> names() {
        return setBacks(names);
    }

    public int[] setBackBuckets() {
        return setBack.stream().filter(bucket -> !emptied.get(bucket)).toArray();
    }

    public int[] emptiedBuckets() {
        return setBack.stream().filter(emptied::get).toArray();
    }

    private static List<SetBack> setBacks(SortedMap<String, Long> all) {
        return all.entrySet().stream()
                .map(each -> new SetBack(each.getKey(), each.getValue()))
                .toList();
    }

    private static void mark(BitSet set, IntPredicate which) {
        IntStream.range(0, Buckets.COUNT).filter(which).forEach(set::set);
    }

    private boolean lacks(int bucket, long epoch, Granted slice) {
        return slice.overlaps(bucket, bucket + 1) && !bases[bucket].covers(epoch, slice);
    }

    private void onScanned(RecordRef ref, ByteBuf payload) {
        Checkpoint older = CheckpointRecord.describe(payload, ref);
        for (int bucket = older == null ? 0 : older.firstBucket();
                older != null && bucket < older.endBucket();
                bucket++) {
            if (damaged.get(bucket) && older.epoch() > bases[bucket].epoch()) {
                bases[bucket] = older;
            }
        }
    }

    private CompletableFuture<Void> askStandbys(List<Integer> wanted) {
        Sessions sessions = new Sessions(loop, new Routes());
        ClusterView view = remains.cluster().view();
        return Steps.forEach(loop, wanted, bucket -> {
                    ShardInfo shard = view.shardOf(bucket);
                    Member standby = shard == null ? null : view.members().get(shard.standby());
                    if (shard == null || standby == null || !standby.up()) {
                        return completedFuture(null);
                    }
                    CompletableFuture<BucketCopy> copy = new CompletableFuture<>();
                    sessions.to(new Endpoint(standby.address(), Service.SHARD, shard.id()))
                            .call(new CopyBucket(bucket), STANDBY_TIMEOUT_NS, copy::complete, Steps.failing(copy));
                    return copy.thenAccept(warm -> {
                        if (warm.epoch() > bases[bucket].epoch()) {
                            bases[bucket] = Checkpoint.before(bucket, warm.epoch(), NOWHERE);
                            payloads.put(bucket, Unpooled.wrappedBuffer(warm.payload()));
                        }
                    });
                })
                .whenComplete((done, thrown) -> sessions.close());
    }

    private CompletableFuture<?> load(int bucket) {
        Checkpoint base = bases[bucket];
        Consumer<ByteBuf> load =
                payload -> CheckpointRecord.load(payload, new Checkpoints.Run(bucket, bucket + 1, base), buckets);
        ByteBuf warm = payloads.remove(bucket);
        if (warm != null) {
            return completedFuture(warm).thenAccept(load);
        }
        if (base.ref().equals(NOWHERE)) {
            emptied.set(bucket);
            return completedFuture(null);
        }
        return remains.read(base.ref()).thenAccept(load);
    }

    private void list(int number) {
        Bucket bucket = buckets.get(number);
        names.putAll(bucket.counts());
        if (bucket.hasTenantState()) {
            groups.putAll(bucket.tenantState().positions());
        }
    }

    /** Applies slices to the buckets that have missed none, and notes whom the others' slices mention. */
    private final class Replay implements EpochSalvage.Visitor {
        @Override
        public boolean wants(long epoch, Granted slice) {
            return damaged.stream().anyMatch(bucket -> lacks(bucket, epoch, slice));
        }

        @Override
        public void onSlice(long epoch, Granted slice) {
            IntPredicate takes = bucket -> damaged.get(bucket) && !setBack.get(bucket) && lacks(bucket, epoch, slice);
            if (!emptied.isEmpty()) {
                emptied.stream().filter(takes).boxed().toList().forEach(emptied::clear);
            }
            SliceRecords.replay(slice, buckets, prefetcher, takes, change -> {
                if (setBack.get(change.bucket())) {
                    mention(change);
                }
            });
        }

        @Override
        public void onLostSlice(long epoch, Granted slice, boolean news) {
            mark(setBack, bucket -> damaged.get(bucket) && lacks(bucket, epoch, slice));
        }

        @Override
        public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {
            mark(setBack, bucket -> damaged.get(bucket) && bases[bucket].epoch() < endEpoch);
        }

        private void mention(Change change) {
            if (change instanceof Change.PublisherOpened opened
                    && !opened.name().isEmpty()
                    && opened.term() == 0) {
                names.put(opened.name(), SetBack.GONE);
            } else if (change instanceof Change.TenantChanged changed) {
                String group = tenant.subjectOf(changed.record());
                if (!group.isEmpty()) {
                    groups.put(group, SetBack.GONE);
                }
            }
        }
    }
}
