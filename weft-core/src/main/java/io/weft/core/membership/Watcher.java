package io.weft.core.membership;

import io.weft.core.cluster.Cluster;
import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.ObjLongConsumer;

/**
 * Watches the next few members on a ring, and tells the root's leader while any is silent. Every member so has a few
 * watchers, and a healthy cluster sends the root nothing. The ring is in hashed order, which scatters a rack.
 */
final class Watcher {
    static final int WATCHED = 3;

    private final Cluster cluster;
    private final Pinger pinger;
    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private boolean reporting;
    private boolean accusationStands;
    private long ticket;

    Watcher(Cluster cluster, long timeoutNs, ObjLongConsumer<Member> onPong) {
        this.cluster = cluster;
        this.pinger = new Pinger(cluster.loop(), cluster.self().id(), timeoutNs, this::report, onPong);
    }

    void setTimeout(long timeoutNs) {
        pinger.setTimeout(timeoutNs);
    }

    void tick() {
        if (cluster.view().members() != members) {
            members = cluster.view().members();
            pinger.watch(successors(members.values(), cluster.self().id()));
        }
        pinger.tick();
        report();
    }

    static List<Member> successors(Collection<Member> members, int node) {
        Comparator<Member> nearest = Comparator.comparingLong(
                member -> Integer.toUnsignedLong(HashCommon.murmurHash3(member.id()) - HashCommon.murmurHash3(node)));
        List<Member> chosen = new ArrayList<>();
        for (Member member : members) {
            if (member.up() && member.id() != node) {
                chosen.add(member);
                if (chosen.size() > WATCHED) {
                    chosen.remove(Collections.max(chosen, nearest));
                }
            }
        }
        return chosen;
    }

    private void report() {
        List<Long> silent = pinger.silent();
        Member self = cluster.self();
        if (reporting || !self.up() || (silent.isEmpty() && !accusationStands)) {
            return;
        }
        reporting = true;
        cluster.askRoot(
                new Accuse(self.id(), self.incarnation(), silent, ticket),
                heard -> {
                    reporting = false;
                    accusationStands = !silent.isEmpty();
                    ticket = heard.ticket();
                    if (!heard.counted()) {
                        report();
                    }
                },
                failure -> reporting = false);
    }
}
