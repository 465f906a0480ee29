package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.FrontRoutes;
import io.weft.core.cluster.PendingChange;
import io.weft.core.summary.TallyMessages.AskNextTrim;
import io.weft.core.summary.TallyMessages.CheckSummarized;
import io.weft.core.summary.TallyMessages.NextTrim;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Failure;

/**
 * Takes one step of an admin's trim, on a node's front, once it is known what Kafka's partitions lose by it. The client asks
 * again until the log begins where it should.
 */
record AdminTrim(SummaryService service, FrontRoutes front, Cluster cluster, PendingChange<Trimmed> change) {
    private static final Failure UNSUMMARIZED = new Failure(
            Failure.Code.UNAVAILABLE,
            "the log is still being read to learn what Kafka's partitions would lose, as after an upgrade or a failure: trim again later");

    void start(Trim request) {
        long position = request.position();
        if (cluster.view().hasFormat(3)) {
            cluster.askRoot(new AskNextTrim(position), this::trimIfKnown, change::fail);
        } else if (cluster.view().upgraded()) {
            cluster.askRoot(
                    new CheckSummarized(position),
                    summarized -> {
                        if (summarized.all()) {
                            trimAnyway(position);
                        } else {
                            putOff(position, UNSUMMARIZED);
                        }
                    },
                    change::fail);
        } else {
            change.submit(request);
        }
    }

    private void trimIfKnown(NextTrim next) {
        long position = next.position();
        if (next.summarized()) {
            service.findEdges(
                    position,
                    true,
                    front.loop(),
                    edges -> change.submit(new TrimIfKnown(position, true, edges)),
                    failure -> putOff(position, failure));
        } else {
            putOff(position, UNSUMMARIZED);
        }
    }

    /** A log that is stopped or full cannot wait, since a trim may be its way out. */
    private void putOff(long position, Failure reason) {
        front.askStatus(status -> {
            if (status.ready()) {
                change.fail(reason);
            } else {
                trimAnyway(position);
            }
        });
    }

    private void trimAnyway(long position) {
        service.findEdges(
                position,
                false,
                front.loop(),
                edges -> change.submit(new TrimAtEdges(position, true, edges)),
                change::fail);
    }
}
