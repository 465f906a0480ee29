package io.weft.protocol.lag;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.List;

/** What clients ask of the {@code LAG} service. Lags and losses are refused as invalid until an upgraded log has been counted. */
public final class LagMessages {
    public static final int MAX_GROUPS_ASKED = 1024;

    /** A state can take a MiB. */
    public static final int MAX_STATES_ASKED = 32;

    private LagMessages() {}

    /**
     * Groups that do not exist, have committed nothing, or that the sender may not watch are left out of the answer. Unless {@code below}
     * is the largest long, only what a trim there would delete counts as unread.
     *
     * @param withStates whether to send the states that were counted too. A node of release 0.5 sends none
     * @param withOldest whether to seek each group's oldest unread message too. That needs format 6
     */
    @Tag(0x38BA331A)
    public record AskLags(
            List<String> groups,
            boolean byMember,
            long below,
            @Added boolean withStates,
            @Added boolean withOldest) implements Request<Lags> {
        public int mostGroups() {
            return withStates ? MAX_STATES_ASKED : MAX_GROUPS_ASKED;
        }

        /** A node of release 0.3 would leave the losses out. */
        @Override
        public int release() {
            return 4;
        }
    }

    /** Only the groups that have lost something are among the {@code losses}. */
    public record Lags(
            List<Lag> groups,
            @Added List<Loss> losses,
            @Added List<NamedState> states,
            @Added List<Oldest> oldest) {}

    /**
     * The first of a group's own kept messages that it has neither committed nor skipped. It is left out if it was not found in time.
     *
     * @param position {@link #NOTHING_UNREAD} if there is none
     * @param ageMs how long ago it was ordered
     * @param exact false in the archive and below a partition's floor, where the position and its time may be those of an earlier message
     * @param members one of these owns it, if any does
     */
    @Sized
    public record Oldest(String group, long position, long ageMs, boolean exact, long[] members) {
        public static final long NOTHING_UNREAD = -1;
    }

    @Sized
    public record NamedState(String group, GroupState state) {}

    /**
     * How many of a group's own messages are kept after what it has committed.
     *
     * @param shares each member's part, by its id in hexadecimal, or for a Kafka group each {@code TOPIC/PARTITION}'s
     */
    public record Lag(String group, long messages, boolean exact, List<NamedCount> shares) {}

    /** How many of a group's own messages after its commit have been deleted. Unless it is exact, this is an upper bound. */
    @Sized
    public record Loss(String group, long messages, boolean exact) {}

    public record NamedCount(String name, long messages) {}

    /**
     * Asks where a reader whose position has been trimmed can go on without missing a message.
     *
     * @param topics none means all that the sender may read
     * @param positions where it is in each slot, or -1 for a slot that it does not read
     * @param passed the {@link io.weft.protocol.group.PassedFloors marks} of the hidden messages that it does not miss
     * @param readScope if not 0, an admin asks for a user with these rights
     * @param until if not 0, the reader stops before this position
     */
    @Tag(0x6F0B24D9)
    public record AskResume(
            List<String> topics,
            long[] positions,
            List<Offset> passed,
            @Added long readScope,
            @Added long until) implements Request<Resume> {
        public AskResume(List<String> topics, long[] positions, List<Offset> passed) {
            this(topics, positions, passed, 0, 0);
        }

        public AskResume {
            topics.forEach(Topics::check);
            if (positions.length != Slots.COUNT || Arrays.stream(positions).anyMatch(position -> position < -1)) {
                throw new IllegalArgumentException("a reader has a position, or -1, for each slot");
            }
        }

        @Override
        public int release() {
            return 4;
        }
    }

    /** Unless {@code lost}, none of the reader's messages lies between its positions and the log's {@code start}. If {@code certain}, one does. */
    public record Resume(long start, boolean lost, @Added boolean certain) {}

    /** Asks how many messages each topic has had, of those that the sender may see. Trimmed messages count. */
    @Tag(0x2A5FD174)
    public record AskTopicCounts() implements Request<TopicCounts> {}

    /** The {@code inexact} topics may have had more, in parts of the log that were trimmed before they were counted. */
    public record TopicCounts(List<NamedCount> topics, List<String> inexact) {}

    /** Asks where the messages end that recoveries have given up. It needs the admin right. Only release 0.3 names topics. */
    @Tag(0x47E91B62)
    public record AskGivenUp(List<String> topics) implements Request<GivenUpTopics> {}

    /** Only release 0.3 names topics: those that hold nothing else. */
    public record GivenUpTopics(long end, List<String> topics) {}
}
