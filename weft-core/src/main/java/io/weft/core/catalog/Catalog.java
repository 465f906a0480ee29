package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.AskFates;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.Fates;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.Member;
import io.weft.core.view.OneRackStores;
import io.weft.core.view.SegmentHold;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Shortage;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.ChangeFaults;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The root's record of every segment: open, closing, closed or gone, in that order and never back.
 *
 * <p>A segment's length is its highest committed reference, and no replica's word. A closed segment is gone once its
 * mark is below its kind's floor, and at once if nothing refers to it. While some segment has no holder left, the
 * catalog lets no message be ordered.
 */
public final class Catalog implements RootPart {
    private static final int VERSION = 3;

    /** That of format 6. It has no tallies. */
    private static final int UNTALLIED_VERSION = 2;

    /** Until format 6. It has no segments of substitutes. */
    private static final int FIRST_VERSION = 1;

    private static final String MEMORY_ADVICE =
            "trim the log, set retention, keep fewer topics, or give the voters a larger heap";

    private final RootState root;
    private final Settings settings;
    private final MemoryShare memory;
    private final ClosedSegments closed = new ClosedSegments();
    private final RecentDeletions deletions = new RecentDeletions();
    private final UnclosedSegments unclosed;
    private final Tallies tallies;
    private final Retention retention;
    private final UncountedCopies uncounted;
    private final Pins pins;
    private final SliceUses uses;
    private final Copies copies;
    private final CopyCensus census;
    private final CommitCopies commitCopies;
    private final SurplusCopies surplus;
    private final Losses losses;
    private final FreeSpace freeSpace;
    private final ExcessWatch excess;

    private @Nullable Recount recount;

    /** What the leader's repair has found out. */
    private Predicate<Member> refusesCopies = broker -> false;

    /** Only the leader's work reads the settings and the memory. */
    public Catalog(RootState root, Settings settings, MemoryShare memory) {
        this.memory = memory;
        this.root = root;
        this.settings = settings;
        this.unclosed = new UnclosedSegments(root, this::onClosed);
        this.retention = new Retention(root, closed);
        this.pins = new Pins(closed, retention);
        this.uncounted = new UncountedCopies(root, closed, retention);
        this.tallies = new Tallies(root, closed, unclosed, deletions, uncounted);
        this.uses = new SliceUses(root, unclosed, pins, tallies);
        this.copies = new Copies(root, closed, unclosed, retention, uncounted, tallies);
        this.census = new CopyCensus(root, unclosed, copies);
        this.commitCopies = new CommitCopies(root, closed, copies, pins);
        this.surplus = new SurplusCopies(root, closed, copies);
        this.freeSpace = new FreeSpace(root, closed, copies, retention);
        this.excess = new ExcessWatch(root, closed, unclosed, retention, freeSpace);
        this.losses = new Losses(root, closed, unclosed, copies, uncounted);
    }

    /** Has its leaders make old tallies exact. */
    public void recountBy(Recount work) {
        recount = work;
    }

    public Retention retention() {
        return retention;
    }

    /** Whether {@link #reference} would take a record of this segment. */
    public boolean isOpen(long segment) {
        return unclosed.contains(segment);
    }

    /**
     * Commits a reference to a record, from a command or a hook. Stored slices are referred to by the catalog itself,
     * with their epoch as the mark.
     *
     * @param mark what {@link #releaseBelow} will compare. A segment keeps the highest of its marks
     * @return false if the segment has been closed, and the record must be stored again
     */
    public boolean reference(RecordRef record, long mark) {
        return unclosed.reference(record.segment(), record.end(), mark);
    }

    /** The same for a recovery's batch in an open segment, which {@code retention.bytes} leaves out from format 6 on. */
    public void referenceSubstitute(RecordRef record, long mark) {
        reference(record, mark);
        if (root.view().hasFormat(6)) {
            uncounted.addSubstitutes(record.segment());
        }
    }

    /** Gives up, now or when they close, the segments of a kind that have no mark as high as this. It cannot be undone. */
    public void releaseBelow(Kind kind, long mark) {
        retention.raiseFloor(kind, mark);
    }

    /** From a command: closes the segments of a kind other than batches, so that nothing more can be referred to in them. */
    public void closeAll(Kind kind) {
        root.view().unclosedSegments().values().stream()
                .filter(segment -> segment.kind() == kind)
                .forEach(segment -> unclosed.startClosing(segment.id()));
    }

    /** From a command: deletes a segment of the archive, open or closed, unless it is gone already. */
    public void delete(long segment) {
        unclosed.startClosing(segment);
        if (isOfArchive(segment)) {
            closed.drop(segment);
            deletions.add(segment);
        }
    }

