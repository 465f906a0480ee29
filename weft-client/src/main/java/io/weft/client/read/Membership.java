package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.client.context.GuardedChange;
import io.weft.client.read.AcceptedLosses.ToCommit;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Joined;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PresenceMessages.KeepPresent;
import io.weft.protocol.group.PresenceMessages.Presence;
import io.weft.protocol.index.IndexMessages;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.PrepareCommit;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader in its group, on the reader's loop. It sends heartbeats, leaves each new assignment in the inbox, and
 * joins again under a new identity if it was dropped. Commits, releases and the leave go out as {@link MemberSteps}.
 *
 * <p>Once the application has taken an assignment that revokes slots, it gets only assignments that were asked for after
 * the release was answered. An earlier one could give those slots back at positions from before their last commit.
 *
 * <p>Any thread may call the public methods. The calls that they return are to be started on the loop.
 */
public final class Membership {
    static final long MAX_BEAT_NS = 250_000_000;

    private static final long LEAVE_TIMEOUT_NS = 3_000_000_000L;
    private static final long NOT_ASKING = Long.MIN_VALUE;

    private final ReadLoop home;
    private final Loop loop;
    private final ReadOptions options;
    private final long timeoutNs;
    private final PollWatch polls;
    private final Inbox inbox;
    private final MemberSteps steps;
    final DeliveryNotes notes;
    private final long until;
    private long start;
    private long member;
    private long sequence;
    /** How many releases have been answered. */
    private long releases;

    private @Nullable Assignment latest;
    private Loop.@Nullable Timer nextBeat;
    private boolean leaving;

    /** Whether it was last dropped for another reason than silence. Then it joins again only once the application has polled. */
    private boolean dismissed;

    private Runnable forgetClose = () -> {};
    private volatile long leaseEndNs;
    /** When the first heartbeat that is still unanswered was sent. */
    private volatile long askedNs = NOT_ASKING;

    private volatile long readScope = Principal.UNKNOWN_SCOPE;
    private volatile long[] skipped = {};
    private volatile boolean isDoubting;
    /** It belongs to the application's thread. */
    private long doubtedNs;

    private boolean describing;
    private volatile boolean groupHasFinished;

    /** The assignment whose slots the application has read to its end, if it has. */
    private @Nullable Assignment finished;

    /** What the group has on record of that, or null if that is not known. */
    private @Nullable Long reportedFinish = FinishMember.READING;

    private boolean reporting;

    /** The last commit with marks, if those are known to hold for its slots from there on. */
    private @Nullable CommitPassing stored;

    /** That of the application's last commit. It belongs to the application's thread. */
    private List<Progress> lastProgress = List.of();

    /** A commit replaces what an earlier one stores, and fares as that would, if both agree in all of this. */
    private record Subject(long member, long generation, Slots slots, boolean check) {}

    public Membership(ReadLoop home, ReadOptions options, PollWatch polls, Inbox inbox, long until) {
        this.polls = polls;
        this.until = until;
        this.home = home;
        this.loop = home.loop();
        this.options = options;
        this.timeoutNs = options.sessionTimeoutMs() * 1_000_000L;
        this.inbox = inbox;
        this.steps = new MemberSteps(loop, ReadLoop.TIMEOUT_NS);
        this.notes = new DeliveryNotes(
                home, options.group(), inbox, steps, () -> ++sequence, () -> leaving, beatTimeoutNs());
    }

    /** Completes once the first assignment is in the inbox. {@code newGroupStart} counts only if the group is new. */
    public Call<Done> join(long newGroupStart) {
        return (onJoined, onFailure) -> {
            start = newGroupStart;
            member = newIdentity();
            Runnable joined = () -> {
                forgetClose = home.onClose(cause -> inbox.failForGood(new ReadFailure.Failed(cause)));
                onJoined.accept(new Done());
            };
            join(joined, onFailure);
        };
    }

    /**
     * False when the group may have dropped this reader, which then delivers nothing until it knows. That spares most
     * repeats. It is the commit's fence that keeps the group's positions right.
     */
    public boolean hasLease() {
        isDoubting = isDoubting && (leaseEndNs - timeoutNs - doubtedNs <= 0 || inbox.peekAssignment() != null);
        return !isDoubting && !hasLapsed();
    }

