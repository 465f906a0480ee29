package io.weft.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.ordering.OrderingCommand;
import io.weft.client.Weft;
import io.weft.core.host.Setting;
import io.weft.node.SettingsFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code weft bench}. */
@Command(
        name = "bench",
        description = "Drives a running cluster through the public client, and checks every answer.",
        abbreviateSynopsis = true,
        subcommands = {
            MergeCommand.class,
            ReplayCommand.class,
            OrderingCommand.class,
            ConditionsCommand.class,
            TransactionsBenchCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    private static final int PUBLISHERS_FOR_A_THREAD = 5000;
    private static final int RATE_FOR_A_THREAD = 150_000;

    private CommandSpec spec = CommandSpec.create();

    @Parameters(arity = "0..1", paramLabel = "WORKLOAD", description = "A file of FLAG = VALUE lines. Flags win.")
    private @Nullable Path file;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Option(names = "--quiet", description = "Print no line for each second to standard error.")
    private boolean quiet;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Keep the history, for weft check. Several --rates get FILE.0, FILE.1 and so on.")
    private @Nullable Path history;

    @Option(
            names = "--rates",
            paramLabel = "RATE[:SECONDS]",
            split = ",",
            description = "Run at each in turn, in one warm process. They come before a search.")
    private List<String> rates = new ArrayList<>();

    @Option(
            names = "--client-threads",
            paramLabel = "N",
            description = "Of the publishers' client. Default: by the load.")
    private int publishingThreads;

    @Option(names = "--search", description = "Find the highest rate within --p99, starting from --rate if given.")
    private boolean search;

    @Option(names = "--p99", paramLabel = "MS", description = "The search's bound on the ack p99. Default: 20.")
    private double p99BoundMs = 20;

    @Option(names = "--search-runs", paramLabel = "N", description = "The most runs in a search. Default: 8.")
    private int searchRuns = 8;

    @Option(names = "--trials", description = "Print the result of every run of the search, and then the best.")
    private boolean trials;

    @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "When to start, in step with others.")
    private @Nullable Long startAt;

    @Option(
            names = "--in-step",
            description = "Before each run, print `ready` and read when to start, in Unix milliseconds.")
    private boolean inStep;

    @Option(
            names = "--on-cue",
            description =
                    "Run once for each line of standard input, with the KEY=VALUE settings on it. The clients stay.")
    private boolean onCue;

    @Option(names = "--dir", paramLabel = "DIR", description = "The local cluster, for its CPU time. Default: .weft.")
    private @Nullable Path folder;

    @Option(names = "--pids", paramLabel = "PID", split = ",", description = "Or the servers' processes, for that.")
    private @Nullable List<Long> pids;

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Option(
            names = "--driver",
            paramLabel = "CLASS",
            description = "Drive another log, through this on the class path.")
    private @Nullable Class<? extends Driver> driver;

    @Option(names = "--driver-set", paramLabel = "KEY=VALUE", description = "A setting of that driver.")
    private Map<String, String> driverSettings = new HashMap<>();

    /** Adds a flag for each setting of a workload. The last use of a flag wins, so scripts can pass more on. */
    @Spec
    void addWorkloadFlags(CommandSpec command) {
        spec = command;
        command.parser().overwrittenOptionsAllowed(true);
        for (Setting<?> setting : Workload.ALL) {
            OptionSpec.Builder option = OptionSpec.builder("--" + setting.key());
            if (setting.defaultText().equals("false")) {
                option.type(boolean.class).description(setting.description());
            } else {
                option.type(String.class)
                        .paramLabel(setting.defaultText().matches("\\d+") ? "N" : "VALUE")
                        .description(setting.description()
                                + (setting.defaultText().isEmpty() ? "" : " Default: " + setting.defaultText() + "."));
            }
            command.addOption(option.build());
        }
    }

    @Override
    public Integer call() throws IOException {
        Workload workload = workload();
        UsageException.require(
                !search && rates.size() < 2 || startAt == null,
                "--search and --rates take no --start-at: use --in-step");
        UsageException.require(!onCue || (!search && rates.isEmpty()), "--on-cue takes no --search or --rates");
        UsageException.require(searchRuns > 0 && p99BoundMs > 0, "--search-runs and --p99 must be above zero");
        if (!kafka.servers.isEmpty()) {
            UsageException.require(kafka.producers > 0, "--kafka-producers must be above zero");
            return run(new Bench(each -> new KafkaDriver(kafka, each)), workload);
        }
        if (driver != null) {
            Class<? extends Driver> type = driver;
            return run(new Bench(each -> load(type, each)), workload);
        }
        int cores = Runtime.getRuntime().availableProcessors();
        int clients = workload.get(Workload.READER_CLIENTS);
        int readThreads = Math.min(2 * workload.get(Workload.READERS), cores * 3 / 4);
        List<Weft> reading = new ArrayList<>();
        try (Weft publishing = publishingThreads > 0
                ? server.builder().threads(publishingThreads).connect()
                : connect(publishThreads(workload, cores))) {
            while (reading.size() < clients) {
                reading.add(
                        clients == 1
                                ? connect(readThreads)
                                : server.builder()
                                        .threads(Math.max(1, readThreads / clients))
                                        .connect());
            }
            return run(new Bench(each -> new WeftDriver(publishing, reading, server, each)), workload);
        } finally {
            reading.forEach(Weft::close);
        }
    }

    private Driver load(Class<? extends Driver> type, Workload workload) {
        try {
            return type.getConstructor(List.class, Map.class).newInstance(Mix.topics(workload), driverSettings);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot start " + type + ": " + (e.getCause() == null ? e : e.getCause()), e);
        }
    }

    /** Readers and publishers stand for other processes, so they share no threads, and many get more than a few. */
    private Weft connect(int threads) {
        boolean aboveDefault = threads > Math.min(4, Runtime.getRuntime().availableProcessors() / 4);
        return aboveDefault ? server.builder().threads(threads).connect() : server.connect();
    }

    /** A batch on a connection of its own costs about ten times as much, and such a client seldom shares its machine. */
    private int publishThreads(Workload workload, int cores) {
        int publishers = workload.get(Workload.PUBLISHERS);
        if (workload.get(Workload.OWN_CONNECTIONS) && workload.hasSingleMessages()) {
            return Math.min(
                    publishers / (PUBLISHERS_FOR_A_THREAD / 10), Math.max(cores * 3 / 8, Math.min(4, cores - 1)));
        }
        int most = Math.min(publishers / PUBLISHERS_FOR_A_THREAD, cores * 3 / 8);
        return search
                ? most
                : steps(workload).stream()
                        .mapToInt(step -> step.get(Workload.RATE))
                        .map(rate -> rate == 0 ? most : Math.min(most, rate / RATE_FOR_A_THREAD))
                        .max()
                        .orElse(most);
    }

    private Workload workload() throws IOException {
        UsageException.require(file == null || Files.exists(file), "there is no workload file " + file);
        Workload workload = Workload.defaults();
        String source = file + ": ";
        try {
            for (var line : (file == null ? Map.<String, String>of() : SettingsFile.read(file)).entrySet()) {
                workload = workload.with(line.getKey(), line.getValue());
            }
            source = "--";
            for (Setting<?> setting : Workload.ALL) {
                OptionSpec given = spec.commandLine().getParseResult().matchedOption("--" + setting.key());
                workload = given == null ? workload : workload.with(setting.key(), given.getValue());
            }
            source = "";
            workload.validate();
            return workload;
        } catch (IllegalArgumentException e) {
            throw new UsageException(source + e.getMessage());
        }
    }

    private int run(Bench bench, Workload workload) throws IOException {
        Scanner times = new Scanner(System.in, StandardCharsets.UTF_8);
        bench.serverPids(serverPids()).startWhen(() -> prepareStart(times));
        int status = 0;
        bench.progress(this::showProgress);
        bench.keepIfBroken(file -> System.err.println("weft: the history of this run is kept in " + file));
        if (onCue) {
            for (int i = 0; times.hasNextLine(); i++) {
                bench.history(history == null ? null : Path.of(history + "." + i));
                String cue = times.nextLine();
                status |= status(print(bench.run(UsageException.checked(() -> workload.withAll(cue)))));
            }
            return status;
        }
        List<Workload> steps = steps(workload);
        for (int i = 0; i < steps.size(); i++) {
            bench.history(history == null || steps.size() == 1 ? history : Path.of(history + "." + i));
            status |= status(print(bench.run(steps.get(i))));
        }
        return search ? status | search(bench.history(history).progress(second -> {}), workload) : status;
    }

    private @Nullable Instant prepareStart(Scanner times) {
        // Otherwise the run's first collections would copy every publisher, and pause for up to 90 ms.
        System.gc();
        if (!inStep) {
            return startAt == null ? null : Instant.ofEpochSecond(startAt);
        }
        System.out.println("ready");
        UsageException.require(times.hasNextLong(), "--in-step needs a time on standard input for each run");
        long startMs = times.nextLong();
        if (times.hasNextLine()) {
            times.nextLine();
        }
        return Instant.ofEpochMilli(startMs);
    }

    /** The runs that are no part of a search. */
    private List<Workload> steps(Workload workload) {
        if (rates.isEmpty() && !search) {
            return List.of(workload);
        }
        try {
            return rates.stream()
                    .map(text -> text.split(":", 2))
                    .map(parts -> workload.with("rate", parts[0])
                            .with("seconds", parts.length > 1 ? parts[1] : workload.get(Workload.SECONDS)))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new UsageException("--rates: " + e.getMessage());
        }
    }

    private Result print(Result result) {
        if (json) {
            System.out.println(Results.JSON.<ObjectNode>valueToTree(result));
        } else {
            System.out.println(result.summary());
        }
        return result;
    }

    private int search(Bench bench, Workload workload) throws IOException {
        RateSearch found = RateSearch.run(
                rate -> {
                    Result result = bench.run(workload.with("rate", rate));
                    return trials ? print(result) : result;
                },
                workload.get(Workload.RATE),
                p99BoundMs,
                searchRuns,
                this::showTrial);
        Result best = found.best();
        if (best == null) {
            throw new IOException("no rate that was tried met a p99 of " + p99BoundMs
                    + " ms. Raise --p99, or start lower with --rate");
        }
        if (json) {
            ObjectNode tree = Results.JSON.valueToTree(best);
            tree.putObject("search").put("p99_bound_ms", p99BoundMs).putPOJO("trials", found.trials());
            Output.json(tree);
        } else {
            System.out.println(best.summary());
        }
        return status(best);
    }

    /** Load that could not be sent is a finding about capacity. A sent message that cannot be accounted for is not. */
    private static int status(Result result) {
        Result.Messages messages = result.messages();
        String problem = null;
        if (result.violations() > 0) {
            problem = "promises were broken. See the history with weft check --print";
        } else if (messages.unanswered() > 0 || messages.acknowledged() == 0 && result.offeredPerS() > 0) {
            problem = "the cluster left messages unacknowledged. See weft status, or raise --drain";
        } else if (messages.undelivered() > 0) {
            problem = "a reader fell behind retention or did not catch up. Lower --rate, or raise --drain";
        }
        if (problem != null) {
            System.err.println("weft: " + problem);
        }
        return problem == null ? 0 : 1;
    }

    private void showTrial(RateSearch.Trial trial) {
        if (!trials) {
            System.err.printf(
                    "%,11d/s offered  %,11.0f/s acked   %s   %s%n",
                    trial.rate(),
                    trial.ackedPerS(),
                    trial.ackMs(),
                    trial.rate() == 0 ? "(no limit)" : trial.passed() ? "passed" : "failed");
        }
    }

    private void showProgress(Result.Second second) {
        if (!quiet) {
            System.err.printf(
                    "%7s %,11d acked %,12d delivered   ack p99 %8.2f ms   max %8.2f ms%n",
                    second.second() < 0 ? "warm-up" : second.second() + 1 + " s",
                    second.acked(),
                    second.delivered(),
                    second.ackP99Ms(),
                    second.ackMaxMs());
        }
    }

    private List<Long> serverPids() throws IOException {
        Path home = folder == null ? Path.of(".weft") : folder;
        if (pids != null
                || folder == null && !(kafka.servers.isEmpty() && driver == null && LocalCluster.existsIn(home))) {
            return pids == null ? List.of() : pids;
        }
        LocalCluster cluster = LocalCluster.open(home);
        List<String> asked = Arrays.asList(server.servers().split(","));
        if (cluster.nodes().stream().noneMatch(node -> asked.contains(node.address()))) {
            UsageException.require(folder == null, "--server names no node of " + home + ": " + cluster.servers());
            return List.of();
        }
        return cluster.nodes().stream()
                .flatMap(node -> node.process().stream())
                .map(ProcessHandle::pid)
                .toList();
    }
}
