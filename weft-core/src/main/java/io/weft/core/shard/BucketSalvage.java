package io.weft.core.shard;

import static io.weft.core.shard.Checkpoints.NOWHERE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.context.ShardRequests.BucketCopy;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epochlog.EpochSalvage;
import io.weft.core.host.Steps;
import io.weft.core.membership.MemberMessages.AskHealth;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.shard.Checkpoints.Checkpoint;
import io.weft.core.view.ClusterView;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.RecordRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the buckets whose checkpoints, or slices since, are lost. Each starts from the latest state that is left: the
 * memory of its standby or its owner, its checkpoint, an older one, or the empty state at epoch 0. It then takes slices up to the first
 * that is lost. If there is one, the bucket is set back to that point, unless its checkpoint is lost and
 * there is one of the {@link ForgottenCheckpoints}. It is used on the loop of its {@link SurvivingCopies}.
 */
public final class BucketSalvage {
    private final SurvivingCopies surviving;
    private final Loop loop;
    private final ShardState<?> tenant;
    private final BucketRange buckets;
    private final RowPrefetcher prefetcher;
    private final Checkpoints.Latest latest;
    private final ForgottenCheckpoints forgotten;
    private final Checkpoint[] bases = new Checkpoint[Buckets.COUNT];
    private final Map<Integer, ByteBuf> payloads = new TreeMap<>();
    private final Map<RecordRef, CompletableFuture<ByteBuf>> checkpoints = new HashMap<>();
    private final Map<Integer, byte[]> ownersTenants = new TreeMap<>();
    private final BitSet damaged = new BitSet();

    /** The buckets that lack a slice or an epoch, each with the epoch after the last such. */
    private final long[] unbrokenFrom = new long[Buckets.COUNT];

    /** The damaged ones, and all others if names may have had messages that are given up, or transactions are open. */
    private final BitSet loaded = new BitSet();

    /** By bucket: the position at which it was set back. */
    private final long[] countedEnds = new long[Buckets.COUNT];

    private final BitSet setBack = new BitSet();
    private final BitSet emptied = new BitSet();
    private final SortedMap<String, Long> groups = new TreeMap<>();
    private final SortedMap<String, Long> names = new TreeMap<>();
    private @Nullable CountsSetBack counts;
    private long[] boundedNames = {};
    private long keptBelow;
    private final boolean hasPins;
    private Predicate<SliceEntries> isGivenUp = batch -> false;

    /** A bucket's new checkpoint. Unless it is set back, it is the state before {@code epoch}. */
    public record Rebuilt(int bucket, boolean setBack, long epoch, byte[] payload) {}

    /** {@code hasPins} says whether any transaction has batches, and {@code keptFrom} where a topic's messages begin, but for its floors. */
    public BucketSalvage(
            SurvivingCopies surviving,
            ShardState<?> tenant,
            Checkpoints.Latest latest,
            boolean hasPins,
            ToLongFunction<String> keptFrom) {
        this.hasPins = hasPins;
        this.surviving = surviving;
        this.loop = surviving.cluster().loop();
        this.tenant = tenant;
        this.buckets = new BucketRange(0, Buckets.COUNT, tenant);
        this.prefetcher = new RowPrefetcher(buckets);
        this.latest = latest;
        this.forgotten = new ForgottenCheckpoints(surviving, latest, keptFrom);
        Arrays.fill(countedEnds, Long.MAX_VALUE);
        Arrays.setAll(bases, bucket -> Checkpoint.before(bucket, 0, NOWHERE));
        for (Checkpoints.Run run : latest.runs()) {
            if (surviving.lacking().lacks(run.checkpoint().ref())) {
                damaged.set(run.firstBucket(), run.endBucket());
            } else {
                Arrays.fill(bases, run.firstBucket(), run.endBucket(), run.checkpoint());
                // Shards that still run will soon have these replaced and deleted, and a loss in the archive shows only
                // later.
                read(run.checkpoint().ref());
            }
        }
    }

    /** Hears of each lost slice, before {@link #rebuild}. */
    public void onLostSlice(long epoch, Granted slice) {
        onBreak(epoch + 1, bucket -> lacks(bucket, epoch, slice));
    }

