package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.Shortage;
import io.weft.core.summary.TallyMessages.AskDoubts;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.protocol.summary.SummaryMessages.Edge;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads backwards from a coming trim point, to find each Kafka partition's last message below it where the tracks are too coarse.
 * A patient scan goes on for as long as the log yields messages, and fails otherwise. Any other ends after five seconds, or one if
 * the brokers are out of room, with whatever it has found.
 */
final class EdgeScan {
    private static final Failure UNREADABLE = new Failure(
            Failure.Code.UNAVAILABLE,
            "the log could not be read to learn what Kafka's partitions would lose: see `weft admin status`, and trim again later");

    private static final long PATIENCE_NS = 5_000_000_000L;
    private static final long HURRIED_NS = 1_000_000_000;
    private static final long FIRST_STEP = 1 << 10;

    private final Cluster cluster;
    private final SummaryReader reader;
    private final long lowest;
    private final long to;
    private final boolean patient;
    private final long deadlineNs;
    private final Consumer<List<NamedEdge>> onDone;
    private final Consumer<Failure> onFailure;
    private final Map<String, long[]> ends = new TreeMap<>();

    /** How many messages the current step has read. */
    private long seen;

    private EdgeScan(
            Cluster cluster,
            SummaryReader reader,
            Doubts doubts,
            long to,
            boolean patient,
            Consumer<List<NamedEdge>> onDone,
            Consumer<Failure> onFailure) {
        this.cluster = cluster;
        this.reader = reader;
        this.lowest = doubts.from();
        this.to = to;
        this.patient = patient;
        this.deadlineNs = cluster.loop().nowNs() + (Shortage.isIn(cluster.view()) ? HURRIED_NS : PATIENCE_NS);
        this.onDone = onDone;
        this.onFailure = onFailure;
        doubts.topics().forEach(topic -> ends.put(topic.topic(), new long[topic.partitions()]));
    }

    static void start(
            Cluster cluster,
            SummaryReader reader,
            long position,
            boolean patient,
            Consumer<List<NamedEdge>> onDone,
            Consumer<Failure> onFailure) {
        cluster.askRoot(
                new AskDoubts(position),
                doubts -> new EdgeScan(cluster, reader, doubts, position, patient, onDone, onFailure)
                        .readBelow(position, FIRST_STEP),
                onFailure);
    }

    private void readBelow(long from, long step) {
        long leftNs = patient ? PATIENCE_NS : deadlineNs - cluster.loop().nowNs();
        if (from <= lowest
                || leftNs <= 0
                || ends.values().stream().flatMapToLong(Arrays::stream).allMatch(end -> end > from)) {
            finish(from);
            return;
        }
        long next = Math.max(lowest, from - step);
        seen = 0;
        reader.scan(
                next,
                from,
                leftNs,
                this::see,
                whole -> cluster.loop().execute(() -> {
                    if (whole) {
                        readBelow(next, 2 * step);
                    } else if (!patient) {
                        finish(from);
                    } else if (seen > 0) {
                        readBelow(from, Math.max(1, Math.min(seen, from - next) / 2));
                    } else {
                        onFailure.accept(UNREADABLE);
                    }
                }));
    }

    private void see(long position, String topic, int routing, long latestMs) {
        seen++;
        long[] found = ends.get(topic);
        if (found != null) {
            found[routing % found.length] = Math.max(found[routing % found.length], position + 1);
        }
    }

    private void finish(long from) {
        if (from == to) {
            onDone.accept(List.of());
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
        onDone.accept(edges);
    }
}
