package io.weft.core.cluster;

import io.weft.core.cluster.PeerMessages.FollowView;
import io.weft.core.cluster.PeerMessages.Leader;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import java.util.LinkedHashMap;
import java.util.Map;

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
        routes.onNotice(FollowView.class, (session, follow) -> {
                    Child child = new Child(session, follow.version());
                    children.put(session, child);
                    child.send(false);
                })
                .onClose((session, cause) -> children.remove(session));
    }

    /** Sends each child what it lacks. A heartbeat goes to the others too, and says that this node is in touch. */
    void send(boolean heartbeat) {
        for (Child child : children.values()) {
            child.send(heartbeat);
        }
    }

    private final class Child {
        private final Session session;
        private long version;
        private long leaderTerm;

        Child(Session session, long version) {
            this.session = session;
            this.version = version;
        }

        void send(boolean heartbeat) {
            Leader leader = finder.leader();
            long latest = views.view().version();
            if ((heartbeat || latest > version || leader.leaderTerm() > leaderTerm)
                    && session.connection().isWritable()) {
                session.tell(views.since(version, leader.leaderTerm() > leaderTerm ? leader : null));
                version = Math.max(version, latest);
                leaderTerm = leader.leaderTerm();
            }
        }
    }
}
