package io.weft.core.legacy;

import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.TallyMessages.NamedEdge;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Works out on the root what Kafka's partitions lose when the log's start moves from {@code start} to {@code to}. Tracks grow
 * coarser with time, so every trim writes each partition's loss down in its topic's {@link Edge}, where it only rises.
 *
 * @param presumed how many partitions Kafka's clients would give a topic that they have not used yet. 0 leaves such topics out
 */
record TrimLosses(Map<String, TopicTracks> topics, int presumed, Holes holes, long covered, long start, long to) {
    private static final long MAX_PRESUMED_PARTITIONS = 1 << 17;

    /** The edges of all Kafka topics after the trim. {@code known} says that it takes nothing of which they leave a doubt. */
    record Outcome(Map<TopicTracks, Edge> edges, boolean known) {
        void store() {
            edges.forEach((topic, edge) -> topic.edge = edge);
        }
    }

    /** So many topics share a bound on the partitions that they are presumed to have. */
    static int presumed(int byDefault, int topics) {
        return (long) byDefault * topics <= MAX_PRESUMED_PARTITIONS ? byDefault : 1;
    }

    /** It changes nothing. */
    Outcome outcome(List<NamedEdge> read) {
        Map<String, Edge> readOf = new HashMap<>();
        read.forEach(named -> readOf.put(named.topic(), named.edge()));
        Map<TopicTracks, Edge> edges = new HashMap<>();
        boolean known = true;
        for (Map.Entry<String, TopicTracks> entry : topics.entrySet()) {
            TopicTracks topic = entry.getValue();
            if (isNoted(entry) && isUntouched(topic)) {
                edges.put(topic, new Edge(topic.edge.from(), to, topic.edge.ends()));
            } else if (isNoted(entry)) {
                List<Contents> after = losses(topic, to, readOf.getOrDefault(entry.getKey(), topic.edge));
                known &= after.stream().noneMatch(this::isInDoubt);
                edges.put(topic, edge(losses(topic, start, topic.edge), after));
            }
        }
        return new Outcome(edges, known);
    }

    private Edge edge(List<Contents> before, List<Contents> after) {
        long[] ends = new long[after.size()];
        long endOfDoubt = 0;
        for (int partition = 0; partition < ends.length; partition++) {
            Contents was = before.get(partition);
            Contents now = after.get(partition);
            ends[partition] = Math.max(was.earliest(), now.earliest());
            long endOfLoss = now.endOfLoss() > start ? now.endOfLoss() : Math.min(was.endOfLoss(), now.endOfLoss());
            endOfDoubt = Math.max(endOfDoubt, ends[partition] < endOfLoss ? endOfLoss : 0);
        }
        // An end that equals an edge's "from" would say that nothing was found, so "from" steps past those.
        for (long end : Arrays.stream(ends).filter(end -> end > 0).sorted().toArray()) {
            endOfDoubt += end == endOfDoubt ? 1 : 0;
        }
        return new Edge(endOfDoubt, to, ends);
    }

    private boolean isNoted(Map.Entry<String, TopicTracks> topic) {
        return topic.getValue().lossPartitions(presumed) > 0 && !topic.getKey().equals(SummaryMessages.WHOLE_LOG);
    }

    /** Whether its edge is up to date, and the trim surely takes none of its messages. */
    private boolean isUntouched(TopicTracks topic) {
        return topic.edge.to() == start
                && topic.edge.ends().length == topic.lossPartitions(presumed)
                && Math.max(topic.whole.endBelow(to), blindEnd(topic, to)) <= start;
    }

    private boolean isInDoubt(Contents after) {
        return Math.max(start, after.earliest()) < after.endOfLoss();
    }

    private List<Contents> losses(TopicTracks topic, long position, Edge known) {
        return topic.losses(topic.lossPartitions(presumed), position, blindEnd(topic, position), known);
    }

    private long blindEnd(TopicTracks topic, long position) {
        return position > covered ? position : topic.blindEnd(position, holes);
    }
}
