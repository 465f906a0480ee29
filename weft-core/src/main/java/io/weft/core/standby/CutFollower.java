package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.context.ClusterSettings;
import io.weft.core.history.Lineage;
import io.weft.core.host.Settings;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.root.PairFormat;
import io.weft.core.root.Refusal;
import io.weft.core.standby.CutMessages.AskCut;
import io.weft.core.standby.CutMessages.AskGrowth;
import io.weft.core.standby.CutMessages.AskLineage;
import io.weft.core.standby.CutMessages.AskStanding;
import io.weft.core.standby.CutMessages.CutPage;
import io.weft.core.standby.CutMessages.ReadCut;
import io.weft.core.standby.CutMessages.Standing;
import io.weft.core.standby.CutMessages.Supersede;
import io.weft.core.standby.PairCommands.BeginFollowing;
import io.weft.core.standby.PairCommands.EndPair;
import io.weft.core.standby.PairCommands.LoadCut;
import io.weft.core.view.Partner;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a root's leader does towards a primary, one round after another. It asks for a cut, has the brokers copy what that refers to,
 * and loads it. After any failure it asks for a later cut, and what has been copied stays. A promoted one tells its old primary.
 */
final class CutFollower {
    private static final Logger LOG = LoggerFactory.getLogger(CutFollower.class);

    private static final String LACKS_COPIES = "some of the standby's segments have no copy on its running brokers."
            + " It fetches them again, unless a broker that is down has them: start or remove that";

    final PromotionProbe probe;
    private final Pair pair;
    private final Leadership leadership;
    private final Loop loop;
    private final List<String> configured;
    private final Settings settings;
    private final RoomMaker room;
    private final SegmentCopier copier;
    private final PartnerLink link;
    private final PartnerLink partnerOnly;
    private @Nullable Failure handOverRefusal;
    private long reportedEnd;

    /** Where a slice would end that the primary held back at the last cut. */
    private long wantedEnd;

    private long handOverUntilNs;
    private long nextWarningNs;
    private boolean isClose;
    private String problem = "";

    CutFollower(Settings settings, Pair pair, Leadership leadership) {
        this.pair = pair;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.configured = settings.get(ClusterSettings.FOLLOW);
        this.settings = settings;
        this.room = new RoomMaker(pair, leadership);
        this.copier = new SegmentCopier(pair, leadership);
        this.link = new PartnerLink(pair, leadership, configured);
        this.partnerOnly = new PartnerLink(pair, leadership, List.of());
        this.probe = new PromotionProbe(pair, leadership, link);
        this.handOverUntilNs = loop.nowNs();
        this.nextWarningNs = loop.nowNs();
    }

    void start() {
        nextRound();
    }

    /** It refuses, once, if the primary has just refused to hand over. */
    void wantSwitch() {
        Failure refused = handOverRefusal;
        handOverRefusal = null;
        if (refused != null && loop.nowNs() - handOverUntilNs < 0) {
            handOverUntilNs = loop.nowNs();
            throw new Refusal(refused.code(), refused.message());
        }
        handOverUntilNs = loop.nowNs() + Times.RELAYED_CALL_NS;
    }

    long reportedEnd() {
        return reportedEnd;
    }

    Pairing describe() {
        return pair.partner().describe(behindMs(), problem());
    }

    private String problem() {
        return problem.isEmpty() && pair.partner().role() == Role.STANDBY && !pair.segments.hasCopyOfEach()
                ? LACKS_COPIES
                : problem;
    }

    long bytesLeft() {
        return copier.bytesLeft();
    }

    private long behindMs() {
        return pair.partner().role() == Role.STANDBY
                ? Math.max(0, loop.wallMs() - pair.loaded().askedMs())
                : -1;
    }

