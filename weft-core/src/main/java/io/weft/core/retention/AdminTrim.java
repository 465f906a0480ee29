package io.weft.core.retention;

import io.weft.core.api.PendingChange;
import io.weft.core.context.Cluster;
import io.weft.core.retention.Trims.RequestForcedTrim;
import io.weft.core.retention.Trims.WithdrawTrim;
import io.weft.core.retention.Trims.Withdrawn;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.RequestedTrim;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;

/**
 * Takes an admin's trim on a node's front. The root only notes the request, and the client asks again until the log begins where it
 * should. So a request that is noted already waits here for the start to move. If the trim needs more than time, the request is
 * withdrawn under the client's ticket before it is refused. Other admins who are waiting then have theirs noted again.
 */
record AdminTrim(Cluster cluster, long position, PendingChange<Trimmed> change, long startBefore) {
    /** Less than a client waits for one node. */
    private static final int TICKS = 100;

    static void take(Cluster cluster, Trim request, PendingChange<Trimmed> change) {
        if (request.force()) {
            change.submit(new RequestForcedTrim(request.position()));
        } else {
            new AdminTrim(cluster, request.position(), change, ArchiveBounds.logStart(cluster.view())).await(TICKS);
        }
    }

    private void await(int ticksLeft) {
        if (start() >= position || start() > startBefore || position > RequestedTrim.positionIn(cluster.view())) {
            declare();
        } else if (ticksLeft > 0) {
            cluster.loop().schedule(Times.FAST_POLL_NS, () -> await(ticksLeft - 1));
        } else {
            cluster.askRoot(new AskRetention(), this::onState, change::fail);
        }
    }

    private void onState(AskRetention.RetentionState state) {
        if (state.worthWaitingFor()) {
            declare();
        } else {
            change.begin(new WithdrawTrim(), this::onWithdrawn);
        }
    }

    private void declare() {
        change.submit(new RequestedTrim.Declare(position));
    }

    private void onWithdrawn(Withdrawn withdrawn) {
        if (position <= withdrawn.settledEnd()) {
            // A forced trim that has freed the disks may wait for the object store, and is as good as done.
            boolean hasFreedDisks = position <= cluster.view().start();
            change.finish(new Trimmed(Math.max(withdrawn.start(), hasFreedDisks ? position : 0)));
        } else {
            change.fail(new Failure(
                    Failure.Code.INVALID,
                    "the trim is withdrawn, and the log begins at " + withdrawn.start() + ". " + Trims.HELD_UP));
        }
    }

    private long start() {
        return ArchiveBounds.logStart(cluster.view());
    }
}
