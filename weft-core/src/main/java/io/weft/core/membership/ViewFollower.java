package io.weft.core.membership;

import io.weft.core.membership.PeerMessages.FollowView;
import io.weft.core.membership.PeerMessages.FollowViewFrom;
import io.weft.core.membership.PeerMessages.News;
import io.weft.core.membership.PeerMessages.ViewsDiffer;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Patience;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the view from the nearest ancestor in the {@link Tree} that speaks, or from the leader's node. An ancestor that
 * falls silent is shunned for a while, so news flows around a dead node before the root has declared it dead.
 *
 * <p>In a large cluster a node that has no ancestor left takes any node at the top. When the leader's node is late, everybody's
 * ancestors fall silent, and if all then turned to that node it would never recover. See journal 340.
 */
final class ViewFollower {
    /** A node stops its heartbeats only well after an election would have ended, or the whole tree would climb. */
    private static final int OUT_OF_TOUCH_TICKS = 8 * Pinger.TICKS;

    private static final int SHUNNED_TICKS = 40 * Pinger.TICKS;

    /** For a node that is out of touch. A whole view may take long to arrive, and each new connection starts it again. */
    private final Patience patience = new Patience(4 * Pinger.TICKS, SHUNNED_TICKS);

    private final Loop loop;
    private final int node;
    private final ViewLog views;
    private final LeaderFinder finder;
    private final HistoryGate gate;
    private final Runnable onReplaced;
    private final Routes routes = new Routes()
            .onNotice(News.class, this::onNews)
            .onNotice(ViewsDiffer.class, (from, notice) -> onOtherRoot())
            .onClose(this::onClose);
    private final Map<String, Long> shunnedUntilTick = new TreeMap<>();
    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private @Nullable List<String> ancestors;
    private @Nullable Session session;
    private String source = "";
    private String standIn = "";
    private int leader;
    private boolean leading;
    private long ticks;
    private int ticksWithoutNews = OUT_OF_TOUCH_TICKS;

    /** {@code onReplaced} runs if the leader's node has another log than this one, or never had this one's view. */
    ViewFollower(Loop loop, int node, ViewLog views, LeaderFinder finder, HistoryGate gate, Runnable onReplaced) {
        this.gate = gate;
        this.onReplaced = onReplaced;
        this.loop = loop;
        this.node = node;
        this.views = views;
        this.finder = finder;
    }

    /** Starts following, from the ancestors that the root named when this node joined. */
    void onJoined(List<String> addresses) {
        ancestors = addresses;
        connect();
    }

    /** The leader's node follows nobody. */
    void setLeading(boolean isLeading) {
        leading = isLeading;
        connect();
    }

    boolean isLeading() {
        return leading;
    }

    /** With the node that is followed now. */
    @Nullable
    Session session() {
        return session;
    }

    boolean hasFreshNews() {
        return ticksWithoutNews <= Pinger.TICKS;
    }

    boolean isInTouch() {
        return leading || ticksWithoutNews < OUT_OF_TOUCH_TICKS;
    }

    void tick() {
        ticks++;
        shunnedUntilTick.values().removeIf(until -> until <= ticks);
        ticksWithoutNews = leading ? 0 : Math.min(OUT_OF_TOUCH_TICKS, ticksWithoutNews + 1);
        ClusterView view = views.view();
        boolean treeChanged = view.members() != members || view.leader() != leader;
        if (ancestors != null && treeChanged && view.members().containsKey(node)) {
            members = view.members();
            leader = view.leader();
            ancestors = Tree.ancestors(view, node).stream().map(Member::address).toList();
        }
        if (session != null && ancestors != null && patience.runsOut(ancestors.size() + 1)) {
            patience.onLeft();
            leaveSource();
        } else if (session != null && isInTouch() && patience.silentTicks() > Pinger.TICKS) {
            leaveSource();
        }
        if (!hasFreshNews()) {
            finder.doubt();
        }
        connect();
    }

    /** Moves to the best source, if that is not the present one. */
    void connect() {
        String best = bestSource();
        if (session != null && !best.equals(source)) {
            session.close();
            session = null;
        }
        source = best;
        if (session == null && !best.isEmpty()) {
            patience.onConnected();
            session = Session.connect(loop, new Endpoint(best, Service.PEER), routes);
            ClusterView view = views.view();
            if (view.hasFormat(3)) {
                session.tell(new FollowViewFrom(view.leaderTerm(), view.version()));
            } else {
                session.tell(new FollowView(view.version()));
            }
        }
    }

    private String bestSource() {
        if (leading || ancestors == null) {
            return "";
        }
        for (String ancestor : ancestors) {
            if (!shunnedUntilTick.containsKey(ancestor)) {
                return ancestor;
            }
        }
        if (!ancestors.isEmpty() && Tree.mayBeLarge(views.view())) {
            standIn = standIn.isEmpty() ? anyAtTop() : standIn;
            return standIn;
        }
        return finder.leader().node() == node ? "" : finder.leader().address();
    }

    private String anyAtTop() {
        List<String> top = Stream.concat(
                        views.view().members().values().stream()
                                .limit(Tree.FANOUT)
                                .filter(Member::up)
                                .map(Member::address),
                        finder.leader().voters().stream())
                .distinct()
                .toList();
        return top.isEmpty() ? "" : top.get(loop.random().nextInt(top.size()));
    }

    private void leaveSource() {
        standIn = "";
        shunnedUntilTick.put(source, ticks + loop.random().nextInt(SHUNNED_TICKS / 2, SHUNNED_TICKS));
        if (session != null) {
            session.close();
            session = null;
        }
    }

    /** Either node may be the one that is out of date, unless the source leads. */
    private void onOtherRoot() {
        if (source.equals(finder.leader().address())) {
            onReplaced.run();
        }
        leaveSource();
    }

    private void onNews(Session from, News news) {
        if (gate.history().anyBranch().excludes(from.peerHistory())) {
            onOtherRoot();
            return;
        }
        patience.onHeard();
        ticksWithoutNews = 0;
        if (news.whole() != null) {
            views.replace(news.whole().toView(news.changes()));
        } else {
            MalformedException.require(
                    views.append(news.afterVersion(), news.changes()), "a gap in the view's changes");
        }
        if (news.leader() != null) {
            finder.learn(news.leader());
        }
    }

    private void onClose(Session closed, Failure cause) {
        if (closed == session) {
            leaveSource();
        }
    }
}
