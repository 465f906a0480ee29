package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.Shortage;
import io.weft.core.summary.TallyMessages.AskDoubts;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.SummaryMessages.Edge;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Reads backwards from a coming trim point, to find each Kafka partition's last message below it where the tracks are too coarse.
 * The trim goes ahead after five seconds, or one if the brokers are out of room, with whatever has been found.
 */
final class EdgeScan {
    private static final long PATIENCE_NS = 5_000_000_000L;
    private static final long HURRIED_NS = 1_000_000_000;
    private static final long FIRST_STEP = 1 << 10;

    private final Cluster cluster;
    private final SummaryReader reader;
    private final long lowest;
    private final long to;
    private final long deadlineNs;
    private final Consumer<List<NamedEdge>> onDone;
    private final Map<String, long[]> ends = new TreeMap<>();

    private EdgeScan(Cluster cluster, SummaryReader reader, Doubts doubts, long to, Consumer<List<NamedEdge>> onDone) {
        this.cluster = cluster;
        this.reader = reader;
        this.lowest = doubts.from();
        this.to = to;
        this.deadlineNs = cluster.loop().nowNs() + (Shortage.isIn(cluster.view()) ? HURRIED_NS : PATIENCE_NS);
        this.onDone = onDone;
        doubts.topics().forEach(topic -> ends.put(topic.topic(), new long[topic.partitions()]));
    }

    /** On the root: what must be read before the log's start moves to a position. */
    static Doubts doubts(Map<String, TopicTracks> topics, long start, long to, ToLongFunction<TopicTracks> blindEnd) {
        long from = to;
        int room = Collector.MAX_TRACKS;
        List<Partitioned> doubted = new ArrayList<>();
        for (Map.Entry<String, TopicTracks> entry : topics.entrySet()) {
            TopicTracks topic = entry.getValue();
            int count = topic.partitionCount();
            if (topic.partitioning > 0 && count <= room) {
                TopicSummary summary = topic.summary(count, to, blindEnd.applyAsLong(topic), new TrackBuilder());
                OptionalLong lowest = IntStream.range(0, count)
                        .mapToObj(partition -> Contents.of(to, to, summary, partition))
                        .filter(after -> Math.max(start, after.earliest()) < after.endOfLoss())
                        .mapToLong(after -> after.earliest() - 1)
                        .min();
                if (lowest.isPresent()) {
                    doubted.add(new Partitioned(entry.getKey(), count));
                    from = Math.max(start, Math.min(from, lowest.getAsLong()));
                    room -= count;
                }
            }
        }
        return new Doubts(from, doubted);
    }

    /** It fails only if the root cannot be asked. */
    static void start(
            Cluster cluster,
            SummaryReader reader,
            long position,
            Consumer<List<NamedEdge>> onDone,
            Consumer<Failure> onFailure) {
        cluster.askRoot(
                new AskDoubts(position),
                doubts -> new EdgeScan(cluster, reader, doubts, position, onDone).readBelow(position),
                onFailure);
    }

    private void readBelow(long from) {
        long leftNs = deadlineNs - cluster.loop().nowNs();
        if (from <= lowest
                || leftNs <= 0
                || ends.values().stream().flatMapToLong(Arrays::stream).allMatch(end -> end > 0)) {
            finish(from);
            return;
        }
        long next = Math.max(lowest, from - Math.max(FIRST_STEP, to - from));
        reader.scan(
                next,
                from,
                leftNs,
                this::see,
                whole -> cluster.loop().execute(() -> {
                    if (whole) {
                        readBelow(next);
                    } else {
                        finish(from);
                    }
                }));
    }

    private void see(long position, String topic, int routing, long latestMs) {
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
