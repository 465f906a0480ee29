package io.weft.client;

import io.weft.client.context.Call;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Attempt;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.ListGroups;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.ReadFence;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.GroupMessages.SkipMessage;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PresenceMessages.DescribeMembers;
import io.weft.protocol.group.PresenceMessages.MemberReports;
import io.weft.protocol.net.Principal;
import io.weft.protocol.transaction.HoldOffsets;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Names;
import io.weft.protocol.wire.Request;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Looks at and changes consumer groups, from outside them. Each call fails with a {@link WeftException}. One client's
 * changes to a group are made in the order of its calls. A change that fails as {@code UNREACHABLE} or {@code UNAVAILABLE} may
 * have been made. One that is refused has not been, and never is.
 */
public final class Groups {
    private final Weft weft;
    private final ReadLoop home;
    private final Log log;
    private final ChangeTurns turns;
    private final long user;

    Groups(Weft weft, ReadLoop home, ChangeTurns turns) {
        this(weft, home, turns, 0);
    }

    private Groups(Weft weft, ReadLoop home, ChangeTurns turns, long user) {
        this.user = user;
        this.turns = turns;
        this.weft = weft;
        this.home = home;
        this.log = new Log(weft, home);
    }

    /** For a node that commits offsets for a user: the groups that it creates count for that user in the limits that users share. */
    Groups forUser(Principal served) {
        return new Groups(weft, home, turns, served.mayAll(Principal.Right.ADMIN) ? 0 : served.id());
    }

    /** The groups that this client has the right to, in alphabetical order. */
    public List<String> list() {
        return weft.await(listAsync());
    }

    public CompletableFuture<List<String>> listAsync() {
        return listFrom(0, new TreeSet<>());
    }

    /** Fails as {@code NOT_FOUND} if there is no such group. */
    public GroupInfo describe(String group) {
        return weft.await(describeAsync(group));
    }

    public CompletableFuture<GroupInfo> describeAsync(String group) {
        return ask(new DescribeGroup(checkName(group)))
                .thenCompose(state -> log.boundsAsync()
                        .thenApply(bounds -> info(group, state, bounds.end()))
                        .thenCombine(
                                reports(group, state),
                                (info, reports) -> reports.map(info::with).orElse(info)));
    }

    /**
     * Takes a member out of its group, if it is there. Its keys pass to the others at once, from their last commits, and its own
     * commits are fenced. It joins again, as a new member, when it next polls.
     *
     * @param member its {@linkplain GroupInfo.Member#id id}
     */
    public void evict(String group, long member) {
        weft.await(evictAsync(group, member));
    }

    public CompletableFuture<Void> evictAsync(String group, long member) {
        return ask(new LeaveGroup(checkName(group), member)).thenAccept(done -> {});
    }

    /**
     * Has a group pass over the message at one position. Its members hear of that within a moment, and no commit moves, so all other
     * uncommitted messages still arrive. It holds until the group has committed past it or is reset. Clients of release 0.5 do not heed it.
     *
     * @throws WeftException if the log has no such position yet
     */
    public void skip(String group, long position) {
        weft.await(skipAsync(group, position));
    }

    public CompletableFuture<Void> skipAsync(String group, long position) {
        Bounds.checkPosition(position);
        return turns.take(
                checkName(group),
                () -> log.boundsAsync().thenCompose(bounds -> {
                    if (position >= bounds.end()) {
                        throw new WeftException(
                                Failure.Code.INVALID,
                                "there is no message at " + position + ": the log ends before " + bounds.end());
                    }
                    return change(revision -> new SkipMessage(group, position, revision));
                }));
    }

    /** How many of its own messages a group has not committed. Empty if it has neither a position nor Kafka's offsets. */
    public Optional<Lag> lag(String group) {
        return Optional.ofNullable(weft.await(describeAsync(group).thenCompose(info -> lagsAsync(List.of(info), true)))
                .get(group));
    }

