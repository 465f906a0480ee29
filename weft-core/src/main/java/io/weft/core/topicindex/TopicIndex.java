package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.GivenUp;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.topicindex.IndexMessages.AskIndex;
import io.weft.core.topicindex.IndexMessages.BeginOffsets;
import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.IndexMessages.IndexState;
import io.weft.core.topicindex.IndexMessages.RecordSamples;
import io.weft.core.topicindex.IndexMessages.RecordTrimPoint;
import io.weft.core.topicindex.IndexMessages.Stored;
import io.weft.core.topicindex.IndexMessages.Voided;
import io.weft.core.topicindex.Sample.Link;
import io.weft.core.view.ViewChange;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's part of the topic index: where each bucket's newest sample is, and its sample at the log's start.
 *
 * <p>A sample is a function of the committed log, so it is good whoever wrote it, and a deposed indexer's is accepted too. This
 * keeps true that the counts at the log's start are stored, and that every later sample which is linked to is kept. A trim
 * that has not waited for its counts, and a recovery, begin a new generation, in which the log is counted again.
 */
public final class TopicIndex implements RootPart {
    private static final int VERSION = 1;

    /** Beyond so many ranges the oldest two are joined, which only raises offsets. */
    private static final int MAX_RANGES = 64;

    private final RootState root;
    private final Catalog catalog;
    private final LongConsumer onNewRange;
    private final Bucket[] buckets = new Bucket[Topics.BUCKETS];
    private final SortedMap<Integer, Link> atTrimPoint = new TreeMap<>();

    /** Each bucket's, as last reported. They are only a hint, and no part of the replicated state. */
    private final long[] strides = new long[Topics.BUCKETS];

    private BitSet ready = new BitSet();
    private IndexPlan plan = IndexPlan.NONE;
    private @Nullable IndexerWatch watch;

    record Saved(List<Bucket> buckets, long[] ready, List<Stored> atTrimPoint) {}

    /** {@code onNewRange} hears where a range of positions as offsets begins, if it touches no earlier one. */
    public TopicIndex(RootState root, Catalog catalog, LongConsumer onNewRange) {
        this.root = root;
        this.catalog = catalog;
        this.onNewRange = onNewRange;
        Arrays.setAll(buckets, number -> new Bucket(number, 0, null, null, null, 0));
    }

    /** From a command: has the indexers store their counts at a position up to the log's end, in place of any other. */
    public void wantTrimPoint(long position) {
        if (plan.generation() > 0 && position != plan.trimPoint()) {
            forgetTrimPoint();
            set(plan.withTrimPoint(position, root.view().hasFormat(5) ? root.end() : 0, false));
        }
    }

    /** From a command: the same for the log's end. No indexer has passed that, so none needs to read anything again. */
    public void wantTrimPointAhead() {
        forgetTrimPoint();
        set(plan.withTrimPoint(root.end(), root.end(), true));
        root.markEpoch();
    }

    /** Whether the wanted trim point is still not stored, though all that the log had when it was named is due. Each retry gets longer. */
    public boolean isTrimPointOutrun(long due) {
        long length = plan.trimPoint() - root.view().start();
        return length > 0 && plan.askedAt() > 0 && !isReady() && due > plan.askedAt() + (plan.isAhead() ? length : 0);
    }

    /** Whether the wanted trim point was named ahead, and is not due yet. */
    public boolean isTrimPointAhead(long due) {
        return plan.isAhead() && plan.trimPoint() > Math.max(due, root.view().start());
    }

    /** For the leader: the nearest position up to this one at which all indexers probably have samples, so that a trim needs no replay. */
    public long sampledAtOrBelow(long position) {
        return position & -Arrays.stream(strides).reduce(1, Math::max);
    }

    /** For the leader: finds out whether every indexer runs, and the disks take what it stores. */
    public void checkStoring(Consumer<Boolean> onChecked) {
        Objects.requireNonNull(watch).checkStoring(onChecked);
    }

    /** Until then Kafka's listeners do not ask the index, and know only what an earlier release has trimmed. */
    public boolean hasOffsets() {
        return plan.hasOffsets();
    }

