package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.front.FrontRoutes;
import io.weft.core.front.PendingChange;
import io.weft.core.summary.TallyMessages.AskNextTrim;
import io.weft.core.summary.TallyMessages.CheckSummarized;
import io.weft.core.summary.TallyMessages.NextTrim;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.core.view.DeferredTrim;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import java.util.concurrent.CompletableFuture;

/**
 * Takes one step of an admin's trim, on a node's front, once it is known what Kafka's partitions lose by it. The client asks
 * again until the log begins where it should. If that is not known in time, a stopped or full log gets a {@link DeferredTrim}.
 */
record AdminTrim(EdgeFinder edges, FrontRoutes front, Cluster cluster, PendingChange<Trimmed> change) {
    /** Less than a client waits for one node. */
    private static final long ANSWER_NS = 1_500_000_000;

    private static final long PAUSE_NS = 250_000_000;

    void start(Trim request) {
        long position = request.position();
        if (cluster.view().hasFormat(3)) {
            cluster.askRoot(new AskNextTrim(position), next -> trimNext(next, position), change::fail);
        } else if (cluster.view().upgraded()) {
            cluster.askRoot(
                    new CheckSummarized(position),
                    summarized -> {
                        if (summarized.all()) {
                            trimAnyway(position);
                        } else {
                            // Before format 3 the oldest holes are read last, which takes too long.
                            unlessReady(() -> trimAnyway(position));
                        }
                    },
                    change::fail);
        } else {
            change.submit(request);
        }
    }

    private void trimNext(NextTrim next, long wanted) {
        long position = next.position();
        Runnable defer = () -> change.submit(new DeferredTrim.Declare(wanted));
        if (next.segmentsLost()) {
            trimAnyway(position);
        } else if (cluster.view().start() < wanted && wanted <= DeferredTrim.positionIn(cluster.view())) {
            front.loop().schedule(PAUSE_NS, defer);
        } else if (next.summarized()) {
            trimIfKnown(position, () -> unlessReady(defer));
        } else {
            unlessReady(defer);
        }
    }

    /** The reading goes on after this has given up on it, and the client's next attempt finds it. */
    private void trimIfKnown(long position, Runnable onUnread) {
        CompletableFuture<Runnable> ending = new CompletableFuture<>();
        ending.thenAccept(Runnable::run);
        front.loop().schedule(ANSWER_NS, () -> ending.complete(onUnread));
        edges.find(
                position,
                true,
                front.loop(),
                found -> ending.complete(() -> change.submit(new TrimIfKnown(position, true, found))),
                failure -> ending.complete(failure.equals(EdgeFinder.UNREAD) ? onUnread : () -> change.fail(failure)));
    }

    /** The trim of a log that is stopped or full is never refused. */
    private void unlessReady(Runnable trim) {
        front.askStatus(status -> {
            if (status.ready()) {
                change.fail(EdgeFinder.UNREAD);
            } else {
                trim.run();
            }
        });
    }

    private void trimAnyway(long position) {
        edges.find(
                position,
                false,
                front.loop(),
                found -> change.submit(new TrimAtEdges(position, true, found)),
                change::fail);
    }
}
