package io.weft.testing.process;

import io.weft.cli.bench.Result;
import io.weft.cli.bench.Workload;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import io.weft.testing.process.Saboteur.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A long run of random faults on real processes. Node 1 is never restarted, so that a leak would show in it. */
@Command(
        name = "weft-testing/soak",
        description = "Stages random faults on a loaded local cluster, and checks the history.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
public final class Soak implements Callable<Integer> {
    private static final int LONG_WAIT_MS = 2000;
    private static final Duration SAMPLE_EVERY = Duration.ofMinutes(1);

    @Option(names = "--minutes")
    int minutes = 30;

    @Option(names = "--faults", description = "f. The cluster has 2f+2 nodes.")
    int faults = 2;

    @Option(names = "--rate", description = "Messages of 1 KiB a second.")
    int rate = 5_000;

    @Option(names = "--retention", description = "Bytes that each broker keeps.")
    String retention = "256MiB";

    @Option(names = "--seed", description = "Fixes the faults, though not how they fall.")
    long seed = 1;

    @Option(names = "--port")
    int port = 7700;

    @Option(names = "--data", description = "Where the cluster's temporary folder goes.")
    Path data = Path.of("target");

    @Option(names = "--logs", description = "Where the nodes' logs are kept.")
    Path logs = Path.of("target/soak-logs");

    private final Map<Fault, Integer> staged = new TreeMap<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new Soak()).execute(args));
    }

    @Override
    public Integer call() throws IOException {
        Layout layout = new Layout().faults(faults).set("lanes", "2").set("retention.bytes", retention);
        Workload workload = Workload.defaults()
                .with("rate", rate)
                .with("seconds", 60 * minutes)
                .with("publishers", 200)
                .with("batch", 8)
                .with("churn", 5)
                .with("readers", 2)
                .with("threads", 2)
                .with("drain", 120);
        try (Saboteur saboteur = new Saboteur(data, layout, 2 * faults + 2, port)) {
            Drill drill = saboteur.drill();
            try {
                Result result = drill.underLoad(workload, () -> sabotage(saboteur));
                printLongWaits(result);
                System.out.println(result.summary());
                System.out.println("faults      " + staged);
                System.out.println("trimmed     below " + drill.awaitWhole().start());
                boolean isRead = drill.replay().isComplete();
                Cli.Ran check = drill.check();
                System.out.print(check.out() + check.err());
                return result.isComplete() && isRead ? check.status() : 1;
            } finally {
                drill.keepLogs(logs);
            }
        }
    }

    private void sabotage(Saboteur saboteur) throws IOException {
        Random random = new Random(seed);
        List<LocalNode> nodes = new ArrayList<>(saboteur.drill().cluster().nodes());
        LocalNode survivor = nodes.get(0);
        for (LocalNode node : nodes) {
            saboteur.backUp(node);
        }
        long startNs = System.nanoTime();
        Duration nextSample = Duration.ZERO;
        for (Duration now = Duration.ZERO;
                now.toMinutes() < minutes;
                now = Duration.ofNanos(System.nanoTime() - startNs)) {
            if (now.compareTo(nextSample) >= 0) {
                sample(now, survivor);
                saboteur.backUp(nodes.get(random.nextInt(nodes.size())));
                nextSample = nextSample.plus(SAMPLE_EVERY);
            }
            Collections.shuffle(nodes, random);
            for (LocalNode victim : nodes.subList(0, 1 + random.nextInt(faults))) {
                Fault drawn = Fault.values()[random.nextInt(Fault.values().length)];
                Fault fault = drawn.endsProcess() && victim.equals(survivor) ? Fault.PAUSE : drawn;
                System.out.printf("%5d s  %s at node %d%n", now.toSeconds(), fault, victim.id());
                saboteur.stage(fault, List.of(victim));
                staged.merge(fault, 1, Integer::sum);
                Drill.sleep(Duration.ofMillis(random.nextInt(500)));
            }
            Drill.sleep(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1_000 : 8_000)));
            saboteur.heal();
            Drill.sleep(Duration.ofMillis(random.nextInt(2_000)));
        }
    }

    /** Each is listed under the second in which it ended, on the same scale as the faults. */
    private static void printLongWaits(Result result) {
        for (Result.Second each : result.timeline()) {
            if (Math.max(each.ackMaxMs(), each.deliveryMaxMs()) > LONG_WAIT_MS) {
                System.out.printf(
                        "%5d s  an acknowledgement took %.0f ms, and a delivery %.0f ms%n",
                        each.second(), each.ackMaxMs(), each.deliveryMaxMs());
            }
        }
    }

    private static void sample(Duration now, LocalNode node) throws IOException {
        System.out.printf(
                "%5d s  memory of node %d: %s; of the clients: %d KiB%n",
                now.toSeconds(),
                node.id(),
                Footprint.of(node),
                Footprint.liveHeapBytes(ProcessHandle.current().pid()) >> 10);
    }
}
