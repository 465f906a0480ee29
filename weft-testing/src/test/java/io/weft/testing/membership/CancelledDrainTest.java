package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter is drained while the only spare is held up. The reason for the move ends before the spare is free. */
class CancelledDrainTest {
    private static final int SPARE = 4;

    private final SimCluster cluster = new SimCluster(1, 1);
    private final Admin admin;
    private final int voter;

    CancelledDrainTest() {
        cluster.addNode("broker,sequencer,root");
        voter = cluster.start().awaitHealthy().rootLeader() == 3 ? 2 : 3;
        admin = cluster.client("operator").admin();
    }

    @Test
    void aSpareThatHasNotHeardOfTheDrainTakesNoSeat() {
        delayCallsToTheSpare();
        cluster.await(admin.drain(voter));
        cluster.world().run(ofSeconds(2));

        cluster.await(admin.undrain(voter));

        assertTheVotersStay();
    }

    @Test
    void aSpareThatIsStillCatchingUpTakesNoSeat() {
        cluster.machine(SPARE).disk().stall(ofSeconds(4));
        cluster.await(admin.drain(voter));
        cluster.world().run(ofSeconds(2));

        cluster.await(admin.undrain(voter));

        assertTheVotersStay();
    }

    @Test
    void aSpareThatWasDrainedMeanwhileTakesNoSeat() {
        delayCallsToTheSpare();
        cluster.await(admin.drain(voter));
        cluster.world().run(ofSeconds(2));

        cluster.await(admin.drain(SPARE));

        assertTheVotersStay();
    }

    @Test
    void aSecondDrainCallsTheSpareAgain() {
        aSpareThatIsStillCatchingUpTakesNoSeat();

        cluster.await(admin.drain(voter));
        cluster.world().run(ofSeconds(5));

        assertThat(voters()).contains(SPARE).doesNotContain(voter);
    }

    private void delayCallsToTheSpare() {
        long untilNs = cluster.world().nowNs() + ofSeconds(4).toNanos();
        cluster.world().network().intercept(frame -> {
            long leftNs = untilNs - cluster.world().nowNs();
            return leftNs > 0 && frame.to() == cluster.machine(SPARE) && frame.service() == Service.RAFT
                    ? Verdict.delay(Duration.ofNanos(leftNs))
                    : Verdict.DELIVER;
        });
    }

    private void assertTheVotersStay() {
        assertThat(voters()).as("before the spare is free").containsExactly(1, 2, 3);
        cluster.world().run(ofSeconds(20));
        assertThat(voters()).containsExactly(1, 2, 3);
    }

    private List<Integer> voters() {
        return cluster.status().nodes().stream()
                .filter(Status.Node::voter)
                .map(Status.Node::id)
                .toList();
    }
}
