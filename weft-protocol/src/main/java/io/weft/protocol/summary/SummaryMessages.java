package io.weft.protocol.summary;

import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What clients ask of the {@code SUMMARY} service. Until a cluster is upgraded, each is refused as invalid. */
public final class SummaryMessages {
    /** Stands for a topic's name, and means every message. */
    public static final String WHOLE_LOG = "";

    public static final int MAX_PARTITIONS = 4096;

    /** In one request. */
    public static final int MAX_PARTITIONS_ASKED = 4 * MAX_PARTITIONS;

    private SummaryMessages() {}

    /** Asks what trims have taken from each topic that the sender may read. It is refused as invalid before format 3. */
    @Tag(0x58C3F1A7)
    public record AskTopicLosses() implements Request<TopicLosses> {
        @Override
        public int release() {
            return 3;
        }
    }

    /** For the log that begins at {@code start}. It has deleted topics too, and the highest end first. */
    public record TopicLosses(long start, List<TopicLoss> topics) {}

    /** {@code end} is one past the last message that it has surely lost. */
    public record TopicLoss(String topic, long end) {}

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

    /** Has each of these topics' partitions summarized, in place of any others that it had. It needs the admin right. With a ticket, it goes to {@code FRONT}. */
    @Tag(0x4E6D80AB)
    public record SetPartitions(List<Partitioned> topics) implements AdminChange<Done> {}

    /** The answer covers all that was acknowledged before this was sent. It needs the right to read the topics. */
    @Tag(0xC336D86B)
    public record AskSummaries(List<Partitioned> topics) implements Request<Summaries> {}

    /** Its topics are in the order in which they were asked for. */
    public record Summaries(long start, long end, List<TopicSummary> topics) {}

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
