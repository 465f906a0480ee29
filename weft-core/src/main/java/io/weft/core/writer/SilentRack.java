package io.weft.core.writer;

import io.weft.core.view.Member;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.PeerHealth;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rack that one writer takes for lost, ahead of the root's verdicts. Slowness is no reason to give up a rack, so while one is lost every chunk
 * would still go there, and wait until it is overdue.
 */
final class SilentRack {
    /** The verdicts have come by then, even after an election. */
    private static final long SUSPECTED_NS = 10 * PeerHealth.TOLERANCE_NS;

    private final Collection<Peer> peers;
    private final Predicate<String> isDispensable;
    private @Nullable String rack;
    private long untilNs;

    SilentRack(Collection<Peer> peers, Predicate<String> isDispensable) {
        this.isDispensable = isDispensable;
        this.peers = peers;
    }

    boolean has(Member broker) {
        return broker.rack().equals(rack);
    }

    /** It takes two silent machines, no word from the rest of their rack, and a later word from another. */
    void onSilent(Peer silent, Member self, long nowNs) {
        String suspect = silent.broker.rack();
        if (rack != null || suspect.equals(self.rack())) {
            return;
        }
        List<Peer> inRack = peers.stream()
                .filter(peer -> peer.broker.rack().equals(suspect))
                .toList();
        long heardNs = inRack.stream().mapToLong(peer -> peer.heardNs).max().orElse(nowNs);
        long silentMachines = inRack.stream()
                .filter(peer -> peer.silent)
                .map(peer -> peer.broker.machine())
                .distinct()
                .count();
        if (silentMachines > 1
                && heardNs < nowNs - DelayEstimator.silentNs(0)
                && peers.stream().anyMatch(peer -> peer.heardNs > heardNs && peer.broker.id() != self.id())
                && isDispensable.test(suspect)) {
            rack = suspect;
            untilNs = nowNs + SUSPECTED_NS;
            inRack.forEach(peer -> peer.avoid(nowNs));
        }
    }

    /** Returns whether a suspicion has just ended. */
    boolean endsAt(long nowNs) {
        boolean ends = rack != null && nowNs - untilNs >= 0;
        if (ends) {
            end();
        }
        return ends;
    }

    void end() {
        for (Peer peer : peers) {
            if (has(peer.broker)) {
                peer.silent = false;
                peer.health.pardon();
            }
        }
        rack = null;
    }
}
