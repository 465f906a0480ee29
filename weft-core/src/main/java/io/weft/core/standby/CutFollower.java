package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.context.ClusterSettings;
import io.weft.core.history.Lineage;
import io.weft.core.host.Settings;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.root.PairFormat;
import io.weft.core.root.Refusal;
import io.weft.core.standby.CutMessages.AskCut;
import io.weft.core.standby.CutMessages.AskLineage;
import io.weft.core.standby.CutMessages.AskStanding;
import io.weft.core.standby.CutMessages.CutPage;
import io.weft.core.standby.CutMessages.ReadCut;
import io.weft.core.standby.CutMessages.Standing;
import io.weft.core.standby.CutMessages.Supersede;
import io.weft.core.standby.PairCommands.BeginFollowing;
import io.weft.core.standby.PairCommands.EndPair;
import io.weft.core.view.Partner;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a root's leader does towards a primary. It asks for one cut after another, and hands them to a {@link CutLoader}, so the link is busy
 * while a cut's last bytes spread. A promoted one tells its old primary.
 */
final class CutFollower {
    private static final Logger LOG = LoggerFactory.getLogger(CutFollower.class);

    /** While it is far behind, so many cuts span that time. So it loads them at an even pace, and holds few. */
    private static final int CUTS_IN_THE_LAG = 8;

    final PromotionProbe probe;
    private final Pair pair;
    private final Leadership leadership;
    private final Loop loop;
    private final List<String> configured;
    private final Settings settings;
    private final CutLoader loader;
    private final SegmentCopier copier;
    private final PartnerLink link;
    private final PartnerLink partnerOnly;
    private @Nullable Failure handOverRefusal;
    private long reportedEnd;

    /** Where a slice would end that the primary held back at the last cut. */
    private long wantedEnd;

    private long handOverUntilNs;
    private long nextWarningNs;
    private long askedNs;
    private long retryNs;
    private long failedLoads;
    private boolean isClose;

    /** Such a problem ends with a load, and any other with an answer. */
    private boolean isProblemOfLoad;

    private String problem = "";

    CutFollower(Settings settings, Pair pair, Leadership leadership) {
        this.pair = pair;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.configured = settings.get(ClusterSettings.FOLLOW);
        this.settings = settings;
        this.copier = new SegmentCopier(pair, leadership);
        this.loader = new CutLoader(pair, leadership, copier, this::onLoaded);
        this.link = new PartnerLink(pair, leadership, configured);
        this.partnerOnly = new PartnerLink(pair, leadership, List.of());
        this.probe = new PromotionProbe(pair, leadership, link);
        this.handOverUntilNs = loop.nowNs();
        this.nextWarningNs = loop.nowNs();
        this.retryNs = loop.nowNs();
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
                ? CutLoader.LACKS_COPIES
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
        if (!isDue()) {
            loop.schedule(Times.FAST_TICK_NS, this::nextRound);
            return;
        }
        askedNs = loop.nowNs();
        Steps.await(
                loop,
                isNew ? begin() : role.follows() ? follow() : tellOfPromotion(),
                done -> {
                    problem = isProblemOfLoad ? problem : "";
                    loop.schedule(Math.max(0, askedNs + Times.POLL_NS - loop.nowNs()), this::nextRound);
                },
                failure -> {
                    onFailure(failure, false);
                    loop.schedule(retryNs - loop.nowNs(), this::nextRound);
                });
    }

    private boolean isDue() {
        Cut newest = loader.newest();
        if (loop.nowNs() - retryNs < 0) {
            return false;
        } else if (newest == null) {
            return true;
        } else if (newest.isLast() || pair.segments.hasLost() || loader.size() >= CutSource.MOST_UNLOADED) {
            return false;
        }
        long lagNs = Math.max(loader.waitedNs(), TimeUnit.MILLISECONDS.toNanos(behindMs()));
        return loader.size() == 1 || loop.nowNs() - askedNs >= lagNs / CUTS_IN_THE_LAG;
    }

    private void onLoaded(CutLoader.Pending ended, @Nullable Failure failure) {
        if (failure != null) {
            failedLoads++;
            onFailure(failure, true);
            return;
        }
        problem = isProblemOfLoad ? "" : problem;
        isClose = problem.isEmpty() && loop.nowNs() - ended.askedNs() < Times.RELAYED_CALL_NS;
        wantedEnd = ended.cut().wantedEnd();
        probe.onCut(ended.cameNs());
    }

    private void onFailure(Failure failure, boolean isOfLoad) {
        isClose = false;
        problem = failure.message();
        isProblemOfLoad = isOfLoad;
        if (leadership.isActive() && loop.nowNs() - nextWarningNs >= 0) {
            nextWarningNs = loop.nowNs() + Times.WARNING_PAUSE_NS;
            LOG.warn("The work with the other cluster of the pair has failed, and will be tried again: {}", problem);
        }
        retryNs = loop.nowNs() + (failure.isPassing() ? Times.SHORT_RETRY_NS : Times.SLOW_TICK_NS);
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
        Cut newest = loader.newest();
        Cut.Mark base = newest == null ? pair.loaded().mark() : newest.mark();
        long failedBefore = failedLoads;
        boolean isReady = isClose && loader.waitedNs() < Times.RELAYED_CALL_NS && pair.segments.hasCopyOfEach();
        AskCut ask = new AskCut(
                self,
                pair.history(),
                pair.segments.hasLost() ? base.withoutTicket() : base,
                newest == null ? pair.root.nextEpoch() : newest.counters().nextEpoch(),
                window,
                behindMs(),
                isReady && loop.nowNs() - handOverUntilNs < 0,
                copier.orders.takeRebuilt(),
                pair.mirror.format().known(),
                self.role() == Role.STANDBY ? Math.max(pair.root.end() + window, wantedEnd) : 0,
                problem());
        return link.ask(ask)
                .exceptionallyCompose(thrown -> onRefused(ask, thrown))
                .thenCompose(this::readRest)
                .thenApply(cut -> {
                    reportedEnd = cut.counters().end();
                    if (failedLoads == failedBefore) {
                        loader.add(new CutLoader.Pending(cut, window, askedMs, askedNs, loop.nowNs()));
                    }
                    return new Done();
                });
    }

    private CompletableFuture<CutPage> onRefused(AskCut ask, Throwable thrown) {
        Failure failure = Steps.cause(thrown);
        CompletableFuture<CutPage> failed = CompletableFuture.failedFuture(thrown);
        problem = failure.message();
        isProblemOfLoad = false;
        if (ask.handOver() && failure.code() == Failure.Code.INVALID) {
            handOverRefusal = failure;
        }
        if (failure.code() == Failure.Code.NOT_FOUND) {
            return leadership.commit(new EndPair(ask.standby().id())).thenCompose(done -> failed);
        }
        return loader.size() > 0
                ? failed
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
}
