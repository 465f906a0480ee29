package io.weft.core.membership;

import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.timeline.LeaderTerms;
import io.weft.core.timeline.Lineage;
import io.weft.core.timeline.Origin;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;

/**
 * Nodes heed only the highest leader term. If the root has forgotten that one, and its clock is behind, nobody would hear of its
 * leader. So a node {@link LeaderTerms.Show shows} its view's term to a leader that has a lower one, which then passes it.
 */
final class LeaderTermWitness {
    private final Loop loop;
    private boolean showing;

    LeaderTermWitness(Loop loop) {
        this.loop = loop;
    }

    /** The leader may be long gone, in which case nothing comes of it. */
    void onHeardOf(Leader leader, ClusterView view) {
        if (showing || leader.leaderTerm() == 0 || leader.leaderTerm() >= view.leaderTerm()) {
            return;
        }
        Origin origin = Origin.of(view);
        Lineage lineage = view.fact(Lineage.class);
        if (origin != null && lineage != null) {
            showing = true;
            OneCall.send(
                    loop,
                    new Endpoint(leader.address(), Service.ROOT, 0, History.FIRST_MET),
                    new LeaderTerms.Show(origin, lineage, view.leaderTerm()),
                    Times.CALL_NS,
                    done -> showing = false,
                    failure -> showing = false);
        }
    }
}
