package io.weft.core.retention;

import io.weft.core.cluster.Cluster;
import io.weft.core.front.PendingChange;
import io.weft.core.retention.Trims.RequestForcedTrim;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.RequestedTrim;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;

/**
 * Takes an admin's trim on a node's front. The root only notes the request, and the client asks again until the log begins where it
 * should. So a request that is noted already waits here for the start to move, and fails only if the trim needs more than time.
 */
record AdminTrim(Cluster cluster, Trim request, PendingChange<Trimmed> change, long startBefore) {
    /** Less than a client waits for one node. */
    private static final int TICKS = 100;

    private static final Failure WAITING = new Failure(
            Failure.Code.UNAVAILABLE,
            "the trim is accepted, and happens once the topic index and the archive have got that far and any upgrade has ended:"
                    + " check `weft status`, or trim with --force");

    static void take(Cluster cluster, Trim request, PendingChange<Trimmed> change) {
        long position = request.position();
        if (request.force()) {
            change.submit(new RequestForcedTrim(position));
        } else if (position > RequestedTrim.positionIn(cluster.view())) {
            change.submit(new RequestedTrim.Declare(position));
        } else {
            new AdminTrim(cluster, request, change, ArchiveBounds.logStart(cluster.view())).await(TICKS);
        }
    }

    private void await(int ticksLeft) {
        long start = ArchiveBounds.logStart(cluster.view());
        if (start >= request.position() || start > startBefore) {
            tellStart();
        } else if (ticksLeft > 0) {
            cluster.loop().schedule(Times.FAST_POLL_NS, () -> await(ticksLeft - 1));
        } else if (cluster.view().hasFormat(4)) {
            cluster.askRoot(new AskRetention(), this::onState, change::fail);
        } else {
            change.fail(WAITING);
        }
    }

    private void onState(AskRetention.RetentionState state) {
        if (state.worthWaitingFor()) {
            tellStart();
        } else {
            change.fail(WAITING);
        }
    }

    private void tellStart() {
        change.submit(new RequestedTrim.Declare(request.position()));
    }
}
