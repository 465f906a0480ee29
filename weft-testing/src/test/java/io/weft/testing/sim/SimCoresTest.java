package io.weft.testing.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimCoresTest {
    private final SimWorld world = new SimWorld(1);
    private final SimMachine machine = world.machine("server:1");
    private final List<Long> doneMs = new ArrayList<>();

    private void work(Loop loop, long ms) {
        loop.execute(() -> {
            world.work(costs -> ofMillis(ms).toNanos());
            loop.execute(() -> doneMs.add(world.nowNs() / 1_000_000));
        });
    }

    @Test
    void workTakesNoTimeUntilCoresAreLimited() {
        work(machine.newLoop(), 100);
        world.run(ofSeconds(1));
        assertThat(doneMs).containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"1, 400", "2, 200", "4, 100", "8, 100"})
    void threadsShareTheCores(int cores, long allMs) {
        machine.limitCores(cores, WorkCosts.USUAL);
        for (int thread = 0; thread < 4; thread++) {
            work(machine.newLoop(), 100);
        }
        world.run(ofSeconds(1));
        assertThat(doneMs).hasSize(4).allMatch(ms -> Math.abs(ms - allMs) < 5);
        assertThat(machine.busyNs() / 1_000_000).isEqualTo(400);
    }

    @Test
    void aBusyThreadHoldsUpItsOwnTasksButNotOtherThreads() {
        machine.limitCores(1, WorkCosts.USUAL);
        Loop busy = machine.newLoop();
        work(busy, 500);
        world.run(ofMillis(100));
        work(busy, 0);
        work(machine.newLoop(), 1);
        world.run(ofMillis(10));
        assertThat(doneMs).hasSize(1);
        world.run(ofSeconds(1));
        assertThat(doneMs).hasSize(3).endsWith(501L, 501L);
    }
}
