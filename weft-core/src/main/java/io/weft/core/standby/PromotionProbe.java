package io.weft.core.standby;

import io.weft.core.root.Leadership;
import io.weft.core.standby.CutMessages.AskStanding;
import io.weft.core.standby.CutMessages.Standing;
import io.weft.core.standby.PairCommands.EndPair;
import io.weft.core.standby.PairCommands.NoteSilence;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other cluster, before a promotion, whether it has detached this standby or been promoted itself. Silence is no objection,
 * since a promotion is for a primary that is lost.
 *
 * <p>It also notes how long ago the last cut came, so that what has expired on the primary since then does not come back. Age stands
 * still while a cluster is down. So that counts as far as the primary says that it has run, and only briefly if it is silent.
 */
final class PromotionProbe {
    private static final Failure ASKING =
            new Failure(Failure.Code.UNAVAILABLE, "the standby first asks whether the other cluster runs: try again");
    private static final Failure PROMOTED =
            new Failure(Failure.Code.INVALID, "the other cluster has been promoted: run `weft admin failback` here");

    private final Pair pair;
    private final Leadership leadership;
    private final PartnerLink link;

    private long cutNs;

    /** Whether the other has been promoted. It is kept only for as long as the admin's client takes to ask again. */
    private @Nullable CompletableFuture<Boolean> latest;

    PromotionProbe(Pair pair, Leadership leadership, PartnerLink link) {
        this.pair = pair;
        this.leadership = leadership;
        this.link = link;
        onCut(leadership.loop().nowNs());
    }

    /** The cut that is loaded came no later than this. */
    void onCut(long cameNs) {
        cutNs = cameNs;
    }

    /** Why a promotion must not be proposed now, or null. A standby that finds itself detached has that role by then. */
    @Nullable
    Failure objection() {
        if (latest == null) {
            latest = link.askEach(new AskStanding())
                    .thenCombine(pause(), (answers, done) -> answers)
                    .thenCompose(this::judge);
            latest.whenComplete((isPromoted, thrown) -> leadership.loop().schedule(Times.IDLE_NS, () -> latest = null));
        }
        if (!latest.isDone() || latest.isCompletedExceptionally()) {
            return ASKING;
        }
        return latest.join() ? PROMOTED : null;
    }

    /** A cut's clock is up to a tick old, so the primary's can have gone on by more than the time since the cut. */
    private CompletableFuture<Done> pause() {
        CompletableFuture<Done> over = new CompletableFuture<>();
        leadership.loop().schedule(2 * Times.SLOW_TICK_NS, () -> over.complete(new Done()));
        return over;
    }

    private CompletableFuture<Boolean> judge(Map<String, Standing> answers) {
        long id = pair.partner().id();
        long ranMs = answers.values().stream()
                .filter(other -> other.partner().id() == id && other.partner().role() == Role.PRIMARY)
                .mapToLong(Standing::ledMs)
                .reduce(TimeUnit.NANOSECONDS.toMillis(Times.REQUEST_NS), Math::max);
        long silentMs = Math.min(TimeUnit.NANOSECONDS.toMillis(leadership.loop().nowNs() - cutNs), ranMs);
        return leadership
                .commit(
                        answers.entrySet().stream().anyMatch(answer -> hasDetached(answer.getKey(), answer.getValue()))
                                ? new EndPair(id)
                                : new NoteSilence(pair.loaded().mark(), silentMs))
                .thenApply(done -> answers.values().stream().anyMatch(other -> other.promotedFrom() == id));
    }

    /**
     * One in another history has been promoted, recovered or restored instead. One that is neither at the partner's addresses nor orders
     * may have left an earlier pair.
     */
    private boolean hasDetached(String address, Standing other) {
        return other.history().equals(pair.history())
                && (pair.partner().addresses().contains(address)
                        || !other.partner().role().isReadOnly())
                && (other.partner().role() == Role.ALONE
                        || other.partner().id() != pair.partner().id());
    }
}
