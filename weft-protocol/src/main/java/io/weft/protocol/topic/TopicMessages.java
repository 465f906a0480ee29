package io.weft.protocol.topic;

import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How any node's {@code FRONT} service shows and changes topics. */
public final class TopicMessages {
    /** The most topics or changes in one request. So many fit, whatever their names. */
    public static final int TOPICS_AT_ONCE = 1024;

    private static final int FIRST_RELEASE = 4;

    private TopicMessages() {}

    /** Makes each change that is not refused, in order, or with {@code checkOnly} none. It needs the admin right, and format 4. */
    @Tag(0x70C1A010)
    public record ChangeTopics(List<TopicChange> changes, boolean checkOnly) implements AdminChange<Refusals> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    public record Refusals(List<Refused> refused) {}

    /** {@code change} is its index in the request. */
    @Sized
    public record Refused(int change, Reason reason, String message) {}

    /** The ordinal is on the wire, so new reasons go last. */
    public enum Reason {
        NAME,
        EXISTS,
        NOT_FOUND,
        PARTITIONS,
        SETTING,
        FULL
    }

    /** Creates those of the topics that are missing and fit, as a first message would. It needs the right to publish to them. Only a node may name their owner. */
    @Tag(0x70C1A011)
    public record UseTopics(
            List<String> topics, @Added String owner, @Added boolean unlessWithheld) implements Request<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * Withholds those of the names that no topic has from a {@link UseTopics} that heeds it, until a topic has them. It needs the admin
     * right, and does nothing before format 7.
     */
    @Tag(0x70C1A071)
    public record WithholdTopics(List<String> topics) implements Request<Done> {
        @Override
        public int release() {
            return 7;
        }
    }

    /**
     * Asks for the records of those of the topics that the sender may read or publish to, deleted ones too. The answer has every
     * change that was answered before this was sent.
     *
     * @param onlyWithFloors leaves out those that hide nothing, for a reader
     * @param whenSettled whether to wait until the root has seen that the deleted ones have no message left. That needs the admin right
     */
    @Tag(0x70C1A012)
    public record DescribeTopics(
            List<String> topics,
            boolean onlyWithFloors,
            @Added boolean whenSettled) implements Request<Described> {
        public DescribeTopics(List<String> topics, boolean onlyWithFloors) {
            this(topics, onlyWithFloors, false);
        }

        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * @param keptFrom empty, or from the root: for each topic, the position below which neither the log nor a file has a message of it
     * @param flagsReplaced whether cleanings flag the messages that another partition replaces. The root does not say
     */
    public record Described(
            List<Topic> topics,
            @Added long[] keptFrom,
            @Added boolean flagsReplaced) {
        public Described(List<Topic> topics, long[] keptFrom) {
            this(topics, keptFrom, false);
        }

        public Described(List<Topic> topics) {
            this(topics, new long[0]);
        }
    }

    /** Asks which messages are so old that a request which stored one need not be recognized again. It needs the admin right. */
    @Tag(0x70C1A016)
    public record AskExpired() implements Request<Expired> {
        @Override
        public int release() {
            return 6;
        }
    }

    /** Every message below {@code end} has been in the log for {@code name.expiry}. */
    public record Expired(long end) {}

    /** A {@link TopicFollower}'s question, with the {@code version} and {@code dropped} of its last page. It needs the admin right. */
    @Tag(0x70C1A013)
    public record AskTopics(long version, long dropped) implements Request<Page> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * The records that have changed, in the order of their versions.
     *
     * @param restart whether they are from the table's beginning, and replace all that the follower has
     * @param more whether another page follows
     * @param version the follower's after this page. It is 0 until the root has taken over an earlier release's topics
     * @param dropped the records of deleted topics up to this version are gone
     * @param end the log's. Every later change is made at or above this position
     * @param nextEpoch every later change is followed by an epoch of at least this number
     * @param rebased the view's fact
     */
    public record Page(
            boolean restart,
            List<Topic> topics,
            boolean more,
            long version,
            long dropped,
            long end,
            long nextEpoch,
            @Added @Nullable Rebased rebased,
            @Added @Nullable Format7From format7From) {}

    /** The log's end when the table of topics first had format 7. */
    public record Format7From(long position) {}
}
