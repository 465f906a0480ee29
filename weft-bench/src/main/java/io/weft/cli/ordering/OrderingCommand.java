package io.weft.cli.ordering;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.weft.cli.common.Output;
import io.weft.cli.common.UsageException;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.membership.NodeAgent;
import io.weft.core.shard.ShardSettings;
import io.weft.core.view.ShardInfo;
import io.weft.node.ProcessHost;
import io.weft.protocol.net.netty.Gate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weft bench ordering}. This process joins the cluster as a node with no role, and runs the synthetic brokers. */
@Command(
        name = "ordering",
        description = "Measures the ordering layer alone, on a cluster that it starts, and checks every grant.")
public final class OrderingCommand implements Callable<Integer> {
    private static final int PATIENCE_SECONDS = 120;

    @Option(names = "--publishers", paramLabel = "N", description = "In all. Default: ${DEFAULT-VALUE}")
    private int publishers = 1_000_000;

    @Option(names = "--shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
    private int shards = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure. Default: ${DEFAULT-VALUE}")
    private int seconds = 10;

    @Option(names = "--warmup", paramLabel = "N", description = "Seconds before that. Default: ${DEFAULT-VALUE}")
    private int warmupSeconds = 8;

    @Option(names = "--rate", paramLabel = "N", description = "Descriptors a second, open loop. Default: the most")
    private long ratePerS;

    @Option(names = "--uniform", description = "Pick publishers evenly, not by Zipf(1)")
    private boolean uniform;

    @Option(names = "--threads", paramLabel = "N", description = "That send, for each shard. Default: ${DEFAULT-VALUE}")
    private int threads = 2;

    @Option(
            names = "--window",
            paramLabel = "N",
            description = "Descriptors in flight for each shard. Default: ${DEFAULT-VALUE}")
    private int window = 65_536;

    @Option(names = "--gap", paramLabel = "MS", description = "How late a missing batch is. Default: ${DEFAULT-VALUE}")
    private int gapMs = 5;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
    private int nodes = 5;

    @Option(names = "--faults", paramLabel = "F", description = "Default: ${DEFAULT-VALUE}")
    private int faults = 2;

    @Option(names = "--dir", paramLabel = "D", description = "Where the cluster keeps its data until it is deleted")
    private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--json", description = "Print the result as JSON")
    private boolean json;

    /** The shares count all batches of the run, and the rest only what was answered while measuring. */
    record Result(
            long descriptorsPerS,
            Latency grantMs,
            double heldShare,
            double repeatedShare,
            long lost,
            long sentBack,
            Servers.Cost servers,
            long violations) {}

    record Latency(double p50, double p99, double p999, double max) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (shards < 1 || threads < 1 || seconds < 1 || warmupSeconds < 0 || ratePerS < 0 || gapMs < 0) {
            throw new UsageException("--shards, --threads and --seconds must be above 0, and no number below 0");
        }
        if (publishers < (long) shards * threads || window < threads || window > 1 << 22) {
            throw new UsageException("each sending thread needs a publisher, and a window of 1 to 4,194,304");
        }
        Layout layout = new Layout()
                .nodes(nodes)
                .faults(faults)
                .set(ClusterSettings.SHARDS.key(), String.valueOf(shards))
                .set(ClusterSettings.GATHER_BATCHES.key(), "0")
                .set(ShardSettings.LOOPS.key(), String.valueOf(Math.min(shards, 64)));
        settings.forEach(layout::set);
        System.err.println("Starting " + nodes + " nodes");
        Result result;
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                ProcessHost host = new ProcessHost(
                        cluster.add(Map.of(NodeSettings.ROLES.key(), "")).configuration())) {
            host.listen(Gate.OPEN, listener -> null);
            result = measure(host, new Servers(cluster.nodes().subList(0, nodes)));
        }
        print(result);
        return result.violations == 0 ? 0 : 1;
    }

    private Result measure(ProcessHost host, Servers servers)
            throws IOException, InterruptedException, ExecutionException {
        NodeAgent agent = new NodeAgent(host);
        agent.start();
        int senders = shards * threads;
        List<SyntheticBroker> brokers = new ArrayList<>();
        for (int i = 0; i < senders; i++) {
            int sender = i;
            brokers.add(await("joining the cluster", onNewLoop(host, agent, cluster -> {
                ShardInfo shard = cluster.view().shards().get(sender / threads);
                int own = (publishers + sender) / senders;
                long rate = ratePerS == 0 ? 0 : Math.max(1, ratePerS / senders);
                return new SyntheticBroker(
                        host, cluster, new Load(shard.id(), own, rate, window / threads, !uniform, gapMs * 1_000_000L));
            })));
        }
        System.err.println("Opening " + publishers + " publishers");
        for (SyntheticBroker broker : brokers) {
            await("opening publishers", broker.ready);
        }
        System.err.println("Sending for " + warmupSeconds + " + " + seconds + " s");
        long fromNs = System.nanoTime() + SECONDS.toNanos(warmupSeconds);
        brokers.forEach(broker -> broker.run(fromNs, fromNs + SECONDS.toNanos(seconds)));
        // The first look at the metrics is slow, so it falls in the warm-up.
        servers.watch(fromNs);
        Servers.Cost cost = servers.watch(fromNs + SECONDS.toNanos(seconds));
        GrantTally total = new GrantTally();
        for (SyntheticBroker broker : brokers) {
            total.add(await("waiting for the last answers", broker.finished));
        }
        Histogram us = total.grantUs;
        return new Result(
                us.getTotalCount() / seconds,
                new Latency(
                        us.getValueAtPercentile(50) / 1e3,
                        us.getValueAtPercentile(99) / 1e3,
                        us.getValueAtPercentile(99.9) / 1e3,
                        us.getMaxValue() / 1e3),
                (double) total.held / total.batches,
                (double) total.repeats / total.batches,
                total.lost,
                total.sentBack,
                cost,
                total.totalViolations());
    }

    private static <T> CompletableFuture<T> onNewLoop(ProcessHost host, NodeAgent agent, Function<Cluster, T> make) {
        CompletableFuture<T> made = new CompletableFuture<>();
        agent.onJoined(host.newLoop("synthetic"), cluster -> made.complete(make.apply(cluster)));
        return made;
    }

    private static <T> T await(String what, CompletableFuture<T> step)
            throws IOException, InterruptedException, ExecutionException {
        try {
            return step.get(PATIENCE_SECONDS, SECONDS);
        } catch (TimeoutException e) {
            throw new IOException("gave up " + what + " after " + PATIENCE_SECONDS + " s. Try a smaller load", e);
        }
    }

    private void print(Result result) throws IOException {
        if (json) {
            Output.json(result);
            return;
        }
        Latency ms = result.grantMs;
        Servers.Cost cost = result.servers;
        System.out.printf(
                Locale.ROOT,
                "%,d descriptors/s (ordering only)%n"
                        + "grant p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms%n"
                        + "%.1f%% held, %.1f%% repeated, %,d lost on purpose, %,d sent back%n"
                        + "busiest shard %.2f cores, root %.2f cores for %,d commits/s and %,d slices/s%n"
                        + "at most %,d holds in a shard, and %,d MiB of old heap in a node%n"
                        + "%d violations%n",
                result.descriptorsPerS,
                ms.p50,
                ms.p99,
                ms.p999,
                ms.max,
                100 * result.heldShare,
                100 * result.repeatedShare,
                result.lost,
                result.sentBack,
                cost.shardCores(),
                cost.rootCores(),
                cost.rootCommitsPerS(),
                cost.slicesPerS(),
                cost.mostHolds(),
                cost.mostOldHeapMib(),
                result.violations);
    }
}
