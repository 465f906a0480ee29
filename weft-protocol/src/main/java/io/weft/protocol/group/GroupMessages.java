package io.weft.protocol.group;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PresenceMessages.Presence;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests about consumer groups. A client sends them to {@code FRONT} on any node, which checks its rights and passes
 * them to the shard that holds the group. Each may be repeated.
 */
public final class GroupMessages {
    /** Stands for a slot's position in a group that no reader has joined. */
    public static final long NO_POSITION = -1;

    /**
     * Committing an offset of this name deletes a group that has only named offsets. Unlike {@link DeleteGroup}, that is done
     * under the commit's fence.
     */
    public static final String FORGET = "__weft_forget";

    /** A revision that is older than every change, for a commit that is to be made only if it raises the fence. */
    public static final long OLDEST_REVISION = -1;

    /** Stands in a description for all of a group's topics that the user may not see. No topic has this name. */
    public static final String HIDDEN_TOPICS = Topics.HIDDEN;

    public static final String NAME_RULE = "a group's name has 1 to 255 characters, and no control characters";

    private GroupMessages() {}

    public static boolean isValidName(String group) {
        return !group.isEmpty()
                && group.length() <= 255
                && group.codePoints()
                        .noneMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE);
    }

    /** Whether a group is Weft's own. It has only named offsets, which nodes add, nobody changes, and only the deletion of a topic removes. */
    public static boolean isReserved(String group) {
        return group.startsWith("__weft_");
    }

    /** A request about one group. */
    public interface GroupRequest<R> extends Request<R> {
        String group();
    }

    /** A request that may create its group. */
    public interface Creating<R> extends GroupRequest<R> {
        /** The {@link Principal#id} that the group counts for in shared limits, or 0. The node that takes the request sets it. */
        long user();

        Creating<R> forUser(long id);
    }

    /** The requests that change a group. They are also the records that its shard stores. */
    public sealed interface Change {
        String group();
    }

    /**
     * Adds a member, and creates the group if need be.
     *
     * @param member a number other than 0 that the reader draws at random, and again if it was dropped
     * @param start where a new group begins
     * @param timeoutMs how long the member may be silent, or hold slots that it was asked to release
     * @param readScope with no topics, stands for those that the member may read. The node that takes the request sets it
     */
    @Tag(0x58ABF355)
    public record JoinGroup(
            String group, long member, boolean shared, List<String> topics, long start, int timeoutMs, long readScope)
            implements GroupRequest<Assignment>, Change {
        public JoinGroup {
            topics = Filter.checkTopics(topics);
            check(member != 0 && start >= 0 && timeoutMs > 0);
        }

        public JoinGroup from(Principal sender) {
            return new JoinGroup(
                    group, member, shared, topics, start, timeoutMs, topics.isEmpty() ? sender.readScope() : 0);
        }
    }

    /**
     * A join that is not made if a member has left the group since the revision, or the group has been reset or deleted. Nothing
     * else counts, so commits and other joins never hold it up. Clients before release 3 send the join bare.
     *
     * @param inRanges whether the cluster has the format for {@link UseRanges}. The node that takes the request sets it
     */
    @Tag(0x6C1A7E04)
    public record JoinAt(
            JoinGroup join,
            long revision,
            @Added long user,
            @Added @Nullable Presence presence,
            @Added boolean inRanges)
            implements Creating<Joined>, Guarded {
        public JoinAt(JoinGroup join, long revision) {
            this(join, revision, 0, null, false);
        }

        @Override
        public JoinAt forUser(long id) {
            return new JoinAt(join, revision, id, presence, inRanges);
        }

        @Override
        public String group() {
            return join.group();
        }
    }

    /**
     * With no assignment, the sender is not a member.
     *
     * @param readScope the one that the group has on record
     * @param skipped the positions that the group {@linkplain SkipMessage skips}, in order
     */
    public record Joined(
            @Nullable Assignment assignment,
            long revision,
            long readScope,
            @Added long[] skipped) implements Guarded.Answer {
        @Override
        public boolean made() {
            return assignment != null;
        }
    }

    /** A heartbeat, which fails as fenced once the member has been dropped. */
    @Tag(0xBA3C069F)
    public record KeepMember(String group, long member, long generation) implements GroupRequest<News> {}

    /** The member's assignment, if its generation is not the one that it knew, and then also the positions that the group skips. */
    @Tag(0x0024FEF3)
    public record News(
            @Nullable Assignment assignment, @Added long[] skipped) {}

    /**
     * What one member should read.
     *
     * @param generation rises with every change of members or owners
     * @param slots those to read
     * @param revoked those that it still owns, but should release for another member
     * @param positions every slot's committed position
     * @param since for every slot, the generation in which it got its owner, or {@link #COMING} if that has yet to release it to
     *     this member. Nodes before release 3 do not say that, and clients before it look only at the slots that they own
     */
    public record Assignment(long member, long generation, Slots slots, Slots revoked, long[] positions, long[] since) {
        public static final long COMING = Long.MAX_VALUE;

        public Assignment {
            check(positions.length == Slots.COUNT && since.length == Slots.COUNT);
        }
    }

    /**
     * Stores positions. It is fenced unless the member has owned all these slots ever since the given generation.
     *
     * @param sequence rises with each commit and release of a member, so that a delayed copy changes nothing
     */
    @Tag(0xBCDB0F1E)
    public record CommitSlots(String group, long member, long sequence, long generation, List<Progress> progress)
            implements GroupRequest<Done>, Change {
        public CommitSlots {
            check(progress.size() <= Slots.COUNT);
        }

        public Slots slots() {
            return Progress.slotsOf(progress);
        }

        @Override
        public boolean leavesDoubt() {
            return true;
        }
    }

    /**
     * A commit that also stores what its member passes over in its slots.
     *
     * @param slots those of the commit's that the marks are of
     * @param passed the marks of {@link PassedFloors}
     * @param readScope what the member may read now. The node that takes the request sets it
     */
    @Sized
    @Tag(0x5E2A77C1)
    public record CommitPassing(CommitSlots commit, Slots slots, List<Offset> passed, long readScope)
            implements GroupRequest<Done>, Change {
        public CommitPassing {
            check(passed.stream().allMatch(SlotMarks::isPlainMark)
                    && slots.without(commit.slots()).isEmpty());
        }

        @Override
        public String group() {
            return commit.group();
        }

        @Override
        public int release() {
            return 5;
        }

        @Override
        public boolean leavesDoubt() {
            return true;
        }
    }

    /**
     * Says that a member is about to hand over messages whose tombstones the group needs from then on, even if it never commits them.
     * It moves no position and accepts no loss.
     *
     * @param handedTo see {@link PassedFloors#handedTo}
     * @param slots those that {@code tombstones} are of. They count only if the member has owned them since the generation
     * @param sought those whose marks may accept a loss, which only a commit stores. They count only if they had read nothing
     * @param tombstones the marks of the tombstones whose values it has not been given
     */
    @Sized
    @Tag(0x71C3D58E)
    public record NoteDelivery(
            String group,
            long member,
            long sequence,
            long generation,
            long handedTo,
            Slots slots,
            Slots sought,
            List<Offset> tombstones)
            implements GroupRequest<Done>, Change {
        public NoteDelivery {
            check(handedTo > 0
                    && tombstones.stream()
                            .allMatch(mark -> SlotMarks.isPlainMark(mark) && PassedFloors.isOfTombstones(mark)));
        }

        public NoteDelivery withoutTombstones() {
            return new NoteDelivery(group, member, sequence, generation, handedTo, slots, sought, List.of());
        }

        @Override
        public int release() {
            return 5;
        }
    }

    /**
     * Counts messages that a member is about to hand over. It is fenced like a commit. With none it only asks for the counts.
     * With {@code takesBack} they are all or the end of its last handout, which it has not handed over.
     */
    @Sized
    @Tag(0x2F93C6B1)
    public record CountHandout(
            String group, long member, long sequence, long generation, Handout handout, boolean takesBack)
            implements GroupRequest<Handouts>, Change {
        public CountHandout {
            check(handout.times() == 1);
        }

        @Override
        public int release() {
            return 6;
        }
    }

    /** Those that concern a member's slots, with the one that it has just had counted. */
    public record Handouts(List<Handout> handouts) {}

    /** Has the members pass over one position, until the group has committed past it or is reset. It moves no position. */
    @Sized
    @Tag(0x7A35E0D6)
    public record SkipMessage(String group, long position, long revision)
            implements GroupRequest<Attempt>, Change, Guarded {
        public SkipMessage {
            check(position >= 0);
        }

        @Override
        public int release() {
            return 6;
        }
    }

    /** All wanted messages of these slots, below the position, have been dealt with. */
    public record Progress(Slots slots, long position) {
        public Progress {
            check(position >= 0);
        }

        public static void copy(List<Progress> parts, long[] bySlot) {
            parts.forEach(part -> part.slots.stream().forEach(slot -> bySlot[slot] = part.position));
        }

        public static Slots slotsOf(List<Progress> parts) {
            return parts.stream().map(Progress::slots).reduce(Slots.NONE, Slots::with);
        }
    }

    /** Hands over those of the slots that are revoked. */
    @Tag(0x93F97E8E)
    public record ReleaseSlots(String group, long member, long sequence, Slots slots)
            implements GroupRequest<Done>, Change {}

    /**
     * Says whether a member has got to the position at which it stops. Slots that must move then go to the others.
     *
     * @param generation that of the assignment whose slots it has read to the end, or {@link #READING}
     */
    @Sized
    @Tag(0x4F1D92B7)
    public record FinishMember(String group, long member, long sequence, long generation)
            implements GroupRequest<Done>, Change {
        public static final long READING = 0;

        @Override
        public int release() {
            return 4;
        }
    }

    /** From here on, the deleted groups of a bucket have one fence between them. Only shards make this change. */
    @Sized
    @Tag(0x2C86E5A3)
    public record ShareFences() implements Change {
        @Override
        public String group() {
            return "";
        }
    }

    /** From here on, a group counts for a user. Only shards make this change, from format 5 on. */
    @Sized
    @Tag(0x4B07D2E9)
    public record OwnGroup(String group, long user) implements Change {}

    /** From here on, and while it has members, a group gives out its slots in ranges. Only shards make this change, from format 6 on. */
    @Sized
    @Tag(0x39C4F17E)
    public record UseRanges(String group) implements Change {}

    @Tag(0x73B62E28)
    public record LeaveGroup(String group, long member) implements GroupRequest<Done>, Change {}

    /** Answers a change that names a revision of its group's bucket. */
    public record Attempt(boolean made, long revision) implements Guarded.Answer {}

    /**
     * Sets every slot's position, in a group that has no members, and creates the group if need be.
     *
     * @param passed the marks of {@link PassedFloors}, in place of those that it has
     * @param onlyIfNew it does nothing to a group that has a position, unless that awaits its marks
     */
    @Tag(0x1192BE90)
    public record ResetGroup(
            String group,
            long position,
            long revision,
            @Added List<Offset> passed,
            @Added boolean onlyIfNew,
            @Added long user)
            implements Creating<Attempt>, Change, Guarded {
        public ResetGroup {
            check(position >= 0 && passed.stream().allMatch(SlotMarks::isPlainMark));
        }

        public ResetGroup(String group, long position, long revision) {
            this(group, position, revision, List.of(), false);
        }

        public ResetGroup(String group, long position, long revision, List<Offset> passed, boolean onlyIfNew) {
            this(group, position, revision, passed, onlyIfNew, 0);
        }

        @Override
        public ResetGroup forUser(long id) {
            return new ResetGroup(group, position, revision, passed, onlyIfNew, id);
        }
    }

    /** Forgets a group that has no members, and raises its bucket's fence above the group's. It counts also if there is no such group. */
    @Tag(0x1F38FB74)
    public record DeleteGroup(String group, long revision) implements GroupRequest<Attempt>, Change, Guarded {}

    /**
     * Stores offsets under names of the sender's choice, for a coordinator outside Weft, and creates the group if need
     * be. A negative offset removes its name.
     *
     * @param fence refused as fenced if it is below that of an earlier commit, or for a new group below its bucket's
     * @param revision any but {@code NO_REVISION} will do if the fence of an existing group rises to one that no group of its
     *     name has had, which only one copy can make it do
     */
    @Tag(0x13FE50E9)
    public record CommitOffsets(
            String group,
            long fence,
            List<Offset> offsets,
            long revision,
            @Added long user) implements Creating<Attempt>, Change, Guarded {
        public CommitOffsets(String group, long fence, List<Offset> offsets, long revision) {
            this(group, fence, offsets, revision, 0);
        }

        @Override
        public CommitOffsets forUser(long id) {
            return new CommitOffsets(group, fence, offsets, revision, id);
        }
    }

    public record Offset(String name, long offset, String note) {}

    @Tag(0x51760654)
    public record DescribeGroup(String group) implements GroupRequest<GroupState> {}

    /** Asks for a fence that a commit may have, and that no earlier one had passed, also if there is no such group. */
    @Tag(0x33AD541B)
    public record ReadFence(String group) implements GroupRequest<Fence> {}

    public record Fence(long fence) {}

    /** All that a group's shard knows of it. The members are in the order in which they joined. */
    public record GroupState(
            boolean shared,
            List<String> topics,
            long generation,
            long[] members,
            long[] owners,
            long[] positions,
            long fence,
            List<Offset> offsets) {}

    /** Asks for the groups of some buckets, from the given one on. Only those that the sender has the right to are named. */
    @Tag(0x77FBE432)
    public record ListGroups(int firstBucket) implements Request<GroupNames> {}

    public record GroupNames(List<String> names, int endBucket) {}

    private static void check(boolean valid) {
        if (!valid) {
            throw new IllegalArgumentException("a number is out of range");
        }
    }
}
