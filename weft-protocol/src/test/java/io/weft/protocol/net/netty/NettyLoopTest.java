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

    @Test
    void tasksComeBeforeTheEndOfTheTurnAndCancelledTimersNever() {
        List<String> order = new ArrayList<>();
        CompletableFuture<List<String>> done = new CompletableFuture<>();
        loop.execute(() -> {
            loop.schedule(0, () -> order.add("cancelled")).cancel();
            loop.schedule(Long.MAX_VALUE, () -> order.add("never"));
            loop.schedule(1_000_000, () -> done.complete(order));
            loop.afterTurn(() -> order.add("end of turn"));
            loop.execute(() -> order.add("task"));
        });
        assertThat(Peer.await(done)).containsExactly("task", "end of turn");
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
