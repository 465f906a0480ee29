package io.weft.core.root;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The next {@link SlowNodes}, while it is drawn up. It has few places, so that a fault which all nodes share moves little. */
final class SlowList {
    private final ClusterView view;
    private final int places;
    private final List<Integer> listed;
    private final List<Member> added = new ArrayList<>();

    /** Of those that were added, how many share the place of another. */
    private int sharing;

    SlowList(ClusterView view, int faults) {
        this.view = view;
        this.places = faults + view.members().size() / 16;
        this.listed = new ArrayList<>(SlowNodes.in(view).nodes());
    }

    List<Integer> nodes() {
        return listed;
    }

    List<Member> added() {
        return added;
    }

    /** Takes off the nodes that meet a condition, and those that are down. */
    void release(Predicate<Member> condition) {
        listed.removeIf(node -> mayLeave(node, condition));
    }

    /** The same, but only until a place is free. */
    void makeRoom(Predicate<Member> condition) {
        for (Integer node : List.copyOf(listed)) {
            if (isFull() && mayLeave(node, condition)) {
                listed.remove(node);
            }
        }
    }

    /** Lists a member if a place is free, or if a listed node has the same fault. */
    void add(Member member, Predicate<Member> hasSameFault) {
        boolean shares = listed.stream()
                .map(view.members()::get)
                .anyMatch(other -> other != null && other.up() && hasSameFault.test(other));
        if (shares || !isFull()) {
            sharing += shares ? 1 : 0;
            added.add(member);
            listed.add(member.id());
        }
    }

    private boolean isFull() {
        return listed.size() - sharing >= places;
    }

    private boolean mayLeave(int node, Predicate<Member> condition) {
        Member member = view.members().get(node);
        return member == null || !member.up() || (!added.contains(member) && condition.test(member));
    }
}
