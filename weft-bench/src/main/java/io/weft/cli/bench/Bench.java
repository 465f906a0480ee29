package io.weft.cli.bench;

import io.weft.cli.check.Checker;
import io.weft.cli.check.History;
import io.weft.cli.check.HistoryReader;
import io.weft.cli.check.HistoryWriter;
import io.weft.cli.check.Promise;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload against a cluster, records what its clients saw, and checks the record. It keeps going while nodes
 * fail, so fault tests can run it on a thread beside their faults.
 *
 * <pre>{@code
 * Result result = Bench.of(weft).run(Workload.defaults().with("rate", 50_000).with("seconds", 5));
 * }</pre>
 */
public final class Bench {
    private final Function<Workload, Driver> drivers;
    private @Nullable Path historyFile;
    private @Nullable Consumer<Path> onKept;
    private Supplier<@Nullable Instant> startAt = () -> null;
    private List<Long> serverPids = List.of();
    private Consumer<Result.Second> progress = second -> {};

    Bench(Function<Workload, Driver> drivers) {
        this.drivers = drivers;
    }

    /** The client stays the caller's to close. */
    public static Bench of(Weft weft) {
        return new Bench(workload -> new WeftDriver(weft, List.of(weft), null, workload));
    }

    /** Keeps a temporary history too if it shows a violation, which may never happen again, and says where it is. */
    public Bench keepIfBroken(Consumer<Path> listener) {
        onKept = listener;
        return this;
    }

    /** Keeps the history in this file. Otherwise it goes to a temporary one. */
    public Bench history(@Nullable Path file) {
        historyFile = file;
        return this;
    }

    /** Starts the load at this time, so that several processes measure the same seconds. */
    public Bench startAt(@Nullable Instant time) {
        return startWhen(() -> time);
    }

    /** The same, with a time that is asked for in each run, once its publishers and readers are open. */
    Bench startWhen(Supplier<@Nullable Instant> time) {
        startAt = time;
        return this;
    }

    /** Reports the CPU time of these processes as that of the servers. */
    public Bench serverPids(List<Long> pids) {
        serverPids = List.copyOf(pids);
        return this;
    }

    /** Is told of each second just after it ends, on the thread that called {@link #run}. */
    public Bench progress(Consumer<Result.Second> listener) {
        progress = listener;
        return this;
    }

    /**
     * Blocks until the load has run, drained and been checked.
     *
     * @throws IllegalArgumentException if the workload contradicts itself
     * @throws RuntimeException the client's own, if publishers or readers cannot be opened at the start
     */
    public Result run(Workload workload) {
        workload.validate();
        try {
            if (historyFile != null) {
                return run(workload, historyFile);
            }
            Path temporary = Files.createTempFile("weft-bench", ".history");
            temporary.toFile().deleteOnExit();
            try {
                Result result = run(workload, temporary);
                if (result.violations() > 0 && onKept != null) {
                    onKept.accept(Files.move(temporary, temporary.resolveSibling("broken-" + temporary.getFileName())));
                }
                return result;
            } finally {
                Files.deleteIfExists(temporary);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the history: " + e + "; name another file with --history", e);
        }
    }

    private Result run(Workload workload, Path file) throws IOException {
        long id = Run.newId(workload);
        Run run;
        Conductor conductor;
        try (HistoryWriter writer =
                        new HistoryWriter(Files.newOutputStream(file), id, workload.get(Workload.FIRST_TOPIC));
                Driver driver = drivers.apply(workload)) {
            History history = writer.stream();
            driver.waived().forEach(history::waive);
            run = new Run(workload, driver, writer, id);
            conductor = new Conductor(run, serverPids, progress);
            conductor.conduct(startAt);
        }
        // Only now, so that checking takes no time or memory from the measurement.
        Checker checker = new Checker();
        if (!workload.get(Workload.GROUP).isEmpty()) {
            // Members elsewhere have the rest. The file waives nothing, so all the histories together are held to
            // these.
            checker.waive(Promise.GROUPS_SKIP_NOTHING);
            checker.waive(Promise.EXACT_FILTERS);
        }
        try (InputStream in = Files.newInputStream(file)) {
            HistoryReader.replay(in, checker);
        }
        conductor.tally().countUndelivered(checker);
        return Results.of(run, conductor.tally(), conductor.overview(), checker.finish());
    }
}
