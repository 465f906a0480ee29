package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.core.view.Shortage;
import io.weft.protocol.summary.SummaryMessages.Edge;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads backwards from a coming trim point, to find each Kafka partition's last message below it where the tracks are too coarse.
 * A patient scan goes on for as long as the log yields messages, and otherwise gives nothing. Any other ends after five seconds, or one if
 * the brokers are out of room, with whatever it has found.
 */
final class EdgeScan {
    private static final long HURRIED_NS = 1_000_000_000;
    private static final long FIRST_STEP = 1 << 10;

    private final Cluster cluster;
    private final SummaryReader reader;
    private final long lowest;
    private final long to;
    private final boolean patient;
    private final long deadlineNs;
    private final CompletableFuture<Optional<List<NamedEdge>>> result = new CompletableFuture<>();
    private final Map<String, long[]> ends = new TreeMap<>();

    private EdgeScan(SummaryReader reader, Doubts doubts, long to, boolean patient) {
        this.cluster = reader.cluster();
        this.reader = reader;
        this.lowest = doubts.from();
        this.to = to;
        this.patient = patient;
        this.deadlineNs = cluster.loop().nowNs() + (Shortage.isIn(cluster.view()) ? HURRIED_NS : StepSize.LONGEST_NS);
        doubts.topics().forEach(topic -> ends.put(topic.topic(), new long[topic.partitions()]));
    }

    static CompletableFuture<Optional<List<NamedEdge>>> start(
            SummaryReader reader, Doubts doubts, long position, boolean patient) {
        EdgeScan scan = new EdgeScan(reader, doubts, position, patient);
        scan.readBelow(position, FIRST_STEP);
        return scan.result;
    }

    private void readBelow(long from, long step) {
        List<String> sought = ends.entrySet().stream()
                .filter(topic -> Arrays.stream(topic.getValue()).anyMatch(end -> end <= from))
                .map(Map.Entry::getKey)
                .toList();
        if (from <= lowest || (!patient && leftNs() <= 0) || sought.isEmpty()) {
            finish(from);
            return;
        }
        reader.cutBetweenBatches(Math.max(lowest, from - step), lowest, next -> read(next, from, sought));
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - cluster.loop().nowNs());
    }

    private void read(long next, long from, List<String> sought) {
        reader.scan(
                next,
                from,
                sought,
                patient ? RangeScan.PATIENT : leftNs(),
                this::see,
                whole -> cluster.loop().execute(() -> {
                    if (whole) {
                        readBelow(next, 2 * (from - next));
                    } else if (!patient) {
                        finish(from);
                    } else {
                        result.complete(Optional.empty());
                    }
                }));
    }

    private void see(long position, String topic, int slot, int partitioning, long latestMs) {
        long[] found = ends.get(topic);
        if (found != null) {
            found[partitioning % found.length] = Math.max(found[partitioning % found.length], position + 1);
        }
    }

    private void finish(long from) {
        if (from == to) {
            result.complete(Optional.of(List.of()));
            return;
        }
        List<NamedEdge> edges = ends.entrySet().stream()
                .map(topic -> new NamedEdge(
                        topic.getKey(),
                        new Edge(
                                from,
                                to,
                                Arrays.stream(topic.getValue())
                                        .map(end -> Math.max(from, end))
                                        .toArray())))
                .toList();
        result.complete(Optional.of(edges));
    }
}
