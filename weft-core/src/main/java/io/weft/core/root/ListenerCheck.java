package io.weft.core.root;

import io.weft.core.context.Cluster;
import io.weft.core.view.ClusterView;
import io.weft.core.view.CutOffListeners;
import io.weft.core.view.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The leader's work on {@link CutOffListeners}. Each {@link DialCheck} takes in those that are listed, and a few others in turn. */
final class ListenerCheck {
    private static final int IN_TURN = 16;

    private final Cluster cluster;
    private final RootMachine state;
    private List<Member> checked = List.of();
    private int turn;

    ListenerCheck(Cluster cluster, RootMachine state) {
        this.cluster = cluster;
        this.state = state;
    }

    /** The nodes for the next check. */
    Stream<Integer> next() {
        List<Member> all = listeners(state.view()).filter(Member::up).toList();
        int from = turn < all.size() ? turn : 0;
        turn = from + IN_TURN;
        checked = Stream.concat(
                        all.stream().filter(CutOffListeners.in(state.view())::includes),
                        all.stream().skip(from).limit(IN_TURN))
                .toList();
        return checked.stream().map(Member::id);
    }

    /**
     * Only passing a check takes a node off the list. Joining again does not, since one that nobody can dial may be declared dead and come
     * back again and again. A declaration that fails is made anew after the next check.
     */
    void onChecked(Set<Long> cutOff) {
        CutOffListeners before = CutOffListeners.in(state.view());
        CutOffListeners found = new CutOffListeners(listeners(state.view())
                .filter(member -> hasExpired(member)
                        || (checked.contains(member) ? cutOff.contains(member.incarnation()) : before.includes(member)))
                .map(Member::id)
                .toList());
        if (!found.equals(before)) {
            cluster.askRoot(new CutOffListeners.DeclareCutOff(found), done -> {}, failure -> {});
        }
    }

    /** Nodes resume their TLS sessions, so their dials get through long after a new client's have stopped. */
    private boolean hasExpired(Member member) {
        return state.parts().stream()
                .anyMatch(part -> part.hasExpired(member.id(), cluster.loop().wallMs()));
    }

    private static Stream<Member> listeners(ClusterView view) {
        return view.members().values().stream()
                .filter(member -> view.hasFormat(6) && !member.kafkaAddress().isEmpty());
    }
}
