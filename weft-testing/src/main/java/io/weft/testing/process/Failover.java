package io.weft.testing.process;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.common.Output;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures what clients feel when a node dies or freezes under the main job. docs/failures.md defines the figures. */
@Command(
        name = "bench/failover",
        description = "Kills and pauses nodes of a loaded local cluster, and reports the stalls.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
public final class Failover implements Callable<Integer> {
    private static final double NORMAL_P99_MS = 20;
    private static final int BASELINE_SECONDS = 5;
    private static final int REPAIR_SECONDS = 10;

    enum Target {
        BROKER,
        SHARD,
        ROOT
    }

    enum Fault {
        KILL,
        PAUSE
    }

    /** {@code normalAfterS} exceeds the trial's seconds if p99 never came back. {@code repairS} is 0 if not measured. */
    private record Trial(Result result, int normalAfterS, double repairS) {}

    @Option(names = "--rate", required = true, description = "Messages of 1 KiB a second, such as 70%% of capacity.")
    long rate;

    @Option(names = "--trials", description = "For each target and fault.")
    int trials = 10;

    @Option(names = "--repairs", description = "How many of them leave the node down until its copies are made again.")
    int repairs = 1;

    @Option(names = "--targets", split = ",")
    List<Target> targets = List.of(Target.values());

    @Option(names = "--kinds", split = ",")
    List<Fault> kinds = List.of(Fault.values());

    @Option(names = "--warmup", description = "Seconds of load before each fault.")
    int warmup = 2;

    @Option(names = "--seconds", description = "Seconds of load after it.")
    int seconds = 3;

    @Option(names = "--faults", description = "f. There are 2f+1 nodes with every role, and one that is only a broker.")
    int faults = 2;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets a key on every node.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--retention", description = "Bytes that each broker keeps.")
    String retention = "4GiB";

    @Option(names = "--port")
    int port = 7800;

    @Option(names = "--data", description = "Where the cluster's temporary folder goes; /dev/shm for tmpfs.")
    Path data = Path.of("target");

    @Option(names = "--logs", description = "Where the nodes' logs are kept.")
    Path logs = Path.of("target/failover-logs");

    private double normalP99Ms;
    private boolean isBroken;

    public static void main(String[] args) {
        System.exit(new CommandLine(new Failover())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        Layout layout = new Layout()
                .faults(faults)
                .nodes(brokerOnly())
                .port(port)
                .set(brokerOnly(), "roles", "broker")
                .set("retention.bytes", retention);
        settings.forEach(layout::set);
        try (Drill drill = new Drill(data, layout)) {
            try {
                measure(drill);
            } finally {
                drill.keepLogs(logs);
            }
        }
        return isBroken ? 1 : 0;
    }

    private void measure(Drill drill) throws IOException {
        Result calm = drill.underLoad(workload(BASELINE_SECONDS).with("warmup", 2 * BASELINE_SECONDS), () -> {});
        normalP99Ms = Math.max(NORMAL_P99_MS, 2 * calm.ackMs().p99());
        System.err.println("With no fault:\n" + calm.summary());
        List<List<?>> rows = new ArrayList<>();
        for (Target target : targets) {
            for (Fault fault : kinds) {
                List<Trial> done = new ArrayList<>();
                for (int turn = 0; turn < trials; turn++) {
                    done.add(trial(drill, target, fault, turn));
                }
                rows.add(row(target, fault, done));
            }
        }
        System.out.printf(
                "%,d messages/s, f = %d, %d trials each. With no fault: p99 %.1f ms, stall %.0f ms%n",
                rate, faults, trials, calm.ackMs().p99(), calm.longestStallMs());
        Output.table("TARGET FAULT WORST_STALL_MS MEDIAN_STALL_MS P99_NORMAL_AFTER COPIES_RESTORED_S", rows);
    }

    private Trial trial(Drill drill, Target target, Fault fault, int turn) throws IOException {
        boolean awaitsRepair = turn >= trials - repairs;
        AtomicLong repairNs = new AtomicLong();
        List<LocalNode> hit = new ArrayList<>();
        drill.awaitWhole();
        Result result = drill.underLoad(workload(awaitsRepair ? REPAIR_SECONDS : seconds), () -> {
            LocalNode victim =
                    drill.cluster().node(victim(drill.awaitStatus("it leads", Status.Report::ready), target));
            System.err.printf(
                    "%tT.%<tL %s %s, node %d: ", LocalTime.now(ZoneId.systemDefault()), fault, target, victim.id());
            hit.add(victim);
            long faultNs = System.nanoTime();
            if (fault == Fault.KILL) {
                victim.kill();
            } else {
                victim.pause();
            }
            if (awaitsRepair) {
                awaitRepair(drill, victim.id());
                repairNs.set(System.nanoTime() - faultNs);
            }
        });
        if (fault == Fault.KILL) {
            hit.get(0).start();
        } else {
            hit.get(0).resume();
        }
        isBroken |= result.violations() > 0 || !result.isComplete();
        Trial trial = new Trial(result, normalAfterS(result), repairNs.get() / 1e9);
        System.err.printf(
                "publisher %.0f ms, reader %.0f ms, p99 normal after %s, %d violations%s%n",
                result.publisherStallMs(),
                result.readerStallMs(),
                inWords(trial.normalAfterS),
                result.violations(),
                result.isComplete() ? "" : ", incomplete: " + result.messages());
        return trial;
    }

    /** The leader is asked through other nodes, and the answer can be late by what a frozen one costs. */
    private static void awaitRepair(Drill drill, int victim) throws IOException {
        drill.awaitStatus(
                "every segment has f+1 copies without node " + victim,
                report -> report.nodes().stream().noneMatch(node -> node.id() == victim && node.up())
                        && report.underReplicatedSegments() == 0);
    }

    /** For a shard, the node that owns the most, unless it is the root's leader. */
    private int victim(Status.Report report, Target target) {
        return switch (target) {
            case BROKER -> brokerOnly();
            case ROOT -> report.rootLeader();
            case SHARD ->
                report.shards().stream()
                        .map(Status.Shard::node)
                        .max(Comparator.comparingLong(node -> node == report.rootLeader() ? 0 : shardsOn(report, node)))
                        .orElseThrow();
        };
    }

    private static long shardsOn(Status.Report report, int node) {
        return report.shards().stream().filter(shard -> shard.node() == node).count();
    }

    /** The first whole second after the fault with a normal p99 and nine tenths of the rate acknowledged. */
    private int normalAfterS(Result result) {
        return result.timeline().stream()
                .filter(each -> each.second() > 0 && each.ackP99Ms() <= normalP99Ms && each.acked() >= 0.9 * rate)
                .mapToInt(Result.Second::second)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
    }

    private List<?> row(Target target, Fault fault, List<Trial> done) {
        double[] stalls = done.stream()
                .mapToDouble(trial -> trial.result.longestStallMs())
                .sorted()
                .toArray();
        int normalAfterS = done.stream().mapToInt(Trial::normalAfterS).max().orElseThrow();
        double repairS = done.stream().mapToDouble(Trial::repairS).max().orElseThrow();
        return List.of(
                target.name().toLowerCase(Locale.ROOT),
                fault.name().toLowerCase(Locale.ROOT),
                Math.round(stalls[stalls.length - 1]),
                Math.round(stalls[stalls.length / 2]),
                inWords(normalAfterS),
                repairS == 0 ? "-" : String.format("%.1f", repairS));
    }

    private static String inWords(int normalAfterS) {
        return normalAfterS == Integer.MAX_VALUE ? "the trial" : normalAfterS + " s";
    }

    private Workload workload(int length) {
        return Workload.defaults().with("rate", rate).with("warmup", warmup).with("seconds", length);
    }

    private int brokerOnly() {
        return 2 * faults + 2;
    }
}
