package io.weft.core.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.MirroredSegments;
import io.weft.core.epochlog.EpochLog;
import io.weft.core.epochlog.Substitutes;
import io.weft.core.history.Lineage;
import io.weft.core.history.Rewinds;
import io.weft.core.history.UnconfirmedLoss;
import io.weft.core.retention.Trims;
import io.weft.core.root.Mirror;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.shard.CountsSetBack;
import io.weft.core.shard.LostCounts;
import io.weft.core.standby.CutMessages.Supersede;
import io.weft.core.standby.PairCommands.BeginFollowing;
import io.weft.core.standby.PairCommands.Confirm;
import io.weft.core.standby.PairCommands.EndPair;
import io.weft.core.standby.PairCommands.ExpectSegments;
import io.weft.core.standby.PairCommands.FreeSegments;
import io.weft.core.standby.PairCommands.LoadCut;
import io.weft.core.standby.PairCommands.NoteShared;
import io.weft.core.standby.PairCommands.NoteSilence;
import io.weft.core.standby.PairCommands.Rewind;
import io.weft.core.standby.PairCommands.SegmentsArrived;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topicindex.IndexPlan;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.PromotionHoles;
import io.weft.core.view.RequestedTrim;
import io.weft.core.view.UncheckedArchive;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.StandbyMessages.Detach;
import io.weft.protocol.admin.StandbyMessages.Promote;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.History;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a cluster that is a standby or has one. spec/standby.pml models its roles.
 *
 * <p>It keeps true that a standby equals its primary as of one committed entry, that a primary grants no position at or above its
 * ceiling, and that a standby which can be promoted has stored a ceiling at least as high. A primary stops ordering in the entry
 * before its last cut, and its standby begins only with that cut.
 */
final class Pair {
    /** The view's facts that are about the log, and not about a cluster's nodes. */
    static final List<Class<? extends Record>> COPIED_FACTS = List.of(
            ArchiveBounds.class,
            CountsSetBack.class,
            GivenUp.class,
            IndexPlan.class,
            LostCounts.class,
            PromotionHoles.class,
            Rebased.class,
            RequestedTrim.class,
            Substitutes.class,
            TopicRegistry.TopicsAdopted.class,
            UncheckedArchive.class,
            UnconfirmedLoss.class);

    private static final int MOST_ADDRESSES = 9;
    private static final int LONGEST_ADDRESS = 300;

    /** The ceiling rises in steps of this fraction of the window, so that few cuts change the view. */
    static final int WINDOW_STEPS = 16;

    final RootState root;
    final Mirror mirror;
    final MirroredSegments segments;
    final EpochLog epochs;
    final Trims trims;
    final Takeover takeover = new Takeover(this);

    /** For the simulator: hears the ticket of each cut in the moment in which it is taken or has been loaded. */
    LongConsumer onCut = ticket -> {};

    /**
     * The archive's segments that have come since the last cut. No floor would ever drop them. On a cluster that is
     * about to fail back, the segments that it shares with the new primary instead.
     */
    private final LongSortedSet ahead = new LongAVLTreeSet();

    private ByteBuf pieces = Unpooled.buffer();
    private Loaded loaded = Loaded.NOTHING;
    private long standbyHadMs;
    private long freedEnd;
    private long silentMs;

    /** The old primary of a promoted cluster that has taken a standby before it could tell that. */
    private @Nullable Partner untold;

    /**
     * The last cut.
     *
     * @param askedMs when the standby's leader asked for it
     * @param primaryMs the time of the primary's last entry in it
     * @param keeping what the primary keeps
     * @param nextSegment it refers to no segment from this one on. It is 0 before format 7
     */
    @Sized
    record Loaded(
            Cut.Mark mark,
            long askedMs,
            long primaryMs,
            Keeping keeping,
            @Added long nextSegment) {
        static final Loaded NOTHING = new Loaded(Cut.Mark.NONE, 0, 0, Keeping.NOTHING, 0);
    }

    @Sized
    record SavedPair(
            Loaded loaded,
            long[] ahead,
            byte[] pieces,
            @Added long standbyHadMs,
            @Added long freedEnd,
            @Added long silentMs,
            @Added @Nullable Partner untold) {}

