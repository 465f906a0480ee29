package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeQueueTest {
    private final HandshakeQueue queue = new HandshakeQueue("test", 1, true);
    private final BlockingQueue<String> ran = new LinkedBlockingQueue<>();

    @Test
    void whatHasBegunComesFirstThenTheShortestLineAndInEachTheNewestAndTheOldestInTurn() throws InterruptedException {
        CompletableFuture<Void> free = new CompletableFuture<>();
        queue.begin("other", () -> {
            ran.add("running");
            free.join();
        });
        ran.take();
        queue.begin("crowd", () -> ran.add("oldest"));
        queue.begin("probe", () -> ran.add("probe"));
        HandshakeQueue.Place gone = queue.begin("crowd", () -> ran.add("gone"));
        queue.begin("crowd", () -> ran.add("middle"));
        queue.begin("crowd", () -> ran.add("newest"));
        queue.goOn(() -> ran.add("begun"));
        assertThat(queue.remove(gone)).isNotNull();
        free.complete(null);

        assertThat(take(5)).containsExactly("begun", "probe", "newest", "oldest", "middle");
    }

    /** A slow machine only makes it take longer. */
    @Test
    void handshakesThatAdmitNobodyGetASmallPartOfTheTime() throws InterruptedException {
        long stepNs = 5_000_000;
        int steps = 40;
        long beganNs = System.nanoTime();
        for (int i = 0; i < steps; i++) {
            queue.begin("crowd", () -> {
                for (long endNs = System.nanoTime() + stepNs; System.nanoTime() - endNs < 0; ) {
                    LockSupport.parkNanos(stepNs / 10);
                }
                ran.add("refused");
            });
        }
        take(steps);

        assertThat(System.nanoTime() - beganNs).isGreaterThan(4 * steps * stepNs);
    }

    private List<String> take(int count) throws InterruptedException {
        List<String> taken = new ArrayList<>();
        while (taken.size() < count) {
            taken.add(ran.take());
        }
        return taken;
    }
}
