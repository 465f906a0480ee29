package io.weft.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.archive.ArchiveRepair;
import io.weft.core.archive.ArchiveSalvage;
import io.weft.core.archive.KeptTopic;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.Losses;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epochlog.EpochSalvage;
import io.weft.core.epochlog.Substitutes;
import io.weft.core.history.Lineage;
import io.weft.core.history.UnconfirmedLoss;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.shard.BucketSalvage;
import io.weft.core.shard.Checkpoints;
import io.weft.core.shard.CountsSetBack;
import io.weft.core.shard.LostCounts;
import io.weft.core.shard.ShardState;
import io.weft.core.topicindex.IndexSalvage;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.PromotionHoles;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RecoveryState;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what one recovery gives up and keeps, from the root's state at one moment. Nothing changes until its command
 * is applied. It runs on a loop of its own, since it may read the whole epoch log.
 */
final class RecoveryPlanner {
    /** With these, a plan stays far below the size of a frame. */
    private static final int MOST_RANGES = 300_000;

    private static final int MOST_NAMES = 30_000;

    private final Host host;
    private final Cluster cluster;
    private final ShardState<?> tenant;
    private final Taken root;
    private final GivenUp earlier;
    private final SurvivingCopies surviving;
    private final EpochSalvage epochs;
    private final IndexSalvage index;
    private final BatchSalvage batches;
    private final List<PositionRange> ranges = new ArrayList<>();
    private final List<Runnable> closers = new ArrayList<>();
    private List<BucketSalvage.Rebuilt> rebuilt = List.of();
    private @Nullable CountsSetBack counts;
    private LostCounts lostCounts = LostCounts.NONE;
    private @Nullable ArchivePlan archivePlan;
    private ArchiveRepair.@Nullable Mend mend;
    private List<PositionRange> refills = List.of();
    private List<String> abortedTransactions = List.of();
    private long lostMessages;
    private boolean losesFiles;
    private int lostArchiveSegments;

    /** What an inquiry needs of the root. */
    record Taken(
            ClusterView view,
            long end,
            long nextEpoch,
            List<Losses.Listed> segments,
            EpochSalvage.Taken log,
            Checkpoints.Latest checkpoints,
            SortedMap<Integer, RecordRef> firstSamples,
            ArchiveSalvage.@Nullable Taken archive,
            boolean hasPins) {}

    RecoveryPlanner(Host host, Cluster cluster, ShardState<?> tenant, Taken root) {
        this.host = host;
        this.cluster = cluster;
        this.tenant = tenant;
        this.root = root;
        this.earlier = GivenUp.of(root.view);
        this.surviving = new SurvivingCopies(cluster, root.segments, earlier);
        this.epochs = new EpochSalvage(surviving, root.log);
        this.index = new IndexSalvage(surviving, root.firstSamples);
        this.batches = new BatchSalvage(surviving, root.view);
    }

    CompletableFuture<RecoveryPlan> plan() {
        return surviving.measure().thenCompose(measured -> {
            BucketSalvage buckets =
                    new BucketSalvage(surviving, tenant, root.checkpoints, root.hasPins, this::keptFrom);
            boolean hasCuts = !surviving.cuts().isEmpty();
            Supplier<CompletableFuture<Void>> walk = () -> epochs.mend(batches::firstOfBatchAt)
                    .thenCompose(mended -> epochs.walk(0, earlier, new LostPositions(buckets)));
            return batches.readEarlier()
                    .thenCompose(read -> hasCuts ? walk.get() : completedFuture(null))
                    .thenCompose(walked -> index.findSamples())
                    .thenCompose(found -> studyArchive())
                    .thenCompose(keptBelow -> (!hasCuts && losesMessages() ? walk.get() : completedFuture(null))
                            .thenCompose(walked -> hasCuts || losesMessages() || (root.hasPins && lostObjects() > 0)
                                    ? buckets.rebuild(
                                            epochs,
                                            losesMessages(),
                                            this::isGivenUp,
                                            keptBelow,
                                            root.nextEpoch,
                                            root.end)
                                    : completedFuture(null)))
                    .thenApply(done -> describe(buckets));
        });
    }

    private long keptFrom(String topic) {
        List<KeptTopic> kept = root.archive == null ? List.of() : root.archive.topics();
        return kept.stream()
                .filter(each -> each.name().equals(topic))
                .mapToLong(KeptTopic::unbrokenFrom)
                .reduce(ArchiveBounds.logStart(root.view), Math::min);
    }

