package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.context.ShardRouter;
import io.weft.core.context.TransactionRequests.ApplyPending;
import io.weft.core.root.Refusal;
import io.weft.core.shard.ShardState;
import io.weft.core.shard.ShardState.Owned;
import io.weft.core.view.Shortage;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.AskNeverRead;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Attempt;
import io.weft.protocol.group.GroupMessages.Change;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.Fence;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.GroupNames;
import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.ReadFence;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.GroupMessages.ShareFences;
import io.weft.protocol.group.GroupMessages.SkipMessage;
import io.weft.protocol.group.PresenceMessages.DescribeMembers;
import io.weft.protocol.group.PresenceMessages.Presence;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests about groups in the shards. It checks each against the bucket's state and records the change, if
 * there is one. Every answer waits for the root, so a deposed shard assigns, confirms and renews nothing.
 */
public final class Coordinator implements ShardState<GroupTable> {
    static final int MAX_MEMBERS = Slots.COUNT;

    /** A list of groups ends with the bucket that takes its names past this. */
    private static final int LIST_CHARS = 128 << 10;

    /** What a read-only cluster answers. */
    private static final Set<Class<?>> QUESTIONS =
            Set.of(DescribeGroup.class, DescribeReading.class, DescribeMembers.class, AskNeverRead.class);

    private final LongSupplier logStart;
    private final MemberRequests members;

    /** {@code logStart} may lag. */
    public Coordinator(LongSupplier logStart) {
        this.logStart = logStart;
        this.members = new MemberRequests(logStart);
    }

    /**
     * Asks one shard for the groups in its buckets, or in the first of those. Unless {@code commitsTo} is 0, it names only those
     * with a position or an offset in that range.
     */
    @Tag(0x8372352B)
    public record ListBuckets(
            int firstBucket,
            int endBucket,
            @Added long commitsFrom,
            @Added long commitsTo) implements Request<GroupNames> {}

    /** A member's heartbeat, with what it may read now. */
    @Tag(0x3B9E51D7)
    public record KeepLimited(
            KeepMember keep,
            long readScope,
            @Added @Nullable Presence presence) implements GroupRequest<News> {
        @Override
        public String group() {
            return keep.group();
        }
    }

    /** The same for its commit. */
    @Tag(0x58C40A6F)
    public record CommitLimited(CommitSlots commit, long readScope) implements GroupRequest<Done> {
        @Override
        public String group() {
            return commit.group();
        }

        @Override
        public boolean leavesDoubt() {
            return true;
        }
    }

    /** Describes a group for the counting of its lag. */
    @Tag(0x6E2D41A9)
    public record DescribeReading(String group) implements GroupRequest<Reading> {}

    /** {@code readScope} is that of its latest join. */
    public record Reading(
            GroupState state, long readScope, @Added long[] skipped) {}

    @Override
    public GroupTable newState() {
        return new GroupTable();
    }

    @Override
    public String subjectOf(byte[] record) {
        PendingCommits.Step step = PendingCommits.decode(record);
        if (step != null) {
            return step.group();
        }
        Change change = GroupTable.decode(record);
        return change.equals(GroupTable.DELETE_NONE) ? "" : change.group();
    }

    @Override
    public void addRoutes(Routes routes, Lane<GroupTable> lane) {
        route(routes, lane, JoinAt.class, members::join);
        route(routes, lane, KeepLimited.class, members::keep);
        route(routes, lane, CommitLimited.class, members::commit);
        route(routes, lane, CommitPassing.class, members::commit);
        route(routes, lane, PrepareCommit.class, members::prepare);
        route(routes, lane, ApplyPending.class, members::applyPending);
        route(routes, lane, HoldOffsets.class, PendingOffsets::hold);
        route(routes, lane, NoteDelivery.class, members::note);
        route(routes, lane, ReleaseSlots.class, members::release);
        route(routes, lane, FinishMember.class, members::finish);
        route(routes, lane, LeaveGroup.class, members::leave);
        route(routes, lane, DescribeMembers.class, members::describe);
        route(routes, lane, CountHandout.class, members::count);
        route(routes, lane, SkipMessage.class, Coordinator::skip);
        route(routes, lane, ResetGroup.class, this::reset);
        route(routes, lane, DeleteGroup.class, Coordinator::delete);
        route(routes, lane, CommitOffsets.class, Coordinator::commitOffsets);
        route(routes, lane, DescribeGroup.class, Coordinator::describe);
        route(routes, lane, AskNeverRead.class, (bucket, ask) -> Dropped.neverRead(existing(bucket, ask.group()), ask));
        route(routes, lane, DescribeReading.class, (bucket, describe) -> {
            Group group = existing(bucket, describe.group());
            GroupState state = group.state();
            return new Reading(
                    state,
                    group.generation() > 0
                            ? group.readScope()
                            : KafkaGroups.readScope(KafkaGroups.byName(state.offsets())),
                    group.uncommitted.skipped());
        });
        route(
                routes,
                lane,
                ReadFence.class,
                (bucket, read) -> new Fence(bucket.state().freeFence(read.group())));
        routes.onRequest(
                ListBuckets.class, (ListBuckets request, Reply<GroupNames> reply) -> list(lane, request, reply));
    }