    /** Whether a segment is closed, and holds a file of the archive. */
    public boolean isOfArchive(long segment) {
        return closed.holders(segment) != null && closed.get(segment).kind() == Kind.ARCHIVE;
    }

    /** Whether any transaction that has staged a batch is open. */
    public boolean hasPins() {
        return !pins.isEmpty();
    }

    /** The catalog as a primary and its standby use it. Take one only. */
    public MirroredSegments mirrored() {
        return new MirroredSegments(root, closed, unclosed, copies, retention, pins, tallies, deletions);
    }

    public Losses losses() {
        return losses;
    }

    /** The bytes of all closed segments, each counted once. This goes through the whole catalog. */
    public long closedBytes() {
        return closed.distinctBytes();
    }

    /** For the leader: whether half of its memory for segments is taken. */
    public boolean isCrowded() {
        return closed.memoryBytes() > memory.limitBytes() / 2;
    }

    /** How many segments have no copy left that the catalog knows of. */
    public int lostSegments() {
        return closed.orphans();
    }

    @Override
    public String name() {
        return "catalog";
    }

    @Override
    public void register(Requests requests) {
        requests.command(
                RegisterSegment.class,
                request -> unclosed.open(request, copies.placement().hasRacks(copies.membersOf(request.replicas()))));
        requests.command(RetireSegments.class, request -> {
            for (long segment : request.segments()) {
                unclosed.startClosing(segment);
            }
            return new Done();
        });
        requests.command(Shortage.Declare.class, request -> {
            root.change(ViewChange.FactSet.of(request.shortage()));
            return new Done();
        });
        requests.command(OneRackStores.DeclareOneRack.class, request -> {
            root.change(ViewChange.FactSet.of(new OneRackStores(request.only())));
            return new Done();
        });
        requests.query(Locate.class, new Locator(root, closed, copies, losses)::locate);
        requests.query(CommitCopies.AskDurable.class, commitCopies::check);
        requests.query(AskFates.class, this::fates);
        freeSpace.register(requests);
        copies.register(requests);
        surplus.register(requests);
        uncounted.register(requests);
        tallies.register(requests);
        retention.register(requests);
    }