    /** After a seek. A commit may have ended a skip that lies ahead now, so there is no lease until a later heartbeat's news is taken. */
    public void doubtSkipsFrom(long position, long[] adopted) {
        if (LongStream.concat(LongStream.of(skipped), LongStream.of(adopted)).anyMatch(skip -> skip >= position)) {
            doubtedNs = loop.nowNs();
            isDoubting = true;
        }
    }

    private boolean hasLapsed() {
        return leaseEndNs - loop.nowNs() <= 0;
    }

    /** Whether the group has committed all below the position at which this reader stops. Only a standby finds that out. */
    public boolean groupHasFinished() {
        return groupHasFinished;
    }

    /** The rights of its latest join. They are known before that join's assignment is in the inbox. */
    public long readScope() {
        return readScope;
    }

    /** For how long the group has not answered. */
    public long unansweredNs() {
        long sinceNs = askedNs;
        return sinceNs == NOT_ASKING ? 0 : loop.nowNs() - sinceNs;
    }

    /** {@code check} is for positions that may lie past the end of the log, where the group would skip what comes. */
    public Call<Done> commit(
            Assignment under,
            List<Progress> progress,
            CompletableFuture<Optional<ToCommit>> losses,
            boolean check,
            @Nullable TransactionId transaction) {
        if (!progress.equals(lastProgress)) {
            lastProgress = progress;
            polls.onWork();
        }
        Subject subject = transaction != null
                ? null
                : new Subject(under.member(), under.generation(), Progress.slotsOf(progress), check);
        MemberSteps.Action store = (leftNs, onDone, onFailure) -> store(
                        new CommitSlots(options.group(), under.member(), ++sequence, under.generation(), progress),
                        losses.join().orElse(null),
                        transaction,
                        leftNs)
                .start(onDone, onFailure);
        return (onDone, onFailure) ->
                steps.add(subject, after(losses, check ? ifInLog(progress, store) : store), onDone, onFailure);
    }

    /** The positions that its group skips. They are known before the assignment that brings them is in the inbox. */
    public long[] skipped() {
        return skipped;
    }

    /** Says that the application has stopped reading an assignment's revoked slots. */
    public Call<Done> release(Assignment under) {
        MemberSteps.Action release = (leftNs, onDone, onFailure) ->
                release(new ReleaseSlots(options.group(), under.member(), ++sequence, under.revoked()), onDone);
        return (onDone, onFailure) -> steps.add(null, release, onDone, onFailure);
    }

    /** Has the group told that the application has read an assignment's slots to its end, or with null that it reads on. */
    public void setFinished(@Nullable Assignment under) {
        loop.execute(() -> {
            finished = under;
            reportFinish();
        });
    }

    public Call<Done> leave() {
        MemberSteps.Action leave = (leftNs, onDone, onFailure) ->
                home.client().ask(new LeaveGroup(options.group(), member), LEAVE_TIMEOUT_NS, onDone, onFailure);
        return (onDone, onFailure) -> {
            leaving = true;
            forgetClose.run();
            if (nextBeat != null) {
                nextBeat.cancel();
            }
            steps.add(null, leave, onDone, onFailure);
        };
    }

    /** Marks go along only if they differ from the last commit's or would lapse, and once an upgrade has ended. */
    private Call<Done> store(
            CommitSlots commit, @Nullable ToCommit losses, @Nullable TransactionId transaction, long leftNs) {
        if (transaction != null) {
            stored = null;
            CommitPassing pending =
                    losses == null ? new CommitPassing(commit, Slots.NONE, List.of(), 0) : losses.with(commit);
            PrepareCommit prepare = new PrepareCommit(transaction, pending, losses != null, 0);
            return (onDone, onFailure) -> home.client().ask(prepare, leftNs, onDone, onFailure);
        }
        Call<Done> bare = GuardedChange.unguarded(home.client(), commit, leftNs);
        if (losses == null || hasStored(commit, losses)) {
            return bare;
        }
        CommitPassing passing = losses.with(commit);
        stored = null;
        return (onDone, onFailure) -> GuardedChange.unguarded(home.client(), passing, leftNs)
                .start(
                        done -> {
                            stored = losses.hasNew() ? null : passing;
                            onDone.accept(done);
                        },
                        failure -> {
                            if (failure.equals(Request.TOO_NEW)) {
                                bare.start(onDone, onFailure);
                            } else {
                                onFailure.accept(failure);
                            }
                        });
    }