    private <R, Q extends GroupRequest<R>> void route(
            Routes routes, Lane<GroupTable> lane, Class<Q> type, BiFunction<Owned<GroupTable>, Q, R> handler) {
        routes.onRequest(type, (Q request, Reply<R> reply) -> {
            Owned<GroupTable> bucket = lane.bucket(Buckets.ofName(request.group()));
            boolean commits = request instanceof CommitSlots
                    || request instanceof CommitLimited
                    || request instanceof CommitPassing
                    || request instanceof PrepareCommit
                    || request instanceof HoldOffsets
                    || request instanceof CommitOffsets;
            Failure readOnly = lane.readOnlyRefusal();
            if (readOnly != null && !QUESTIONS.contains(type)) {
                reply.fail(readOnly);
                return;
            } else if (bucket == null || (commits && lane.isShortOfSpace())) {
                refuseForNow(lane, reply);
                return;
            } else if (readOnly == null) {
                shareFences(bucket, request);
            }
            try {
                R answer = handler.apply(bucket, request);
                if (request instanceof GroupMessages.Creating<?> creating) {
                    GroupQuota.noteUser(bucket, creating);
                }
                if (answer instanceof News news && news.assignment() == null) {
                    bucket.replyIfOwner(reply, answer);
                } else {
                    bucket.reply(reply, answer);
                }
            } catch (Refusal refusal) {
                bucket.refuse(reply, refusal.failure());
            }
        });
    }

    /** A bucket that has never had a deletion needs no record. */
    private void shareFences(Owned<GroupTable> bucket, GroupRequest<?> request) {
        DeletedFences deleted = bucket.state().deleted();
        if (!deleted.isShared() && (request instanceof DeleteGroup || deleted.size() > 0)) {
            record(bucket, new ShareFences());
        }
    }

    private Attempt reset(Owned<GroupTable> bucket, ResetGroup asked) {
        ResetGroup reset = OlderMarks.asMeant(asked, logStart.getAsLong());
        if (reset.onlyIfNew() && existingOrNew(bucket, reset.group()).hasBegun()) {
            return new Attempt(true, bucket.state().revision());
        }
        checkIdle(bucket, reset.group());
        KafkaUse.checkMayGetPosition(reset.group(), existingOrNew(bucket, reset.group()));
        GroupQuota.check(bucket, asked, List.of(), reset.passed());
        return recordIf(existingOrNew(bucket, reset.group()).changedAt() <= reset.revision(), bucket, reset);
    }