    /**
     * The same for many groups at little more cost, by name. During an upgrade these are bounds, from {@link GroupInfo#lag}.
     * So is that of a group with more partitions than a node has the memory to count. One with too many members and topics
     * has no shares.
     *
     * @param withShares whether to count for each member and Kafka partition too
     */
    public CompletableFuture<Map<String, Lag>> lagsAsync(List<GroupInfo> groups, boolean withShares) {
        return lagsAsync(groups, withShares, Long.MAX_VALUE);
    }

    /** The same, but only messages below a position count: those that a trim there would cost. */
    public CompletableFuture<Map<String, Lag>> lagsAsync(List<GroupInfo> groups, boolean withShares, long below) {
        return new LagQuestions(log, below, false, false)
                .ask(groups, withShares)
                .thenApply(counted -> {
                    Map<String, Lag> lags = new TreeMap<>();
                    counted.forEach(one ->
                            one.lag().ifPresent(lag -> lags.put(one.group().name(), lag)));
                    return lags;
                });
    }

    /**
     * Like {@link #lagsAsync}, but each lag comes with a new description, of the very state that was counted. Use it to show the two
     * side by side, since members and commits change between calls.
     *
     * @param below {@code Long.MAX_VALUE} to count all messages
     */
    public CompletableFuture<List<GroupLag>> withLagsAsync(List<GroupInfo> groups, boolean withShares, long below) {
        return new LagQuestions(log, below, true, below == Long.MAX_VALUE).ask(groups, withShares);
    }

    /**
     * As {@link #withLagsAsync}, for groups that have not been described, and several times faster than describing many first. They
     * come in alphabetical order, without those that do not exist.
     *
     * @param withMembers whether each comes with its shares, its skips and its members' activity
     */
    public CompletableFuture<List<GroupLag>> describeWithLagsAsync(
            List<String> names, boolean withMembers, long below) {
        return new LagsByName(this, new LagQuestions(log, below, true, below == Long.MAX_VALUE), withMembers)
                .ask(names.stream().map(Groups::checkName).distinct().toList());
    }

    /** Each group's lag and how far it is {@linkplain GroupLag#behind behind}, beside the description that is given. It suits many groups. */
    public CompletableFuture<List<GroupLag>> behindAsync(List<GroupInfo> groups) {
        return new LagQuestions(log, Long.MAX_VALUE, false, true).ask(groups, false);
    }

    /** Makes a group resume at a position, and creates it if need be. It must have no members. */
    public void reset(String group, long position) {
        weft.await(resetAsync(group, position));
    }

    public CompletableFuture<Void> resetAsync(String group, long position) {
        if (position < 0) {
            throw new IllegalArgumentException("a position is 0 or more");
        }
        return turns.take(
                checkName(group),
                () -> log.boundsFor(List.of())
                        .thenCompose(bounds -> position >= bounds.start()
                                ? CompletableFuture.completedFuture(bounds)
                                : stateOf(group).thenCompose(state -> log.boundsFor(topicsToReset(group, state))))
                        .thenAccept(bounds -> new Bounds(bounds.start(), bounds.end()).check(position))
                        .thenCompose(checked -> change(revision -> new ResetGroup(group, position, revision))));
    }

    /**
     * As {@link #reset}, to whatever is kept from a position on: the group is not told of what is trimmed or hidden by now.
     * Returns where it resumes with its present topics. A next member that names others begins where those do.
     */
    public long resetToKept(String group, long from) {
        return weft.await(resetToKeptAsync(group, from));
    }

    public CompletableFuture<Long> resetToKeptAsync(String group, long from) {
        return turns.take(checkName(group), () -> starts().reset(group, from, null, false));
    }

    /** The same from the first message that was ordered at or after a time. */
    public long resetToKept(String group, Instant from) {
        return weft.await(resetToKeptAsync(group, from));
    }

    public CompletableFuture<Long> resetToKeptAsync(String group, Instant from) {
        return turns.take(checkName(group), () -> starts().reset(group, 0, from, true));
    }

    /**
     * The same from the start, for a group that builds its state anew. Unlike after {@code resetToKept(group, 0)}, it counts as having seen
     * nothing, so it does not need the tombstones that are dropped before it reads again.
     */
    public long resetToStart(String group) {
        return weft.await(resetToStartAsync(group));
    }