    private boolean hasStored(CommitSlots commit, ToCommit losses) {
        long lowest =
                commit.progress().stream().mapToLong(Progress::position).min().orElse(0);
        return stored != null
                && !losses.passed().passesTombstones(lowest)
                && stored.commit().member() == commit.member()
                && stored.commit().generation() == commit.generation()
                && stored.slots().equals(losses.slots())
                && new PassedFloors(stored.passed())
                        .above(lowest)
                        .forGroup()
                        .equals(losses.passed().forGroup());
    }

    /** A report that fails, as all do until an upgrade has ended, is made again after the next heartbeat. */
    private void reportFinish() {
        long sender = member;
        long generation =
                finished != null && finished.member() == sender ? finished.generation() : FinishMember.READING;
        if (reporting || leaving || latest == null || Objects.equals(reportedFinish, generation)) {
            return;
        }
        reporting = true;
        reportedFinish = null;
        MemberSteps.Action report = (leftNs, onDone, onFailure) -> home.client()
                .ask(
                        new FinishMember(options.group(), sender, ++sequence, generation),
                        beatTimeoutNs(),
                        onDone,
                        onFailure);
        Consumer<Done> onReported = done -> {
            reporting = false;
            reportedFinish = sender == member ? generation : FinishMember.READING;
            reportFinish();
        };
        steps.add(null, report, onReported, failure -> reporting = false);
    }

    private long beatTimeoutNs() {
        // At least long enough for the client to leave a node that keeps failing a heartbeat.
        return Math.max(timeoutNs, Times.RELAYED_CALL_NS);
    }

    /** The step keeps its turn while it waits, so no later one overtakes it. */
    private MemberSteps.Action after(CompletableFuture<?> answer, MemberSteps.Action step) {
        return (leftNs, onDone, onFailure) -> {
            long deadlineNs = loop.nowNs() + leftNs;
            answer.whenComplete((any, thrown) -> {
                if (thrown == null) {
                    step.start(deadlineNs - loop.nowNs(), onDone, onFailure);
                } else {
                    loop.execute(() -> onFailure.accept(MemberSteps.OVERDUE));
                }
            });
        };
    }

    private MemberSteps.Action ifInLog(List<Progress> progress, MemberSteps.Action store) {
        return (leftNs, onDone, onFailure) -> {
            if (leftNs <= 0) {
                loop.execute(() -> onFailure.accept(MemberSteps.OVERDUE));
                return;
            }
            long deadlineNs = loop.nowNs() + leftNs;
            Consumer<IndexMessages.Bounds> onBounds = bounds -> {
                if (progress.stream().allMatch(part -> part.position() <= bounds.end())) {
                    store.start(deadlineNs - loop.nowNs(), onDone, onFailure);
                } else {
                    onFailure.accept(new Failure(
                            Failure.Code.INVALID,
                            "cannot commit past the end of the log: seek to " + bounds.end() + " or earlier"));
                }
            };
            home.askIndex(new IndexMessages.AskBounds(), onBounds, onFailure);
        };
    }

    /** Asks until it is answered, since a copy that is still on its way could hand over slots that have come back. */
    private void release(ReleaseSlots release, Consumer<Done> onEnd) {
        Consumer<Done> end = done -> {
            releases++;
            inbox.released(release.member());
            onEnd.accept(done);
        };
        home.client().ask(release, leaving ? LEAVE_TIMEOUT_NS : ReadLoop.TIMEOUT_NS, end, failure -> {
            if (failure.isPassing() && !leaving) {
                release(release, onEnd);
            } else {
                end.accept(new Done());
            }
        });
    }