    private static Attempt skip(Owned<GroupTable> bucket, SkipMessage skip) {
        Group group = existing(bucket, skip.group());
        if (group.lowestPosition() == GroupMessages.NO_POSITION) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "group " + skip.group()
                            + " has only named offsets. For Kafka's consumers, use `kafka-consumer-groups --reset-offsets`");
        }
        if (skip.position() < group.lowestPosition() || group.uncommitted.skips(skip.position())) {
            return new Attempt(skip.mayTakeEffect(), bucket.state().revision());
        }
        if (group.uncommitted.skipped().length >= Uncommitted.MAX_SKIPPED) {
            throw new Refusal(
                    Failure.Code.FULL,
                    "group " + skip.group() + " skips " + Uncommitted.MAX_SKIPPED
                            + " messages, the limit: let it commit past some first");
        }
        GroupQuota.checkGrowth(bucket, skip.group(), Uncommitted.SKIP_BYTES);
        return recordIf(group.resetAt() <= skip.revision(), bucket, skip);
    }

    private static Attempt delete(Owned<GroupTable> bucket, DeleteGroup delete) {
        checkIdle(bucket, delete.group());
        Group group = bucket.state().get(delete.group());
        if (group == null) {
            return recordIf(true, bucket, GroupTable.DELETE_NONE);
        }
        KafkaUse.checkHasNoConsumers(delete.group(), group);
        return recordIf(group.changedAt() <= delete.revision(), bucket, delete);
    }

    private static Attempt commitOffsets(Owned<GroupTable> bucket, CommitOffsets commit) {
        Dropped.checkNoMark(commit.offsets());
        Group group = existingOrNew(bucket, commit.group());
        boolean isNew = bucket.state().get(commit.group()) == null;
        boolean noFenceLeft = isNew && group.fence() == Long.MAX_VALUE;
        boolean staleListener = isNew
                && commit.fence() < bucket.state().freeFence(commit.group())
                && commit.offsets().stream().anyMatch(offset -> offset.name().equals(KafkaGroups.IDLE));
        if (commit.fence() < group.fence() || noFenceLeft || staleListener) {
            throw new Refusal(
                    Failure.Code.FENCED,
                    "group " + commit.group()
                            + " has a later fence, or it or a group of its bucket was deleted under this one:"
                            + " a program that is not stale takes its fence from Groups.fence()");
        }
        KafkaUse.checkMayCommit(commit, group);
        if (GroupMessages.isReserved(commit.group())
                && commit.offsets().stream().anyMatch(group::wouldChange)) {
            throw new Refusal(
                    Failure.Code.DENIED, "group " + commit.group() + " is Weft's own: its offsets never change");
        }
        // A mark of deletion takes a few bytes, and is how a full table is emptied. A trace is smaller than the entry
        // that it follows.
        if (!GroupMessages.isReserved(commit.group())
                || !commit.offsets().stream()
                        .map(Offset::name)
                        .allMatch(name -> group.has(name) || KafkaGroups.isDeletionTrace(name))
                || commit.offsets().isEmpty()) {
            GroupQuota.check(bucket, commit, List.of(), commit.offsets());
        }
        boolean current = bucket.state().raisesFence(commit) || group.changedAt(commit.offsets()) <= commit.revision();
        if (current
                && GroupTable.asksToForget(commit, group)
                && !bucket.state().deleted().mayShare(commit.fence())) {
            // It ends all the same, and keeps its fence to itself.
            record(bucket, new CommitOffsets(commit.group(), commit.fence(), List.of(), commit.revision()));
            return recordIf(true, bucket, new DeleteGroup(commit.group(), commit.revision()));
        }
        return recordIf(current, bucket, commit);
    }

    private static GroupState describe(Owned<GroupTable> bucket, DescribeGroup describe) {
        return bucket.state()
                .pendingOffsets()
                .describe(describe.group(), existing(bucket, describe.group()).state());
    }

    private static void list(Lane<GroupTable> lane, ListBuckets request, Reply<GroupNames> reply) {
        List<String> names = new ArrayList<>();
        Owned<GroupTable> bucket = null;
        int number = request.firstBucket();
        for (int chars = 0; number < request.endBucket() && chars < LIST_CHARS; number++) {
            bucket = lane.bucket(number);
            if (bucket == null) {
                break;
            }
            for (String name : bucket.hasState() ? bucket.state().names() : List.<String>of()) {
                if (request.commitsTo == 0
                        || existing(bucket, name).hasCommitIn(request.commitsFrom, request.commitsTo)) {
                    names.add(name);
                    chars += name.length();
                }
            }
        }
        if (bucket == null) {
            refuseForNow(lane, reply);
        } else if (request.commitsTo != 0) {
            // Every trim asks this, and can do with a stale answer.
            reply.send(new GroupNames(names, number));
        } else {
            bucket.reply(reply, new GroupNames(names, number));
        }
    }

    private static Attempt recordIf(boolean current, Owned<GroupTable> bucket, Change change) {
        if (current) {
            record(bucket, change);
        }
        return new Attempt(current, bucket.state().revision());
    }

    static void record(Owned<GroupTable> bucket, Change change) {
        if (bucket.state().pending().holdsBack(change)
                || bucket.state().pendingOffsets().holdsBack(change)) {
            throw PendingCommits.waiting(change.group());
        }
        byte[] record = GroupTable.encode(change);
        if (record.length > GroupQuota.BUCKET_BYTES) {
            throw new Refusal(Failure.Code.INVALID, "too many offsets in one commit: send them in parts of 1 MiB");
        }
        bucket.record(record);
    }

    static Group existing(Owned<GroupTable> bucket, String name) {
        Group group = bucket.state().get(name);
        if (group == null) {
            throw new Refusal(Failure.Code.NOT_FOUND, "there is no group " + name + ": see `weft groups list`");
        }
        return group;
    }

    static Group existingOrNew(Owned<GroupTable> bucket, String name) {
        return bucket.state().existingOrNew(name);
    }

    private static void checkIdle(Owned<GroupTable> bucket, String name) {
        if (!existingOrNew(bucket, name).members().isEmpty()) {
            throw new Refusal(Failure.Code.INVALID, "group " + name + " has members: stop its readers first");
        }
    }

    private static void refuseForNow(Lane<GroupTable> lane, Reply<?> reply) {
        if (lane.isShortOfSpace()) {
            reply.fail(Shortage.REFUSAL);
        } else {
            reply.fail(ShardRouter.NOT_READY);
        }
    }
}
