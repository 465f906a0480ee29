package io.weft.node.watch;

import io.weft.protocol.front.ListUnfitBrokers.FailedDisk;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the page makes of a status and of the brokers' disks.
 *
 * @param healthy whether all is known, and nothing is lacking
 * @param survives how many failures the cluster survives now, or null if that is not known
 * @param unfit the brokers whose disks have failed or are being checked
 * @param barred other brokers that can store nothing
 * @param failedDisks those that other brokers go on without
 */
record HealthSummary(
        boolean healthy,
        @Nullable Integer survives,
        List<Integer> unfit,
        List<Integer> barred,
        List<FailedDisk> failedDisks) {
    private static final HealthSummary UNKNOWN = new HealthSummary(false, null, List.of(), List.of(), List.of());

    static HealthSummary of(Optional<Status.Report> status, Optional<UnfitBrokers> disks) {
        return status.filter(report -> report.rootLeader() != 0)
                .flatMap(report -> disks.map(known -> of(report, known)))
                .orElse(UNKNOWN);
    }

    private static HealthSummary of(Status.Report report, UnfitBrokers disks) {
        int survives = Survival.of(report, disks).failures();
        boolean healthy = report.ready()
                && report.underReplicatedSegments() == 0
                && report.segmentsInTooFewRacks() == 0
                && report.absentVoters().isEmpty()
                && report.slowStages().isEmpty()
                && report.warnings().isEmpty()
                && (report.pairing() == null || report.pairing().problem().isEmpty())
                && disks.failedDisks().isEmpty()
                && survives == report.faults()
                && report.nodes().stream().allMatch(node -> node.up() && !disks.includes(node.id()));
        return new HealthSummary(healthy, survives, disks.nodes(), disks.barred(), disks.failedDisks());
    }
}
