package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.history.Rollback;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The {@link Tally} of each segment of batches, open or closed. Before format 7 every one is the whole segment. */
final class Tallies {
    /** A copy with less than this fraction of dead bytes is never worth writing again. */
    private static final int LEAST_DEAD_SHARE = 32;

    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final RecentDeletions deletions;
    private final UncountedCopies uncounted;

    /** What a {@link Recount} has found. */
    @Tag(0x7A11E507)
    record SetTallies(List<Tally> tallies) implements Request<Done>, Upgrade.Format7 {}

    Tallies(
            RootState root,
            ClosedSegments closed,
            UnclosedSegments unclosed,
            RecentDeletions deletions,
            UncountedCopies uncounted) {
        this.uncounted = uncounted;
        this.deletions = deletions;
        this.root = root;
        this.closed = closed;
        this.unclosed = unclosed;
    }

    void register(Requests requests) {
        requests.command(SetTallies.class, command -> {
            command.tallies.stream()
                    .filter(tally -> mayRecount() && isInexact(tally.segment()))
                    .forEach(this::set);
            return new Done();
        });
    }

    /** A standby gets its tallies from the primary. After a recovery the epochs do not name all that is needed, until that is trimmed. */
    boolean mayRecount() {
        ClusterView view = root.view();
        return view.hasFormat(7)
                && !Partner.isReadOnly(view)
                && Rollback.in(view) == null
                && GivenUp.of(view).segments().length == 0;
    }

    /** How many closed ones are. */
    long inexact() {
        return closed.inexact();
    }

    /** False for a segment that has gone. */
    boolean isInexact(long segment) {
        return (unclosed.contains(segment) || closed.holders(segment) != null)
                && !of(segment).isExact();
    }

    @Nullable
    Closed closedOrNull(long segment) {
        return closed.holders(segment) == null ? null : closed.get(segment);
    }

    /** No epoch names a recovery's substitutes. This goes through the whole catalog. */
    LongStream toRecount() {
        LongStream open = root.view().unclosedSegments().values().stream()
                .filter(info -> info.kind() == Kind.BATCHES)
                .mapToLong(SegmentInfo::id);
        return LongStream.concat(closedBatches(), open)
                .filter(segment -> isInexact(segment) && !uncounted.hasSubstitutes(segment));
    }

    /** The segment must exist. */
    Tally of(long segment) {
        return unclosed.contains(segment) ? unclosed.tally(segment) : closed.tally(segment);
    }

    /** It does nothing if the segment has gone. The holders of a closed one ask about it again if they have something to thin. */
    void set(Tally tally) {
        if (unclosed.contains(tally.segment())) {
            unclosed.setTally(tally);
        } else if (closed.holders(tally.segment()) != null) {
            closed.setTally(tally);
            if (leavesDeadBytes(closed.get(tally.segment()))) {
                deletions.add(tally.segment());
            }
        }
    }

    /** Batches have got positions in a segment that has closed while it was pinned. */
    void addToPinned(long segment, int bytes, long epoch) {
        if (closed.holders(segment) != null) {
            closed.setTally(closed.tally(segment).plus(bytes, epoch));
        }
    }

    /** With format 7. Nothing counts yet of a segment that may have staged batches, or that a standby has copied beyond its cut. */
    void begin(Pins pins) {
        root.view().unclosedSegments().values().stream()
                .map(unclosed::soFar)
                .forEach(segment -> unclosed.setTally(first(segment, pins)));
        closedBatches().mapToObj(closed::get).forEach(segment -> closed.setTally(first(segment, pins)));
    }

    /** Drops the closed segments that no position refers to, which a standby has copied for a cut that it never loaded. */
    void dropUnordered() {
        LongSet unordered = LongLinkedOpenHashSet.toSet(closedBatches()
                .filter(segment -> closed.tally(segment).isNone())
                .sorted());
        if (!unordered.isEmpty()) {
            closed.remove(unordered);
            unordered.forEach(deletions::add);
        }
    }

    /** The tallies of those closed segments whose copies may be thinned: they are exact and final, and leave dead bytes. */
    List<Tally> wasteful(List<Closed> segments) {
        return segments.stream()
                .filter(segment -> segment.kind() == Kind.BATCHES && segment.mark() < root.end())
                .filter(this::leavesDeadBytes)
                .map(segment -> closed.tally(segment.id()))
                .toList();
    }

    private boolean leavesDeadBytes(Closed segment) {
        Tally tally = closed.tally(segment.id());
        return tally.isExact()
                && !tally.isNone()
                && segment.length() - tally.bytes() > segment.length() / LEAST_DEAD_SHARE;
    }

    private Tally first(Closed segment, Pins pins) {
        if (segment.length() == 0) {
            return Tally.none(segment.id());
        }
        return pins.has(segment.id()) || segment.mark() >= root.end()
                ? new Tally(segment.id(), 0, Tally.INEXACT)
                : Tally.whole(segment);
    }

    private LongStream closedBatches() {
        return closed.ids().filter(segment -> closed.get(segment).kind() == Kind.BATCHES);
    }
}