    /** From a command: ends an upgrade's numbering by position. Listeners then wait for the indexers, if those are still behind. */
    public void beginOffsets() {
        if (!plan.hasOffsets()) {
            set(plan.withNumbering(Numbering.DENSE.plus(0, root.end())));
            root.markEpoch();
        }
    }

    /** The position that was last wanted. It means nothing unless it is above the log's start. */
    public long wantedTrimPoint() {
        return plan.trimPoint();
    }

    /** The wanted trim point if its counts are stored and it is no higher than a position, and otherwise the log's start. */
    public long trimPointAtOrBelow(long position) {
        long start = root.view().start();
        return isReady() && plan.trimPoint() <= position ? Math.max(start, plan.trimPoint()) : start;
    }

    /** Whether a forced trim to a position would pass every sample that could tell the offsets from before it. */
    public boolean lacksSampleFrom(long position) {
        return hasOffsets()
                && mayKeepSamples(root.view().start())
                && Arrays.stream(buckets).anyMatch(bucket -> bucket.counted() < position);
    }

    /** From a forced trim's command. The archive may lack what lies below a trim point that was named ahead, so those counts must not go on. */
    public void beforeForcedTrim() {
        if (plan.isAhead()) {
            forgetTrimPoint();
        }
    }

    /** By bucket, those at the log's start that a recovery may store again. */
    public SortedMap<Integer, RecordRef> firstSamples() {
        SortedMap<Integer, RecordRef> refs = new TreeMap<>();
        for (Bucket bucket : buckets) {
            if (bucket.first() != null && root.view().hasFormat(5)) {
                refs.put(bucket.number(), bucket.first().ref());
            }
        }
        return refs;
    }

    public boolean canMend(IndexSalvage.Mend mend) {
        return mend.samples().stream()
                .allMatch(moved -> catalog.isOpen(moved.to().segment()));
    }

    /** From a recovery's command, while the new samples' segments are open. */
    public void mend(IndexSalvage.Mend mend) {
        Map<RecordRef, RecordRef> moves =
                mend.samples().stream().collect(Collectors.toMap(IndexSalvage.Moved::from, IndexSalvage.Moved::to));
        for (Bucket bucket : buckets) {
            Link first = bucket.first();
            if (first != null && moves.containsKey(first.ref())) {
                first = new Link(first.number(), first.position(), moves.get(first.ref()));
                catalog.reference(first.ref(), first.position());
            }
            buckets[bucket.number()] =
                    bucket.with(bucket.counted(), bucket.last(), first).without(mend.givenUp()[bucket.number()]);
        }
    }

    /**
     * From a recovery's command, once the view shows what is given up.
     *
     * @param firstLost no message below this position has been given up from the brokers' disks
     * @param firstHole nor any below this one from the object store
     * @param start where the disks are about to begin. If that is a new position, its counts are lost
     */
    public void onRecovered(long firstLost, long firstHole, long start) {
        if (plan.generation() == 0) {
            return;
        }
        GivenUp given = GivenUp.of(root.view());
        boolean keepsSamples = mayKeepSamples(Math.min(root.view().start(), firstHole));
        Arrays.setAll(
                buckets, number -> buckets[number].with(keepsSamples ? newestLeft(buckets[number], given) : null));
        boolean lostCounts = false;
        for (Bucket bucket : buckets) {
            if (start > root.view().start()
                    || (bucket.first() != null && given.lacks(bucket.first().ref()))) {
                buckets[bucket.number()] = bucket.with(start, null, null);
                lostCounts = true;
            }
        }
        if (!lostCounts) {
            Arrays.setAll(buckets, number -> buckets[number].with(null));
        }
        // Offsets go on from the log's end in any case: a commit that was salvaged from a forgotten history may be as
        // high.
        long latest = lostCounts || !root.view().hasFormat(5) ? root.end() - 1 : root.end();
        long firstUnsure = Math.max(0, Math.min(latest, lostCounts ? start : Math.max(start, firstLost)));
        IndexPlan skipping = root.view().hasFormat(5) ? plan.recoveredAt(start) : plan.skippingTo(start);
        countAgain(lostCounts ? skipping : plan, Math.min(firstUnsure, firstHole));
    }

    @Override
    public List<Integer> lateIndexers() {
        return watch == null ? List.of() : watch.late();
    }