    public CompletableFuture<Long> resetToStartAsync(String group) {
        return turns.take(checkName(group), () -> starts().reset(group, 0, null, true));
    }

    /** Forgets a group, if there is one. It must have no members. Commits under its last fence or a lower one stay fenced. */
    public void delete(String group) {
        weft.await(deleteAsync(group));
    }

    public CompletableFuture<Void> deleteAsync(String group) {
        return deleteWhile(group, () -> true);
    }

    /**
     * For the Kafka listener: the same, but it stops once its own client may no longer wait.
     *
     * @hidden
     */
    public CompletableFuture<Void> deleteWhile(String group, BooleanSupplier isAwaited) {
        Call<Attempt> deletion = home.change(revision -> new DeleteGroup(group, revision), isAwaited);
        return turns.take(
                checkName(group), () -> Weft.start(home.loop(), deletion).thenAccept(made -> {}));
    }

    /** Forgets a group whose last commit had that fence. Fails as {@code FENCED} if it has another, or changes meanwhile. */
    public CompletableFuture<Void> deleteAsync(String group, long fence) {
        return turns.take(
                checkName(group),
                () -> ask(new DeleteGroup(group, GroupMessages.OLDEST_REVISION))
                        .thenCompose(asked ->
                                asked.made() ? CompletableFuture.completedFuture(asked) : deleteAt(group, fence, asked))
                        .thenAccept(attempt -> {
                            if (!attempt.made()) {
                                throw new WeftException(
                                        Failure.Code.FENCED, "group " + group + " has changed since that fence");
                            }
                        }));
    }

    /**
     * Stores offsets under names of the caller's choice, all or none, for a program that divides the work itself. They
     * are apart from the positions of the group's readers. A negative offset removes its name.
     *
     * @param fence a commit fails as {@code FENCED} if an earlier one had a higher fence. One that creates the group also does
     *     unless its fence is above those of all deleted groups of its bucket, so begin with {@link #fence}
     */
    public void commitOffsets(String group, long fence, Map<String, GroupInfo.Offset> offsets) {
        weft.await(commitOffsetsAsync(group, fence, offsets));
    }

    public CompletableFuture<Void> commitOffsetsAsync(String group, long fence, Map<String, GroupInfo.Offset> offsets) {
        List<Offset> named = new TreeMap<>(offsets)
                .entrySet().stream()
                        .map(entry -> new Offset(
                                Names.requireWhole("an offset's name", entry.getKey()),
                                entry.getValue().offset(),
                                entry.getValue().note()))
                        .toList();
        return turns.take(
                checkName(group), () -> change(revision -> new CommitOffsets(group, fence, named, revision, user)));
    }

    /**
     * A fence that {@link #commitOffsets} accepts and no earlier commit has passed, also if there is no such group. Add one to replace
     * the process that commits now.
     */
    public long fence(String group) {
        return weft.await(fenceAsync(group));
    }

    public CompletableFuture<Long> fenceAsync(String group) {
        return ask(new ReadFence(checkName(group))).thenApply(GroupMessages.Fence::fence);
    }

    /** For the Kafka listener: has a group hold offsets for transactions, in turn with this client's commits. */
    public CompletableFuture<Void> holdOffsetsAsync(HoldOffsets request) {
        return turns.take(checkName(request.group()), () -> ask(request).thenAccept(done -> {}));
    }

    /** False if there is no such group, or it has only named offsets. */
    CompletableFuture<Boolean> hasPositionAsync(String group) {
        return stateOf(group).thenApply(Optional::isPresent);
    }

    GroupStarts starts() {
        return new GroupStarts(weft, home, log, this);
    }

    /** Empty unless the group has a position. */
    CompletableFuture<Optional<GroupState>> stateOf(String group) {
        return Weft.start(
                home.loop(),
                (onReply, onFailure) -> home.askFront(
                        new DescribeGroup(group),
                        state -> onReply.accept(Optional.of(state)
                                .filter(any -> lowest(state, Slots.ALL).isPresent())),
                        failure -> {
                            if (failure.code() == Failure.Code.NOT_FOUND) {
                                onReply.accept(Optional.empty());
                            } else {
                                onFailure.accept(failure);
                            }
                        }));
    }

