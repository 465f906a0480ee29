package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrimCommandTest {
    @Test
    void aTrimRestartsNoLogAtTheCostOfAGroupOrANameThatIsKnown() {
        List<SetBack> one = List.of(new SetBack("a", 7));

        assertThat(TrimCommand.mayGoOn(plan(List.of(), List.of()), 0, null)).isTrue();
        assertThatThrownBy(() -> TrimCommand.mayGoOn(plan(List.of(), List.of()), 1, null))
                .hasMessageContaining("stays stopped");
        for (RecoveryPlan plan : List.of(plan(one, List.of()), plan(List.of(), one))) {
            assertThatThrownBy(() -> TrimCommand.mayGoOn(plan, 0, null))
                    .hasMessageContaining("--accept-data-loss --plan 1f");
        }
    }

    /** A group that a running sequencer remembers is listed too, with its last commit. */
    @Test
    void aPlanDoesNotClaimThatEveryGroupWhichItListsLosesCommits() {
        List<SetBack> groups = List.of(new SetBack("a", 7), new SetBack("b", SetBack.OFFSETS));

        assertThat(PlanText.lines(plan(groups, List.of()), 0, null))
                .contains(
                        "  group \"a\" goes back to position 7, or stays there",
                        "  group \"b\" may go back to earlier offsets");
    }

    private static RecoveryPlan plan(List<SetBack> groups, List<SetBack> names) {
        return new RecoveryPlan(
                "1f", 1, List.of(), 9, 9, 0, List.of(), groups, names, new int[1], new int[0], new int[0]);
    }
}
