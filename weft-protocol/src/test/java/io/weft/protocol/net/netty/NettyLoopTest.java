package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
    private final CompletableFuture<Throwable> escaped = new CompletableFuture<>();
    private final Transport transport = new Transport(Credentials.NONE, escaped::complete);
    private final NettyLoop loop = transport.newLoop("test");

    @AfterEach
    void close() {
        transport.close();
    }

    /** A turn that has used up its time leaves tasks for the next, so only a short one shows the order. */
    @Test
    void tasksComeBeforeTheEndOfTheTurnAndCancelledTimersNever() {
        for (int tries = 0; tries < 100; tries++) {
            List<String> order = new ArrayList<>();
            CompletableFuture<Long> turnNs = new CompletableFuture<>();
            CompletableFuture<List<String>> done = new CompletableFuture<>();
            long beganNs = loop.nowNs();
            loop.execute(() -> {
                loop.schedule(0, () -> order.add("cancelled")).cancel();
                loop.schedule(Long.MAX_VALUE, () -> order.add("never"));
                loop.schedule(1_000_000, () -> loop.execute(() -> loop.afterTurn(() -> done.complete(order))));
                loop.afterTurn(() -> {
                    order.add("end of turn");
                    turnNs.complete(loop.nowNs() - beganNs);
                });
                loop.execute(() -> order.add("task"));
            });
            assertThat(Peer.await(done)).containsExactlyInAnyOrder("task", "end of turn");
            if (Peer.await(turnNs) < NettyLoop.SHARE_OF_TURN_NS / 2) {
                assertThat(order).containsExactly("task", "end of turn");
                return;
            }
        }
        throw new AssertionError("no turn was short");
    }

    @Test
    void aCostlyCallWaitsForFramesOnlyAtTheEndOfATurn() {
        List<String> order = new ArrayList<>();
        CompletableFuture<List<String>> done = new CompletableFuture<>();
        loop.execute(() -> {
            loop.afterFrames(() -> order.add("at once"));
            loop.afterTurn(() -> {
                loop.afterFrames(() -> done.complete(List.copyOf(order)));
                loop.afterTurn(() -> loop.flushLater(() -> order.add("frames")));
            });
        });
        assertThat(Peer.await(done)).containsExactly("at once", "frames");
    }

    @Test
    void workThatRenewsItselfStarvesNoTimer() {
        CompletableFuture<Boolean> fired = new CompletableFuture<>();
        loop.execute(() -> {
            loop.schedule(1_000_000, () -> fired.complete(true));
            again(fired, true);
            again(fired, false);
        });
        assertThat(Peer.await(fired)).isTrue();
    }

    @Test
    void slowTasksDoNotPutOffTheEndOfTheTurn() {
        int[] tasks = {0};
        CompletableFuture<Integer> tasksInTurn = new CompletableFuture<>();
        loop.execute(() -> {
            loop.afterTurn(() -> tasksInTurn.complete(tasks[0]));
            for (int i = 0; i < 20; i++) {
                loop.execute(() -> {
                    tasks[0]++;
                    LockSupport.parkNanos(10_000_000);
                });
            }
        });
        assertThat(Peer.await(tasksInTurn)).isLessThan(5);
    }

    @Test
    void whatATimerThrowsIsReported() {
        IllegalStateException broken = new IllegalStateException();
        loop.execute(() -> loop.schedule(0, () -> {
            throw broken;
        }));
        assertThat(Peer.await(escaped)).isSameAs(broken);
    }

    @Test
    void useFromAnotherThreadIsRefused() {
        assertThatThrownBy(() -> loop.afterTurn(() -> {})).hasMessageContaining("loop test was used from");
    }

    private void again(CompletableFuture<?> until, boolean asTask) {
        if (until.isDone()) {
            return;
        }
        if (asTask) {
            loop.execute(() -> again(until, true));
        } else {
            loop.afterTurn(() -> again(until, false));
        }
    }
}
