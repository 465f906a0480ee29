package io.weft.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HealthSummaryTest {
    private static final Optional<UnfitBrokers> GOOD_DISKS = Optional.of(UnfitBrokers.NONE);

    @Test
    void aClusterThatLacksNothingIsHealthy() {
        assertThat(HealthSummary.of(status(3, 1, List.of()), GOOD_DISKS))
                .isEqualTo(new HealthSummary(true, 1, List.of(), List.of(), List.of()));
    }

    @Test
    void whatIsNotKnownDoesNotCountAsGood() {
        assertThat(List.of(
                        HealthSummary.of(status(3, 1, List.of()), Optional.empty()),
                        HealthSummary.of(status(3, 0, List.of()), GOOD_DISKS),
                        HealthSummary.of(Optional.empty(), GOOD_DISKS)))
                .containsOnly(new HealthSummary(false, null, List.of(), List.of(), List.of()));
    }

    @Test
    void aClusterWhoseNodesAreAllUpIsNotHealthyIfOneCannotDoItsWork() {
        Optional<UnfitBrokers> full = Optional.of(new UnfitBrokers(List.of(), List.of(2), true));
        Optional<UnfitBrokers> failed = Optional.of(new UnfitBrokers(List.of(4), List.of(), true));

        assertThat(HealthSummary.of(status(3, 1, List.of()), full))
                .isEqualTo(new HealthSummary(false, 0, List.of(), List.of(2), List.of()));
        assertThat(HealthSummary.of(status(4, 1, List.of()), failed))
                .isEqualTo(new HealthSummary(false, 1, List.of(4), List.of(), List.of()));
        assertThat(HealthSummary.of(status(3, 1, List.of(3)), GOOD_DISKS))
                .isEqualTo(new HealthSummary(false, 0, List.of(), List.of(), List.of()));
    }

    @Test
    void anyOneLackIsEnough() {
        List<Status.Node> three = nodes(3, id -> true, 3);

        assertThat(HealthSummary.of(
                        report(1, true, three, 0, List.of(), new Status.SlowStage(2, "disk", 90, "")), GOOD_DISKS))
                .as("a slow node")
                .isEqualTo(new HealthSummary(false, 1, List.of(), List.of(), List.of()));
        assertThat(HealthSummary.of(report(1, false, three, 0, List.of()), GOOD_DISKS))
                .as("not ready")
                .isEqualTo(new HealthSummary(false, 1, List.of(), List.of(), List.of()));
        assertThat(HealthSummary.of(report(1, true, three, 1, List.of()), GOOD_DISKS))
                .as("short of copies")
                .isEqualTo(new HealthSummary(false, 1, List.of(), List.of(), List.of()));
        assertThat(HealthSummary.of(report(1, true, nodes(4, id -> id != 4, 3), 0, List.of()), GOOD_DISKS))
                .as("a spare is down")
                .isEqualTo(new HealthSummary(false, 1, List.of(), List.of(), List.of()));
        assertThat(HealthSummary.of(report(1, true, nodes(5, id -> true, 5), 0, List.of(5)), GOOD_DISKS))
                .as("a voter that can be spared is absent")
                .isEqualTo(new HealthSummary(false, 1, List.of(), List.of(), List.of()));
        assertThat(HealthSummary.of(status(2, 1, List.of()), GOOD_DISKS))
                .as("too few nodes")
                .isEqualTo(new HealthSummary(false, 0, List.of(), List.of(), List.of()));
    }

    private static Optional<Status.Report> status(int size, int leader, List<Integer> absentVoters) {
        return report(leader, true, nodes(size, id -> true, 3), 0, absentVoters);
    }

    private static Optional<Status.Report> report(
            int leader,
            boolean ready,
            List<Status.Node> nodes,
            long shortOfCopies,
            List<Integer> absentVoters,
            Status.SlowStage... slow) {
        return Optional.of(new Status.Report(
                "test",
                1,
                1,
                leader,
                0,
                0,
                ready,
                "",
                nodes,
                List.of(),
                0,
                shortOfCopies,
                absentVoters,
                List.of(),
                null,
                List.of(slow),
                0,
                false,
                0,
                List.of(),
                false,
                List.of(),
                null,
                null,
                null));
    }

    private static List<Status.Node> nodes(int size, IntPredicate up, int voters) {
        return IntStream.rangeClosed(1, size)
                .mapToObj(id -> new Status.Node(
                        id,
                        up.test(id),
                        "host" + id + ":7400",
                        List.of("broker", "sequencer"),
                        "host" + id,
                        "",
                        1,
                        id <= voters,
                        false,
                        0))
                .toList();
    }
}