    Pair(RootState root, Mirror mirror, MirroredSegments segments, EpochLog epochs, Trims trims) {
        this.trims = trims;
        this.root = root;
        this.mirror = mirror;
        this.segments = segments;
        this.epochs = epochs;
    }

    void register(Requests requests) {
        requests.command(Confirm.class, this::confirm);
        requests.command(Detach.class, command -> detach());
        requests.command(Supersede.class, this::supersede);
        requests.command(BeginFollowing.class, this::begin);
        requests.command(ExpectSegments.class, this::expect);
        requests.command(SegmentsArrived.class, command -> {
            requireFollowing();
            command.arrivals().forEach(segments::arrive);
            return new Done();
        });
        requests.command(LoadCut.class, this::addPiece);
        requests.command(FreeSegments.class, this::free);
        requests.command(Windows.Stated.class, command -> Windows.note(root, command));
        requests.command(NoteSilence.class, command -> {
            silentMs = command.cut().equals(loaded.mark) ? Math.max(silentMs, command.silentMs()) : silentMs;
            return new Done();
        });
        requests.command(EndPair.class, this::end);
        requests.command(Promote.class, this::promote);
        requests.command(NoteShared.class, this::noteShared);
        requests.command(Rewind.class, this::rewind);
    }

    Partner partner() {
        return Partner.in(root.view());
    }

    /** The cluster that this one's leader has questions or news for, with this one's role towards it. */
    Partner counterpart() {
        return untold == null ? partner() : untold;
    }

    /** This cluster's fact as its partner is to keep it. */
    Partner self() {
        Partner own = partner();
        List<String> addresses = root.view().members().values().stream()
                .map(Member::address)
                .filter(address -> !address.isEmpty())
                .limit(MOST_ADDRESSES)
                .toList();
        return new Partner(own.role(), own.id(), own.switches(), addresses, own.ceiling());
    }

    /** They go into the view, and into every WELCOME of a standby. */
    static boolean areAddresses(List<String> addresses) {
        return addresses.size() <= MOST_ADDRESSES
                && addresses.stream().allMatch(address -> address.length() <= LONGEST_ADDRESS);
    }

    Loaded loaded() {
        return loaded;
    }

    History history() {
        return Objects.requireNonNull(root.view().fact(Lineage.class)).history();
    }

    /** Whether a standby may be given cuts: as this one's partner, or the last one after a hand-over. */
    boolean serves(Partner standby) {
        Partner own = partner();
        return own.id() == standby.id()
                && (own.role() == Role.PRIMARY
                        ? own.switches() == standby.switches()
                        : own.role() == Role.STANDBY && own.switches() == standby.switches() + 1);
    }

    /** Whether a cluster would become the standby. */
    boolean takes(Partner standby) {
        Role role = partner().role();
        return (role == Role.ALONE || role == Role.PROMOTED)
                && standby.role() == Role.STARTING
                && standby.id() != partner().id();
    }

    Keeping keeping() {
        return Keeping.of(root, segments);
    }

    /** On a primary: the time of day at which it had no more than its standby is known to have, or 0. */
    long standbyHadMs() {
        return standbyHadMs;
    }

    /** On a standby: whether a segment can only have come for a cut that has not loaded, so that nothing here refers to it. */
    boolean isStray(long segment) {
        return root.view().hasFormat(7)
                && (partner().role() == Role.STARTING || (loaded.nextSegment > 0 && segment >= loaded.nextSegment));
    }

    /** On a standby: it has dropped batches below this position, which its log has yet to be trimmed to. */
    long freedEnd() {
        return freedEnd > root.view().start() ? freedEnd : 0;
    }

    /** A restored cluster has other positions than its original's standby. */
    void onRestored() {
        if (partner().role() != Role.ALONE) {
            set(partner().as(Role.ALONE));
        }
    }

    void save(ByteBuf out) {
        Wire.write(
                out,
                SavedPair.class,
                new SavedPair(
                        loaded,
                        ahead.toLongArray(),
                        ByteBufUtil.getBytes(pieces),
                        standbyHadMs,
                        freedEnd,
                        silentMs,
                        untold));
    }

