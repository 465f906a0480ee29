package io.weft.core.relay;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Stripes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says where readers and relays should pull from. The relays that are up form rings, in the order of their ids, and each
 * reader keeps to one ring.
 *
 * <p>For each stripe, all relays form a tree by their rank: the first pulls from the brokers, and every other one from
 * a relay above it. So a byte leaves the brokers once, each relay has its turn near the top, and nodes with different
 * views cannot wait for each other.
 */
record Rings(int stripePositions, int ringSize) {
    private static final int FAN_OUT = 4;
    private static final int SPARES = 8;

    ReadPlan plan(ClusterView view, int reader, boolean mayFetch) {
        List<String> relays = serving(view, Role.RELAY);
        List<String> brokers = serving(view, Role.BROKER);
        if (relays.isEmpty()) {
            return new ReadPlan(mayFetch, false, stripePositions, brokers, List.of());
        }
        List<String> ring = ring(relays, Math.floorMod(reader, rings(relays)));
        List<String> others = relays.size() > ring.size() ? relays : brokers;
        List<String> spares = others.stream()
                .filter(address -> !ring.contains(address))
                .limit(SPARES)
                .toList();
        return new ReadPlan(mayFetch, true, stripePositions, ring, spares);
    }

    /** The relay from which a node should pull a position's stripe. With none, it reads from the brokers. */
    @Nullable
    String upstream(ClusterView view, Member self, long position, Predicate<String> usable) {
        Stripes stripes = new Stripes(stripePositions);
        List<String> relays = self.has(Role.RELAY) ? serving(view, Role.RELAY) : List.of();
        List<String> above = stripes.above(position, relays, self.address());
        return stripes.serverOf(position, above, usable, (above.size() - 1) / FAN_OUT);
    }

    /** The relays that a relay could pull from. */
    static List<String> otherRelays(ClusterView view, Member self) {
        return serving(view, Role.RELAY).stream()
                .filter(relay -> !relay.equals(self.address()))
                .toList();
    }

    /** A ring has at least the set size, so that no lone relay is left to carry the whole log. */
    private int rings(List<String> relays) {
        return Math.max(1, relays.size() / ringSize);
    }

    private List<String> ring(List<String> relays, int ring) {
        return relays.subList(first(relays, ring), first(relays, ring + 1));
    }

    private int first(List<String> relays, int ring) {
        return relays.size() * ring / rings(relays);
    }

    private static List<String> serving(ClusterView view, Role role) {
        return view.members().values().stream()
                .filter(member -> member.up() && !member.draining() && member.has(role))
                .map(Member::address)
                .toList();
    }
}
