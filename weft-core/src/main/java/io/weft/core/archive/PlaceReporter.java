package io.weft.core.archive;

import io.weft.core.archive.VoterPlaces.ReportPlace;
import io.weft.core.archive.VoterPlaces.VoterPlace;
import io.weft.core.context.Cluster;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** A voter's side of {@link VoterPlaces}. It reports to each leader and after each pause, once the cluster has an object store. */
public final class PlaceReporter {
    private final Cluster cluster;
    private final VoterRun run;
    private @Nullable VoterPlace reported;
    private long reportedTerm = -1;

    private PlaceReporter(Cluster cluster, VoterRun run) {
        this.cluster = cluster;
        this.run = run;
    }

    public static void start(Cluster cluster, VoterRun run) {
        PlaceReporter reporter = new PlaceReporter(cluster, run);
        cluster.onChange(reporter::report);
        reporter.report();
    }

    private void report() {
        VoterPlace own = run.place();
        if (ArchiveBounds.in(cluster.view()).hasWholeLog()
                && (reportedTerm != cluster.view().leaderTerm() || !own.equals(reported))) {
            run.watch(this::report);
            reported = own;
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
