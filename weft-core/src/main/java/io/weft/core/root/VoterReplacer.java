package io.weft.core.root;

import io.weft.core.cluster.Member;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.host.NodeSettings.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The leader's work on voters: a spare takes the place of one that has stayed dead, or that the operator has drained. */
final class VoterReplacer {
    private static final long TICK_NS = 500_000_000L;

    private final Leadership leadership;
    private final RootState state;
    private final Members members;
    private final Consensus consensus;
    private final Map<Integer, Long> downSinceNs = new HashMap<>();
    private long replaceAfterNs;

    VoterReplacer(Leadership leadership, RootState state, Members members, Consensus consensus, long replaceAfterNs) {
        this.leadership = leadership;
        this.state = state;
        this.members = members;
        this.consensus = consensus;
        this.replaceAfterNs = replaceAfterNs;
    }

    void start() {
        leadership.every(TICK_NS, this::tick);
    }

    void setReplaceAfter(long delayNs) {
        replaceAfterNs = delayNs;
    }

    private void tick() {
        long nowNs = leadership.loop().nowNs();
        List<Integer> voters = consensus.voters().stream().map(Voter::node).toList();
        downSinceNs.keySet().removeIf(node -> !voters.contains(node) || isUp(node));
        voters.stream().filter(node -> !isUp(node)).forEach(node -> downSinceNs.putIfAbsent(node, nowNs));
        voters.stream()
                .filter(node ->
                        members.isDrained(node) || nowNs - downSinceNs.getOrDefault(node, nowNs) >= replaceAfterNs)
                .min(Comparator.comparing(this::isUp))
                .ifPresent(node -> replace(node, voters));
    }

    /** A node that has come back without the root role is as good as dead. */
    private boolean isUp(int node) {
        Member member = state.view().members().get(node);
        return member != null && member.up() && member.has(Role.ROOT);
    }

    private void replace(int node, List<Integer> voters) {
        Map<Integer, Member> all = state.view().members();
        List<Member> staying = voters.stream()
                .filter(voter -> voter != node)
                .map(all::get)
                .filter(Objects::nonNull)
                .toList();
        Member spare = all.values().stream()
                .filter(member -> member.takes(Role.ROOT) && !voters.contains(member.id()))
                .min(Comparator.comparingInt(member -> staying.stream()
                        .mapToInt(voter -> ShardPlacement.closeness(voter, member))
                        .sum()))
                .orElse(null);
        if (spare != null && node == consensus.leader() && voters.size() > 1) {
            consensus.handOver(done -> {});
        } else if (spare != null) {
            consensus.replaceVoter(node, new Voter(spare.id(), spare.address()));
        }
    }
}
