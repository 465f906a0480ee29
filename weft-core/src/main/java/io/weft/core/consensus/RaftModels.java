package io.weft.core.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.netty.buffer.ByteBuf;
import io.weft.core.consensus.Change.Base;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Change.Piece;
import io.weft.core.consensus.Messages.Append;
import io.weft.core.consensus.Messages.Appended;
import io.weft.core.consensus.Messages.AskVote;
import io.weft.core.consensus.Messages.Body;
import io.weft.core.consensus.Messages.Mismatch;
import io.weft.core.consensus.Messages.TakeOver;
import io.weft.core.consensus.Messages.Vote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts between Weft's records and MicroRaft's objects. A snapshot is one chunk to it: the list of its pieces. */
final class RaftModels {
    static final String GROUP = "root";
    static final Object NEW_TERM = "new term";

    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private RaftModels() {}

    static Members members(Collection<RaftEndpoint> all, Collection<RaftEndpoint> voting) {
        return new Members(
                voting.stream().map(Identity.class::cast).toList(),
                all.stream()
                        .filter(member -> !voting.contains(member))
                        .map(Identity.class::cast)
                        .toList());
    }

    /** The library reads the endpoint and the mode only to stop a member that has been removed, which Weft does. */
    static UpdateRaftGroupMembersOp operation(Members members) {
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(List.copyOf(members.all()))
                .setVotingMembers(List.copyOf(members.seats()))
                .setEndpoint(members.seats().get(0))
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }

    static Entry entry(LogEntry entry) {
        Object operation = entry.getOperation();
        return new Entry(
                entry.getIndex(),
                entry.getTerm(),
                operation instanceof ByteBuf data ? data : null,
                operation instanceof UpdateRaftGroupMembersOp op
                        ? members(op.getMembers(), op.getVotingMembers())
                        : null);
    }

    static LogEntry logEntry(Entry entry) {
        ByteBuf data = entry.data();
        Members members = entry.members();
        return FACTORY.createLogEntryBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOperation(data != null ? data : members != null ? operation(members) : NEW_TERM)
                .build();
    }

    static Image image(int term, SnapshotEntry snapshot, List<LogEntry> entries) {
        RaftGroupMembersView view = snapshot.getGroupMembersView();
        Members members = members(view.getMembers(), view.getVotingMembers());
        SnapshotChunk chunk = (SnapshotChunk) ((List<?>) snapshot.getOperation()).get(0);
        return new Image(
                term,
                new Base(snapshot.getIndex(), snapshot.getTerm(), view.getLogIndex(), members),
                pieces(chunk.getOperation()),
                entries.stream().map(RaftModels::entry).toList());
    }

    static List<Piece> pieces(Object chunk) {
        return ((List<?>) chunk).stream().map(Piece.class::cast).toList();
    }

    static RestoredRaftState restored(Image image, Identity self, @Nullable Identity votedFor) {
        Base base = image.base();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(base.members().seats().contains(self))
                        .build(),
                view(0, base.members()),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(image.term())
                        .setVotedFor(votedFor)
                        .build(),
                snapshot(base, image.snapshot()),
                image.entries().stream().map(RaftModels::logEntry).toList());
    }

    static SnapshotEntry snapshot(Base base, List<Piece> pieces) {
        RaftGroupMembersView view = view(base.membersIndex(), base.members());
        SnapshotChunk chunk = FACTORY.createSnapshotChunkBuilder()
                .setIndex(base.index())
                .setTerm(base.term())
                .setOperation(pieces)
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(view)
                .build();
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(base.index())
                .setTerm(base.term())
                .setSnapshotChunks(List.of(chunk))
                .setGroupMembersView(view)
                .build();
    }

    private static RaftGroupMembersView view(long index, Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(List.copyOf(members.all()))
                .setVotingMembers(List.copyOf(members.seats()))
                .build();
    }

    /** The offer of a snapshot goes out as an append after it, since followers fetch whole images themselves. */
    static Body body(RaftMessage message) {
        if (message instanceof AppendEntriesRequest m) {
            List<Entry> entries = map(m.getLogEntries(), RaftModels::entry);
            return new Append(
                    m.getPreviousLogIndex(),
                    m.getPreviousLogTerm(),
                    m.getCommitIndex(),
                    Change.page(entries, 0),
                    m.getFlowControlSequenceNumber(),
                    false);
        } else if (message instanceof InstallSnapshotRequest m) {
            long index = m.getSnapshotIndex();
            return new Append(index, m.getSnapshotTerm(), index, List.of(), m.getFlowControlSequenceNumber(), true);
        } else if (message instanceof AppendEntriesSuccessResponse m) {
            return new Appended(m.getLastLogIndex(), m.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse m) {
            return new Mismatch(m.getExpectedNextIndex(), 0, m.getFlowControlSequenceNumber());
        } else if (message instanceof PreVoteRequest m) {
            return new AskVote(true, true, m.getLastLogTerm(), m.getLastLogIndex());
        } else if (message instanceof VoteRequest m) {
            return new AskVote(false, m.isSticky(), m.getLastLogTerm(), m.getLastLogIndex());
        } else if (message instanceof PreVoteResponse m) {
            return new Vote(true, m.isGranted());
        }
        return new Vote(false, ((VoteResponse) message).isGranted());
    }

    static RaftMessage message(Identity from, int term, Body body) {
        if (body instanceof Append m) {
            return FACTORY.createAppendEntriesRequestBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setPreviousLogIndex(m.prevIndex())
                    .setPreviousLogTerm(m.prevTerm())
                    .setCommitIndex(m.commitIndex())
                    .setLogEntries(map(m.entries(), RaftModels::logEntry))
                    .setFlowControlSequenceNumber(m.flow())
                    .build();
        } else if (body instanceof Appended m) {
            return FACTORY.createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setLastLogIndex(m.lastIndex())
                    .setFlowControlSequenceNumber(m.flow())
                    .build();
        } else if (body instanceof Mismatch m) {
            return FACTORY.createAppendEntriesFailureResponseBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setExpectedNextIndex(m.nextIndex())
                    .setFlowControlSequenceNumber(m.flow())
                    .build();
        }
        return electionMessage(from, term, body);
    }

    /** A stream would cost more than the one entry that an append usually has. */
    static <A, B> List<B> map(List<A> from, Function<A, B> convert) {
        List<B> mapped = new ArrayList<>(from.size());
        for (int i = 0; i < from.size(); i++) {
            mapped.add(convert.apply(from.get(i)));
        }
        return mapped;
    }

    private static RaftMessage electionMessage(Identity from, int term, Body body) {
        if (body instanceof AskVote m && m.pre()) {
            return FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setLastLogTerm(m.lastTerm())
                    .setLastLogIndex(m.lastIndex())
                    .build();
        } else if (body instanceof AskVote m) {
            return FACTORY.createVoteRequestBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setLastLogTerm(m.lastTerm())
                    .setLastLogIndex(m.lastIndex())
                    .setSticky(m.sticky())
                    .build();
        } else if (body instanceof Vote m && m.pre()) {
            return FACTORY.createPreVoteResponseBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setGranted(m.granted())
                    .build();
        } else if (body instanceof Vote m) {
            return FACTORY.createVoteResponseBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setGranted(m.granted())
                    .build();
        }
        TakeOver m = (TakeOver) body;
        return FACTORY.createTriggerLeaderElectionRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogTerm(m.lastTerm())
                .setLastLogIndex(m.lastIndex())
                .build();
    }
}
