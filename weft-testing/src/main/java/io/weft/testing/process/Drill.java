package io.weft.testing.process;

import io.weft.cli.bench.Bench;
import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.common.NodeCaller;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cluster of real processes that takes recorded load while something is done to it. */
final class Drill implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

    /** What is done to the cluster. It starts with the first measured second. */
    interface Script {
        void run() throws IOException;
    }

    private final LocalCluster cluster;
    private final Weft weft;
    private final List<Path> histories = new ArrayList<>();
    private final NodeCaller caller;
    /** The node that is asked for the status, for as long as it reaches a leader. */
    private int informant = 1;

    Drill(Path parent, Layout layout) throws IOException {
        cluster = LocalCluster.temporary(parent, layout);
        weft = cluster.connect();
        caller = new NodeCaller(cluster.credentials());
    }

    LocalCluster cluster() {
        return cluster;
    }

    /** Returns when the script has ended and the load has drained. The workload needs a warm-up. */
    Result underLoad(Workload workload, Script script) throws IOException {
        CompletableFuture<Boolean> warm = new CompletableFuture<>();
        Bench bench = recordingBench().progress(second -> {
            if (second.second() == -1) {
                warm.complete(true);
            }
        });
        CompletableFuture<Result> result =
                CompletableFuture.supplyAsync(() -> bench.run(workload), task -> new Thread(task, "load").start());
        CompletableFuture.anyOf(warm, result).join();
        script.run();
        return result.join();
    }

    /** Reads all that the log still holds, so that {@link #check} compares it with what was acknowledged. */
    Result replay() {
        return recordingBench()
                .run(Workload.defaults()
                        .with("publishers", 0)
                        .with("replay", true)
                        .with("warmup", 0)
                        .with("seconds", 1)
                        .with("drain", PATIENCE.toSeconds()));
    }

    /** Gives every history so far to {@code weft check}. */
    Cli.Ran check() throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("check"));
        arguments.addAll(histories);
        return Cli.at(cluster.servers()).run(arguments.toArray());
    }

    /** Waits until every node is up, no voter is catching up, and every segment has f+1 copies. */
    Status.Report awaitWhole() throws IOException {
        cluster.awaitReady();
        return awaitStatus(
                "the cluster is whole",
                report -> report.ready()
                        && report.nodes().stream().allMatch(Status.Node::up)
                        && report.absentVoters().isEmpty()
                        && report.underReplicatedSegments() == 0);
    }

    Status.Report awaitStatus(String what, Predicate<Status.Report> condition) throws IOException {
        long endNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            Status.Report report = askStatus();
            if (report == null || report.rootLeader() == 0) {
                informant = informant % cluster.nodes().size() + 1;
            } else if (condition.test(report)) {
                return report;
            }
            if (System.nanoTime() - endNs > 0) {
                throw new IOException("waited in vain until " + what + "; last status: " + report);
            }
            sleep(POLL);
        }
    }

    /** Copies the nodes' logs, which otherwise end with the cluster. */
    void keepLogs(Path folder) throws IOException {
        Files.createDirectories(folder);
        for (LocalNode node : cluster.nodes()) {
            Files.copy(node.log(), folder.resolve(node.log().getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    static void sleep(Duration time) {
        long endNs = System.nanoTime() + time.toNanos();
        while (endNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    @Override
    public void close() throws IOException {
        try (cluster;
                caller) {
            weft.close();
        }
    }

    private Status.@Nullable Report askStatus() {
        try {
            return caller.askAny(cluster.node(informant).address(), new Status(), ASK_TIMEOUT);
        } catch (IOException e) {
            return null;
        }
    }

    private Bench recordingBench() {
        Path file = cluster.folder().resolve(histories.size() + ".history");
        histories.add(file);
        return Bench.of(weft).history(file);
    }
}
