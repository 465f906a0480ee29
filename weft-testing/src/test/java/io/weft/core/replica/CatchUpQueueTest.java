package io.weft.core.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.BackgroundBudget;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimWorld;
import org.junit.jupiter.api.Test;

class CatchUpQueueTest {
    private static final long MS = 1_000_000;

    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("broker:0").newLoop();
    private final BackgroundBudget budget = new BackgroundBudget();

    @Test
    void aLongFetchHasItsTurnAmongManyShortOnes() {
        BackgroundBudget.Signal appends = budget.signal();
        int[] ticks = {0};
        // One interval in three is late, which holds the budget near its floor.
        loop.execute(() ->
                loop.every(MS, () -> appends.onDelay(++ticks[0] / 50 % 3 == 2 ? 100 * MS : MS, 0, loop.nowNs())));
        world.run(ofSeconds(1));
        for (int i = 0; i < 50; i++) {
            keepFetching(64 << 10);
        }
        world.run(ofSeconds(2));

        int[] served = keepFetching(256 << 10);
        world.run(ofSeconds(6));
        assertThat(served[0]).isPositive();
    }

    /** A session that always has one fetch waiting. Returns how many it has been served. */
    private int[] keepFetching(int bytes) {
        int[] served = {0};
        loop.execute(() -> {
            CatchUpQueue queue = new CatchUpQueue(budget, loop, () -> {});
            loop.every(MS, () -> {
                if (queue.size() == 0) {
                    queue.add(() -> served[0]++, bytes);
                }
                Runnable fetch = queue.poll();
                if (fetch != null) {
                    fetch.run();
                }
            });
        });
        return served;
    }
}
