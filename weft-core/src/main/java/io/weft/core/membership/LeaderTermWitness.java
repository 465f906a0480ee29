package io.weft.core.membership;

import io.weft.core.history.LeaderTerms;
import io.weft.core.history.LeaderTerms.Show;
import io.weft.core.history.Lineage;
import io.weft.core.history.Origin;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Nodes heed only the highest leader term. If the root has forgotten that one, and its clock is behind, nobody would hear of its
 * leader. So a node {@link LeaderTerms.Show shows} its view's term to a leader that has a lower one, which then passes it.
 *
 * <p>The node may end before there is such a leader, and those that it has told of the term would then wait for good. So it also hands
 * them what it would show. Only nodes without news do either, since one that has news hears from a root that has its view.
 */
final class LeaderTermWitness {
    private final Loop loop;
    private final Supplier<ClusterView> view;
    private final BooleanSupplier hasFreshNews;
    private @Nullable Show handed;
    private boolean showing;

    LeaderTermWitness(Loop loop, Supplier<ClusterView> view, BooleanSupplier hasFreshNews) {
        this.loop = loop;
        this.view = view;
        this.hasFreshNews = hasFreshNews;
    }

    /** The later of its own view's term and one that it was handed. */
    @Nullable
    Show toShow() {
        if (hasFreshNews.getAsBoolean()) {
            return null;
        }
        ClusterView own = view.get();
        Origin origin = Origin.of(own);
        Lineage lineage = own.fact(Lineage.class);
        return later(handed, origin == null || lineage == null ? null : new Show(origin, lineage, own.leaderTerm()));
    }

    void onHanded(@Nullable Show shown) {
        handed = later(handed, shown);
    }

    /** The leader may be long gone, in which case nothing comes of it. */
    void onHeardOf(Leader earlier) {
        show(toShow(), earlier);
    }

    /** This node leads, and knows of a higher term. */
    void onOutranked(Leader own) {
        show(handed, own);
    }

    private void show(@Nullable Show shown, Leader leader) {
        if (!showing && shown != null && leader.leaderTerm() != 0 && leader.leaderTerm() < shown.leaderTerm()) {
            showing = true;
            OneCall.send(
                    loop,
                    new Endpoint(leader.address(), Service.ROOT, 0, History.FIRST_MET),
                    shown,
                    Times.CALL_NS,
                    done -> showing = false,
                    failure -> showing = false);
        }
    }

    private static @Nullable Show later(@Nullable Show one, @Nullable Show other) {
        return one == null || (other != null && other.leaderTerm() >= one.leaderTerm()) ? other : one;
    }
}