    /** Other kinds of segment are few, and a trim needs them. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        if (command instanceof ChangeFaults change) {
            return new RoomForCopies(root, closed, retention, freeSpace).refusalOf(change.faults());
        }
        return command instanceof RegisterSegment register
                        && register.kind() == Kind.BATCHES
                        && !memory.count(closed.memoryBytes())
                ? memory.refusal(Failure.Code.FULL, MEMORY_ADVICE)
                : null;
    }

    @Override
    public @Nullable Failure checkSlice(ShardInfo shard, Proposal slice) {
        if (slice.messages() > 0 && closed.orphans() > 0) {
            return new Failure(Failure.Code.UNAVAILABLE, lossMessage());
        }
        RecordRef stored = slice.stored();
        if (stored != null && !isOpen(stored.segment())) {
            return new Failure(Failure.Code.NOT_FOUND, "the slice's segment has been closed");
        }
        return uses.check(slice);
    }

    @Override
    public void onSliceGranted(ShardInfo shard, Proposal slice, Propose.Grant grant) {
        uses.apply(slice, grant);
        RecordRef stored = slice.stored();
        if (stored != null) {
            reference(stored, grant.epoch());
        }
    }

    @Override
    public void onFormatRaised(int format) {
        if (format == 7) {
            tallies.begin(pins);
        }
    }

    @Override
    public void onHistoryBegun() {
        pins.releaseAll();
        tallies.dropUnordered();
    }

    @Override
    public void onTimeUnseen(long unseenMs) {
        retention.pass(unseenMs);
    }

    @Override
    public void onEpoch(Epoch epoch) {
        unclosed.closeConfirmed();
    }

    @Override
    public void onMembersLost(List<Member> lost) {
        unclosed.startClosingOn(lost);
    }

    @Override
    public void onMemberRemoved(int node) {
        copies.forget(node);
    }

    @Override
    public long segmentsOn(int node) {
        long open = root.view().unclosedSegments().values().stream()
                .filter(segment -> segment.replicas().stream().anyMatch(replica -> replica.node() == node))
                .count();
        return open + copies.segmentsWhere(nodes -> nodes.contains(node));
    }

    @Override
    public boolean canStore(int node) {
        return copies.counts(node);
    }

    @Override
    public long underReplicatedSegments() {
        return census.underReplicated();
    }

    @Override
    public long segmentsInTooFewRacks() {
        return census.inTooFewRacks();
    }

    @Override
    public long repairableSegments(boolean countsDown) {
        return census.repairable(countsDown, refusesCopies);
    }

    @Override
    public void onFaultsChanged() {
        root.view().unclosedSegments().keySet().forEach(unclosed::startClosing);
    }

    @Override
    public long segmentsShortOfFaults() {
        return census.shortOfFaults();
    }

    @Override
    public long segmentsWithSurplus() {
        return surplus.segments();
    }

    @Override
    public String waitingFor() {
        if (closed.orphans() > 0) {
            return loss()
                    + ": bring back a disk that had them, or run `weft admin recover`, which first says what it would give up";
        }
        if (!memory.count(closed.memoryBytes())) {
            return "memory for more segments on the root's leader: " + MEMORY_ADVICE;
        }
        return Shortage.in(root.view()).waitingFor();
    }

    public FirstRelief firstRelief() {
        return new FirstRelief(root, settings, closed, retention, freeSpace);
    }

    public ExcessWatch excess() {
        return excess;
    }

    @Override
    public void lead(Leadership leadership) {
        leadership.onEnd(() -> memory.count(0));
        freeSpace.beginTerm(new PinWatch(leadership, pins, retention, NodeSettings.address(settings))::onReport);
        new RetentionClock(leadership, root, retention.clockMs()).start();
        new RackWatch(leadership, root).start();
        if (recount != null) {
            recount.lead(leadership, root, tallies);
        }
        Repairs repairs = new Repairs(leadership, settings, root, closed, copies, retention, commitCopies::awaited);
        refusesCopies = repairs::refusesCopies;
        excess.beginTerm(repairs::isSettled);
        repairs.start(this::lossMessage, surplus.work(leadership));
        CopyOrders moves = new CopyOrders(leadership.loop(), settings, repairs::storeOf);
        new Rebalancer(leadership, root, closed, copies, freeSpace, excess, moves).start(repairs::isSettled);
    }

    /** Its pins end with the history, and a floor is no request. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        int version = root.view().hasFormat(7) ? VERSION : root.view().hasFormat(6) ? UNTALLIED_VERSION : FIRST_VERSION;
        out.writeByte(version);
        unclosed.save(out);
        retention.save(out);
        copies.save(out);
        if (version >= UNTALLIED_VERSION) {
            uncounted.save(out);
            pins.save(out);
            closed.saveLifted(out);
        }
        if (version == VERSION) {
            unclosed.saveTallies(out);
        }
    }

    @Override
    public void load(ByteBuf in) {
        int version = in.readByte();
        MalformedException.require(version >= FIRST_VERSION && version <= VERSION, "unknown version of the catalog");
        unclosed.load(in);
        retention.load(in);
        copies.load(in);
        uncounted.clear();
        pins.clear();
        closed.clearLifted();
        if (version >= UNTALLIED_VERSION) {
            uncounted.load(in);
            pins.load(in);
            closed.loadLifted(in);
        }
        if (version == VERSION) {
            unclosed.loadTallies(in);
        }
    }

    @Override
    public List<byte[]> blocks() {
        return closed.blocks();
    }

    @Override
    public void loadBlocks(ByteBuf in) {
        closed.load(in);
    }

    private void onClosed(SegmentInfo info, Closed referred, Tally tally) {
        Closed segment = pins.onClosed(referred, root.end());
        if (segment.length() > 0 && segment.mark() >= retention.floor(segment.kind())) {
            IntList nodes = Locator.nodes(info);
            nodes.removeIf((int node) -> !root.view().members().containsKey(node));
            closed.add(segment, tally, nodes);
            uncounted.onListed(segment.id());
            nodes.forEach((int node) -> freeSpace.onClosed(node, closed.keptBytes(segment.id())));
            nodes.forEach(retention.legacy()::fit);
        }
    }

    private Fates fates(AskFates request) {
        List<Closed> listed = new ArrayList<>();
        LongArrayList unlisted = new LongArrayList();
        LongArrayList gone = new LongArrayList();
        for (long segment : request.segments()) {
            IntList holders = closed.holders(segment);
            if (holders != null && holders.contains(request.node())) {
                listed.add(closed.get(segment));
            } else if (holders != null) {
                unlisted.add(segment);
            } else if (segment < root.view().nextSegment() && !isOpen(segment)) {
                gone.add(segment);
            }
        }
        return new Fates(
                listed,
                unlisted.toLongArray(),
                gone.toLongArray(),
                retention.floors(),
                deletions.since(request.known(), root.view().leaderTerm()),
                root.view().fact(SegmentHold.class),
                tallies.wasteful(listed));
    }

    /** It gives no advice, since only the status asks the brokers whether the copies wait in their journals. */
    private String lossMessage() {
        return loss() + ", or wait for a broker to complete one: `weft status` says what to do";
    }

    private String loss() {
        return "the log has stopped because " + closed.orphans() + " segments have lost all their copies";
    }
}