    @Override
    public List<Integer> stuckNodes() {
        return watch == null ? List.of() : watch.stuck();
    }

    @Override
    public String name() {
        return "topic-index";
    }

    @Override
    public void register(Requests requests) {
        requests.query(AskIndex.class, this::describe);
        requests.query(AskIndexers.class, ask -> {
            if (!plan.hasOffsets()) {
                throw new Refusal(AskIndexers.NOT_COUNTED.code(), AskIndexers.NOT_COUNTED.message());
            }
            return Indexers.ownersIn(root.view());
        });
        requests.command(RecordSamples.class, this::record);
        requests.command(RecordTrimPoint.class, this::record);
        requests.command(BeginOffsets.class, command -> {
            beginOffsets();
            return new Done();
        });
    }

    @Override
    public void onFormatRaised(int format) {
        if (format == 4) {
            Numbering open = Numbering.DENSE.plus(0, root.end() == 0 ? 0 : Long.MAX_VALUE);
            set(new IndexPlan(1, root.view().start(), 0, open, 0, 0, 0, false));
            release();
        }
    }

    @Override
    public void onTrimmed(long from, long to) {
        if (plan.generation() == 0) {
            return;
        } else if (root.view().hasFormat(5) && to == plan.endOfSkipped()) {
            // A recovery has moved the start. A snapshot does not store what is released, so that must follow at once.
            release();
            return;
        }
        if (!isReady() || to != plan.trimPoint()) {
            if (mayKeepSamples(from)) {
                Arrays.setAll(
                        buckets,
                        number ->
                                buckets[number].with(new Voided(buckets[number].counted(), buckets[number].newest())));
            }
            // The counts at the old start stand in for those at the new one.
            countAgain(plan.skippingTo(to), from);
            return;
        }
        for (Bucket bucket : buckets) {
            Link last = bucket.last() != null && bucket.last().position() > to ? bucket.last() : null;
            Link first = atTrimPoint.getOrDefault(bucket.number(), bucket.first());
            buckets[bucket.number()] = bucket.with(Math.max(to, bucket.counted()), last, first);
        }
        forgetTrimPoint();
        release();
    }

    @Override
    public void onCutLoaded(boolean changed) {
        plan = IndexPlan.in(root.view());
    }

    /** Offsets go on above all that the last history can give. No record lies beyond the hole yet, so nothing is counted again. */
    @Override
    public void onHole() {
        Numbering numbering = plan.numbering().withBaseAt(root.end());
        noteRebased(numbering);
        set(plan.withNumbering(numbering));
    }

