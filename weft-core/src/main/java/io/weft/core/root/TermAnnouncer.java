package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.context.ClusterSettings;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Lineage;
import io.weft.core.history.Origin;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.NodeAgent;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.membership.Pinger;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a leader its leader term, and has its agent spread that. The number comes from the log, so that nodes can tell the later
 * of two leaders.
 *
 * <p>Nodes heed only the highest leader term that they have heard of. If a clock has gone back, that may be one which the log has
 * forgotten. The leader then passes it, as an election with a later clock would have. That alone declares no rollback, and a
 * deposed leader cannot commit it. It must not pass the term of a root that has replaced this one, whose nodes it would draw away.
 */
final class TermAnnouncer {
    private static final Logger LOG = LoggerFactory.getLogger(TermAnnouncer.class);

    private final Leadership leadership;
    private final RootState state;
    private final Consensus consensus;
    private final NodeAgent agent;
    private final Settings settings;
    private final int node;
    private final long retryNs;
    private boolean busy = true;

    TermAnnouncer(Leadership leadership, RootState state, Consensus consensus, NodeAgent agent, Settings settings) {
        this.leadership = leadership;
        this.state = state;
        this.consensus = consensus;
        this.agent = agent;
        this.settings = settings;
        this.node = settings.get(NodeSettings.NODE_ID);
        this.retryNs = settings.get(ClusterSettings.FAILURE_TIMEOUT) / Pinger.TICKS;
    }

    void start() {
        leadership.submit(
                new Members.TakeLead(node, settings.get(NodeSettings.CLUSTER_ID), settings.get(NodeSettings.FAULTS)),
                this::announce,
                failure -> leadership.loop().schedule(retryNs, () -> {
                    if (leadership.isActive()) {
                        start();
                    }
                }));
    }

    /** A term of this history, or of one that it has ended, is not that of a root which has replaced this one. */
    void onShown(LeaderTerms.Show shown) {
        Origin origin = Origin.of(state.view());
        Lineage lineage = Lineage.of(state.view(), settings.get(NodeSettings.CLUSTER_ID));
        if (origin != null && origin.isSameAs(shown.origin()) && lineage.includes(shown.lineage())) {
            pass(shown.leaderTerm());
        }
    }

    /** Nor is one most of whose voters now follow this leader. That matters if no node is left to show it. */
    private void onHeardOf(Leader higher) {
        long following = consensus.voters().stream()
                .filter(voter -> higher.voters().contains(voter.address()) && consensus.isFollowedBy(voter))
                .count();
        if (following > higher.voters().size() / 2) {
            pass(higher.leaderTerm());
        }
    }

    private void pass(long leaderTerm) {
        if (busy || !leadership.isActive() || leaderTerm <= state.view().leaderTerm()) {
            return;
        }
        busy = true;
        leadership.submit(
                new Members.PassLeaderTerm(node, leaderTerm),
                led -> {
                    LOG.warn(
                            "Node {} has passed a leader term that the root's log lacks. Check the voters' clocks",
                            node);
                    announce(led);
                },
                failure -> busy = false);
    }

    private void announce(Members.Led led) {
        busy = false;
        List<String> voters = consensus.voters().stream().map(Voter::address).toList();
        agent.onLeading(
                new Leader(led.leaderTerm(), led.viewVersion(), node, NodeSettings.address(settings), voters),
                higher -> leadership.loop().execute(() -> onHeardOf(higher)));
    }
}
