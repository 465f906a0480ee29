package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.LeaveGroup;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.GroupMessages.ReleaseSlots;
import io.weft.protocol.index.IndexMessages;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader in its group, on the reader's loop. It sends heartbeats, leaves each new assignment in the inbox, and
 * joins again under a new identity if it was dropped. Commits, releases and the leave go out one at a time and in
 * order, so a slot is never handed over before a commit that was asked for earlier.
 *
 * <p>Any thread may call the public methods. The calls that they return are to be started on the loop.
 */
public final class Membership {
    private static final long MAX_BEAT_NS = 250_000_000;
    private static final long LEAVE_TIMEOUT_NS = 3_000_000_000L;
    private static final int MAX_WAITING = 4096;
    private static final long NOT_ASKING = Long.MIN_VALUE;

    private final ReadLoop home;
    private final Loop loop;
    private final ReadOptions options;
    private final long timeoutNs;
    private final Inbox inbox;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private long start;
    private long member;
    private long sequence;
    private @Nullable Assignment latest;
    private Loop.@Nullable Timer nextBeat;
    private boolean leaving;
    private Runnable forgetClose = () -> {};
    private volatile long leaseEndNs;
    /** When the first heartbeat that is still unanswered was sent. */
    private volatile long askedNs = NOT_ASKING;

    public Membership(ReadLoop home, ReadOptions options, Inbox inbox) {
        this.home = home;
        this.loop = home.loop();
        this.options = options;
        this.timeoutNs = options.sessionTimeoutMs() * 1_000_000L;
        this.inbox = inbox;
    }

    /** Completes once the first assignment is in the inbox. {@code newGroupStart} counts only if the group is new. */
    public Call<Done> join(long newGroupStart) {
        return (onJoined, onFailure) -> {
            start = newGroupStart;
            member = newIdentity();
            Runnable joined = () -> {
                forgetClose = home.onClose(cause -> inbox.failForGood(new Ending.Failed(cause)));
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
        return leaseEndNs - loop.nowNs() > 0;
    }

    /** For how long the group has not answered. */
    public long unansweredNs() {
        long sinceNs = askedNs;
        return sinceNs == NOT_ASKING ? 0 : loop.nowNs() - sinceNs;
    }

    /** {@code check} is for positions that may lie past the end of the log, where the group would skip what comes. */
    public Call<Done> commit(Assignment under, List<Progress> progress, boolean check) {
        return inTurn((onDone, onFailure) -> {
            CommitSlots commit =
                    new CommitSlots(options.group(), under.member(), ++sequence, under.generation(), progress);
            if (!check) {
                ask(commit, onDone, onFailure);
                return;
            }
            Consumer<IndexMessages.Bounds> onBounds = bounds -> {
                if (progress.stream().allMatch(part -> part.position() <= bounds.end())) {
                    ask(commit, onDone, onFailure);
                } else {
                    onFailure.accept(new Failure(
                            Failure.Code.INVALID,
                            "cannot commit past the end of the log: seek to " + bounds.end() + " or earlier"));
                }
            };
            home.askIndex(new IndexMessages.AskBounds(), onBounds, onFailure);
        });
    }

    /** Says that the application has stopped reading an assignment's revoked slots. If that is lost, they are taken. */
    public Call<Done> release(Assignment under) {
        return inTurn((onDone, onFailure) ->
                ask(new ReleaseSlots(options.group(), under.member(), ++sequence, under.revoked()), onDone, onFailure));
    }

    public Call<Done> leave() {
        Call<Done> leave =
                inTurn((onDone, onFailure) -> ask(new LeaveGroup(options.group(), member), onDone, onFailure));
        return (onDone, onFailure) -> {
            leaving = true;
            forgetClose.run();
            if (nextBeat != null) {
                nextBeat.cancel();
            }
            leave.start(onDone, onFailure);
        };
    }

    private void ask(Request<Done> request, Consumer<Done> onDone, Consumer<Failure> onFailure) {
        home.client().ask(request, leaving ? LEAVE_TIMEOUT_NS : ReadLoop.TIMEOUT_NS, onDone, onFailure);
    }

    private Call<Done> inTurn(Call<Done> step) {
        return (onDone, onFailure) -> {
            if (steps.size() >= MAX_WAITING) {
                onFailure.accept(new Failure(Failure.Code.FULL, "too many commits are waiting: commit less often"));
                return;
            }
            steps.add(() -> step.start(thenNextStep(onDone), thenNextStep(onFailure)));
            if (steps.size() == 1) {
                steps.element().run();
            }
        };
    }

    private <T> Consumer<T> thenNextStep(Consumer<T> callback) {
        return outcome -> {
            steps.remove();
            if (!steps.isEmpty()) {
                steps.element().run();
            }
            callback.accept(outcome);
        };
    }

    private void join(Runnable onJoined, Consumer<Failure> onFailure) {
        long sentNs = loop.nowNs();
        JoinGroup join = new JoinGroup(
                options.group(), member, options.shared(), options.topics(), start, options.sessionTimeoutMs(), 0);
        Consumer<Assignment> onReply = assignment -> {
            hear(sentNs, new News(assignment));
            onJoined.run();
        };
        Join.ask(home.client(), join, onReply, onFailure);
    }

    private void beat() {
        askedNs = askedNs == NOT_ASKING ? loop.nowNs() : askedNs;
        Assignment known = latest;
        if (known == null) {
            join(() -> {}, this::onTrouble);
            return;
        }
        long sentNs = loop.nowNs();
        KeepMember keep = new KeepMember(options.group(), member, known.generation());
        home.client().ask(keep, timeoutNs, news -> hear(sentNs, news), this::onTrouble);
    }

    private void hear(long sentNs, News news) {
        Assignment assignment = news.assignment();
        if (assignment != null) {
            latest = assignment;
            inbox.assign(assignment);
        }
        askedNs = NOT_ASKING;
        boolean lapsed = !hasLease();
        leaseEndNs = sentNs + timeoutNs;
        if (lapsed) {
            inbox.signal();
        }
        beatLater();
    }

    private void onTrouble(Failure failure) {
        Assignment lost = latest;
        if (failure.code() == Failure.Code.FENCED && lost != null) {
            latest = null;
            member = newIdentity();
            inbox.assign(new Assignment(member, 0, Slots.NONE, Slots.NONE, lost.positions(), lost.since()));
        } else if (!failure.isPassing()) {
            inbox.failForGood(new Ending.Failed(failure));
            return;
        }
        beatLater();
    }

    private void beatLater() {
        if (!leaving) {
            nextBeat = loop.schedule(Math.min(MAX_BEAT_NS, timeoutNs / 4), this::beat);
        }
    }

    private long newIdentity() {
        return loop.random().nextLong(1, Long.MAX_VALUE);
    }
}
