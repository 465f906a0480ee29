package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Messages.Append;
import io.weft.core.consensus.Messages.Appended;
import io.weft.core.consensus.Messages.AskVote;
import io.weft.core.consensus.Messages.Beat;
import io.weft.core.consensus.Messages.Body;
import io.weft.core.consensus.Messages.Dismiss;
import io.weft.core.consensus.Messages.Echo;
import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.Mismatch;
import io.weft.core.consensus.Messages.TakeOver;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A running voter or learner. It owns the library's instance, decides when to stand for election, and has a {@link
 * Leader} for exactly as long as the library leads in one term. Nothing here bears on safety but {@link #onBeat}.
 */
final class Replica implements RaftInstance.Listener {
    private static final int LEARNER_PATIENCE_TICKS = 3 * TIMEOUT_TICKS;
    private static final int MAX_ELECTION_TICKS = 8 * TIMEOUT_TICKS;

    /** What a replica needs from its node. */
    interface Owner {
        void onSettled();

        /** This identity has no seat and no leader to get one from. */
        void onUnwanted(Replica replica);

        /** The leader's image has been copied, because its log no longer reaches back to this one. */
        void onImage(Replica replica, Image image);
    }

    private final RaftContext context;
    private final Owner owner;
    private final RaftInstance instance;
    private final Loop.Timer ticker;
    private final ElectionTimeout silence;
    private @Nullable Leader leader;
    private Loop.@Nullable Timer earlyStand;
    private int ticksLeft;
    private int term;
    private int leaderlessTerms;
    private @Nullable Identity copyingFrom;

    /** A request to take over that came before the last entries. */
    private @Nullable Envelope earlyTakeOver;

    Replica(RaftContext context, Image image, Identity self, @Nullable Identity votedFor, Owner owner) {
        this.context = context;
        this.owner = owner;
        this.term = image.term();
        this.instance = new RaftInstance(context, image, self, votedFor, this);
        this.silence = context.timeout();
        silence.start();
        this.ticker = context.loop().every(context.tickNs(), this::tick);
    }

    void start() {
        instance.start();
        ticksLeft = instance.isVoter() ? 1 + context.loop().random().nextInt(4) : LEARNER_PATIENCE_TICKS;
    }

    void stop() {
        ticker.cancel();
        cancelEarlyStand();
        instance.stop();
        resign();
    }

    RaftInstance instance() {
        return instance;
    }

    @Nullable
    Leader leader() {
        return leader;
    }

    void receive(Envelope envelope) {
        Identity from = envelope.from();
        Body body = envelope.body();
        if (body instanceof Beat beat) {
            onBeat(from, envelope.term(), beat);
        } else if (body instanceof Echo echo) {
            if (envelope.term() > instance.term()) {
                instance.stepDown(envelope.term());
            } else if (leader != null && envelope.term() == instance.term()) {
                leader.onEcho(from, echo.round());
            }
        } else if (body instanceof Dismiss) {
            if (envelope.term() >= instance.term() && instance.leader() == null) {
                owner.onUnwanted(this);
            }
        } else if (body instanceof AskVote && leader != null && leader.hasRemoved(from)) {
            context.links().send(new Envelope(instance.self(), from, instance.term(), new Dismiss()));
        } else {
            if (body instanceof AskVote && leader != null) {
                leader.onAskVote(from);
            }
            boolean isHandOver =
                    body instanceof TakeOver || (body instanceof AskVote ask && !ask.pre() && !ask.sticky());
            if (isHandOver && envelope.term() >= instance.term()) {
                silence.onHandOver();
            }
            instance.receive(from, envelope.term(), body);
            if (body instanceof Append && from.equals(instance.leader())) {
                onLeaderHeard(from);
                retryTakeOver();
            } else if (body instanceof TakeOver request && request.lastIndex() > instance.lastIndex()) {
                earlyTakeOver = envelope;
            } else if (body instanceof Appended && leader != null) {
                leader.onAppended();
            } else if (body instanceof Mismatch && leader != null) {
                leader.onMismatch(from);
            } else if (body instanceof AskVote ask && instance.isAheadOf(ask)) {
                standEarly();
            } else if (body instanceof AskVote) {
                cancelEarlyStand();
            }
        }
    }

    /**
     * The leader's second request would wait in its link's queue again. The library checks the term and the log, as for any request
     * that comes late.
     */
    private void retryTakeOver() {
        Envelope request = earlyTakeOver;
        earlyTakeOver = null;
        if (request != null && request.term() == instance.term()) {
            receive(request);
        }
    }

    /** It gives up if its leader will not heed it, or a voter that it has asked for lack of one. A stray candidate has no say. */
    void onUnheeded(SeatHolders.Unheeded refusal) {
        Identity current = instance.leader();
        if (current == null ? !refusal.wasAnswer() : current.node() == refusal.by()) {
            owner.onUnwanted(this);
        }
    }

    /** An echo in the leader's term says that this voter had voted for no later leader when the beat came. */
    private void onBeat(Identity from, int beatTerm, Beat beat) {
        if (beatTerm > instance.term()) {
            instance.stepDown(beatTerm);
        }
        if (beatTerm == instance.term()) {
            instance.follow(from);
            onLeaderHeard(from);
            context.links().send(new Envelope(instance.self(), from, beatTerm, new Echo(beat.round())));
        } else {
            silence.onHeard(from, false);
            context.links().send(new Envelope(instance.self(), from, instance.term(), new Echo(0)));
        }
    }

    private void onLeaderHeard(Identity from) {
        silence.onHeard(from, true);
        int allowedTicks = silence.allowedTicks();
        instance.setLoyalty(allowedTicks - 2);
        ticksLeft =
                instance.isVoter() ? allowedTicks + 2 * rank(from) : LEARNER_PATIENCE_TICKS + silence.starvedTicks();
        cancelEarlyStand();
    }

    /** A leader that was killed need not time out. If only this connection broke, the others refuse the pre-vote. */
    void onHangUp(int node) {
        Identity current = instance.leader();
        if (current != null && current.node() == node && instance.isVoter()) {
            silence.onLeaderEnded();
            instance.setLoyalty(0);
            ticksLeft = Math.min(ticksLeft, 2 + 2 * rank(current));
            standEarly();
        }
    }

    /**
     * Stands within a tick or so, unless a voter with as good a log asks first. It happens once for each leader that is
     * lost, so a voter that keeps asking and cannot win does not upset an election.
     */
    private void standEarly() {
        Identity lost = instance.leader();
        if (earlyStand == null && lost != null && leader == null && instance.isVoter() && !instance.isLoyal()) {
            earlyStand = context.loop().schedule((1 + 3 * rank(lost)) * context.tickNs() / 8, this::stand);
        }
    }

    private void cancelEarlyStand() {
        if (earlyStand != null) {
            earlyStand.cancel();
            earlyStand = null;
        }
    }

    private void stand() {
        earlyTakeOver = null;
        cancelEarlyStand();
        ticksLeft = 2 + context.loop().random().nextInt(4);
        instance.preVote();
    }

    /** Voters stand in the order of their seats, so that votes seldom split. */
    private int rank(Identity lostLeader) {
        int rank = 0;
        for (Identity seat : instance.members().seats()) {
            if (seat.equals(instance.self())) {
                break;
            }
            rank += seat.equals(lostLeader) || seat.isVacant() ? 0 : 1;
        }
        return rank;
    }

    private void tick() {
        instance.tick();
        silence.tick(leader != null);
        context.links().setStarved(silence.starvedTicks() * context.tickNs());
        if (leader != null) {
            leader.tick();
        } else if (--ticksLeft <= 0) {
            if (instance.isVoter()) {
                stand();
            } else {
                owner.onUnwanted(this);
            }
        }
    }

    @Override
    public void onSettled() {
        if (instance.term() != term) {
            term = instance.term();
            resign();
            cancelEarlyStand();
            // An election takes two syncs. Each one that fails doubles the time allowed, in case the disks are slow.
            int ticks = (int) Backoff.pauseNs(4, MAX_ELECTION_TICKS, leaderlessTerms++);
            ticksLeft = instance.isVoter() ? ticks + context.loop().random().nextInt(ticks) : LEARNER_PATIENCE_TICKS;
        }
        Identity elected = instance.leader();
        if (elected != null && leaderlessTerms > 0) {
            silence.onElected(elected);
            leaderlessTerms = 0;
        }
        if (!instance.leads()) {
            resign();
        } else if (leader == null) {
            leader = new Leader(context, instance, owner::onSettled, this::abdicate);
            leader.beat();
        }
        owner.onSettled();
    }

    /** Its log is the longest, so it would win again if it stood before the others have. */
    private void abdicate() {
        instance.stepDown(instance.term());
        ticksLeft = MAX_ELECTION_TICKS + silence.starvedTicks();
    }

    private void resign() {
        if (leader != null) {
            leader.end();
            leader = null;
        }
    }

    @Override
    public void onApply(long index) {
        if (leader != null && instance.leads() && instance.term() == term) {
            leader.onApply(index);
        }
    }

    @Override
    public boolean isDue(Identity follower) {
        return leader == null || leader.isDue(follower);
    }

    @Override
    public void onLeftBehind(Identity source) {
        // A copy from the last leader may hang for long.
        if (!source.equals(copyingFrom)) {
            copyingFrom = source;
            ImageCopy.fetch(context.loop(), context.links().address(source), image -> {
                copyingFrom = source.equals(copyingFrom) ? null : copyingFrom;
                if (image != null) {
                    owner.onImage(this, image);
                }
            });
        }
    }
}
