package io.weft.cli.bench;

import io.weft.cli.check.History;
import io.weft.cli.check.HistoryWriter;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the threads of one run share. */
final class Run {
    private static final Logger LOG = LoggerFactory.getLogger(Bench.class);
    private static final int SERIAL_BITS = 28;
    private static final int RANDOM_BITS = 34;

    /** In the id of each run whose clock is the machine's. */
    private static final long ONE_CLOCK = 1L << RANDOM_BITS;

    private static final int ERRORS_LOGGED = 5;

    final Workload workload;
    final Driver driver;
    final HistoryWriter history;
    final ReaderLag readerLag;
    final Tally.Timeline timeline = new Tally.Timeline();
    /** Set once every publisher and reader is open. */
    final CompletableFuture<Interval> window = new CompletableFuture<>();

    private final long id;
    private final AtomicLong serial = new AtomicLong();
    private final AtomicInteger errors = new AtomicInteger();
    private final AtomicReference<@Nullable CompletionException> failure = new AtomicReference<>();
    private volatile long readersDeadlineNs = Long.MAX_VALUE;
    private volatile boolean aborted;

    Run(Workload workload, Driver driver, HistoryWriter history, long id) {
        this.workload = workload;
        this.driver = driver;
        this.history = history;
        this.id = id;
        readerLag = new ReaderLag(workload);
    }

    /** It tells a run's messages from those of other processes. */
    static long newId(Workload workload) {
        return new SecureRandom().nextLong(ONE_CLOCK) | (workload.get(Workload.ONE_CLOCK) ? ONE_CLOCK : 0);
    }

    /** A number for a publisher or reader that no other run uses. */
    long newIdentity() {
        return id << SERIAL_BITS | serial.getAndIncrement();
    }

    /** Whether a publisher's due times are on this run's clock. */
    boolean canTime(long publisher) {
        long itsId = publisher >>> SERIAL_BITS;
        return itsId == id || (publisher != History.FOREIGN && (itsId & id & ONE_CLOCK) != 0);
    }

    long drainNs() {
        return workload.get(Workload.DRAIN) * Interval.SECOND_NS;
    }

    void publishersFinished() {
        readersDeadlineNs = System.nanoTime() + drainNs();
    }

    /** {@link Long#MAX_VALUE} until the publishers have finished. */
    long readersDeadlineNs() {
        return readersDeadlineNs;
    }

    void abort() {
        aborted = true;
        window.cancel(false);
    }

    /** The first failure is the one that counts: the others follow from the abort. */
    void abort(Throwable cause) {
        failure.compareAndSet(
                null, cause instanceof CompletionException wrapped ? wrapped : new CompletionException(cause));
        abort();
    }

    void rethrowFailure() {
        CompletionException first = failure.get();
        if (first != null) {
            throw first;
        }
    }

    void sleepUntil(long timeNs) {
        while (System.nanoTime() < timeNs && !aborted) {
            LockSupport.parkNanos(Math.min(50_000_000, timeNs - System.nanoTime()));
        }
    }

    boolean isAborted() {
        return aborted;
    }

    /** Counts an error that the run carries on after. */
    void onClientError(Tally tally, Throwable error) {
        tally.clientErrors++;
        if (errors.incrementAndGet() <= ERRORS_LOGGED) {
            LOG.warn("carrying on after: {}", error.toString());
        }
    }
}
