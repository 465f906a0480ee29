package io.weft.protocol.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StatusReportTest {
    private static final List<Status.Node> NODES = List.of(node(1, true), node(2, true), node(4, false));

    @Test
    void anEarlierReleasesReportWithoutALeaderDoesNotLookSound() {
        assertThat(report(0, NODES, 0, List.of()).corrected()).isEqualTo(report(0, NODES, -1, List.of(1, 2)));
        assertThat(report(0, List.of(), 0, List.of()).corrected()).isEqualTo(report(0, List.of(), -1, List.of(2)));
    }

    @Test
    void otherReportsStayAsTheyAre() {
        for (Status.Report report : List.of(report(1, NODES, 0, List.of()), report(0, NODES, -1, List.of(1)))) {
            assertThat(report.corrected()).isEqualTo(report);
        }
    }

    private static Status.Node node(int id, boolean voter) {
        return new Status.Node(id, true, "n:" + id, List.of(), "", "", 1, voter, false, 0);
    }

    private static Status.Report report(int leader, List<Status.Node> nodes, long shortOfCopies, List<Integer> absent) {
        return new Status.Report(
                "c",
                2,
                1,
                leader,
                0,
                -1,
                false,
                "",
                nodes,
                List.of(),
                1,
                shortOfCopies,
                absent,
                List.of(),
                null,
                List.of(),
                0,
                false,
                0,
                List.of(),
                false,
                List.of(),
                null,
                null,
                null);
    }
}
