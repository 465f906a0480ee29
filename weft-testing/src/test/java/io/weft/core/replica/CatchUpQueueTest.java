package io.weft.core.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.BackgroundBudget;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimWorld;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatchUpQueueTest {
    private static final long MS = 1_000_000;

    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("broker:0").newLoop();
    private final BackgroundBudget budget = new BackgroundBudget();

    @Test
    void sessionsGetEqualBytesWhateverTheSizeOfTheirFetchesAndAllAreCharged() {
        delayAppends();
        List<int[]> shortOnes =
                IntStream.range(0, 10).mapToObj(i -> keepFetching(16 << 10)).toList();
        int[] longOnes = keepFetching(128 << 10);

        world.run(ofSeconds(20));

        assertThat(longOnes[0]).isGreaterThan(3);
        assertThat(shortOnes)
                .allSatisfy(served -> assertThat(served[0] / 8).isBetween(longOnes[0] - 1, longOnes[0] + 1));
        assertThat(11L * longOnes[0] << 17).isLessThan(2 * 20 * BackgroundBudget.LEAST_BYTES_PER_S);
    }

    @Test
    void sessionsTakeTurns() {
        delayAppends();
        List<int[]> sessions =
                IntStream.range(0, 5).mapToObj(i -> keepFetching(256 << 10)).toList();

        world.run(ofSeconds(8));

        IntSummaryStatistics served =
                sessions.stream().mapToInt(count -> count[0]).summaryStatistics();
        assertThat(served.getMin()).isPositive().isGreaterThanOrEqualTo(served.getMax() - 1);
    }

    @Test
    void sessionsThatHaveClosedHoldUpNoOther() {
        delayAppends();
        loop.execute(() -> {
            budget.spend(BackgroundBudget.Work.CATCHING_UP, 256 << 10, loop.nowNs());
            for (int i = 0; i < 50; i++) {
                CatchUpQueue queue = new CatchUpQueue(budget, loop, () -> {});
                queue.add(() -> {}, 1 << 20, 1 << 20);
                assertThat(queue.poll()).isNull();
                queue.close();
            }
        });
        int[] served = keepFetching(256 << 10);

        world.run(ofSeconds(2));
        assertThat(served[0]).isPositive();
    }

    private void delayAppends() {
        int[] ticks = {0};
        // The delay keeps rising, which holds the budget near its floor.
        loop.execute(() -> loop.every(
                MS,
                () -> budget.onDelay(
                        BackgroundBudget.Stage.DISK, (long) (MS * Math.pow(4, ++ticks[0] / 1e3)), 0, loop.nowNs())));
        world.run(ofSeconds(1));
    }

    /** A session that always has one fetch waiting. Returns how many it has been served. */
    private int[] keepFetching(int bytes) {
        int[] served = {0};
        loop.execute(() -> {
            CatchUpQueue queue = new CatchUpQueue(budget, loop, () -> {});
            loop.every(MS, () -> {
                if (queue.size() == 0) {
                    queue.add(() -> served[0]++, bytes, bytes);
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