    private void nextRound() {
        Role role = pair.counterpart().role();
        boolean isNew = pair.root.view().fact(Lineage.class) == null;
        if (!leadership.isActive() || !(isNew || role.follows() || role == Role.PROMOTED)) {
            link.disconnect();
            partnerOnly.disconnect();
            return;
        }
        long beganNs = loop.nowNs();
        Steps.await(
                loop,
                isNew ? begin() : role.follows() ? follow() : tellOfPromotion(),
                done -> {
                    problem = "";
                    isClose = loop.nowNs() - beganNs < Times.RELAYED_CALL_NS;
                    loop.schedule(Math.max(0, beganNs + Times.POLL_NS - loop.nowNs()), this::nextRound);
                },
                this::onFailure);
    }

    private void onFailure(Failure failure) {
        isClose = false;
        problem = failure.message();
        if (leadership.isActive() && loop.nowNs() - nextWarningNs >= 0) {
            nextWarningNs = loop.nowNs() + Times.WARNING_PAUSE_NS;
            LOG.warn("The work with the other cluster of the pair has failed, and will be tried again: {}", problem);
        }
        loop.schedule(failure.isPassing() ? Times.SHORT_RETRY_NS : Times.SLOW_TICK_NS, this::nextRound);
    }

    private CompletableFuture<Done> begin() {
        return link.ask(new AskStanding())
                .thenApply(Standing::format)
                .exceptionallyCompose(thrown -> Steps.cause(thrown).equals(Request.TOO_NEW)
                        ? completedFuture(PairFormat.FIRST)
                        : CompletableFuture.failedFuture(thrown))
                .thenAccept(pair.mirror.format()::allow)
                .thenCompose(same -> link.ask(new AskLineage()))
                .thenCompose(lineage -> leadership.commit(new BeginFollowing(
                        lineage, pair.mirror.era(), loop.random().nextLong(1, Long.MAX_VALUE), configured)));
    }

    /** It fails until this cluster has been raised to the primary's format, or the primary to this one's. */
    private void requireFormat(int primarys) {
        pair.mirror.format().allow(primarys);
        int own = pair.root.view().format();
        if (Math.max(primarys, PairFormat.FIRST) != own) {
            throw unavailable("the clusters have different formats, until every node of the "
                    + (primarys > own ? "standby" : "primary") + " is up and runs the other's release");
        }
    }

    private static Steps.Stopped unavailable(String why) {
        return new Steps.Stopped(new Failure(Failure.Code.UNAVAILABLE, why));
    }

    /** Any other cluster agrees too, and does nothing. So the news goes to every address, but only the partner's can confirm it. */
    private CompletableFuture<Done> tellOfPromotion() {
        long id = pair.counterpart().id();
        Supersede news = new Supersede(id, pair.self().addresses());
        link.askEach(news);
        return partnerOnly.ask(news).thenCompose(told -> leadership.commit(new EndPair(id)));
    }

    private CompletableFuture<Done> follow() {
        Partner self = pair.self();
        long askedMs = loop.wallMs();
        long window = Windows.in(pair.root.view(), settings);
        Cut.Mark loaded = pair.loaded().mark();
        AskCut ask = new AskCut(
                self,
                pair.history(),
                pair.segments.hasLost() ? loaded.withoutTicket() : loaded,
                pair.root.nextEpoch(),
                window,
                behindMs(),
                isClose && loop.nowNs() - handOverUntilNs < 0 && pair.segments.hasCopyOfEach(),
                copier.takeRebuilt(),
                pair.mirror.format().known(),
                self.role() == Role.STANDBY ? Math.max(pair.root.end() + window, wantedEnd) : 0,
                problem());
        return link.ask(ask)
                .exceptionallyCompose(thrown -> onRefused(ask, thrown))
                .thenCompose(this::readRest)
                .thenCompose(cut -> {
                    reportedEnd = cut.counters().end();
                    requireFormat(cut.counters().format());
                    return room.dropStrays(goneIn(cut))
                            .thenCompose(dropped -> copy(cut))
                            .thenCompose(copied -> load(cut, window, askedMs));
                });
    }

