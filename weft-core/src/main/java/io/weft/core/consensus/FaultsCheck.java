package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Standing;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A new cluster takes its f from its first leader's file. So a first voter whose {@code faults} is less than the seats allow
 * takes no seat until the others have shown the same. The first leader's f is then the highest in any first voter's file.
 */
final class FaultsCheck {
    @Tag(0x6E3B90D5)
    record AskFaults() implements Request<Faults> {}

    record Faults(int faults) {}

    /** One process of a node, and the session on which it last answered. */
    private record Peer(long boot, Session session) {}

    private final int self;
    private final int faults;
    private final long answerNs;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Map<Long, Integer> faultsByBoot = new HashMap<>();

    FaultsCheck(int self, int faults, long answerNs) {
        this.self = self;
        this.faults = faults;
        this.answerNs = answerNs;
    }

    void onAnswer(Session session, Standing standing) {
        Peer before = peers.put(standing.node(), new Peer(standing.boot(), session));
        if (before != null && before.boot != standing.boot()) {
            faultsByBoot.remove(before.boot);
        }
    }

    /** Says why this node may not take its seat in a first log, or is empty. It asks the voters that have yet to tell. */
    String obstacle(Members first, Collection<Integer> heard) {
        if (faults >= first.faults()) {
            return "";
        }
        Map<Integer, Integer> byNode = new TreeMap<>(Map.of(self, faults));
        boolean isComplete = true;
        for (int node : first.voters()) {
            Peer peer = peers.get(node);
            if (node == self || peer == null || !heard.contains(node)) {
                continue;
            }
            Integer told = faultsByBoot.get(peer.boot);
            if (told == null) {
                isComplete = false;
                peer.session.call(
                        new AskFaults(), answerNs, reply -> faultsByBoot.put(peer.boot, reply.faults), failure -> {});
            } else {
                byNode.put(node, told);
            }
        }
        if (byNode.values().stream().anyMatch(told -> told != faults)) {
            return "an operator: the first voters differ in `faults`, which by node is " + byNode
                    + ". Set the same on all, and restart those that you change";
        }
        return isComplete ? "" : "the other root voters to tell their `faults`";
    }
}