    void load(ByteBuf in) {
        SavedPair saved = Wire.read(in, SavedPair.class);
        loaded = saved.loaded;
        standbyHadMs = saved.standbyHadMs;
        freedEnd = saved.freedEnd;
        silentMs = saved.silentMs;
        untold = saved.untold;
        ahead.clear();
        ahead.addAll(LongArrayList.wrap(saved.ahead));
        pieces = Unpooled.buffer().writeBytes(saved.pieces);
    }

    private Done confirm(Confirm command) {
        Partner standby = command.standby();
        Partner own = partner();
        if (takes(standby)) {
            set(new Partner(Role.PRIMARY, standby.id(), 0, standby.addresses(), root.end() + command.window()));
            standbyHadMs = 0;
            untold = own.role() == Role.PROMOTED && root.view().hasFormat(7) ? own : null;
        } else if (own.role() == Role.PRIMARY && serves(standby)) {
            long ceiling = ceilingAfter(standby, command.limit());
            standbyHadMs = command.hadMs() == 0 ? standbyHadMs : command.hadMs();
            set(new Partner(Role.PRIMARY, own.id(), own.switches(), standby.addresses(), ceiling));
            if (command.handOver()) {
                stopOrdering();
                // The other cluster takes this ceiling with the last cut.
                long next = root.view().hasFormat(7) ? root.end() + Windows.in(root.view()) : ceiling;
                set(new Partner(Role.STANDBY, own.id(), own.switches() + 1, standby.addresses(), next));
                setLoaded(Cut.Mark.NONE, root.wallMs(), mirror.counters(), keeping());
            }
        }
        return new Done();
    }

    /** On a primary. Any ceiling up to the highest that the standby has stored is safe, and the limit bounds the loss. */
    long ceilingAfter(Partner standby, long limit) {
        long safe = Math.max(partner().ceiling(), standby.ceiling());
        return limit == 0 ? safe : Math.min(safe, Math.max(limit, root.end()));
    }

    private void setLoaded(Cut.Mark mark, long askedMs, Mirror.Counters counters, Keeping keeping) {
        long nextSegment = root.view().hasFormat(7) ? counters.nextSegment() : 0;
        loaded = new Loaded(mark, askedMs, counters.wallMs(), keeping, nextSegment);
        silentMs = 0;
        freedEnd = 0;
    }

    private void stopOrdering() {
        untold = null;
        mirror.changeSite();
        segments.closeAll();
    }

    private Done detach() {
        if (partner().role().isReadOnly()) {
            throw new Refusal(Failure.Code.INVALID, "this cluster is no primary: give --server the primary's address");
        } else if (partner().role() == Role.ALONE) {
            throw new Refusal(Failure.Code.NOT_FOUND, "this cluster has no standby");
        }
        untold = null;
        set(partner().as(Role.ALONE));
        return new Done();
    }

    private Done supersede(Supersede command) {
        if (!areAddresses(command.addresses())) {
            throw new Refusal(Failure.Code.INVALID, "too many addresses, or too long ones");
        }
        Partner own = partner();
        if (own.id() == command.pair() && (own.role() == Role.PRIMARY || own.role() == Role.STANDBY)) {
            if (own.role() == Role.PRIMARY) {
                stopOrdering();
            }
            set(new Partner(Role.SUPERSEDED, own.id(), own.switches(), command.addresses(), own.ceiling()));
        }
        return new Done();
    }

    private Done begin(BeginFollowing command) {
        if (root.view().fact(Lineage.class) == null) {
            mirror.adoptHistory(command.lineage(), command.era(), command.random());
            set(new Partner(
                    Role.STARTING,
                    command.random(),
                    0,
                    command.primary().stream().limit(MOST_ADDRESSES).toList(),
                    0));
        }
        return new Done();
    }

    private Done expect(ExpectSegments command) {
        requireFollowing();
        for (Closed segment : command.segments()) {
            if (segments.expect(segment)
                    && segment.kind() == Kind.ARCHIVE
                    && partner().role() == Role.STANDBY) {
                ahead.add(segment.id());
            }
        }
        return new Done();
    }

    private Done free(FreeSegments command) {
        requireFollowing();
        segments.drop(command.segments());
        freedEnd = Math.max(freedEnd, command.end());
        return new Done();
    }

