package io.weft.core.membership;

import io.weft.core.membership.PeerMessages.CompareLeaders;
import io.weft.core.membership.PeerMessages.Compared;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the latest leader of the root that this node has heard of, and never goes back to an earlier one.
 *
 * <p>A new leader tells the voters and the top of the {@link Tree}, and the news runs down the tree and along pings. Asking
 * is the fallback: a node in doubt asks a few voters and seeds at a time, less and less often. The leader also keeps calling the
 * {@link AbsentNodes}, which may have nobody to ask.
 *
 * <p>Each question is a new connection, and those of hundreds of nodes can cost the voters the very leader that they ask for.
 * So a node that may be one of hundreds asks sparingly. See journal 340.
 */
final class LeaderFinder {
    private static final int ASKED_AT_ONCE = 3;

    private final Loop loop;
    private final List<String> seeds;
    private final long timeoutNs;
    private final Runnable onChange;
    private final LeaderTermWitness witness;
    private final Backoff backoff;
    private final AbsentNodes absent;
    private long announcedNs;
    private Leader leader = Leader.UNKNOWN;
    /** This node's own leader term, while it leads. */
    private @Nullable Leader own;

    private int turn;
    private long nextRoundNs;
    private boolean comparing;
    /** Until it has joined, a node cannot know how large its cluster is. */
    private boolean sparing = true;

    LeaderFinder(Loop loop, List<String> seeds, long timeoutNs, Runnable onChange, LeaderTermWitness witness) {
        this.loop = loop;
        this.seeds = seeds;
        this.absent = new AbsentNodes(seeds);
        // A long failure timeout is a wish not to be declared dead, and no reason to be slow in finding the leader.
        this.timeoutNs = Math.min(timeoutNs, Times.CALL_NS);
        this.backoff = new Backoff(this.timeoutNs / 8, 2 * this.timeoutNs);
        this.onChange = onChange;
        this.witness = witness;
        this.turn = loop.random().nextInt(1 << 16);
        this.nextRoundNs = loop.nowNs();
    }

    Leader leader() {
        return leader;
    }

    /** What this node tells those that it compares with. A leader names itself, since a higher term may be a forgotten one. */
    Leader toTell() {
        return own != null ? own : leader;
    }

    void setSparing(boolean isOneOfMany) {
        sparing = isOneOfMany;
    }

    void learn(Leader other) {
        if (other.leaderTerm() > leader.leaderTerm()) {
            leader = other;
            if (!sparing) {
                backoff.reset();
            }
            onChange.run();
        } else if (other.leaderTerm() < leader.leaderTerm()) {
            witness.onHeardOf(other);
        }
    }

    Compared onCompare(CompareLeaders other) {
        witness.onHanded(other.shown());
        learn(other.known());
        return new Compared(toTell(), witness.toShow());
    }

    void onPong(Member peer, long leaderTerm) {
        if (leaderTerm > leader.leaderTerm() && !comparing) {
            comparing = true;
            compareWith(peer.address(), () -> comparing = false);
        }
    }

    void doubt() {
        long sinceDueNs = loop.nowNs() - nextRoundNs;
        if (sinceDueNs < 0) {
            return;
        }
        if (sinceDueNs > 4 * timeoutNs) {
            backoff.reset();
        }
        int asked = sparing && backoff.peekNs() > timeoutNs / 8 ? 1 : ASKED_AT_ONCE;
        nextRoundNs = loop.nowNs() + (sparing ? 2 : 1) * backoff.nextNs(loop.random());
        List<String> candidates = voters(leader, seeds);
        for (int i = Math.min(asked, candidates.size()); i > 0; i--) {
            compareWith(candidates.get(Math.floorMod(turn++, candidates.size())), () -> {});
        }
    }

    /** Tells the voters, the top of the tree and the shards' owners that this node leads. Publishers wait until those know. */
    void announce(Leader self, ClusterView view) {
        own = self;
        learn(self);
        announcedNs = loop.nowNs();
        Set<String> addresses = new LinkedHashSet<>(self.voters());
        view.members().values().stream().limit(Tree.FANOUT).forEach(member -> addresses.add(member.address()));
        view.shards().stream()
                .flatMap(shard -> Stream.ofNullable(view.members().get(shard.node())))
                .forEach(owner -> addresses.add(owner.address()));
        addresses.remove(self.address());
        addresses.forEach(address -> compareWith(address, () -> {}));
    }

    void onLeadEnded() {
        own = null;
        doubt();
    }

    /** Call it often while this node leads. */
    void keepAnnouncing(ClusterView view) {
        if (loop.nowNs() - announcedNs >= Times.HOUSEKEEPING_NS) {
            announcedNs = loop.nowNs();
            absent.next(view).forEach(address -> compareWith(address, () -> {}));
            if (own != null && own.leaderTerm() < leader.leaderTerm()) {
                witness.onOutranked(own);
            }
        }
    }

    /** Where voters are likely to be. */
    static List<String> voters(Leader leader, List<String> seeds) {
        return Stream.concat(leader.voters().stream(), seeds.stream())
                .distinct()
                .toList();
    }

    private void compareWith(String address, Runnable onDone) {
        OneCall.send(
                loop,
                new Endpoint(address, Service.PEER),
                new CompareLeaders(toTell(), witness.toShow()),
                4 * timeoutNs,
                other -> {
                    onDone.run();
                    witness.onHanded(other.shown());
                    learn(other.known());
                },
                failure -> onDone.run());
    }
}
