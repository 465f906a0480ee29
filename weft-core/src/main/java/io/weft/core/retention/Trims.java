package io.weft.core.retention;

import io.netty.buffer.ByteBuf;
import io.weft.core.api.FrontRoutes;
import io.weft.core.archive.ArchiveRegistry;
import io.weft.core.catalog.Catalog;
import io.weft.core.context.Cluster;
import io.weft.core.lag.LagService;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topicindex.TopicIndex;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Partner;
import io.weft.core.view.RequestedTrim;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.front.AskRetention.RetentionState;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The root's commands for trimming. A trim has two steps: the indexers store their counts at a position, and then the log's start
 * moves there. So it reads no message, and what each topic has lost stays known. Only a forced trim leaves out the first step.
 * Only an admin's forced trim passes what the archive has yet to copy.
 */
public final class Trims implements RootPart {
    static final String HELD_UP =
            "The topic index or the archive cannot get that far now: check `weft status`, or trim with --force";

    final RootState root;
    final Catalog catalog;
    final TopicIndex index;
    final LagService lags;
    /** Whether listeners would let consumers pass over a loss while the index has no offsets. */
    final BooleanSupplier hasOldKafkaTopics;

    final ArchiveRegistry archive;

    /** No trim up to here waits for the indexers. */
    private long forcedEnd;

    private @Nullable Trimmer trimmer;

    /** Has the indexers store their counts at a position, or else at the log's end. */
    @Tag(0x3E6A19C7)
    record PrepareTrim(long position, @Added @Since(5) boolean atEnd) implements Request<Done>, Upgrade.Format4 {}

    /**
     * Moves the log's start, if that is due and either prepared or forced.
     *
     * @param quiet in order, the series of the kept topics that are known to lose nothing by it
     */
    @Tag(0x58D2B74F)
    record TrimLog(
            long position, boolean forced, @Added @Since(7) long[] quiet)
            implements Request<Trimmed>, Upgrade.Format4 {}

    /** Like {@link RequestedTrim.Declare}, for a trim that waits for no indexer. */
    @Tag(0x0C91F5A3)
    record RequestForcedTrim(long position) implements Request<Trimmed>, Upgrade.Format4 {}

    /** Calls off all that admins have asked for and that is neither done nor forced. */
    @Tag(0x71B4E2D9)
    record WithdrawTrim() implements Request<Withdrawn>, Upgrade.Format5 {}

    /** @param settledEnd all below this is trimmed, or is being trimmed by force */
    record Withdrawn(long start, long settledEnd) {}

    @Sized
    record Saved(long forcedEnd) {}

    public Trims(
            RootState root,
            Catalog catalog,
            TopicIndex index,
            LagService lags,
            ArchiveRegistry archive,
            BooleanSupplier hasOldKafkaTopics) {
        this.root = root;
        this.catalog = catalog;
        this.index = index;
        this.lags = lags;
        this.archive = archive;
        this.hasOldKafkaTopics = hasOldKafkaTopics;
    }

    /** Has a node take an admin's trims, and questions about retention. */
    public static void addFrontRoutes(FrontRoutes front) {
        front.onChange(Trim.class, AdminTrim::take);
        front.onRequest(
                AskRetention.class,
                (Cluster cluster, AskRetention request, Reply<RetentionState> reply) ->
                        cluster.askRoot(request, reply::send, reply::fail));
    }

    @Override
    public String name() {
        return "trims";
    }

    @Override
    public void register(Requests requests) {
        requests.command(RequestedTrim.Declare.class, command -> request(command.position()));
        requests.command(RequestForcedTrim.class, this::force);
        requests.command(WithdrawTrim.class, command -> withdraw());
        requests.command(PrepareTrim.class, this::prepare);
        requests.command(TrimLog.class, this::trim);
        requests.query(
                AskRetention.class,
                query -> new RetentionState(
                        trimmer != null && trimmer.isStuck(), trimmer == null || trimmer.isWorthWaitingFor()));
    }

    /** No admin waits for a trim any more, and the entry that withdrew it may be missing. */
    @Override
    public void onWentBack(WayBack way) {
        if (root.view().hasFormat(way == WayBack.PROMOTION ? 7 : 5)) {
            withdraw();
        }
    }

    /** An admin who waits for a trim is about to be refused, so the other cluster must not carry it out. */
    @Override
    public void onSiteChanged() {
        if (root.view().hasFormat(7)) {
            withdraw();
        }
    }

    @Override
    public void lead(Leadership leadership) {
        if (!root.view().hasFormat(7) && Partner.in(root.view()).role() == Role.PROMOTED) {
            // In format 6, which a pair keeps until both sides are upgraded, the promotion itself must not.
            leadership.submit(new WithdrawTrim());
        }
        trimmer = new Trimmer(leadership, this);
        trimmer.start();
        leadership.onEnd(() -> trimmer = null);
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, Saved.class, new Saved(forcedEnd));
    }

    @Override
    public void load(ByteBuf in) {
        forcedEnd = Wire.read(in, Saved.class).forcedEnd;
    }

    /** On a standby: how far the log could be trimmed at no cost to the topics that outlive it. */
    public long harmlessEnd() {
        return Math.min(root.end(), archive.trimLimit());
    }

    /** From a command: the batches below a position are gone already, so the trim can neither wait nor be withdrawn. */
    public void onFreed(long position) {
        force(new RequestForcedTrim(position));
    }

    long forcedEnd() {
        return forcedEnd;
    }

    boolean isPrepared(long position) {
        return index.trimPointAtOrBelow(position) == position;
    }

    private Trimmed request(long position) {
        catalog.retention().requireInLog(position);
        if (asksForMore(position)) {
            root.change(ViewChange.FactSet.of(new RequestedTrim(position)));
        }
        return root.view().hasFormat(4)
                ? new Trimmed(ArchiveBounds.logStart(root.view()))
                : catalog.retention().legacy().onRequested(position);
    }

    private boolean asksForMore(long position) {
        return position > Math.max(ArchiveBounds.logStart(root.view()), RequestedTrim.positionIn(root.view()));
    }

    private Withdrawn withdraw() {
        long start = ArchiveBounds.logStart(root.view());
        long settledEnd = Math.max(start, forcedEnd);
        if (RequestedTrim.positionIn(root.view()) > settledEnd) {
            root.change(ViewChange.FactSet.of(new RequestedTrim(settledEnd)));
        }
        return new Withdrawn(start, settledEnd);
    }

    private Trimmed force(RequestForcedTrim command) {
        request(command.position);
        forcedEnd = Math.max(forcedEnd, command.position);
        archive.gaps().onForcedTrim(command.position, new long[0]);
        return new Trimmed(ArchiveBounds.logStart(root.view()));
    }

    private Done prepare(PrepareTrim command) {
        if (command.atEnd) {
            index.wantTrimPointAhead();
        } else if (command.position > root.view().start() && command.position <= root.end()) {
            index.wantTrimPoint(command.position);
        }
        return new Done();
    }

    private Trimmed trim(TrimLog command) {
        if (command.forced && TopicRegistry.isAdopted(root.view())) {
            index.beginOffsets();
            index.beforeForcedTrim();
        }
        if ((command.forced || isPrepared(command.position))
                && command.position <= Math.max(forcedEnd, archive.trimLimit())) {
            catalog.retention().trim(command.position);
            archive.gaps().onForcedTrim(forcedEnd, command.quiet);
        }
        return new Trimmed(root.view().start());
    }
}