    /** Hears of each run of lost epochs, before {@link #rebuild}. */
    public void onGap(long endEpoch) {
        onBreak(endEpoch, bucket -> bases[bucket].epoch() < endEpoch);
    }

    private void onBreak(long endEpoch, IntPredicate which) {
        IntStream.range(0, Buckets.COUNT).filter(which).forEach(bucket -> {
            damaged.set(bucket);
            unbrokenFrom[bucket] = endEpoch;
        });
    }

    /** {@code nextEpoch} and {@code end} are where the log ends. No message below {@code start} is given up. */
    public CompletableFuture<Void> rebuild(
            EpochSalvage log,
            boolean losesMessages,
            Predicate<SliceEntries> givesUp,
            long start,
            long nextEpoch,
            long end) {
        isGivenUp = givesUp;
        keptBelow = start;
        return findBases()
                .thenCompose(found -> forgotten.find(log, bucket -> isStranded(bucket, log)))
                .thenCompose(found -> replay(log, losesMessages || forgotten.countForgottenMessages(), nextEpoch, end));
    }

    /** Whether a bucket has lost its checkpoint, and the slices that are left do not bring its base up to date. */
    private boolean isStranded(int bucket, EpochSalvage log) {
        RecordRef last = latest.of(bucket).ref();
        return damaged.get(bucket)
                && (last.equals(NOWHERE) || surviving.lacking().lacks(last))
                && bases[bucket].epoch() < Math.max(log.firstEpoch(), unbrokenFrom[bucket])
                && bases[bucket].epoch() <= latest.epochOf(bucket);
    }

    private CompletableFuture<Void> replay(EpochSalvage log, boolean losesMessages, long nextEpoch, long end) {
        mark(loaded, bucket -> losesMessages || hasPins || damaged.get(bucket));
        if (loaded.isEmpty()) {
            return completedFuture(null);
        }
        return Steps.forEach(loop, loaded.stream().boxed().toList(), this::load)
                .thenCompose(done -> {
                    setBackAt(0, bucket -> bases[bucket].epoch() < log.firstEpoch());
                    long from = loaded.stream()
                            .mapToLong(bucket -> bases[bucket].epoch())
                            .min()
                            .orElseThrow();
                    return log.walk(from, GivenUp.NOTHING, new Replay());
                })
                .thenCompose(walked -> forgotten.rewind(log))
                .thenRun(() -> setBack.stream().forEach(this::list))
                .thenCompose(listed -> losesMessages ? recount(log, nextEpoch, end) : completedFuture(null));
    }

    /** The names whose counts include messages that are given up, or null if none were looked for. */
    public @Nullable CountsSetBack counts() {
        return counts;
    }

