package io.weft.core.consensus;

import static io.weft.core.consensus.ScriptedPeers.SEATS;
import static io.weft.core.consensus.ScriptedPeers.SECOND;
import static io.weft.core.consensus.ScriptedPeers.SELF;
import static io.weft.core.consensus.ScriptedPeers.THIRD;
import static io.weft.core.consensus.ScriptedPeers.log;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Messages.Append;
import io.weft.core.consensus.Messages.Appended;
import io.weft.core.consensus.Messages.AskVote;
import io.weft.core.consensus.Messages.Beat;
import io.weft.core.consensus.Messages.JoinVoters;
import io.weft.core.consensus.Messages.Mismatch;
import io.weft.core.consensus.Messages.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The corrections to MicroRaft that random faults do not reach. {@code mutations/raft-*.patch} remove one each. */
class LibraryCorrectionsTest {
    @Test
    void anAcknowledgementFromAnEarlierTermCommitsNothing() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 5));
        peers.elect();
        RaftInstance instance = peers.instance();

        peers.send(SECOND, 2, new Appended(instance.lastIndex(), 0));
        peers.run(2, Append.class);
        assertThat(peers.applied).isEmpty();

        peers.send(SECOND, instance.term(), new Appended(instance.lastIndex(), 0));
        peers.run(2, Append.class);
        assertThat(peers.applied).hasSize(4);
    }

    @Test
    void anOnlyVoterCommitsItsNewTermOnlyAfterTheSync() {
        Members alone = new Members(List.of(SELF), List.of());
        ScriptedPeers peers = new ScriptedPeers(new Image(2, new Change.Base(1, 1, 1, alone), List.of(), List.of()));
        RaftInstance instance = peers.instance();
        long[] uncommitted = {-1};

        peers.onLoop(() -> {
            instance.preVote();
            uncommitted[0] = instance.lastIndex() - instance.commitIndex();
        });
        peers.run(2, Append.class);

        assertThat(uncommitted[0]).isPositive();
        assertThat(instance.commitIndex()).isEqualTo(instance.lastIndex());
    }

    @Test
    void aHigherTermInARefusedPreVoteIsAdopted() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 5));
        peers.script = envelope -> {
            if (envelope.term() < 9) {
                peers.send(envelope.to(), 9, new Vote(true, false));
            } else {
                peers.support(envelope);
            }
        };

        peers.await("it leads", peers.instance()::leads);

        assertThat(peers.instance().term()).isEqualTo(10);
    }

    @Test
    void aVoterThatHasLostItsSeatAsksForNoVote() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 1));
        Entry vacating = new Entry(2, 2, null, SEATS.withSeat(SELF, SELF.vacated()));
        peers.send(SECOND, 2, new Append(1, 1, 1, List.of(vacating), 1, false));
        peers.await("it has no seat", () -> !peers.instance().isVoter());
        peers.script = peers::support;

        peers.onLoop(peers.instance()::preVote);

        assertThat(peers.run(4, AskVote.class)).isEmpty();
        assertThat(peers.instance().leads()).isFalse();
    }

    @Test
    void aLeaderDoesNotCommitAloneWhileASeatChangesHands() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 1));
        peers.elect();
        RaftInstance instance = peers.instance();
        peers.script = envelope -> {
            peers.support(envelope);
            if (instance.members().seats().contains(THIRD)) {
                peers.acknowledge(envelope);
            }
        };

        peers.onLoop(() -> peers.replica.leader().seats().admit(new JoinVoters(3, 2, THIRD.address())));
        peers.await(
                "the old identity has left", () -> !instance.members().seats().contains(THIRD));
        peers.onLoop(() -> peers.replica.leader().replicate(new byte[1], done -> {}));
        peers.run(4, Append.class);

        assertThat(instance.commitIndex()).isLessThan(instance.membersIndex());
        assertThat(instance.members().seats()).hasSize(3);
    }

    @Test
    void aFollowerWhoseTailConflictsWithASnapshotCopiesAWholeImage() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 9));
        peers.offered = new Image(3, new Change.Base(6, 3, 1, SEATS), List.of(), List.of());

        peers.send(SECOND, 3, new Append(6, 3, 6, List.of(), 1, true));

        assertThat(peers.run(2, Appended.class)).isEmpty();
        assertThat(peers.applied).isEmpty();
        assertThat(peers.copied).isEqualTo(peers.offered);
    }

    @Test
    void followersThatAreStillSyncingHearFromTheirLeaderEveryTick() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 1));
        peers.elect();

        assertThat(peers.run(30, Beat.class)).hasSizeGreaterThanOrEqualTo(2 * 29);
        assertThat(peers.instance().leads()).isTrue();
    }

    @Test
    void aMismatchGoesBackToItsHintInOneStep() {
        ScriptedPeers follower = new ScriptedPeers(log(2, 5));
        follower.send(SECOND, 3, new Append(100, 2, 1, List.of(), 1, false));
        assertThat(follower.run(1, Mismatch.class)).containsExactly(new Mismatch(101, 5, 1));

        ScriptedPeers peers = new ScriptedPeers(log(2, 100));
        peers.elect();
        peers.script = envelope -> {
            peers.support(envelope);
            if (envelope.body() instanceof Append append
                    && append.prevIndex() > 5
                    && peers.instance().matchIndex(envelope.to()) == 0) {
                peers.answer(envelope, new Mismatch(append.prevIndex() + 1, 5, append.flow()));
            } else {
                peers.acknowledge(envelope);
            }
        };

        assertThat(peers.run(20, Append.class).stream().map(Append::prevIndex).filter(index -> index < 100))
                .containsOnly(5L);
        assertThat(peers.applied).hasSize(99);
    }

    @Test
    void anEntryThatCannotBeAppliedStopsTheNode() {
        ScriptedPeers peers = new ScriptedPeers(log(2, 1));

        peers.send(SECOND, 2, new Append(1, 1, 2, List.of(new Entry(2, 2, Unpooled.EMPTY_BUFFER, null)), 1, false));

        assertThatThrownBy(() -> peers.run(1, Appended.class)).hasRootCauseMessage("an empty entry");
    }
}