    private CompletableFuture<Void> copy(Cut cut) {
        CompletableFuture<Void> copied = copier.copy(cut);
        fetchAhead(copied, loop.nowNs());
        return copied.exceptionallyCompose(thrown -> copier.wasFull()
                ? room.free(goneIn(cut), cut.counters().start(), copier.bytesLeft())
                        .thenCompose(freed -> CompletableFuture.failedFuture(thrown))
                : CompletableFuture.failedFuture(thrown));
    }

    /** Keeps the link busy while a cut's last bytes spread in the standby, so that the next cut finds most of its own there. */
    private void fetchAhead(CompletableFuture<?> copied, long sinceNs) {
        loop.schedule(Times.TICK_NS, () -> {
            if (!copied.isDone() && leadership.isActive() && loop.nowNs() - sinceNs < Times.RELAYED_CALL_NS) {
                link.ask(new AskGrowth(pair.partner().id())).thenAccept(growth -> {
                    copier.copyAhead(growth);
                    fetchAhead(copied, sinceNs);
                });
            }
        });
    }

    private CompletableFuture<CutPage> onRefused(AskCut ask, Throwable thrown) {
        Failure failure = Steps.cause(thrown);
        CompletableFuture<CutPage> failed = CompletableFuture.failedFuture(thrown);
        problem = failure.message();
        if (ask.handOver() && failure.code() == Failure.Code.INVALID) {
            handOverRefusal = failure;
        }
        return failure.code() == Failure.Code.NOT_FOUND
                ? leadership.commit(new EndPair(ask.standby().id())).thenCompose(done -> failed)
                : copier.repairUnclosed().handle((done, unrepaired) -> done).thenCompose(tried -> failed);
    }

    private CompletableFuture<Cut> readRest(CutPage first) {
        ByteBuf bytes = Unpooled.buffer().writeBytes(first.bytes());
        return Steps.repeat(
                        loop,
                        () -> bytes.writerIndex() >= first.totalBytes()
                                ? completedFuture(false)
                                : link.ask(new ReadCut(first.ticket(), bytes.writerIndex()))
                                        .thenApply(page ->
                                                bytes.writeBytes(page.bytes()).writerIndex() < first.totalBytes()))
                .thenApply(done -> Wire.read(bytes, Cut.class));
    }

    /** The segments that the primary no longer had at a cut. */
    private long[] goneIn(Cut cut) {
        LongSet listed = LongOpenHashSet.toSet(
                cut.rows().stream().mapToLong(row -> row.segment().id()));
        return LongStream.concat(
                        cut.base() == 0 ? pair.segments.closedIds() : Arrays.stream(cut.gone()),
                        pair.root.view().unclosedSegments().keySet().stream().mapToLong(id -> id))
                .filter(id -> !listed.contains(id))
                .toArray();
    }

    private CompletableFuture<Done> load(Cut cut, long window, long askedMs) {
        long[] gone = goneIn(cut);
        if (cut.isLast() && !pair.segments.hasCopyOfEachBut(gone)) {
            throw unavailable(LACKS_COPIES);
        }
        List<Row> differing = cut.rows().stream().filter(pair.segments::differs).toList();
        byte[] bytes = Wire.toBytes(
                Cut.class, cut.toLoad(differing, gone, pair.segments.differing(cut.rows(), cut.tallies())));
        List<Integer> offsets = Stream.iterate(
                        0, offset -> offset < bytes.length, offset -> offset + CutSource.PAGE_BYTES)
                .toList();
        return Steps.forEach(loop, offsets, offset -> {
                    byte[] piece =
                            Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + CutSource.PAGE_BYTES));
                    return leadership.commit(new LoadCut(offset, bytes.length, piece, window, askedMs));
                })
                .thenApply(loaded -> {
                    wantedEnd = cut.wantedEnd();
                    probe.onCut();
                    return new Done();
                });
    }
}
