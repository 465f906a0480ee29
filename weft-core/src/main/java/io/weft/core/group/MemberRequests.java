package io.weft.core.group;

import static io.weft.core.group.Coordinator.existing;
import static io.weft.core.group.Coordinator.existingOrNew;
import static io.weft.core.group.Coordinator.record;

import io.weft.core.context.TransactionRequests.ApplyPending;
import io.weft.core.group.Coordinator.CommitLimited;
import io.weft.core.group.Coordinator.KeepLimited;
import io.weft.core.root.Refusal;
import io.weft.core.shard.ShardState.Owned;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.Handouts;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Joined;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.UseRanges;
import io.weft.protocol.group.Handout;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PresenceMessages.DescribeMembers;
import io.weft.protocol.group.PresenceMessages.MemberReports;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of the {@link Coordinator} that serves a group's members, from their join to their leave. */
final class MemberRequests {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRequests.class);
    private static final Done DONE = new Done();
    private static final News NO_NEWS = new News(null, new long[0]);

    private final LongSupplier logStart;

    MemberRequests(LongSupplier logStart) {
        this.logStart = logStart;
    }

    Joined join(Owned<GroupTable> bucket, JoinAt at) {
        Assignment assignment = admit(bucket, at);
        // An earlier copy of the join may have come through a node that gave it other rights.
        Group group = existingOrNew(bucket, at.group());
        return new Joined(assignment, bucket.state().revision(), group.readScope(), group.uncommitted.skipped());
    }

    News keep(Owned<GroupTable> bucket, KeepLimited limited) {
        KeepMember keep = limited.keep();
        checkRights(bucket, keep.group(), keep.member(), limited.readScope());
        GroupMember member = heardFrom(bucket, keep.group(), keep.member());
        member.onPresent(limited.presence());
        Group group = existing(bucket, keep.group());
        if (member.isHung() && group.members().stream().anyMatch(GroupMember::couldTakeOver)) {
            LOG.warn("Group {} drops its member {}, which has stopped polling", keep.group(), member);
            leave(bucket, new LeaveGroup(keep.group(), keep.member()));
            throw dropped(keep.group());
        }
        return group.generation() == keep.generation()
                ? NO_NEWS
                : new News(group.assignment(keep.member()), group.uncommitted.skipped());
    }

    Done commit(Owned<GroupTable> bucket, CommitLimited limited) {
        check(bucket, limited.commit(), limited.readScope())
                .ifPresent(member -> store(bucket, member, limited.commit(), null));
        return DONE;
    }

    Done commit(Owned<GroupTable> bucket, CommitPassing passing) {
        check(bucket, passing.commit(), passing.readScope())
                .ifPresent(member -> store(bucket, member, passing.commit(), passing));
        return DONE;
    }

    Done prepare(Owned<GroupTable> bucket, PrepareCommit prepare) {
        check(bucket, prepare.passing().commit(), prepare.passing().readScope())
                .ifPresent(member -> bucket.state().pending().hold(bucket, prepare));
        return DONE;
    }

    Done applyPending(Owned<GroupTable> bucket, ApplyPending apply) {
        bucket.state().pending().decide(bucket, apply.group(), apply.id(), true);
        bucket.state().pendingOffsets().decide(bucket, apply.group(), apply.id(), apply.tickets());
        return DONE;
    }

    MemberReports describe(Owned<GroupTable> bucket, DescribeMembers describe) {
        Group group = existingOrNew(bucket, describe.group());
        return new MemberReports(
                group.members().stream()
                        .flatMap(member -> member.report().stream())
                        .toList(),
                group.uncommitted.skipped(),
                group.restarts.countAt(group.lowestPosition(), bucket.loop().nowNs()));
    }

    /** Like a note, it is taken on full disks. */
    Handouts count(Owned<GroupTable> bucket, CountHandout count) {
        GroupMember member = heardFrom(bucket, count.group(), count.member());
        Group group = existing(bucket, count.group());
        Slots owned = group.roster.ownedSince(count.member(), count.generation());
        Handout handout = count.handout();
        if (!handout.slots().without(owned).isEmpty()) {
            throw keysGone(count.group());
        }
        if (count.sequence() > member.sequence && handout.to() > handout.from()) {
            if (!count.takesBack()) {
                GroupQuota.checkGrowth(bucket, count.group(), Uncommitted.HANDOUT_BYTES);
            }
            record(bucket, count);
        }
        return new Handouts(group.uncommitted.handoutsOf(owned));
    }

    /** Null if the join may be a late copy. */
    private @Nullable Assignment admit(Owned<GroupTable> bucket, JoinAt at) {
        JoinGroup join = at.join();
        Group group = existingOrNew(bucket, join.group());
        if (group.member(join.member()) == null) {
            KafkaUse.checkMayGetPosition(join.group(), group);
            JoinTerms.check(group, join, at.user() == 0);
            GroupQuota.check(bucket, at, join.topics(), group.dropped(join));
            if (at.revision()
                    < Math.max(group.joinableFrom(join), bucket.state().leftAt(join.member()))) {
                return null;
            }
            OlderMarks.completion(join, group, bucket.state().revision()).ifPresent(reset -> record(bucket, reset));
            remove(bucket, join.group(), OlderMarks.lapsedEarlier(group, logStart.getAsLong()));
            record(bucket, join);
            if (at.inRanges()
                    && join.shared()
                    && existing(bucket, join.group()).roster.ranges() == null) {
                record(bucket, new UseRanges(join.group()));
            }
        }
        heardFrom(bucket, join.group(), join.member()).onPresent(at.presence());
        return existing(bucket, join.group()).assignment(join.member());
    }

    /** Only a join notes the topics that a group drops, so a member cannot go on under other rights than it joined with. */
    private static void checkRights(Owned<GroupTable> bucket, String name, long member, long readScope) {
        Group group = bucket.state().get(name);
        if (group != null && group.member(member) != null && !group.readsAs(readScope)) {
            throw new Refusal(
                    Failure.Code.DENIED,
                    "this reader's rights have changed since it joined group " + name
                            + ", so some messages would be skipped: open it again");
        }
    }

    /** Refuses a commit, or gives its member. The result is empty for a repeat. */
    private Optional<GroupMember> check(Owned<GroupTable> bucket, CommitSlots commit, long readScope) {
        checkRights(bucket, commit.group(), commit.member(), readScope);
        GroupMember member = heardFrom(bucket, commit.group(), commit.member());
        if (commit.sequence() <= member.sequence) {
            return Optional.empty();
        }
        if (!existing(bucket, commit.group()).isCurrent(commit)) {
            throw keysGone(commit.group());
        }
        bucket.state().pending().checkNone(commit.group(), commit.member());
        return Optional.of(member);
    }

    /** For a commit that has been checked. It never fails for want of room: without the marks, the next member is told again. */
    static void store(
            Owned<GroupTable> bucket, GroupMember member, CommitSlots commit, @Nullable CommitPassing passing) {
        Group group = existing(bucket, commit.group());
        if (passing == null) {
            remove(bucket, commit.group(), OlderMarks.lapsedBy(commit, group, member.logStart));
            record(bucket, commit);
        } else {
            boolean fits = GroupQuota.fits(bucket, commit.group(), group.marksAfter(passing));
            record(bucket, new CommitPassing(commit, passing.slots(), fits ? passing.passed() : List.of(), 0));
        }
    }

    private static void remove(Owned<GroupTable> bucket, String name, List<Offset> marks) {
        if (!marks.isEmpty()) {
            List<Offset> removals =
                    marks.stream().map(mark -> new Offset(mark.name(), -1, "")).toList();
            record(
                    bucket,
                    new CommitOffsets(
                            name,
                            existing(bucket, name).fence(),
                            removals,
                            bucket.state().revision()));
        }
    }

    /** Unlike a commit it is taken on full disks, since reading waits for it. */
    Done note(Owned<GroupTable> bucket, NoteDelivery note) {
        if (note.sequence() > heardFrom(bucket, note.group(), note.member()).sequence) {
            Group group = existing(bucket, note.group());
            List<Offset> marks = group.marksAfter(note);
            if (!new PassedFloors(marks).equals(new PassedFloors(group.state().offsets()))) {
                record(bucket, GroupQuota.fits(bucket, note.group(), marks) ? note : note.withoutTombstones());
            }
        }
        return DONE;
    }

    Done release(Owned<GroupTable> bucket, ReleaseSlots release) {
        if (release.sequence() > heardFrom(bucket, release.group(), release.member()).sequence) {
            record(bucket, release);
        }
        return DONE;
    }

    Done finish(Owned<GroupTable> bucket, FinishMember finish) {
        if (finish.sequence() > heardFrom(bucket, finish.group(), finish.member()).sequence) {
            record(bucket, finish);
        }
        return DONE;
    }

    Done leave(Owned<GroupTable> bucket, LeaveGroup leave) {
        Group group = bucket.state().get(leave.group());
        if (group != null && group.member(leave.member()) != null) {
            group.noteLeaving(leave.member(), bucket.loop().nowNs());
            record(bucket, leave);
        }
        return DONE;
    }

    private GroupMember heardFrom(Owned<GroupTable> bucket, String name, long id) {
        Group group = bucket.state().get(name);
        GroupMember member = group == null ? null : group.member(id);
        if (member == null) {
            throw dropped(name);
        }
        member.silentTicks = 0;
        member.logStart = Math.min(member.logStart, logStart.getAsLong());
        return member;
    }

    private static Refusal keysGone(String group) {
        return new Refusal(
                Failure.Code.FENCED,
                "some of this reader's keys in group " + group
                        + " have gone to another member: poll again to get the new share");
    }

    private static Refusal dropped(String group) {
        return new Refusal(
                Failure.Code.FENCED,
                "group " + group
                        + " dropped this reader, which went silent, stopped polling or was evicted: poll again to rejoin");
    }
}
