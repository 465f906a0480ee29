package io.weft.core.consensus;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Messages.Append;
import io.weft.core.consensus.Messages.Appended;
import io.weft.core.consensus.Messages.AskVote;
import io.weft.core.consensus.Messages.Body;
import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.Mismatch;
import io.weft.core.consensus.Messages.Vote;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One instance of MicroRaft under one identity. The library matches logs, counts votes, commits, applies and changes
 * members. This class keeps true that no vote or acknowledgement leaves before its sync, and that the leader counts its
 * own entries only once they are synced. It also steers round the faults of version 0.7, each named where it is met,
 * which takes the library's inner classes: read its changes before moving to another version.
 */
final class RaftInstance {
    /** A leader refuses entries while this many are uncommitted. */
    private static final int MAX_UNCOMMITTED = 1024;

    private static final int MAX_APPEND_ENTRIES = 256;

    /** Hears from the library. */
    interface Listener {
        /** Comes from inside the library, just after an entry was applied. Only {@link #append} may be called back. */
        void onApply(long index);

        /** Comes after every call into the library, which may have changed its role, leader or members. */
        void onSettled();

        /** The leader no longer has the entries that this log lacks. */
        void onLeftBehind(Identity leader);

        /** Whether this follower is to get entries now, and not with the next {@link #announce}. */
        boolean isDue(Identity follower);
    }

    private final RaftContext context;
    private final Identity self;
    private final Listener listener;
    private final RaftAdapters adapters;
    private final Snapshots snapshots;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftLog log;
    private final EntryArena arena = new EntryArena();
    private @Nullable Append answering;
    private @Nullable RaftGroupMembersState membersSource;
    private Members members;
    private boolean announcing;
    private boolean stopped;