    /** A trim point is only wanted, and {@link #onHole} takes care of offsets. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void lead(Leadership leadership) {
        watch = new IndexerWatch(leadership, root, () -> plan);
        leadership.onEnd(() -> watch = null);
    }

    @Override
    public void save(ByteBuf out) {
        List<Stored> prepared = atTrimPoint.entrySet().stream()
                .map(entry -> new Stored(entry.getKey(), entry.getValue()))
                .toList();
        Wire.write(out.writeByte(VERSION), Saved.class, new Saved(List.of(buckets), ready.toLongArray(), prepared));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == VERSION, "unknown version of the root's topic index");
        Saved saved = Wire.read(in, Saved.class);
        saved.buckets.forEach(bucket -> buckets[bucket.number()] = bucket);
        ready = BitSet.valueOf(saved.ready);
        atTrimPoint.clear();
        saved.atTrimPoint.forEach(stored -> atTrimPoint.put(stored.bucket(), stored.link()));
        plan = IndexPlan.in(root.view());
        release();
    }

    private IndexState describe(AskIndex ask) {
        long start = root.view().start();
        List<Bucket> listed = ask.generation() == plan.generation() && ask.start() == start
                ? List.of()
                : numbers(ask.buckets()).mapToObj(number -> buckets[number]).toList();
        return new IndexState(plan, start, root.end(), root.nextEpoch(), listed);
    }

    private Done record(RecordSamples command) {
        refuseUnless(command.generation() == plan.generation());
        Map<Integer, Link> changed = reference(command.samples());
        numbers(command.buckets()).forEach(number -> strides[number] = command.stride());
        numbers(command.buckets())
                .filter(number -> command.position()
                        > Math.max(buckets[number].counted(), root.view().start()))
                .forEach(number -> buckets[number] = buckets[number].with(
                        command.position(),
                        changed.getOrDefault(number, buckets[number].last()),
                        buckets[number].first()));
        return new Done();
    }

    private Done record(RecordTrimPoint command) {
        refuseUnless(command.generation() == plan.generation()
                && command.trimNumber() == plan.trimNumber()
                && command.start() == root.view().start());
        atTrimPoint.putAll(reference(command.samples()));
        numbers(command.buckets()).forEach(ready::set);
        return new Done();
    }

    private Map<Integer, Link> reference(List<Stored> samples) {
        if (!samples.stream()
                .allMatch(stored -> catalog.isOpen(stored.link().ref().segment()))) {
            throw new Refusal(Failure.Code.NOT_FOUND, "a sample's segment has been closed");
        }
        Map<Integer, Link> links = new TreeMap<>();
        for (Stored stored : samples) {
            catalog.reference(stored.link().ref(), stored.link().position());
            links.put(stored.bucket(), stored.link());
        }
        return links;
    }

    private void release() {

        for (Bucket bucket : buckets) {
            Voided voided = bucket.voided();
            if (voided != null && voided.position() < root.view().start()) {
                buckets[bucket.number()] = bucket.with(null);
            }
        }
        long lowest = Arrays.stream(buckets)
                .flatMap(bucket -> Stream.of(
                        bucket.first(),
                        bucket.voided() == null ? null : bucket.voided().link()))
                .filter(Objects::nonNull)
                .mapToLong(Link::position)
                .reduce(root.view().start(), Math::min);
        catalog.releaseBelow(SegmentInfo.Kind.TOPIC_INDEX, lowest);
    }

    /** Offsets that were given from {@code firstUnsure} on might now be lower, so those records take their positions. */
    private void countAgain(IndexPlan next, long firstUnsure) {
        long start = root.view().start();
        Arrays.setAll(buckets, number -> buckets[number].with(start, null, buckets[number].first()));
        forgetTrimPoint();
        Numbering numbering = plan.numbering().plus(firstUnsure, root.end());
        if (numbering.ranges().length > plan.numbering().ranges().length) {
            onNewRange.accept(firstUnsure);
        } else if (firstUnsure == root.end() && firstUnsure > 0) {
            numbering = numbering.withBaseAt(firstUnsure);
        }
        if (numbering.ranges().length > 2 * MAX_RANGES) {
            numbering = numbering.plus(numbering.ranges()[1], numbering.ranges()[2]);
        }
        noteRebased(numbering);
        set(next.withNumbering(numbering).inNextGeneration());
        release();
        root.markEpoch();
    }

    private void noteRebased(Numbering numbering) {
        if (root.view().hasFormat(6)) {
            Rebased earlier = root.view().fact(Rebased.class);
            long first = earlier == null ? plan.numbering().base() : earlier.first();
            root.change(ViewChange.FactSet.of(new Rebased(first, numbering.base())));
        }
    }

    /** Samples tell earlier offsets only if those are consecutive from where the renumbering begins. */
    private boolean mayKeepSamples(long from) {
        return root.view().hasFormat(5)
                && Arrays.stream(plan.numbering().ranges()).allMatch(edge -> edge < from);
    }

    private @Nullable Voided newestLeft(Bucket bucket, GivenUp given) {
        return Stream.of(
                        new Voided(bucket.counted(), bucket.newest()),
                        new Voided(root.view().start(), bucket.first()))
                .filter(counts ->
                        counts.link() == null || !given.lacks(counts.link().ref()))
                .findFirst()
                .orElse(null);
    }

    private boolean isReady() {
        return ready.cardinality() == Topics.BUCKETS;
    }

    private void forgetTrimPoint() {
        ready.clear();
        atTrimPoint.clear();
    }

    private void set(IndexPlan next) {
        plan = next;
        root.change(ViewChange.FactSet.of(next));
    }

    private static IntStream numbers(long[] words) {
        return BitSet.valueOf(words).stream().filter(number -> number < Topics.BUCKETS);
    }

    private static void refuseUnless(boolean current) {
        if (!current) {
            throw new Refusal(Failure.Code.FENCED, "the topic index has moved on");
        }
    }
}
