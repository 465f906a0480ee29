package io.weft.core.membership;

import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whom the leader's node calls, although they have not joined. A node that starts knows only its seeds, and those may all be gone,
 * or have just started too.
 */
final class AbsentNodes {
    private final List<String> seeds;
    private int turn;

    AbsentNodes(List<String> seeds) {
        this.seeds = seeds;
    }

    /** The addresses of the seeds that are not up, and that of one other member that is down, each in turn. */
    List<String> next(ClusterView view) {
        Set<String> up = view.members().values().stream()
                .filter(Member::up)
                .map(Member::address)
                .collect(Collectors.toSet());
        List<String> others = view.members().values().stream()
                .map(Member::address)
                .filter(address -> !address.isEmpty() && !up.contains(address) && !seeds.contains(address))
                .toList();
        List<String> absent = new ArrayList<>(seeds);
        absent.removeAll(up);
        if (!others.isEmpty()) {
            absent.add(others.get(Math.floorMod(turn++, others.size())));
        }
        return absent;
    }
}