    /** A later checkpoint has every name of its bucket. */
    public LostCounts lostCounts() {
        int[] incomplete =
                setBack.stream().filter(bucket -> !forgotten.has(bucket)).toArray();
        return incomplete.length == 0 && boundedNames.length == 0
                ? LostCounts.NONE
                : new LostCounts(List.of(new LostCounts.OfRecovery(0, incomplete, boundedNames)));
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

    /** The names of the transactors that have batches in an open transaction, in order. */
    public List<String> openTransactions() {
        return loaded.stream()
                .boxed()
                .flatMap(bucket -> buckets.get(bucket).transactors.all().stream())
                .filter(transactor -> transactor.staged.batches() > 0)
                .map(transactor -> transactor.opened.name())
                .sorted()
                .toList();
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

    private CompletableFuture<Void> findBases() {
        if (damaged.isEmpty()) {
            return completedFuture(null);
        }
        RunningCopies running = new RunningCopies(loop, surviving.cluster().view());
        return surviving
                .scan(Kind.CHECKPOINTS, this::onScanned)
                .thenCompose(scanned -> Steps.forEach(
                        loop,
                        damaged.stream().boxed().toList(),
                        bucket -> running.ofStandby(bucket).thenAcceptBoth(running.ofOwner(bucket), (warm, owned) -> {
                            offer(bucket, warm);
                            offer(bucket, owned.committed());
                            if (owned.tenant().length > 0) {
                                ownersTenants.put(bucket, owned.tenant());
                            }
                        })))
                .whenComplete((done, thrown) -> running.close());
    }

    private void offer(int bucket, BucketCopy copy) {
        if (copy.epoch() > bases[bucket].epoch()) {
            bases[bucket] = Checkpoint.before(bucket, copy.epoch(), NOWHERE);
            payloads.put(bucket, Unpooled.wrappedBuffer(copy.payload()));
        }
    }

    /** A running node's copy may count messages that were ordered after the log was taken. */
    private CompletableFuture<Void> recount(EpochSalvage log, long nextEpoch, long end) {
        ClusterView view = surviving.cluster().view();
        NameSalvage salvage = new NameSalvage(buckets, countedEnds, isGivenUp, keptBelow, view);
        CompletableFuture<Status.Report> now = new CompletableFuture<>();
        surviving.cluster().askRoot(new AskHealth(), now::complete, Steps.failing(now));
        return log.walk(0, GivenUp.of(view), salvage).thenAcceptBoth(now, (walked, report) -> {
            damaged.stream()
                    .filter(bucket -> bases[bucket].epoch() > nextEpoch)
                    .forEach(bucket -> salvage.onLaterMessages(bucket, report.end() - end));
            damaged.stream()
                    .filter(bucket -> forgotten.forgottenMessages(bucket) > 0)
                    .forEach(bucket -> salvage.onForgottenMessages(bucket, forgotten.forgottenMessages(bucket)));
            counts = salvage.finish(names::put);
            boundedNames = salvage.boundedNames();
        });
    }

    private void setBackAt(long position, IntPredicate which) {
        damaged.stream()
                .filter(bucket -> !setBack.get(bucket) && which.test(bucket))
                .forEach(bucket -> {
                    setBack.set(bucket);
                    countedEnds[bucket] = position;
                });
    }

    private CompletableFuture<?> load(int bucket) {
        if (forgotten.has(bucket)) {
            forgotten.load(bucket, buckets).forEach(group -> groups.put(group, SetBack.GONE));
            setBack.set(bucket);
            countedEnds[bucket] = forgotten.countedEnd(bucket);
            return completedFuture(null);
        }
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
        return read(base.ref()).thenApply(ByteBuf::duplicate).thenAccept(load);
    }

    private CompletableFuture<ByteBuf> read(RecordRef checkpoint) {
        return checkpoints.computeIfAbsent(checkpoint, surviving::read);
    }

    private void list(int number) {
        Bucket bucket = buckets.get(number);
        bucket.lastingNames().forEach(name -> names.put(name.text(), bucket.ordered(name)));
        byte[] owners = ownersTenants.get(number);
        if (owners != null) {
            bucket.replaceTenantState(Unpooled.wrappedBuffer(owners));
        }
        if (bucket.hasTenantState()) {
            groups.putAll(bucket.tenantState().positions());
        }
    }

    /** Applies slices to the buckets that have missed none, and notes whom the others' slices mention. */
    private final class Replay implements EpochSalvage.Visitor {
        @Override
        public boolean wants(long epoch, Granted slice) {
            return loaded.stream().anyMatch(bucket -> lacks(bucket, epoch, slice));
        }

        @Override
        public void onSlice(long epoch, Granted slice) {
            IntPredicate takes = bucket -> loaded.get(bucket) && !setBack.get(bucket) && lacks(bucket, epoch, slice);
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
            setBackAt(slice.firstPosition(), bucket -> lacks(bucket, epoch, slice));
        }

        @Override
        public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {
            setBackAt(firstPosition, bucket -> bases[bucket].epoch() < endEpoch);
        }

        private void mention(Change change) {
            if (change instanceof Change.PublisherOpened opened
                    && !opened.name().isEmpty()
                    && opened.term() == 0) {
                names.put(opened.name(), SetBack.GONE);
            } else if (change instanceof Change.TenantChanged changed && !ownersTenants.containsKey(changed.bucket())) {
                String group = tenant.subjectOf(changed.record());
                if (!group.isEmpty()) {
                    groups.put(group, SetBack.GONE);
                }
            }
        }
    }
}