    private void join(Runnable onJoined, Consumer<Failure> onFailure) {
        long sentNs = loop.nowNs();
        JoinGroup join = new JoinGroup(
                options.group(), member, options.shared(), options.topics(), start, options.sessionTimeoutMs(), 0);
        Consumer<Joined> onReply = joined -> {
            readScope = joined.readScope();
            hear(sentNs, new News(Objects.requireNonNull(joined.assignment()), joined.skipped()));
            onJoined.run();
        };
        GuardedChange.of(
                        home.client(),
                        revision -> new JoinAt(join, revision, 0, polls.presence(sentNs), false),
                        ReadLoop.TIMEOUT_NS)
                .start(onReply, onFailure);
    }

    private void beat() {
        long sentNs = loop.nowNs();
        Presence presence = polls.presence(sentNs);
        if (polls.needsNudge(sentNs)) {
            inbox.signal();
        }
        Assignment known = latest;
        if (known == null && (presence.hung() || (dismissed && inbox.peekAssignment() != null))) {
            // It would only take slots and leave them unread.
            askedNs = NOT_ASKING;
            beatLater();
            return;
        }
        askedNs = askedNs == NOT_ASKING ? sentNs : askedNs;
        if (known == null) {
            join(() -> {}, this::onTrouble);
            return;
        }
        KeepMember keep = new KeepMember(options.group(), member, known.generation());
        long releasesBefore = releases;
        Consumer<News> onNews = news -> {
            if (news.assignment() == null || releases == releasesBefore) {
                hear(sentNs, news);
            } else if (!leaving) {
                beat();
            }
        };
        home.client().ask(new KeepPresent(keep, presence), beatTimeoutNs(), onNews, failure -> {
            if (failure.equals(Request.TOO_NEW)) {
                home.client().ask(keep, beatTimeoutNs(), onNews, this::onTrouble);
            } else {
                onTrouble(failure);
            }
        });
    }

    private void hear(long sentNs, News news) {
        Assignment assignment = news.assignment();
        askedNs = NOT_ASKING;
        skipped = assignment == null ? skipped : news.skipped();
        // An assignment that must wait may take slots away, so it renews no lease.
        if (assignment == null || inbox.assign(assignment)) {
            latest = assignment == null ? latest : assignment;
            // With slots it reads for itself, perhaps from where the group has been set back to.
            if (assignment != null && !assignment.slots().isEmpty()) {
                groupHasFinished = false;
            }
            boolean lapsed = hasLapsed();
            leaseEndNs = sentNs + timeoutNs;
            if (lapsed || isDoubting) {
                inbox.signal();
            }
        }
        if (until != Long.MAX_VALUE && latest != null && latest.slots().isEmpty() && !describing && !groupHasFinished) {
            askIfGroupHasFinished();
        }
        reportFinish();
        notes.sendOwed(latest);
        beatLater();
    }

    /** A standby reads nothing, and the others' commits bring it no new assignment. */
    @SuppressWarnings("ReferenceEquality")
    private void askIfGroupHasFinished() {
        describing = true;
        Assignment askedUnder = latest;
        Consumer<GroupState> onState = state -> {
            describing = false;
            if (latest == askedUnder && LongStream.of(state.positions()).min().orElse(-1) >= until) {
                groupHasFinished = true;
                inbox.signal();
            }
        };
        home.client()
                .ask(new DescribeGroup(options.group()), ReadLoop.TIMEOUT_NS, onState, failure -> describing = false);
    }

    private void onTrouble(Failure failure) {
        Assignment lost = latest;
        if (failure.code() == Failure.Code.FENCED && lost != null) {
            latest = null;
            dismissed = !hasLapsed();
            member = newIdentity();
            reportedFinish = FinishMember.READING;
            inbox.assign(new Assignment(member, 0, Slots.NONE, Slots.NONE, lost.positions(), lost.since()));
        } else if (!failure.isPassing()) {
            inbox.failForGood(new ReadFailure.Failed(failure));
            return;
        }
        beatLater();
    }

    private void beatLater() {
        if (!leaving) {
            nextBeat = loop.schedule(home.untilBeatNs(Math.min(MAX_BEAT_NS, timeoutNs / 4)), this::beat);
        }
    }

    private long newIdentity() {
        return loop.random().nextLong(1, Long.MAX_VALUE);
    }
}