    /** Gives the position below which no message is given up. */
    private CompletableFuture<Long> studyArchive() {
        if (root.archive == null) {
            return completedFuture(root.view.start());
        }
        ArchiveSalvage archive = new ArchiveSalvage(host, surviving, root.archive, ranges, batches::findIn);
        return archive.study().thenApply(studied -> {
            archivePlan = archive.plan();
            mend = archive.mend();
            refills = archive.refills();
            List<PositionRange> left = ranges.stream()
                    .flatMap(range -> range.within(archive.keptBelow(), Long.MAX_VALUE))
                    .flatMap(batches::withoutFound)
                    .toList();
            ranges.clear();
            lostMessages = 0;
            left.forEach(range -> lose(range.first(), range.end()));
            losesFiles = archive.firstHole() < Long.MAX_VALUE;
            return Math.min(archive.keptBelow(), archive.firstHole());
        });
    }

    /** After {@link #plan}: stores the rebuilt checkpoints and blocks, and returns the command that puts them in force. */
    CompletableFuture<Request<Done>> prepare(UnconfirmedLoss unconfirmed) {
        return batches.store(this::newSubstituteWriter).thenCompose(substitutes -> prepare(unconfirmed, substitutes));
    }

    private SubstituteWriter newSubstituteWriter() {
        surviving.requireOpen();
        SubstituteWriter writer = new SubstituteWriter(host, cluster);
        closers.add(writer::close);
        return writer;
    }

    /** These records come last, since nothing refers to them until the command. */
    private CompletableFuture<Request<Done>> prepare(UnconfirmedLoss unconfirmed, Substitutes substitutes) {
        return store(Kind.EPOCHS, epochs.unstored())
                .thenCombine(
                        store(
                                Kind.CHECKPOINTS,
                                rebuilt.stream()
                                        .map(BucketSalvage.Rebuilt::payload)
                                        .toList()),
                        (blocks, checkpoints) -> new Recovery.GiveUp(
                                Objects.requireNonNull(root.view.fact(Lineage.class))
                                        .history(),
                                cluster.loop().random().nextLong(1, Long.MAX_VALUE),
                                surviving.cuts(),
                                epochs.mendWith(blocks),
                                IntStream.range(0, rebuilt.size())
                                        .mapToObj(i -> replacement(rebuilt.get(i), checkpoints.get(i)))
                                        .toList(),
                                unconfirmed))
                .thenCombine(
                        store(Kind.TOPIC_INDEX, index.unstored()),
                        (giveUp, samples) -> new Recovery.GiveUpAndMend(
                                giveUp, counts, firstLost(), mend, index.mendWith(samples), lostCounts, substitutes));
    }

    /** After {@link #plan}, for any thread. */
    RecoveryState stateWith(RecoveryPlan plan) {
        return new RecoveryState(
                "",
                plan,
                lostArchiveSegments,
                archivePlan == null
                        ? null
                        : new ArchivePlan(
                                archivePlan.lostObjects(),
                                archivePlan.localStart(),
                                archivePlan.ranges().stream().limit(MOST_NAMES).toList(),
                                batches.foundBytes()),
                abortedTransactions);
    }

    /** After {@link #plan}, for any thread. */
    List<PositionRange> refills() {
        return refills;
    }

    /** After {@link #plan}, on the root's loop: whether some of those may have been copied since. */
    boolean isRefilled(ArchiveRepair mending) {
        return mend != null && !refills.isEmpty() && !mending.isCurrent(mend);
    }

    private boolean isGivenUp(SliceEntries batch) {
        return surviving.lacking().lacks(batch)
                && batches.givesUpAny(
                        new PositionRange(batch.firstPosition(), batch.endPosition()), !earlier.lacks(batch));
    }

    private boolean losesMessages() {
        return lostMessages > 0 || losesFiles;
    }

    private int lostObjects() {
        return archivePlan == null ? 0 : archivePlan.lostObjects();
    }

    private long firstLost() {
        return ranges.stream().mapToLong(PositionRange::first).min().orElse(root.end);
    }

    void close() {
        surviving.close();
        closers.forEach(Runnable::run);
    }

    private Checkpoints.Rebuilt replacement(BucketSalvage.Rebuilt bucket, RecordRef ref) {
        return new Checkpoints.Rebuilt(
                bucket.bucket(), root.checkpoints.epochOf(bucket.bucket()), bucket.setBack(), bucket.epoch(), ref);
    }

