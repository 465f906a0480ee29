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

    public static final int MAX_GROUPS_ASKED = 1024;

    private SummaryMessages() {}

    /** Groups that do not exist, have committed nothing, or that the sender may not watch are left out of the answer. Only positions under {@code below} count. */
    @Tag(0x38BA331A)
    public record AskLags(List<String> groups, boolean byMember, long below) implements Request<Lags> {}

    public record Lags(List<Lag> groups) {}

    /**
     * How many of a group's own messages are kept after what it has committed.
     *
     * @param exact false if that number is an estimate. An estimate is never 0
     * @param shares each member's part, by its id in hexadecimal, or for a Kafka group each {@code TOPIC/PARTITION}'s
     */
    public record Lag(String group, long messages, boolean exact, List<NamedCount> shares) {}

    /** Asks how many messages each topic has had, of those that the sender may read or publish to, or all for who watches all. */
    @Tag(0x004D4BA5)
    public record AskTopicTotals() implements Request<TopicTotals> {}

    /** By name. Trimmed messages count. While some that are kept have not been summarized, the question fails as unavailable. */
    public record TopicTotals(List<NamedCount> topics) {}

    /** Like {@link AskTopicTotals}, whose answer cannot say that a total is too low. It is refused as invalid before format 3. */
    @Tag(0x2A5FD174)
    public record AskTopicCounts() implements Request<TopicCounts> {
        @Override
        public int release() {
            return 3;
        }
    }

    /** The {@code inexact} topics may have had more, in parts of the log that were trimmed before they were counted. */
    public record TopicCounts(List<NamedCount> topics, List<String> inexact) {}

    public record NamedCount(String name, long messages) {}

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

    /** Asks which of the topics hold only messages that a recovery has given up. It needs the admin right, and format 3. */
    @Tag(0x47E91B62)
    public record AskGivenUp(List<String> topics) implements Request<GivenUpTopics> {
        public AskGivenUp {
            if (topics.size() > MAX_PARTITIONS_ASKED) {
                throw new IllegalArgumentException("ask for " + MAX_PARTITIONS_ASKED + " topics at most");
            }
            topics.forEach(Topics::check);
        }

        @Override
        public int release() {
            return 3;
        }
    }

    /** No message from {@code end} on has been given up. A topic that takes too long to read is left out. */
    public record GivenUpTopics(long end, List<String> topics) {}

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
