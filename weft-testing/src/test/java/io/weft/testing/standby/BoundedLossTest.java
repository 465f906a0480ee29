package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Status;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What bounds a promotion's loss, and what reports it, outlasts switches, restarts and elections. */
class BoundedLossTest {
    private static final int WINDOW = 1000;

    private final Sites sites = new Sites(1);

    enum Course {
        THERE_AND_BACK,
        LOWERED,
        NOT_ON_THE_LEADER,
        CUT_OFF_AT_THE_SWITCH
    }

    @ParameterizedTest
    @EnumSource
    void thePrimaryStopsAtTheWindow(Course course) {
        switch (course) {
            case THERE_AND_BACK, CUT_OFF_AT_THE_SWITCH -> {
                sites.west.set("follow.window", String.valueOf(WINDOW));
                sites.start().switchTo(sites.west);
                sites.awaitCaughtUp(sites.east);
                sites.switchTo(sites.east);
            }
            case LOWERED -> restartWithWindow(sites.start().west.ids());
            case NOT_ON_THE_LEADER -> {
                int leader = sites.start().west.status().rootLeader();
                restartWithWindow(List.of(leader % 3 + 1));
                assertThat(sites.west.status().rootLeader()).isEqualTo(leader);
            }
        }
        if (course != Course.CUT_OFF_AT_THE_SWITCH) {
            sites.publish(sites.publisher(sites.east), "orders", 0, 3 * WINDOW);
            sites.world.run(ofSeconds(2));
        }
        sites.separate();
        Publisher publisher = sites.publisher(sites.east);
        for (int i = 0; i < 3 * WINDOW; i++) {
            publisher.publish("orders", null, new byte[1]);
            sites.world.run(ofMillis(i % 10 == 0 ? 10 : 0));
        }

        assertThat(sites.east.status().end() - sites.west.status().end()).isBetween(WINDOW * 4L / 5, (long) WINDOW);
    }

    @Test
    void anElectionDoesNotMakeAnAbsentStandbyLookClose() {
        sites.start().world.run(ofSeconds(20));
        sites.west.machines().forEach(SimMachine::kill);
        sites.world.run(ofSeconds(45));
        sites.east.stop(sites.east.status().rootLeader());

        Pairing now =
                sites.east.awaitStatus("it has a leader", Status.Report::ready).pairing();
        assertThat(now.behindMs()).isBetween(45_000L, 55_000L);
        assertThat(now.problem()).contains("does not ask");
    }

    private void restartWithWindow(List<Integer> nodes) {
        for (int node : nodes) {
            sites.west.stop(node);
            sites.west.set(node, "follow.window", String.valueOf(WINDOW)).start(node);
            sites.west.awaitHealthy();
        }
        sites.world.run(ofSeconds(2));
    }
}
