package io.weft.cli;

import io.weft.cli.bench.Bench;
import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.common.UsageException;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Runs a local cluster under load, kills a node, checks every answer, and cleans up.")
final class DemoCommand implements Callable<Integer> {
    private static final int PUBLISHERS = 200;
    private static final int GROUPS = 3;
    private static final int MESSAGE_BYTES = 256;
    private static final int WARMUP_SECONDS = 3;

    @Option(names = "--seconds", paramLabel = "N", description = "How long it publishes. Default: 10.")
    private int seconds = 10;

    @Option(names = "--rate", paramLabel = "N", description = "Messages a second. Default: 2,000 a core, up to 50,000.")
    private int rate = Math.min(50_000, 2_000 * Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where its data goes meanwhile. Default: the temporary folder.")
    private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException {
        Workload workload = UsageException.checked(() -> Workload.defaults()
                .with("publishers", PUBLISHERS)
                .with("rate", rate)
                .with("size", MESSAGE_BYTES)
                .with("batch", 8)
                .with("readers", GROUPS)
                .with("read", "group")
                .with("warmup", WARMUP_SECONDS)
                .with("seconds", seconds));
        System.err.println("Starting five nodes, each a process. Any two may fail.");
        Result result;
        try (LocalCluster cluster = LocalCluster.temporary(folder, new Layout().set("retention.bytes", "1GiB"));
                Weft weft = cluster.connect()) {
            System.err.printf(
                    "%d publishers send %,d messages a second, and %d groups each read them all.%n",
                    PUBLISHERS, rate, GROUPS);
            result = Bench.of(weft).progress(second -> show(cluster, second)).run(workload);
        }
        System.out.println(result.summary().stripTrailing());
        if (result.violations() > 0 || !result.isComplete()) {
            throw new IOException("the demo failed: see the summary above");
        }
        System.out.println("Every message was acknowledged, and every group read it at its position.");
        return 0;
    }

    private void show(LocalCluster cluster, Result.Second second) {
        System.err.printf(
                "%8s  %,9d acknowledged  %,10d delivered  ack p99 %7.1f ms%n",
                second.second() < 0 ? "warm-up" : second.second() + 1 + " s",
                second.acked(),
                second.delivered(),
                second.ackP99Ms());
        if (second.second() + 1 == (seconds + 1) / 2) {
            killLeader(cluster);
        }
    }

    private static void killLeader(LocalCluster cluster) {
        try {
            int leader = cluster.status().rootLeader();
            int victim = Math.max(1, leader);
            System.err.println("Killing node " + victim + (victim == leader ? ", which leads the root." : "."));
            cluster.node(victim).kill();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
