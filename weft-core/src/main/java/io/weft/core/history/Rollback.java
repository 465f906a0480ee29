package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fact of the view: a node has shown that the root lost commits of a history. No message is ordered in that history again.
 *
 * @param witness the node that showed it first, or 0 if the loss was accepted before that
 * @param accepted whether an operator has accepted the loss, so that the next history is about to begin
 */
@Tag(0x71F0A94C)
public record Rollback(History history, int witness, boolean accepted) {
    /** Follows each advice to accept the loss, which cannot be undone. */
    public static final String FURTHER_COST =
            ". That can cost what is older too: messages that have been trimmed since,"
                    + " and groups and names unless a broker has their later checkpoints. See docs/recovery.md first";

    /**
     * It counts for nothing in another cluster, or once a history with a higher {@link Lineage#number} has begun. It waits for no
     * upgrade, which the rollback may have undone. A voter of an earlier release stops at it, where it would order messages.
     *
     * @param heardTerm if it is not 0, the report says only that this leader term lacks the witness's view. So it counts for
     *     nothing in a root that never had that term
     */
    @Tag(0x1C65B2DE)
    public record Report(Origin origin, int historyNumber, int witness, long heardTerm) implements Request<Done> {}

    /** The one that has stopped the view's history, or null. */
    public static @Nullable Rollback in(ClusterView view) {
        Rollback rollback = view.fact(Rollback.class);
        Lineage lineage = rollback == null ? null : view.fact(Lineage.class);
        return rollback != null && lineage != null && rollback.history.equals(lineage.history()) ? rollback : null;
    }

    /**
     * What a node reports if the root has lost this view. It is null if the view is itself of a root that was rolled back: to
     * lose that is how the latest disks come back.
     */
    public static @Nullable Report reportOf(ClusterView known, int witness, long heardTerm) {
        Origin origin = Origin.of(known);
        Lineage lineage = known.fact(Lineage.class);
        return origin == null || in(known) != null
                ? null
                : new Report(origin, lineage == null ? 0 : lineage.number(), witness, heardTerm);
    }

    /**
     * Tells the root's leader that it has lost what this node knows. {@code onDone} runs once that has committed or been
     * refused, or has failed for some seconds.
     */
    public static void report(
            Loop loop, @Nullable Report report, Supplier<@Nullable Endpoint> leader, Runnable onDone) {
        if (report == null) {
            onDone.run();
        } else {
            send(loop, report, leader, loop.nowNs() + Times.REQUEST_NS, onDone);
        }
    }

    /** The leader may have another history, in which case it is the one to say that there is nothing to report. */
    private static void send(
            Loop loop, Report report, Supplier<@Nullable Endpoint> leader, long deadlineNs, Runnable onDone) {
        Endpoint known = leader.get();
        if (known == null || loop.nowNs() - deadlineNs >= 0) {
            onDone.run();
            return;
        }
        OneCall.send(
                loop,
                new Endpoint(known.address(), Service.ROOT, 0, History.FIRST_MET),
                report,
                Times.CALL_NS,
                done -> onDone.run(),
                failure -> {
                    if (failure.isPassing()) {
                        loop.schedule(Times.SHORT_RETRY_NS, () -> send(loop, report, leader, deadlineNs, onDone));
                    } else {
                        onDone.run();
                    }
                });
    }

    /** For status. */
    public String waitingFor() {
        if (accepted) {
            return "the history that follows an accepted loss to begin";
        }
        return "an operator: node " + witness + " has shown that the root's voters were rolled back, so the log has"
                + " stopped. Stop all voters and bring back their latest disks, or start a broker once with"
                + " accept.root.loss=true to give up what they have forgotten" + FURTHER_COST;
    }
}
