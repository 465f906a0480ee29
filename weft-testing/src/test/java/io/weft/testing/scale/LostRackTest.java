package io.weft.testing.scale;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.WorkCosts;
import org.junit.jupiter.api.Test;

class LostRackTest {
    @Test
    void busyBrokersThatPauseNowAndThenLoseARackAndTheLeader() {
        BusyRacks racks = new BusyRacks(1, 72, 20);
        racks.start(WorkCosts.USUAL);
        racks.keepPausingBrokers(2);
        BusyRacks.Period steady = racks.run(ofSeconds(2));

        racks.rack().forEach(SimMachine::cutPower);
        BusyRacks.Period afterRack = racks.run(ofSeconds(2));
        racks.leader().kill();
        BusyRacks.Period afterLeader = racks.run(ofSeconds(2));

        assertThat(steady.brokersPercent()).isBetween(60, 80);
        assertThat(steady.deaths() + afterRack.deaths() + afterLeader.deaths())
                .isEqualTo(racks.rack().size() + 1);
        assertThat(steady.elections() + afterRack.elections() + afterLeader.elections())
                .isEqualTo(1);
        assertThat(Math.max(afterRack.stallMs(), afterLeader.stallMs())).isLessThan(1000);
        racks.finish();
    }
}
