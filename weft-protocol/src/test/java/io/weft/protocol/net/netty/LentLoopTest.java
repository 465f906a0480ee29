package io.weft.protocol.net.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LentLoopTest {
    private static final long LONG_NS = SECONDS.toNanos(3600);

    private final CompletableFuture<Throwable> escaped = new CompletableFuture<>();
    private final Transport transport = new Transport(Credentials.NONE, escaped::complete);
    private final NettyLoop loop = transport.newLoop("own");
    private final Semaphore offers = new Semaphore(0);
    private final Runnable offer = offers::release;

    /** Only whoever runs the loop touches it. */
    private int count;

    @BeforeEach
    void needsEpoll() {
        assumeTrue(Sockets.usesEpoll());
    }

    @AfterEach
    void close() {
        transport.close();
        assertThat(escaped).isNotDone();
        assertThat(loop.eventLoop().isTerminated()).isTrue();
    }

    @Test
    void aGuestRunsTimersButATaskEndsItsStayAndRunsAtHome() {
        CompletableFuture<Thread> timer = new CompletableFuture<>();
        CompletableFuture<Thread> task = new CompletableFuture<>();

        borrow(() -> {
            loop.schedule(0, () -> {
                timer.complete(Thread.currentThread());
                loop.execute(() -> task.complete(Thread.currentThread()));
            });
            return false;
        });

        assertThat(Peer.await(timer)).isSameAs(Thread.currentThread());
        assertThat(Peer.await(task).getName()).isEqualTo("own");
        assertThat(loop.borrow(offer, () -> true, LONG_NS)).isFalse();
    }

    @Test
    void timersGoOnWhenTheGuestStaysAway() {
        CompletableFuture<Thread> timer = new CompletableFuture<>();

        borrow(() -> loop.schedule(MILLISECONDS.toNanos(1), () -> timer.complete(Thread.currentThread())) != null);

        assertThat(Peer.await(timer).getName()).isEqualTo("own");
    }

    @Test
    void anotherThreadEndsTheWaitWithARecallAnInterruptOrTheTransportsEnd() {
        Thread guest = Thread.currentThread();
        borrowAndMeanwhile(loop::recall);
        borrowAndMeanwhile(guest::interrupt);
        assertThat(Thread.interrupted()).isTrue();
        borrowAndMeanwhile(transport::close);
    }

    @Test
    void aVisitorRunsItsTaskOnlyOnALentLoop() {
        CompletableFuture<Boolean> isCurrent = new CompletableFuture<>();
        assertThat(loop.visit(() -> isCurrent.complete(false))).isFalse();

        do {
            loop.execute(() -> loop.lend(offer));
            offers.acquireUninterruptibly();
        } while (!loop.visit(() -> isCurrent.complete(loop.isCurrent())));

        assertThat(isCurrent).isCompletedWithValue(true);
        assertThat(loop.isCurrent()).isFalse();
    }

    @Test
    void anOfferHasOneTaker() {
        loop.execute(() -> loop.lend(offer));
        offers.acquireUninterruptibly();

        assertThat(loop.borrow(() -> {}, () -> true, LONG_NS)).isFalse();
    }

    @Test
    void noTaskIsLostAndNoTwoThreadsRunItAtOnce() {
        int tasks = 20_000;
        AtomicInteger visits = new AtomicInteger();
        CompletableFuture<Void> given = CompletableFuture.runAsync(() -> {
            SplittableRandom random = new SplittableRandom(1);
            for (int i = 0; i < tasks; i++) {
                Peer.await(CompletableFuture.runAsync(this::countAndLend, loop));
                for (int spins = random.nextInt(500); spins > 0; spins--) {
                    Thread.onSpinWait();
                }
            }
        });
        while (!given.isDone()) {
            loop.borrow(offer, () -> visits.incrementAndGet() + ++count < 0, MILLISECONDS.toNanos(1));
        }
        given.join();

        assertThat(visits).hasPositiveValue();
        assertThat(Peer.await(CompletableFuture.supplyAsync(() -> count, loop))).isEqualTo(tasks + visits.get());
    }

    private void countAndLend() {
        count++;
        loop.lend(offer);
    }

    private void borrowAndMeanwhile(Runnable other) {
        CompletableFuture<Void> inside = new CompletableFuture<>();
        CompletableFuture<Void> done = inside.thenRunAsync(other);
        borrow(() -> {
            inside.complete(null);
            return false;
        });
        done.exceptionally(thrown -> null).join();
    }

    /** The loop takes its offer back if this thread is held up. */
    private void borrow(BooleanSupplier isDone) {
        do {
            loop.execute(() -> loop.lend(offer));
            offers.acquireUninterruptibly();
        } while (!loop.borrow(offer, isDone, LONG_NS));
    }
}
