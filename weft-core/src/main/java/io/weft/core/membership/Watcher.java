package io.weft.core.membership;

import io.micrometer.core.instrument.Timer;
import io.weft.core.context.Cluster;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.membership.MemberMessages.Accuse;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Watches the next few members on a ring, and tells the root's leader while any is silent. Every member so has a few
 * watchers, and a healthy cluster sends the root nothing. The ring is in hashed order, which scatters a rack. Where some of one rack stand in a row
 * all the same, the two members before them watch them all, so that a lost rack is found in one timeout.
 */
final class Watcher {
    static final int WATCHED = 3;

    /** As many as a verdict needs. */
    private static final int WATCHERS_IN_OTHER_RACKS = 2;
    /** Looking further would have a small rack watch all of a large one. */
    private static final int REACH = 4 * WATCHED;

    private final Cluster cluster;
    private final Pinger pinger;
    private final Timer ownDelay;
    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private boolean reporting;
    private boolean accusationStands;
    private long ticket;

    Watcher(Cluster cluster, long timeoutNs, ObjLongConsumer<Member> onPong, Timer ownDelay) {
        this.ownDelay = ownDelay;
        this.cluster = cluster;
        this.pinger = new Pinger(cluster.loop(), cluster.self().id(), timeoutNs, this::report, onPong);
    }

    void setTimeout(long timeoutNs) {
        pinger.setTimeout(timeoutNs);
    }

    void tick() {
        if (cluster.view().members() != members) {
            members = cluster.view().members();
            pinger.setLargeCluster(Tree.mayBeLarge(cluster.view()));
            pinger.watch(watched(members.values(), cluster.self()));
        }
        pinger.tick();
        ownDelay.record(pinger.ownDelayNs(), TimeUnit.NANOSECONDS);
        report();
    }

    static List<Member> watched(Collection<Member> members, Member self) {
        List<Member> successors = successors(members, self.id());
        List<Member> watched = new ArrayList<>();
        for (int i = 0; i < successors.size(); i++) {
            Member next = successors.get(i);
            Predicate<Member> elsewhere = member -> !member.rack().equals(next.rack());
            long nearerWatchers = successors.stream().limit(i).filter(elsewhere).count();
            boolean needsWatcher = elsewhere.test(self) && nearerWatchers < WATCHERS_IN_OTHER_RACKS;
            // One that watched only a lost rack would hear nobody, and suspect itself.
            boolean addsSecondRack = ReplicaPlacement.racks(watched) == 1 && elsewhere.test(watched.get(0));
            if (i < WATCHED || needsWatcher || addsSecondRack) {
                watched.add(next);
            }
        }
        return watched;
    }

    private static List<Member> successors(Collection<Member> members, int node) {
        TreeMap<Long, Member> nearest = new TreeMap<>();
        for (Member member : members) {
            long distance = Integer.toUnsignedLong(HashCommon.murmurHash3(member.id()) - HashCommon.murmurHash3(node));
            if (member.up() && member.id() != node && (nearest.size() < REACH || distance < nearest.lastKey())) {
                nearest.put(distance, member);
                if (nearest.size() > REACH) {
                    nearest.pollLastEntry();
                }
            }
        }
        return List.copyOf(nearest.values());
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