    private CompletableFuture<List<RecordRef>> store(Kind kind, List<byte[]> payloads) {
        if (payloads.isEmpty()) {
            return completedFuture(List.of());
        }
        CompletableFuture<List<RecordRef>> stored = new CompletableFuture<>();
        SortedMap<Long, RecordRef> places = new TreeMap<>();
        SegmentWriter writer = new SegmentWriter(host, cluster, kind, 0, (token, segment, offset, length) -> {
            places.put(token, new RecordRef(segment, offset, length));
            if (places.size() == payloads.size()) {
                stored.complete(List.copyOf(places.values()));
            }
        });
        closers.add(writer::close);
        for (int i = 0; i < payloads.size(); i++) {
            writer.append(payloads.get(i), i);
        }
        return stored;
    }

    private RecoveryPlan describe(BucketSalvage buckets) {
        rebuilt = buckets.rebuilt(root.nextEpoch);
        counts = buckets.counts();
        lostCounts = buckets.lostCounts();
        Set<Long> cut = surviving.cuts().stream().map(GivenUp.Cut::segment).collect(Collectors.toSet());
        List<Long> ofArchive = root.segments.stream()
                .filter(listed -> listed.segment().kind() == Kind.ARCHIVE)
                .map(listed -> listed.segment().id())
                .filter(cut::contains)
                .toList();
        int lostObjects = lostObjects();
        abortedTransactions =
                buckets.openTransactions().stream().limit(MOST_NAMES).toList();
        lostArchiveSegments = ofArchive.size() + lostObjects;
        List<Integer> down = root.view.members().values().stream()
                .filter(member -> !member.up() && member.has(Role.BROKER))
                .map(Member::id)
                .toList();
        Function<String, RecoveryPlan> named = id -> new RecoveryPlan(
                id,
                surviving.cuts().size() + lostObjects,
                down,
                id.isEmpty() ? 0 : root.view.start(),
                id.isEmpty() ? 0 : root.end,
                lostMessages,
                ranges.stream().limit(MOST_RANGES).toList(),
                buckets.groups().stream().limit(MOST_NAMES).toList(),
                buckets.names().stream().limit(MOST_NAMES).toList(),
                buckets.setBackBuckets(),
                buckets.emptiedBuckets(),
                UnconfirmedLoss.in(root.view).buckets());
        ByteBuf loss = Unpooled.buffer();
        Wire.write(loss, RecoveryPlan.class, named.apply(""));
        ofArchive.forEach(loss::writeLong);
        if (archivePlan != null) {
            Wire.write(loss, ArchivePlan.class, archivePlan);
        }
        UUID digest = UUID.nameUUIDFromBytes(ByteBufUtil.getBytes(loss));
        return named.apply(HexFormat.of().toHexDigits((int) digest.getLeastSignificantBits()));
    }

    private void lose(long firstPosition, long endPosition) {
        long first = Math.max(firstPosition, root.view.start());
        if (first >= endPosition) {
            return;
        }
        lostMessages += PromotionHoles.in(root.view).messagesIn(first, endPosition);
        int last = ranges.size() - 1;
        if (last >= 0 && ranges.get(last).end() == first) {
            ranges.set(last, new PositionRange(ranges.get(last).first(), endPosition));
        } else {
            ranges.add(new PositionRange(first, endPosition));
        }
    }

    /** Finds the positions whose batches or index are lost, and tells the buckets of lost slices. */
    private final class LostPositions implements EpochSalvage.Visitor {
        private final BucketSalvage buckets;
        private final long lastPosition = surviving.lastLostMark(Kind.BATCHES);

        LostPositions(BucketSalvage buckets) {
            this.buckets = buckets;
        }

        @Override
        public boolean wants(long epoch, Granted slice) {
            return slice.messages() > 0
                    && slice.firstPosition() <= lastPosition
                    && slice.endPosition() > root.view.start();
        }

        @Override
        public void onSlice(long epoch, Granted slice) {
            for (SliceEntries batch = slice.entries(); batch.next(); ) {
                if (surviving.lacking().lacks(batch)) {
                    onLost(batch.digest, batch.firstPosition(), batch.endPosition(), !earlier.lacks(batch));
                }
            }
        }

        @Override
        public void onLostSlice(long epoch, Granted slice, boolean news) {
            buckets.onLostSlice(epoch, slice);
            onLost(new DigestHeader(), slice.firstPosition(), slice.endPosition(), news);
        }

        @Override
        public void onGap(long endEpoch, long firstPosition, long endPosition, boolean news) {
            buckets.onGap(endEpoch);
            onLost(new DigestHeader(), firstPosition, endPosition, news);
        }

        private void onLost(DigestHeader topics, long first, long end, boolean news) {
            long before = lostMessages;
            batches.lostOf(new PositionRange(first, end), news).forEachOrdered(part -> lose(part.first(), part.end()));
            index.onLost(topics, lostMessages - before);
        }
    }
}
