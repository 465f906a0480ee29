package io.weft.cli.ordering;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.weft.cli.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Watches what a run costs the nodes: their metrics, and their threads' CPU time as Linux gives it, or 0 elsewhere. */
final class Servers {
    private static final long SAMPLE_MS = 500;

    private final List<LocalNode> nodes;
    private double mostHolds;
    private double mostOldBytes;

    /**
     * @param shardCores what the busiest shard's thread took, which cannot pass 1
     * @param rootCores the same for the root's leader
     * @param mostHolds the most early batches that one shard was seen to hold
     * @param mostOldHeapMib the largest old generation that one node was seen to have, garbage included
     */
    record Cost(
            double shardCores,
            double rootCores,
            long rootCommitsPerS,
            long slicesPerS,
            long mostHolds,
            long mostOldHeapMib) {}

    private record Sample(long atNs, Map<String, Long> threadNs, double commits, double slices) {}

    Servers(List<LocalNode> nodes) {
        this.nodes = nodes;
    }

    /** Blocks for that long. */
    Cost watch(long untilNs) throws IOException, InterruptedException {
        Sample first = sample();
        Sample last;
        do {
            MILLISECONDS.sleep(Math.min(SAMPLE_MS, (untilNs - System.nanoTime()) / 1_000_000));
            last = sample();
        } while (last.atNs - untilNs < -SAMPLE_MS * 1_000_000 / 2);
        double seconds = (last.atNs - first.atNs) / 1e9;
        return new Cost(
                busiest("shard-", first, last),
                busiest("root\n", first, last),
                Math.round((last.commits - first.commits) / seconds),
                Math.round((last.slices - first.slices) / seconds),
                (long) mostHolds,
                (long) mostOldBytes >> 20);
    }

    private static double busiest(String name, Sample first, Sample last) {
        long mostNs = last.threadNs.entrySet().stream()
                .filter(thread -> thread.getKey().startsWith(name))
                .mapToLong(thread -> thread.getValue() - first.threadNs.getOrDefault(thread.getKey(), 0L))
                .max()
                .orElse(0);
        return Math.round(100.0 * mostNs / (last.atNs - first.atNs)) / 100.0;
    }

    private Sample sample() throws IOException {
        long atNs = System.nanoTime();
        Map<String, Long> threadNs = new HashMap<>();
        for (LocalNode node : nodes) {
            node.process().ifPresent(process -> readThreads(process.pid(), threadNs));
        }
        double commits = 0;
        double slices = 0;
        for (LocalNode node : nodes) {
            for (String line : scrape(node)) {
                if (line.startsWith("weft_root_commit_seconds_count")) {
                    commits += value(line);
                } else if (line.startsWith("weft_shard_slices_total")) {
                    slices += value(line);
                } else if (line.startsWith("weft_shard_holds")) {
                    mostHolds = Math.max(mostHolds, value(line));
                } else if (line.startsWith("jvm_memory_used_bytes") && line.contains("Old")) {
                    mostOldBytes = Math.max(mostOldBytes, value(line));
                }
            }
        }
        return new Sample(atNs, threadNs, commits, slices);
    }

    /** A thread's key is its name, a line break and its folder. */
    private static void readThreads(long pid, Map<String, Long> threadNs) {
        for (File task : Objects.requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
            try {
                Path folder = task.toPath();
                String times = Files.readString(folder.resolve("schedstat"));
                threadNs.put(
                        Files.readString(folder.resolve("comm")) + folder,
                        Long.parseLong(times.substring(0, times.indexOf(' '))));
            } catch (IOException ended) {
                // Compilers' threads come and go.
            }
        }
    }

    private static List<String> scrape(LocalNode node) throws IOException {
        try (InputStream in =
                URI.create("http://" + node.address() + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }

    private static double value(String line) {
        return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
    }
}
