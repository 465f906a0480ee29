package io.weft.testing.process;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Row 25 of the faults to survive. Three small nodes take a checked load while a {@link Crowd} pushes on every limit. One
 * node is killed for a while, so that the others must hold all shards.
 */
@Command(
        name = "weft-testing/limits",
        description = "Uses every documented limit at once on small nodes, under checked load.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
public final class Limits implements Callable<Integer> {
    private static final int NODES = 3;
    private static final long MACHINE_BYTES = 1L << 30;
    private static final int DESCRIPTORS = 1024;
    private static final int SAMPLES = 20;
    private static final int KILL_AT = 5;
    private static final int RESTART_AT = 7;

    /** Memory is level if the last quarter's least and mean are each at most this much above the quarter before. */
    private static final double LEVEL = 1.1;

    @Option(names = "--minutes")
    int minutes = 10;

    @Option(names = "--rate", description = "Checked messages of 1 KiB a second.")
    int rate = 2_000;

    @Option(names = "--secure", description = "With TLS.")
    boolean secure;

    @Option(names = "--port", description = "The first of six.")
    int port = 7700;

    @Option(names = "--data", description = "Where the cluster's temporary folder goes. It takes 8 GiB.")
    Path data = Path.of("target");

    @Option(names = "--logs", description = "Where the nodes' logs are kept.")
    Path logs = Path.of("target/limits-logs");

    /** For each sample, the footprint of each node that is meant to run. */
    private final List<List<Footprint>> samples = new ArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new Limits()).execute(args));
    }

    @Override
    public Integer call() throws IOException {
        Layout layout = new Layout()
                .nodes(NODES)
                .faults(1)
                .port(port)
                .secure(secure)
                .set("kafka.port", String.valueOf(port + NODES))
                .set("retention.bytes", "2GiB");
        for (int node = 1; node <= NODES; node++) {
            layout.jvmOption(node, "-XX:MaxRAM=" + MACHINE_BYTES);
        }
        Workload workload = Workload.defaults()
                .with("rate", rate)
                .with("seconds", 60 * minutes)
                .with("publishers", 100)
                .with("batch", 8)
                .with("read", "group")
                .with("threads", 1)
                .with("drain", 120);
        try (Drill drill = new Drill(data, layout)) {
            try {
                for (LocalNode node : drill.cluster().nodes()) {
                    Footprint.limitDescriptors(node, DESCRIPTORS);
                }
                Result result = drill.underLoad(workload, () -> press(drill));
                System.out.println(result.summary());
                drill.awaitWhole();
                boolean isRead = drill.replay().isComplete();
                Cli.Ran check = drill.check();
                System.out.print(check.out() + check.err());
                boolean passed = isWithinMemory() & result.isComplete() && isRead && check.status() == 0;
                System.out.println(passed ? "PASS" : "FAIL");
                return passed ? 0 : 1;
            } finally {
                drill.keepLogs(logs);
            }
        }
    }

    private void press(Drill drill) throws IOException {
        List<LocalNode> nodes = drill.cluster().nodes();
        LocalNode victim = nodes.get(NODES - 1);
        long startNs = System.nanoTime();
        try (Crowd crowd = new Crowd()) {
            new HttpCrowd(drill.cluster(), crowd).start();
            new NativeCrowd(drill.cluster(), crowd).start();
            new KafkaCrowd(drill.cluster(), crowd).start();
            for (int sample = 1; sample <= SAMPLES; sample++) {
                Duration due = Duration.ofMinutes(minutes).multipliedBy(sample).dividedBy(SAMPLES);
                Drill.sleep(due.minusNanos(System.nanoTime() - startNs));
                List<Footprint> footprints = new ArrayList<>();
                for (LocalNode node : nodes) {
                    if (node != victim || sample <= KILL_AT || sample > RESTART_AT) {
                        footprints.add(Footprint.of(node));
                    }
                }
                System.out.printf("%5d s  %s%n", due.toSeconds(), footprints);
                samples.add(footprints);
                if (sample == KILL_AT) {
                    victim.kill();
                } else if (sample == RESTART_AT) {
                    victim.start();
                    Footprint.limitDescriptors(victim, DESCRIPTORS);
                }
            }
            System.out.println(crowd.report());
        }
    }

    private boolean isWithinMemory() {
        long peak = samples.stream()
                .flatMap(List::stream)
                .mapToLong(Footprint::peakResidentBytes)
                .max()
                .orElseThrow();
        double heapGrowth = growth(Footprint::liveHeapBytes);
        double residentGrowth = growth(Footprint::residentBytes);
        System.out.printf(
                "memory      at most %d MiB resident; last quarter against the one before: live heap %.2f, resident %.2f%n",
                peak >> 20, heapGrowth, residentGrowth);
        return peak <= MACHINE_BYTES && heapGrowth <= LEVEL && residentGrowth <= LEVEL;
    }

    /** Batches in flight add up to 100 MiB to a sample, which blurs the mean. The least misses growth that begins late. */
    private double growth(ToLongFunction<Footprint> measure) {
        return Math.max(
                growth(measure, LongSummaryStatistics::getMin), growth(measure, LongSummaryStatistics::getAverage));
    }

    private double growth(ToLongFunction<Footprint> measure, ToDoubleFunction<LongSummaryStatistics> statistic) {
        return sumOfNodes(SAMPLES * 3 / 4, SAMPLES, measure, statistic)
                / sumOfNodes(SAMPLES / 2, SAMPLES * 3 / 4, measure, statistic);
    }

    private double sumOfNodes(
            int from, int to, ToLongFunction<Footprint> measure, ToDoubleFunction<LongSummaryStatistics> statistic) {
        return IntStream.range(0, NODES)
                .mapToObj(node -> samples.subList(from, to).stream()
                        .mapToLong(sample -> measure.applyAsLong(sample.get(node)))
                        .summaryStatistics())
                .mapToDouble(statistic)
                .sum();
    }
}
