package io.weft.client;

import io.weft.client.context.BoundLoop;
import io.weft.client.context.ClientContext;
import io.weft.protocol.admin.StandbyMessages.Detach;
import io.weft.protocol.admin.StandbyMessages.FailBack;
import io.weft.protocol.admin.StandbyMessages.FailbackPlan;
import io.weft.protocol.admin.StandbyMessages.PlanPromotion;
import io.weft.protocol.admin.StandbyMessages.Promote;
import io.weft.protocol.admin.StandbyMessages.PromotionPlan;
import io.weft.protocol.admin.StandbyMessages.SwitchRoles;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Changes which cluster of a pair orders. Get it from {@link Admin#standby()}. It needs the admin right, and no call blocks. */
public final class StandbyAdmin {
    private final Weft weft;
    private final Admin admin;
    private final ClientContext context;
    private final BoundLoop loop;

    StandbyAdmin(Weft weft, Admin admin, ClientContext context) {
        this.weft = weft;
        this.admin = admin;
        this.context = context;
        this.loop = context.loop();
    }

    /**
     * On a standby: has it take over from its primary, which then follows it. Nothing is lost. It waits for the standby to be close
     * behind, and fails if that takes longer than the timeout. The switch may then still happen within a few seconds.
     *
     * @param onWaiting hears how things stand meanwhile
     */
    public CompletableFuture<Pairing> switchOver(Duration timeout, Consumer<Pairing> onWaiting) {
        return planPromotion()
                .thenCompose(plan -> poll(plan.pairing().switches(), loop.nowNs() + timeout.toNanos(), onWaiting));
    }

    /** On a standby: says what a promotion would keep. It changes nothing. */
    public CompletableFuture<PromotionPlan> planPromotion() {
        return weft.ask(new PlanPromotion());
    }

    /**
     * On a standby: makes it a primary, and gives up whatever it has not copied. That begins a new history, so connect again
     * afterwards.
     */
    public CompletableFuture<Done> promote() {
        return Weft.<Long>start(
                        loop, (onDrawn, never) -> onDrawn.accept(loop.random().nextLong()))
                .thenCompose(random -> admin.change(new Promote(random)))
                .exceptionallyCompose(Admin::endedByNewHistory);
    }

    /**
     * On a cluster whose standby has been promoted: says what failing back would drop. If it had not heard of the promotion, it stops
     * ordering now. That ends this client, like all that have known it as the primary, so connect again.
     *
     * @param keepsTail whether the caller means to read the {@link #tail}. It then fails without the right to read every topic
     */
    public CompletableFuture<FailbackPlan> planFailback(boolean keepsTail) {
        return poll(new FailBack(false, keepsTail));
    }

    /**
     * Readers that together give every message which failing back would drop. The last reads the log, and each of the others what one topic
     * keeps from before the log's start.
     */
    public CompletableFuture<List<ReaderBuilder>> tail(FailbackPlan plan) {
        ReaderBuilder log =
                weft.reader().from(Math.max(plan.sharedEnd(), plan.start())).until(plan.end());
        if (plan.start() <= plan.sharedEnd()) {
            return CompletableFuture.completedFuture(List.of(log));
        }
        return weft.topicsAsync()
                .thenCompose(admin.topics()::records)
                .thenApply(topics -> Stream.concat(
                                topics.stream()
                                        .filter(topic -> !topic.isDeleted()
                                                && topic.settings().outlivesLog())
                                        .map(topic -> weft.reader()
                                                .topics(topic.name())
                                                .fromKept(plan.sharedEnd())
                                                .until(plan.start())),
                                Stream.of(log))
                        .toList());
    }

    /**
     * On the same cluster: drops all that the new primary did not get, and makes it a standby of that. Every node then stops and must be
     * started again. Unless that happens within ten seconds, this may fail although the cluster has failed back.
     */
    public CompletableFuture<Done> failBack() {
        return poll(new FailBack(true, false))
                .thenApply(plan -> new Done())
                .exceptionallyCompose(thrown -> context.keepsToPrimary()
                        ? CompletableFuture.failedFuture(thrown)
                        : Admin.endedByNewHistory(thrown));
    }

    /** On a primary: forgets its standby. Unless that hears of it, the standby must never be promoted. */
    public CompletableFuture<Done> detach() {
        return admin.change(new Detach());
    }

    private CompletableFuture<FailbackPlan> poll(FailBack request) {
        return weft.ask(request)
                .thenCompose(state -> state.plan() != null
                        ? CompletableFuture.completedFuture(state.plan())
                        : admin.after(Times.FAST_TICK_NS).thenCompose(due -> poll(request)));
    }

    private CompletableFuture<Pairing> poll(long switches, long deadlineNs, Consumer<Pairing> onWaiting) {
        return weft.ask(new SwitchRoles(switches)).thenCompose(now -> {
            if (now.switches() != switches) {
                return CompletableFuture.completedFuture(now);
            } else if (loop.nowNs() - deadlineNs > 0) {
                return CompletableFuture.failedFuture(new WeftException(
                        Failure.Code.UNAVAILABLE,
                        "the standby has not taken over: "
                                + (now.problem().isEmpty() ? "it is too far behind" : now.problem())));
            }
            onWaiting.accept(now);
            return admin.after(Times.FAST_TICK_NS).thenCompose(due -> poll(switches, deadlineNs, onWaiting));
        });
    }
}
