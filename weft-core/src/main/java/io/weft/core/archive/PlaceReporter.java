package io.weft.core.archive;

import io.weft.core.archive.VoterPlaces.ReportPlace;
import io.weft.core.archive.VoterPlaces.VoterPlace;
import io.weft.core.context.Cluster;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.time.Times;

/** A voter's side of {@link VoterPlaces}. It reports to each leader, once the cluster has an object store. */
public final class PlaceReporter {
    private final Cluster cluster;
    private final VoterPlace own;
    private long reportedTerm = -1;

    private PlaceReporter(Cluster cluster, VoterPlace own) {
        this.cluster = cluster;
        this.own = own;
    }

    public static void start(Cluster cluster, VoterPlace own) {
        PlaceReporter reporter = new PlaceReporter(cluster, own);
        cluster.onChange(reporter::report);
        reporter.report();
    }

    private void report() {
        if (reportedTerm != cluster.view().leaderTerm()
                && ArchiveBounds.in(cluster.view()).hasWholeLog()) {
            reportedTerm = cluster.view().leaderTerm();
            cluster.askRoot(
                    new ReportPlace(own, cluster.self().incarnation()),
                    done -> {},
                    failure -> cluster.loop().schedule(Times.RETRY_NS, () -> {
                        reportedTerm = -1;
                        report();
                    }));
        }
    }
}
