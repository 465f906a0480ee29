package io.weft.cli.bench;

import io.weft.cli.check.History;
import io.weft.protocol.time.Times;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes one run through its phases: open, warm up, measure, drain the publishers, drain the readers. */
final class Conductor {
    /** This many no longer fit a processor's cache, so each batch costs more. */
    private static final int MANY_PUBLISHERS = 10_000;

    /** Threads hand in a second when they next look at the clock. */
    private static final long PROGRESS_DELAY_NS = 150_000_000;

    private final Run run;
    private final Workload workload;
    private final CpuClock servers;
    private final CpuClock client = new CpuClock(List.of(ProcessHandle.current().pid()));
    private final Consumer<Result.Second> progress;
    private final Tally tally = new Tally();
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "bench");
        thread.setDaemon(true);
        return thread;
    });
    private Results.@Nullable Overview overview;

    Conductor(Run run, List<Long> serverPids, Consumer<Result.Second> progress) {
        this.run = run;
        this.workload = run.workload;
        this.servers = new CpuClock(serverPids);
        this.progress = progress;
    }

    void conduct(Supplier<@Nullable Instant> startAt) {
        try {
            long beganNs = System.nanoTime();
            List<Generator> generators = generators();
            joinAll(generators.stream()
                    .map(generator -> start(() -> {
                        generator.openAll();
                        return generator;
                    }))
                    .toList());
            double openSeconds = (System.nanoTime() - beganNs) / 1e9;
            var reading = joinAll(openFollowers()).stream()
                    .map(follower -> start(follower::follow))
                    .toList();
            var publishing = generators.stream().map(each -> start(each::drive)).toList();
            CompletableFuture<Tally> probing = start(this::probeEnd);
            measure(window(startAt.get()), openSeconds);
            joinAll(publishing).forEach(tally::add);
            if (generators.isEmpty() && workload.get(Workload.ONE_CLOCK)) {
                // Other processes' last batches fell due in the measured seconds too.
                run.sleepUntil(run.window.join().toNs() + Interval.SECOND_NS);
            }
            run.publishersFinished();
            joinAll(reading).forEach(tally::add);
            tally.add(probing.join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            run.abort();
            stopThreads();
        }
    }

    Tally tally() {
        return tally;
    }

    Results.Overview overview() {
        return Objects.requireNonNull(overview);
    }

    private List<Generator> generators() {
        int publishers = workload.get(Workload.PUBLISHERS);
        int wanted = workload.get(Workload.THREADS);
        int cores = Runtime.getRuntime().availableProcessors();
        int coresForOne = publishers < MANY_PUBLISHERS ? 8 : 6;
        int count = Math.min(publishers, wanted > 0 ? wanted : (cores + coresForOne - 1) / coresForOne);
        long inFlightBytes = workload.get(Workload.IN_FLIGHT);
        if (inFlightBytes == 0) {
            inFlightBytes = Math.min(
                    workload.get(Workload.RATE) > 0 ? 512 << 20 : 96 << 20,
                    Runtime.getRuntime().maxMemory() / 8);
        }
        Mix mix = new Mix(workload);
        SplittableRandom random = new SplittableRandom(workload.get(Workload.SEED));
        List<Generator> generators = new ArrayList<>();
        for (PublisherCrowd crowd : PublisherCrowd.deal(workload, count)) {
            long limitBytes = Math.max(1, (long) (crowd.share() * inFlightBytes));
            generators.add(new Generator(run, mix, crowd, limitBytes, random.split()));
        }
        return generators;
    }

    private List<CompletableFuture<CheckingReader>> openFollowers() {
        List<CompletableFuture<CheckingReader>> followers = new ArrayList<>();
        for (int reader = 0; reader < workload.get(Workload.READERS); reader++) {
            int members = workload.membersOf(reader);
            long tags = Mix.tagsOf(workload, reader);
            String group = workload.get(Workload.GROUP);
            String name = group.isEmpty() ? "bench-" + Long.toHexString(run.newIdentity()) : group + "-" + reader;
            var subscription = new Driver.Subscription(reader, name, workload.get(Workload.READ), members, tags);
            AtomicLongArray behind = new AtomicLongArray(members);
            for (int i = 0; i < members; i++) {
                int member = i;
                followers.add(start(() -> new CheckingReader(run, subscription, member, behind)));
            }
        }
        return followers;
    }

    private Interval window(@Nullable Instant startAt) {
        long leadNs = startAt == null
                ? Times.FAST_TICK_NS
                : Duration.between(Instant.now(), startAt).toNanos();
        if (leadNs < 0) {
            throw new IllegalStateException(
                    "--start-at had passed when the publishers and readers were open: give a later one");
        }
        long startNs = System.nanoTime() + leadNs;
        long fromNs = startNs + workload.get(Workload.WARMUP) * Interval.SECOND_NS;
        return new Interval(startNs, fromNs, fromNs + workload.get(Workload.SECONDS) * Interval.SECOND_NS);
    }

    private void measure(Interval window, double openSeconds) {
        long fromMs = System.currentTimeMillis() + (window.fromNs() - System.nanoTime()) / 1_000_000;
        run.window.complete(window);
        int last = workload.get(Workload.SECONDS);
        long gcBeforeMs = 0;
        int first = window.second(window.startNs());
        for (int second = first; second <= last && !run.isAborted(); second++) {
            long timeNs = window.fromNs() + second * Interval.SECOND_NS;
            run.sleepUntil(timeNs);
            gcBeforeMs = second == 0 ? gcMs() : gcBeforeMs;
            if (second == 0 && workload.get(Workload.GAP) > 0) {
                run.driver.loseNextBatch(workload.get(Workload.GAP) * Interval.SECOND_NS);
            }
            if (second >= 0) {
                servers.sample();
                client.sample();
            }
            if (second > first) {
                run.sleepUntil(timeNs + PROGRESS_DELAY_NS);
                progress.accept(run.timeline.at(second - 1));
            }
        }
        OptionalDouble held = run.driver.heldShare();
        overview = new Results.Overview(
                openSeconds,
                fromMs,
                servers.isEmpty() ? null : servers.seconds(),
                client.seconds(),
                gcMs() - gcBeforeMs,
                held.isPresent() ? held.getAsDouble() : null);
    }

    /** How long the collector has stopped this process. Its concurrent phases are listed as collectors too. */
    private static long gcMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    /** Asks for the end of the log all through the run, so the checker can see that it includes what is acknowledged. */
    private Tally probeEnd() {
        Tally errors = new Tally();
        History history = run.history.stream();
        while (run.readersDeadlineNs() == Long.MAX_VALUE && !run.isAborted()) {
            long askedNs = System.nanoTime();
            try {
                run.driver.end().ifPresent(end -> history.endSeen(end, askedNs, System.nanoTime()));
            } catch (RuntimeException e) {
                run.onClientError(errors, e);
            }
            LockSupport.parkNanos(Times.TICK_NS);
        }
        return errors;
    }

    /** A thread that fails ends the run. */
    private <T> CompletableFuture<T> start(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, threads).whenComplete((value, failure) -> {
            if (failure != null) {
                run.abort(failure);
            }
        });
    }

    private <T> List<T> joinAll(List<CompletableFuture<T>> tasks) {
        CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new))
                .exceptionally(failure -> null)
                .join();
        run.rethrowFailure();
        return tasks.stream().map(CompletableFuture::join).toList();
    }

    private void stopThreads() {
        threads.shutdown();
        try {
            threads.awaitTermination(run.drainNs(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
