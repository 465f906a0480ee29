package io.weft.core.root;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.MemberMessages.ReportStall;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReportStall reports} that stand, on the leader. Each lapses unless it is repeated. {@link RootPart#stuckNodes Stuck nodes} count as reported too. */
final class Stalls {
    private static final Logger LOG = LoggerFactory.getLogger(Stalls.class);

    private final Loop loop;
    private final RootMachine state;

    /** By the suspect's id and then the witness's: when the report lapses. */
    private final Map<Integer, Map<Integer, Long>> reports = new TreeMap<>();

    Stalls(Loop loop, RootMachine state) {
        this.loop = loop;
        this.state = state;
    }

    void hear(ReportStall report) {
        dropLapsed();
        Member suspect = state.view().upAt(report.suspect());
        if (suspect == null) {
            return;
        }
        Map<Integer, Long> witnesses = reports.computeIfAbsent(suspect.id(), id -> new HashMap<>());
        if (witnesses.isEmpty()) {
            LOG.warn(
                    "The work of node {} stalls at node {}, though the voters reach both. Check the link between them, and its MTU",
                    report.witness(),
                    suspect.id());
        }
        witnesses.put(report.witness(), loop.nowNs() + report.standsNs());
    }

    boolean isReported(int node) {
        return !witnesses(node).isEmpty() || stuckNodes().anyMatch(stuck -> stuck == node);
    }

    /** Whom to list, the most reported first. A listed node bears no witness, so one broken link does not list both of its ends. */
    List<Integer> culprits(List<Integer> listed) {
        dropLapsed();
        Set<Integer> blamed = new HashSet<>(listed);
        List<Integer> suspects = new ArrayList<>(reports.keySet());
        suspects.sort(Comparator.comparingInt(
                node -> -reports.getOrDefault(node, Map.of()).size()));
        List<Integer> found = new ArrayList<>();
        for (int node : suspects) {
            if (!blamed.containsAll(witnesses(node)) && blamed.add(node)) {
                found.add(node);
            }
        }
        stuckNodes().filter(node -> !blamed.contains(node)).forEach(found::add);
        return found;
    }

    private Stream<Integer> stuckNodes() {
        return state.parts().stream().flatMap(part -> part.stuckNodes().stream());
    }

    /** What publishers wait for if the work of every broker stalls at the leader or at some shard, or nothing. */
    String waitingFor() {
        ClusterView view = state.view();
        return Stream.concat(Stream.of(view.leader()), view.shards().stream().map(ShardInfo::node))
                .distinct()
                .filter(node -> !witnesses(node).isEmpty())
                .filter(node -> witnesses(node)
                        .containsAll(view.members().values().stream()
                                .filter(member -> member.takes(Role.BROKER))
                                .map(Member::id)
                                .toList()))
                .map(node -> "node " + node + ", which no broker can reach: check their links to it, and the MTU")
                .findFirst()
                .orElse("");
    }

    private Set<Integer> witnesses(int node) {
        dropLapsed();
        return reports.getOrDefault(node, Map.of()).keySet();
    }

    private void dropLapsed() {
        long nowNs = loop.nowNs();
        reports.values().forEach(witnesses -> witnesses.values().removeIf(untilNs -> nowNs - untilNs > 0));
        reports.values().removeIf(Map::isEmpty);
    }
}
