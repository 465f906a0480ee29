package io.weft.core.root;

import io.weft.core.history.Origin;
import io.weft.core.membership.PeerMessages.Ping;
import io.weft.core.membership.PeerMessages.Pong;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.Upgrade;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The leader's part in an {@link Upgrade}. It pings each member, since only
 * the process with that incarnation answers, and its connection tells its release. The format rises one step at a time, and in a pair as {@link PairFormat} says.
 */
final class Upgrader {
    /** The others wait for their turn. */
    private static final int MAX_ASKING = 64;

    private final RootState state;
    private final Members members;
    private final Leadership leadership;
    private final Map<Long, Integer> releaseByIncarnation = new HashMap<>();
    private final Map<Long, Session> asking = new TreeMap<>();

    Upgrader(RootState state, Members members, Leadership leadership) {
        this.state = state;
        this.members = members;
        this.leadership = leadership;
    }

    void start() {
        members.pairFormat.begin(state.view().format(), this::advance);
        if (state.view().hasFormat(Upgrade.NEWEST_FORMAT)) {
            return;
        }
        leadership.onViewChange(this::advance);
        leadership.every(Times.HOUSEKEEPING_NS, () -> {
            stopAsking();
            advance();
        });
        leadership.onEnd(this::stopAsking);
        advance();
    }

    private void advance() {
        int present = state.view().format();
        int next = present + 1;
        boolean isKnown = next <= Upgrade.NEWEST_FORMAT
                && state.view().members().values().stream().allMatch(member -> knows(member, next));
        members.pairFormat.setKnown(isKnown ? next : present);
        if (isKnown && (!hasPartner() || members.pairFormat.allows(next))) {
            leadership.submit(new Members.RaiseFormat(next, members.incarnations()));
        } else if (next <= Upgrade.NEWEST_FORMAT) {
            state.view().members().values().forEach(this::ask);
        }
    }

    /** A new standby has neither a role nor a member until it has reached its primary. */
    private boolean hasPartner() {
        Role role = Partner.in(state.view()).role();
        return state.view().members().isEmpty() || (role != Role.ALONE && role != Role.PROMOTED);
    }

    private boolean knows(Member member, int format) {
        return releaseByIncarnation.getOrDefault(member.incarnation(), 0) >= format || isAbsentSinceRestore(member);
    }

    /** One release restores all nodes. The history begins first. */
    private boolean isAbsentSinceRestore(Member member) {
        Origin origin = member.address().isEmpty() ? state.view().fact(Origin.class) : null;
        return origin != null && origin.backup() != 0 && !origin.isPending();
    }

    private void ask(Member member) {
        long incarnation = member.incarnation();
        if (!member.up()
                || releaseByIncarnation.containsKey(incarnation)
                || asking.containsKey(incarnation)
                || asking.size() >= MAX_ASKING) {
            return;
        }
        Routes routes = new Routes().onNotice(Pong.class, (session, pong) -> {
            releaseByIncarnation.put(incarnation, session.connection().peerRelease());
            asking.remove(incarnation);
            session.close();
            advance();
        });
        Session session = Session.connect(leadership.loop(), new Endpoint(member.address(), Service.PEER), routes);
        asking.put(incarnation, session);
        session.tell(new Ping(incarnation));
    }

    private void stopAsking() {
        asking.values().forEach(Session::close);
        asking.clear();
    }
}
