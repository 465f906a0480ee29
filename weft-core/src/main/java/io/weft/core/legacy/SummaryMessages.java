package io.weft.core.legacy;

import io.weft.protocol.batch.Topics;
import java.util.List;

/** The parts of the summaries that release 0.3 kept. */
public final class SummaryMessages {
    /** Stands for a topic's name, and means every message. */
    public static final String WHOLE_LOG = "";

    public static final int MAX_PARTITIONS = 4096;

    /** In one request. */
    static final int MAX_PARTITIONS_ASKED = 4 * MAX_PARTITIONS;

    private SummaryMessages() {}

    /** A topic whose messages fall into partitions by their routing number modulo {@code partitions}. */
    public record Partitioned(String topic, int partitions) {
        public Partitioned {
            if (partitions < 1 || partitions > MAX_PARTITIONS) {
                throw new IllegalArgumentException("a topic has 1 to " + MAX_PARTITIONS + " partitions");
            } else if (!topic.equals(WHOLE_LOG) || partitions > 1) {
                Topics.check(topic);
            }
        }
    }

    /**
     * Any of the partitions may have further messages in {@code unknown}, and may have lost some below {@code blindEnd}
     * that its track does not show.
     *
     * @param partitionsSet the number that {@link SetPartitions} has given the topic, or 0
     */
    public record TopicSummary(List<Track> partitions, Track unknown, long blindEnd, Edge edge, int partitionsSet) {}

    /**
     * What a topic's partitions lose by a trim at {@code to}. It is known for certain from {@code from} on.
     *
     * @param ends for each partition, one past its last message in that range. If it has none there: {@code from}, or a lower
     *     number, below which a reader has surely lost a message
     */
    public record Edge(long from, long to, long[] ends) {
        public static final Edge NONE = new Edge(0, 0, new long[0]);
    }
}
