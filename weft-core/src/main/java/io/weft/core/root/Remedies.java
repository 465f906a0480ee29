package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The gate that all of a leader's costly remedies pass, so that they do not feed each other. Each remedy is work for the cluster, and that work makes nodes
 * late, which looks like a reason for the next.
 *
 * <p>Remedies come in rounds, which take longer in a larger cluster. There is one backoff, which doubles with each round that proves to have been in vain,
 * and halves in each calm spell. Changes of leader that did not help count too. What it means depends on the evidence:
 *
 * <ul>
 *   <li>A process that has ended is dealt with at once.
 *   <li>Silence and stalls must last for {@link #patienceNs} longer than usual.
 *   <li>Slowness counts only while it {@link #heedsSlowness}, and once it {@link #hasLasted}. Broken links count while it {@link #mayMoveRoles}.
 *   <li>Tidying up waits until it {@link #isCalm}, and repair for {@link #heldBackNs}.
 * </ul>
 */
final class Remedies {
    /** A suspect that is silent for longer has had an outage, for which no patience would have been right. */
    private static final long MOST_PATIENCE_NS = 40 * Times.FAST_TICK_NS;

    /** With so much patience, no role is taken from a node that is only slow. */
    private static final long DISTRUSTING_NS = Times.SLOW_TICK_NS;

    private static final int MOST_DOUBLINGS = 6;
    private static final int MOST_CALM_DOUBLINGS = 4;

    /** Every node hears of a round and adapts to it, so each so many members beyond the first make it a step longer. */
    private static final int MEMBERS_FOR_A_STEP = 16;

    private static final int MOST_STEPS = 8;

    private final Loop loop;
    private final RootState state;
    private final Consensus consensus;

    private final Map<Integer, Suspect> suspects = new TreeMap<>();

    private List<Long> generations;
    private Map<Integer, Member> members;

    /** When this leader began, or the members last changed. */
    private long stirredNs;

    private long lastRoundNs;
    private long changedNs;
    private long countedRoundNs;
    private int doublings;

    /** When a remedy was applied against a node, and until when its answer would show that to have been in vain. */
    private record Suspect(long begunNs, long outageNs) {}

    Remedies(Leadership leadership, RootState state, Consensus consensus) {
        this.loop = leadership.loop();
        this.state = state;
        this.consensus = consensus;
        this.stirredNs = loop.nowNs();
        this.members = state.view().members();
        this.generations = generations(state.view());
        this.lastRoundNs = stirredNs - Times.FORGET_NS;
        this.countedRoundNs = lastRoundNs;
        leadership.onViewChange(this::followView);
    }

    /** A remedy has been applied. */
    void onRound() {
        lastRoundNs = loop.nowNs();
    }

    /** The shards are where a plan has put them, which is no remedy. */
    void onPlanned() {
        generations = generations(state.view());
    }

    /** A remedy that began at this time has not helped. Those that began before the last such news count with that. */
    void onInVain(long begunNs) {
        if (begunNs - countedRoundNs >= 0) {
            doublings = Math.min(MOST_DOUBLINGS, doublings() + 1);
            changedNs = loop.nowNs();
            countedRoundNs = changedNs;
        }
        onRound();
    }

    /** A remedy has been applied because a node was silent, for so much longer than usual. It was in vain if that node answers so soon that more patience would have spared it. */
    void onRoundAgainst(int node, long waitedNs) {
        onRound();
        if (waitedNs < MOST_PATIENCE_NS) {
            suspects.putIfAbsent(node, new Suspect(loop.nowNs(), loop.nowNs() - waitedNs + MOST_PATIENCE_NS));
        }
    }

    /** The nodes whose answers {@link #onPinged} needs. */
    Stream<Integer> suspects() {
        return suspects.keySet().stream();
    }

    void onPinged(Predicate<Member> hasAnswered) {
        suspects.entrySet().removeIf(suspect -> {
            Member member = state.view().members().get(suspect.getKey());
            boolean isBack = member != null && hasAnswered.test(member);
            if (isBack) {
                onInVain(suspect.getValue().begunNs);
            }
            return isBack || loop.nowNs() - suspect.getValue().outageNs >= 0;
        });
    }

    /** How much longer than usual a silence or a stall must last. It is 0 while remedies help. */
    long patienceNs() {
        long ownNs = Math.min(MOST_PATIENCE_NS, ((1L << doublings()) - 1) * Times.FAST_TICK_NS);
        return Math.max(ownNs, consensus.churnNs());
    }

    /** How long the cluster may take to get over a round. It is 0 for a small one. */
    long roundNs() {
        int steps = Math.max(0, state.view().members().size() / MEMBERS_FOR_A_STEP - 1);
        return Math.min(MOST_STEPS, steps) * MOST_PATIENCE_NS / MOST_STEPS;
    }

    /** Whether the last round is far enough back for one that no publisher waits for. */
    boolean mayBeginRound() {
        return loop.nowNs() - lastRoundNs >= roundNs() / MOST_STEPS;
    }

    /** Whether another leader may do better. While one follows another to no avail, each only adds to the work. */
    boolean mayMoveRoles() {
        return consensus.churnNs() == 0;
    }

    /** Whether slowness can lead to anything, if it lasts. */
    boolean heedsSlowness() {
        return patienceNs() < DISTRUSTING_NS;
    }

    /**
     * Whether a node has been slow for longer than its remedy would take, and not because of the last. Whoever carries out a round is slow meanwhile, and
     * so is a leader to which many nodes turn, because it is new or they are. That excuse runs out.
     */
    boolean hasLasted(long slowNs) {
        long undisturbedNs = Math.min(loop.nowNs() - lastRoundNs, loop.nowNs() - stirredNs);
        return Math.min(slowNs, undisturbedNs) >= roundNs() || slowNs >= Times.RECENT_FAILURE_NS;
    }

    /** Publishers need time to catch up after a round, and a move that suspicion undoes again helps nobody. */
    boolean isCalm() {
        followView();
        return mayMoveRoles() && loop.nowNs() - lastRoundNs >= calmNs();
    }

    /** How much longer than usual work waits that must be done in the end. It is 0 while remedies help. */
    long heldBackNs() {
        return calmNs() - MOST_PATIENCE_NS;
    }

    private long calmNs() {
        return calmNs(doublings());
    }

    private static long calmNs(int doubled) {
        return MOST_PATIENCE_NS << Math.min(MOST_CALM_DOUBLINGS, Math.max(0, doubled - 1));
    }

    /** A spell outlasts the calm, so that it includes the tidying up which may bring the next round. */
    private int doublings() {
        while (doublings > 0 && loop.nowNs() - changedNs >= Times.RECENT_FAILURE_NS + calmNs(doublings)) {
            changedNs += Times.RECENT_FAILURE_NS + calmNs(doublings--);
        }
        return doublings;
    }

    /** Commands move shards too, as when an owner joins again. */
    private void followView() {
        if (members != state.view().members()) {
            members = state.view().members();
            stirredNs = loop.nowNs();
        }
        if (!generations(state.view()).equals(generations)) {
            onPlanned();
            onRound();
        }
    }

    static List<Long> generations(ClusterView view) {
        return view.shards().stream().map(ShardInfo::generation).toList();
    }
}