    /** Where a group resumes depends on all of its topics. */
    static List<String> topicsToReset(String group, Optional<GroupState> state) {
        List<String> topics = state.map(GroupState::topics).orElse(List.of());
        if (topics.contains(GroupMessages.HIDDEN_TOPICS)) {
            throw new WeftException(
                    Failure.Code.DENIED,
                    "this reset takes the right to read all topics of group " + group
                            + ": use credentials that have it, or name a position in the log");
        }
        return topics;
    }

    static String checkName(String group) {
        if (!GroupMessages.isValidName(group)) {
            throw new IllegalArgumentException(GroupMessages.NAME_RULE);
        }
        return group;
    }

    static WeftException unanswered(String group, long forNs) {
        return new WeftException(
                Failure.Code.UNREACHABLE,
                "group " + group + " has not answered for " + forNs / 1_000_000_000
                        + " s: check the cluster with `weft status`");
    }

    /** Empty for a group that has only named offsets, and until an upgrade has ended. */
    private CompletableFuture<Optional<MemberReports>> reports(String group, GroupState state) {
        if (lowest(state, Slots.ALL).isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return Weft.start(
                home.loop(),
                (onReply, onFailure) -> home.askFront(
                        new DescribeMembers(group), reply -> onReply.accept(Optional.of(reply)), failure -> {
                            if (failure.equals(Request.TOO_NEW)) {
                                onReply.accept(Optional.empty());
                            } else {
                                onFailure.accept(failure);
                            }
                        }));
    }

    /** The revision was learned before the fence is read, and is never renewed. */
    private CompletableFuture<Attempt> deleteAt(String group, long fence, Attempt asked) {
        return describeAsync(group)
                .thenCompose(info -> info.fence() == fence
                        ? ask(new DeleteGroup(group, asked.revision()))
                        : CompletableFuture.completedFuture(asked));
    }

    CompletableFuture<GroupInfo> withReports(GroupInfo info, GroupState state) {
        return reports(info.name(), state)
                .thenApply(reports -> reports.map(info::with).orElse(info));
    }

    CompletableFuture<Void> change(LongFunction<Request<Attempt>> atRevision) {
        return Weft.start(home.loop(), home.change(atRevision, () -> true)).thenAccept(made -> {});
    }

    <R> CompletableFuture<R> ask(Request<R> request) {
        return Weft.start(home.loop(), (onReply, onFailure) -> home.askFront(request, onReply, onFailure));
    }

    private CompletableFuture<List<String>> listFrom(int bucket, SortedSet<String> names) {
        return ask(new ListGroups(bucket)).thenCompose(part -> {
            names.addAll(part.names());
            return part.endBucket() < Buckets.COUNT
                    ? listFrom(part.endBucket(), names)
                    : CompletableFuture.completedFuture(List.copyOf(names));
        });
    }

    static GroupInfo info(String name, GroupState state, long end) {
        List<GroupInfo.Member> members = Arrays.stream(state.members())
                .mapToObj(id -> {
                    Slots owned = Slots.where(slot -> state.owners()[slot] == id);
                    return new GroupInfo.Member(id, owned.size(), lowest(state, owned));
                })
                .toList();
        Map<String, GroupInfo.Offset> offsets = KafkaGroups.byName(state.offsets().stream()
                .filter(offset -> !PassedFloors.isMark(offset))
                .toList());
        return new GroupInfo(
                name,
                state.shared(),
                state.topics(),
                state.generation(),
                members.isEmpty() ? KafkaGroups.members(offsets) : members,
                lowest(state, Slots.ALL),
                end,
                Collections.unmodifiableMap(offsets),
                state.fence());
    }

    private static OptionalLong lowest(GroupState state, Slots slots) {
        return slots.stream()
                .mapToLong(slot -> state.positions()[slot])
                .filter(position -> position != GroupMessages.NO_POSITION)
                .min();
    }
}