    private Done addPiece(LoadCut piece) {
        requireFollowing();
        if (piece.offset() != 0 && piece.offset() != pieces.writerIndex()) {
            throw new Refusal(Failure.Code.FENCED, "a piece of the cut is missing");
        }
        pieces.writerIndex(piece.offset()).writeBytes(piece.bytes());
        if (pieces.writerIndex() == piece.totalBytes()) {
            Cut cut = Wire.read(pieces, Cut.class);
            pieces = Unpooled.buffer();
            load(cut, piece.window(), piece.askedMs());
        }
        return new Done();
    }

    private void load(Cut cut, long window, long askedMs) {
        for (ViewChange.FactSet fact : cut.facts()) {
            ViewChange.FactSet own = root.view().facts().get(fact.tag());
            if (own == null || !Arrays.equals(own.value(), fact.value())) {
                root.change(fact);
            }
        }
        segments.tally(cut.tallies());
        segments.load(cut.rules(), cut.rows(), cut.gone());
        mirror.load(cut.counters(), cut.parts());
        epochs.loadCut(cut.epochs());
        ahead.clear();
        setLoaded(cut.mark(), askedMs, cut.counters(), cut.keeping());
        onCut.accept(cut.mark().ticket());
        Partner primary = cut.primary();
        if (cut.isLast()) {
            set(primary.as(Role.PRIMARY));
            standbyHadMs = root.view().hasFormat(7) ? askedMs : 0;
            mirror.changeSite();
        } else {
            long ceiling = Math.max(partner().ceiling(), primary.ceiling());
            boolean rises = root.end() + window - ceiling > window / WINDOW_STEPS || cut.wantedEnd() > ceiling;
            long next = rises ? Math.max(root.end() + window, cut.wantedEnd()) : ceiling;
            set(new Partner(Role.STANDBY, primary.id(), primary.switches(), primary.addresses(), next));
        }
    }

    private Done end(EndPair command) {
        untold = counterpart().id() == command.pair() ? null : untold;
        Partner own = partner();
        if (own.id() == command.pair() && (own.role().follows() || own.role() == Role.PROMOTED)) {
            set(own.as(own.role().follows() ? Role.DETACHED : Role.ALONE));
        }
        return new Done();
    }

    private Done promote(Promote command) {
        takeover.requireStandby();
        segments.drop(ahead.toLongArray());
        segments.drop(segments.ids().filter(this::isStray).toArray());
        ahead.clear();
        pieces = Unpooled.buffer();
        segments.closeAll();
        set(partner().as(Role.PROMOTED));
        mirror.changeSite();
        History left = history();
        long sharedEnd = root.end();
        if (silentMs > 0) {
            mirror.passUnseenTime(silentMs);
        }
        mirror.branchAt(takeover.holeEnd(), command.random() & Long.MAX_VALUE);
        if (freedEnd() > 0) {
            trims.onFreed(freedEnd);
            freedEnd = 0;
        }
        root.change(ViewChange.FactSet.of(new Parting(
                partner().id(),
                left,
                history(),
                loaded.mark,
                sharedEnd,
                root.view().nextSegment())));
        return new Done();
    }

    private Done noteShared(NoteShared command) {
        requireSuperseded(partner().id());
        if (command.isFirst()) {
            ahead.clear();
        }
        ahead.addAll(LongArrayList.wrap(command.segments()));
        return new Done();
    }

    private Done rewind(Rewind command) {
        requireSuperseded(command.pair());
        // It comes first, so that no running node takes any of the other changes.
        root.change(ViewChange.FactSet.of(new Rewinds(Rewinds.in(root.view()) + 1)));
        segments.rewind(ahead);
        mirror.rewindInto(command.lineage(), COPIED_FACTS, command.blank());
        epochs.rewind();
        ahead.clear();
        pieces = Unpooled.buffer();
        loaded = Loaded.NOTHING;
        set(new Partner(Role.STARTING, command.random(), 0, command.primary(), 0));
        return new Done();
    }

    private void requireSuperseded(long pair) {
        if (partner().role() != Role.SUPERSEDED || partner().id() != pair) {
            throw new Refusal(Failure.Code.FENCED, "this cluster has failed back already");
        }
    }

    private void requireFollowing() {
        if (!partner().role().follows()) {
            throw new Refusal(Failure.Code.FENCED, "this cluster no longer follows");
        }
    }

    private void set(Partner next) {
        if (!next.equals(partner())) {
            root.change(ViewChange.FactSet.of(next));
        }
    }
}
