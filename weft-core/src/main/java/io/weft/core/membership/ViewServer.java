package io.weft.core.membership;

import io.weft.core.history.LeaderTerms;
import io.weft.core.membership.PeerMessages.FollowView;
import io.weft.core.membership.PeerMessages.FollowViewFrom;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.membership.PeerMessages.News;
import io.weft.core.membership.PeerMessages.ViewsDiffer;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Wire;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes the view and the leader on to this node's children in the {@link Tree}. Nothing queues for a slow child: it is
 * skipped, and brought up to date when it can take more.
 */
final class ViewServer {
    private final ViewLog views;
    private final LeaderFinder finder;
    private final Map<Session, Child> children = new LinkedHashMap<>();

    ViewServer(ViewLog views, LeaderFinder finder, Routes routes) {
        this.views = views;
        this.finder = finder;
        routes.onNotice(FollowView.class, (session, follow) -> add(new Child(session, follow.version(), null)))
                .onNotice(FollowViewFrom.class, (session, from) -> add(new Child(session, from.version(), from)))
                .onClose((session, cause) -> children.remove(session));
    }

    private void add(Child child) {
        children.put(child.session, child);
        child.send(false, new HashMap<>());
    }

    /** Sends each child what it lacks. A heartbeat goes to the others too, and says that this node is in touch. */
    void send(boolean heartbeat) {
        Map<Lack, byte[]> encoded = new HashMap<>();
        for (Child child : children.values()) {
            child.send(heartbeat, encoded);
        }
    }

    /** Most children lack the same, which is encoded only once. */
    private record Lack(long afterVersion, boolean leader) {}

    private final class Child {
        private final Session session;
        private long version;
        private long leaderTerm;

        /** The view that the child began with, until this node's is late enough to compare them. */
        private @Nullable FollowViewFrom unchecked;

        private boolean differs;

        Child(Session session, long version, @Nullable FollowViewFrom from) {
            this.session = session;
            this.version = version;
            this.unchecked = from;
        }

        private void compareViews() {
            ClusterView view = views.view();
            FollowViewFrom from = unchecked;
            if (from != null && (view.leaderTerm() > from.leaderTerm() || view.version() >= from.version())) {
                unchecked = null;
                differs = view.leaderTerm() < from.leaderTerm()
                        || LeaderTerms.in(view).excludes(from.leaderTerm(), from.version(), true);
                if (differs) {
                    session.tell(new ViewsDiffer());
                }
            }
        }

        void send(boolean heartbeat, Map<Lack, byte[]> encoded) {
            compareViews();
            // A child in a later leader term must not feel in touch, since this node's root may have forgotten that
            // term.
            if (differs
                    || (unchecked != null
                            && unchecked.leaderTerm() > views.view().leaderTerm())) {
                return;
            }
            Leader leader = finder.leader();
            long latest = views.view().version();
            if ((heartbeat || latest > version || leader.leaderTerm() > leaderTerm)
                    && session.connection().isWritable()) {
                session.tell(
                        News.class,
                        encoded.computeIfAbsent(
                                new Lack(version, leader.leaderTerm() > leaderTerm),
                                lack -> Wire.toBytes(
                                        News.class, views.since(lack.afterVersion, lack.leader ? leader : null))));
                version = Math.max(version, latest);
                leaderTerm = leader.leaderTerm();
            }
        }
    }
}
