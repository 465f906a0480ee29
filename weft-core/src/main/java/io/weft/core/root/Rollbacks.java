package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.Slice;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Lineage;
import io.weft.core.history.NotedEpoch;
import io.weft.core.history.Origin;
import io.weft.core.history.Rollback;
import io.weft.core.history.SkippedSegments;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.History;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a rollback of all voters be found, and stops the log once it has been. It keeps true that no leader term registers a
 * segment before it has skipped some ids, that the view has a {@link NotedEpoch}, and that a history with a {@link Rollback} orders no more messages.
 */
final class Rollbacks implements RootPart {
    /** A leader term skips this many ids or up to twice as many, which is more than an earlier one is likely to have used. */
    private static final long LEAST_SKIPPED = 1L << 26;

    @Tag(0x5A3E08F1)
    record SkipSegments(long count) implements Request<Done>, Upgrade.Format3 {}

    @Tag(0x68D1B52F)
    record NoteEpoch() implements Request<Done>, Upgrade.Format3 {}

    private final RootState state;
    private final Histories histories;
    private ClusterView decoded = ClusterView.EMPTY;
    private @Nullable Rollback rollback;

    /** The last that this process has seen with a slice that is not empty. It is no part of the root's state. */
    private long lastFilledEpoch = -1;

    Rollbacks(RootState state, Histories histories) {
        this.histories = histories;
        this.state = state;
    }

    /** From a command: no segment will have this id, or a lower one that none has had. */
    static void skipTo(RootState state, long segment) {
        SegmentInfo.Replica nobody = new SegmentInfo.Replica(0, 0);
        state.change(
                new ViewChange.SegmentSet(new SegmentInfo(segment, SegmentInfo.Kind.BATCHES, nobody, List.of(), true)));
        state.change(new ViewChange.SegmentClosed(segment));
    }

    @Override
    public String name() {
        return "rollbacks";
    }

    @Override
    public void register(Requests requests) {
        requests.command(SkipSegments.class, this::skip);
        requests.command(NoteEpoch.class, this::noteEpoch);
        requests.command(Rollback.Report.class, this::onReport);
    }

    /** Commands commit in order, so this one is before any request that the leader takes. */
    @Override
    public void lead(Leadership leadership) {
        leadership.submit(new SkipSegments(leadership.loop().random().nextLong(LEAST_SKIPPED, 2 * LEAST_SKIPPED)));
        leadership.every(Times.HOUSEKEEPING_NS, () -> {
            if (lastFilledEpoch >= NotedEpoch.in(state.view())) {
                leadership.submit(new NoteEpoch());
            }
        });
    }

    @Override
    public void onSliceGranted(ShardInfo shard, Proposal slice, Propose.Grant grant) {
        if (slice.stored() != null || slice.bodyBytes() > Slice.HEADER_BYTES) {
            lastFilledEpoch = state.nextEpoch();
        }
    }

    private Done noteEpoch(NoteEpoch command) {
        state.change(ViewChange.FactSet.of(new NotedEpoch(state.nextEpoch())));
        return new Done();
    }

    private Done skip(SkipSegments command) {
        long first = state.view().nextSegment();
        skipTo(state, first + command.count);
        state.change(ViewChange.FactSet.of(
                SkippedSegments.in(state.view()).plus(first, state.view().nextSegment())));
        return new Done();
    }

    /** Every node that ran through a recovery sends one, and waits for the answer before it stops. So it costs no commit. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        if (!(command instanceof Rollback.Report report)) {
            return null;
        } else if (!bearsOnHistory(report)) {
            return new Failure(
                    Failure.Code.INVALID, "the report is of another cluster, or of a history that has ended");
        }
        long heardTerm = report.heardTerm();
        boolean neverHad = heardTerm > state.view().leaderTerm()
                || (heardTerm != 0 && LeaderTerms.in(state.view()).excludes(heardTerm, 0, false));
        return neverHad ? new Failure(Failure.Code.UNAVAILABLE, "the root never had that leader term") : null;
    }

    private Done onReport(Rollback.Report report) {
        if (bearsOnHistory(report) && rollback() == null) {
            History history = histories.named().history();
            state.change(ViewChange.FactSet.of(new Rollback(history, report.witness(), false)));
        }
        return new Done();
    }

    private boolean bearsOnHistory(Rollback.Report report) {
        Origin origin = Origin.of(state.view());
        Lineage lineage = state.view().fact(Lineage.class);
        return origin != null
                && origin.isSameAs(report.origin())
                && (lineage == null || lineage.number() <= report.historyNumber());
    }

    @Override
    public @Nullable Failure checkSlice(ShardInfo shard, Proposal slice) {
        return slice.messages() > 0 && rollback() != null
                ? new Failure(Failure.Code.UNAVAILABLE, "the cluster waits for " + waitingFor())
                : null;
    }

    @Override
    public String waitingFor() {
        Rollback found = rollback();
        return found == null ? "" : found.waitingFor();
    }

    private @Nullable Rollback rollback() {
        if (state.view().facts() != decoded.facts()) {
            decoded = state.view();
            rollback = Rollback.in(decoded);
        }
        return rollback;
    }

    /** A rollback that has been found ends with its history. */
    @Override
    public void onWentBack(WayBack way) {}

    /** All its state is in the view. */
    @Override
    public void save(ByteBuf out) {}

    @Override
    public void load(ByteBuf in) {}
}