    RaftInstance(RaftContext context, Image image, Identity self, @Nullable Identity votedFor, Listener listener) {
        this.context = context;
        this.self = self;
        this.listener = listener;
        this.members = image.base().members();
        this.adapters = new RaftAdapters(context, this, image.term());
        this.snapshots = new Snapshots(context, self.node(), image.base().index());
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(1)
                .setAppendEntriesRequestBatchSize(MAX_APPEND_ENTRIES)
                .setMaxPendingLogEntryCount(
                        2 * MAX_UNCOMMITTED + image.entries().size())
                .setCommitCountToTakeSnapshot(snapshots.period())
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP)
                .setRestoredState(RaftModels.restored(image, self, votedFor))
                .setConfig(config)
                .setExecutor(adapters)
                .setTransport(adapters)
                .setStore(adapters)
                .setStateMachine(adapters)
                .setClock(adapters)
                .setRandom(new Random(context.loop().random().nextLong()))
                .build();
        this.state = node.state();
        this.log = state.log();
    }

    void start() {
        call(() -> node.start().join());
    }

    /** Nothing more is sent, applied or stored. */
    void stop() {
        stopped = true;
    }

    /** Every entry into the library goes through here. */
    void call(Runnable task) {
        if (stopped) {
            return;
        }
        task.run();
        adapters.rethrow();
        if (state.lastApplied() != state.commitIndex() || answering != null) {
            throw new IllegalStateException("the Raft library failed halfway; its error is logged above");
        }
        if (adapters.tookSnapshot() || snapshots.takeIfLarge(state)) {
            snapshots.onTaken();
            context.store().compact(image());
        }
        listener.onSettled();
    }

    void receive(Identity from, int term, Body body) {
        if (body instanceof Append append) {
            receiveAppend(from, term, append);
        } else if (body instanceof Vote vote && vote.pre() && !vote.granted() && term > term() + 1) {
            // The library ignores a higher term here, which can leave the only voter with the best log unelectable.
            stepDown(term);
        } else if (body instanceof Mismatch mismatch && term == term()) {
            handle(from, term, skipBack(from, mismatch));
        } else if (!(body instanceof Appended || body instanceof Mismatch)) {
            handle(from, term, body);
        } else if (term > term()) {
            stepDown(term);
        } else if (term == term()) {
            // The library would count an acknowledgement from an earlier term, which speaks of other entries.
            handle(from, term, body);
        }
    }

    private void handle(Identity from, int term, Body body) {
        call(() -> node.handle(RaftModels.message(from, term, body)));
    }

    /** The library goes back one entry for each round trip. */
    private Mismatch skipBack(Identity from, Mismatch mismatch) {
        FollowerState follower = follower(from);
        if (follower == null || follower.nextIndex() != mismatch.nextIndex()) {
            return mismatch;
        }
        follower.nextIndex(Math.min(mismatch.nextIndex(), Math.max(follower.matchIndex(), mismatch.hint()) + 2));
        return new Mismatch(follower.nextIndex(), mismatch.hint(), mismatch.flow());
    }

    /**
     * The library can move its commit index back on an append that starts below it, and cannot match one that starts at
     * or in its snapshot. So what this log already has is cut off first. Committed entries match any current leader's.
     */
    private void receiveAppend(Identity from, int term, Append append) {
        long prevIndex = append.prevIndex();
        int prevTerm = append.prevTerm();
        List<Entry> entries = append.entries();
        if (term >= term() && prevIndex <= commitIndex()) {
            int known = (int) Math.min(entries.size(), commitIndex() - prevIndex);
            if ((known == 0 ? prevTerm : entries.get(known - 1).term()) > termAt(commitIndex())) {
                throw new IllegalStateException(
                        "the root was recovered without entries that this node had applied. Start it again, and it will take the others' log");
            }
            entries = entries.subList(known, entries.size());
            prevIndex = commitIndex();
            prevTerm = termAt(prevIndex);
            if (!entries.isEmpty() && prevIndex == log.snapshotIndex() && prevIndex < lastIndex()) {
                if (entries.get(0).term() == termAt(prevIndex + 1)) {
                    prevTerm = termAt(++prevIndex);
                    entries = entries.subList(1, entries.size());
                } else {
                    dropUncommitted(term);
                }
            }
        }
        entries = RaftModels.map(entries, arena::keep);
        answering = new Append(prevIndex, prevTerm, append.commitIndex(), entries, append.flow(), append.compacted());
        handle(from, term, answering);
    }

    private void dropUncommitted(int term) {
        node.toFollower(term);
        log.truncateEntriesFrom(commitIndex() + 1);
        if (isChangingMembers()) {
            node.setStatus(RaftNodeStatus.ACTIVE);
            node.revertGroupMembers();
        }
    }

    void onSend(Identity to, RaftMessage message) {
        if (to.isVacant()) {
            return;
        }
        if (message instanceof AppendEntriesRequest && !announcing && !listener.isDue(to)) {
            Objects.requireNonNull(follower(to)).resetRequestBackoff();
            return;
        }
        Body body = RaftModels.body(message);
        if (body instanceof Append append && append.flow() == 0 && !announcing) {
            // It only tells of a commit, which the next append or announcement will. This halves the messages.
            return;
        }
        if (body instanceof AskVote && !isVoter()) {
            // The library would count its own vote although it has lost its seat.
            return;
        }
        Append asked = answering;
        if (asked != null && (body instanceof Appended || body instanceof Mismatch)) {
            answering = null;
            body = body instanceof Mismatch mismatch && to.equals(leader()) ? explain(to, asked, mismatch) : body;
        }
        Envelope envelope = new Envelope(self, to, message.getTerm(), body);
        if (body instanceof Append
                || (body instanceof AskVote ask && ask.pre())
                || (body instanceof Vote v && v.pre())) {
            context.links().send(envelope);
        } else {
            context.store().whenSynced(() -> {
                if (!stopped) {
                    context.links().send(envelope);
                }
            });
        }
    }

    private Body explain(Identity leader, Append asked, Mismatch mismatch) {
        if (mismatch.flow() != asked.flow()) {
            return mismatch;
        }
        if (asked.prevIndex() <= commitIndex()) {
            return new Appended(asked.prevIndex(), asked.flow());
        }
        if (asked.compacted()) {
            listener.onLeftBehind(leader);
        }
        long hint = lastIndex() < asked.prevIndex() ? lastIndex() : commitIndex();
        return new Mismatch(mismatch.nextIndex(), hint, mismatch.flow());
    }

    /** The leader's sync runs beside its followers', and counts as one more acknowledgement. */
    void onAppend(long index) {
        LeaderState leadership = state.leaderState();
        if (leadership != null) {
            context.store().whenSynced(() -> {
                if (state.leaderState() == leadership && index > leadership.flushedLogIndex()) {
                    leadership.flushedLogIndex(index);
                    call(node::tryAdvanceCommitIndex);
                }
            });
        }
    }

    void onApply(long index, int entryBytes) {
        snapshots.onApply(entryBytes);
        listener.onApply(index);
    }

    /** Appends an entry on the leader and returns its index, or 0 if there is no room. {@link #broadcast} sends it. */
    long append(byte[] data) {
        if (lastIndex() - commitIndex() >= MAX_UNCOMMITTED || !log.checkAvailableCapacity(MAX_UNCOMMITTED / 2)) {
            return 0;
        }
        log.appendEntry(RaftModels.logEntry(
                arena.keep(new Entry(lastIndex() + 1, term(), Unpooled.wrappedBuffer(data), null))));
        return lastIndex();
    }

    void broadcast() {
        if (leads()) {
            call(node::broadcastAppendEntriesRequest);
        }
    }

    /** Sends every follower what it lacks, if only how far the log has committed. */
    void announce() {
        announcing = true;
        broadcast();
        announcing = false;
    }

    /** Does nothing unless this node leads and the last change has committed. */
    void changeMembers(Members next) {
        call(() -> node.replicate(RaftModels.operation(next)));
    }

    /** Gives up on the leader, or on a candidacy, and asks whether a new election could be won. */
    void preVote() {
        call(() -> {
            node.toFollower(term());
            if (members().seats().size() == 1) {
                // The library's toSingletonLeader would count the new term's entry as synced before it is.
                state.toCandidate();
                node.toLeader();
            } else {
                node.runPreVote();
            }
        });
    }

    void stepDown(int term) {
        call(() -> node.toFollower(term));
    }

    /** Notes a beat from the leader of the current term. */
    void follow(Identity leader) {
        node.leaderHeartbeatReceived();
        if (!leader.equals(leader())) {
            call(() -> {
                node.toFollower(term());
                node.leader(leader);
            });
        }
    }

    void tick() {
        adapters.tick();
    }

    /** For how many more ticks this voter refuses to vote against its leader. */
    void setLoyalty(int ticks) {
        adapters.setLoyalty(ticks);
    }

    boolean isLoyal() {
        return !node.isLeaderHeartbeatTimeoutElapsed();
    }

    /** Whether this log is better than the candidate's, which therefore cannot have its vote. */
    boolean isAheadOf(AskVote candidate) {
        int lastTerm = log.lastLogOrSnapshotTerm();
        return lastTerm > candidate.lastTerm()
                || (lastTerm == candidate.lastTerm() && lastIndex() > candidate.lastIndex());
    }

    Image image() {
        long first = log.snapshotIndex() + 1;
        List<LogEntry> entries = first > lastIndex() ? List.of() : log.getLogEntriesBetween(first, lastIndex());
        return RaftModels.image(term(), log.snapshotEntry(), entries);
    }

    Image.Summary summary() {
        return new Image.Summary(term(), log.lastLogOrSnapshotTerm(), lastIndex(), members());
    }

    Identity self() {
        return self;
    }

    int term() {
        return state.term();
    }

    @Nullable
    Identity votedFor() {
        return (Identity) state.votedEndpoint();
    }

    @Nullable
    Identity leader() {
        return (Identity) state.leader();
    }

    boolean leads() {
        return state.leaderState() != null;
    }

    boolean isVoter() {
        return state.isVotingMember(self);
    }

    /** The latest members in the log, committed or not. */
    Members members() {
        RaftGroupMembersState effective = state.effectiveGroupMembers();
        if (effective != membersSource) {
            membersSource = effective;
            members = RaftModels.members(effective.getMembers(), effective.getVotingMembers());
        }
        return members;
    }

    long membersIndex() {
        return state.effectiveGroupMembers().getLogIndex();
    }

    boolean isChangingMembers() {
        return membersIndex() > commitIndex();
    }

    long lastIndex() {
        return log.lastLogOrSnapshotIndex();
    }

    long commitIndex() {
        return state.commitIndex();
    }

    private int termAt(long index) {
        return (index == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(index)).getTerm();
    }

    /** On the leader: how far a member has confirmed this log. */
    long matchIndex(Identity member) {
        FollowerState follower = follower(member);
        return follower == null ? 0 : follower.matchIndex();
    }

    private @Nullable FollowerState follower(Identity member) {
        LeaderState leadership = state.leaderState();
        return leadership == null ? null : leadership.getFollowerStateOrNull(member);
    }
}
