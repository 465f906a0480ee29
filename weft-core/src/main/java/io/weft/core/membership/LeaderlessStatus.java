package io.weft.core.membership;

import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.Waiting;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Status;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The status when no leader answers. Scripts stop nodes on its word, so nothing that is unknown looks good in it. */
final class LeaderlessStatus {
    private final Settings settings;
    private final ClusterView view;
    private final int self;

    /** Their addresses by node. It is never empty. */
    private final SortedMap<Integer, String> voters;

    /** If no voters were {@code found}, they are taken to be the last leader's, or else the seeds. */
    LeaderlessStatus(Settings settings, ClusterHandle cluster, SortedMap<Integer, String> found) {
        this.settings = settings;
        this.view = cluster.view();
        this.self = cluster.self().id();
        this.voters = new TreeMap<>(found);
        if (voters.isEmpty()) {
            view.members().values().stream()
                    .filter(member -> cluster.leader().voters().contains(member.address()))
                    .forEach(member -> voters.put(member.id(), member.address()));
        }
        if (voters.isEmpty()) {
            settings.get(NodeSettings.SEEDS).forEach(seed -> voters.put(voters.size() + 1, seed));
        }
    }

    /** For when the voters have not been asked. */
    Status.Report unasked(String waitingFor) {
        return report(
                waitingFor,
                voters.keySet(),
                node -> view.members().values().stream().anyMatch(member -> member.id() == node && member.up()));
    }

    /** If no voter is silent or waits, the fault may be with any of them, so all count as absent. */
    Status.Report of(List<String> asked, Map<String, Waiting> answers) {
        for (Waiting said : answers.values()) {
            if (said.reason().startsWith(Pairing.AWAITS_PRIMARY)) {
                return report(said.reason(), voters.keySet(), answers(answers));
            }
        }
        Set<String> reasons = new LinkedHashSet<>(List.of("a leader of the root"));
        for (String voter : asked) {
            Waiting said = answers.get(voter);
            if (said == null) {
                reasons.add("the voter at " + voter + " does not answer");
            } else if (!said.reason().isEmpty() && reasons.stream().noneMatch(told -> told.endsWith(said.reason()))) {
                reasons.add("node " + said.node() + " waits for " + said.reason());
            }
        }
        List<Integer> absent = voters.keySet().stream()
                .filter(node -> !answers.containsValue(new Waiting(node, "")))
                .toList();
        return report(String.join("; ", reasons), absent.isEmpty() ? voters.keySet() : absent, answers(answers));
    }

    private static IntPredicate answers(Map<String, Waiting> answers) {
        return node -> answers.values().stream().anyMatch(said -> said.node() == node);
    }

    private @Nullable Pairing pairing(String waitingFor) {
        return waitingFor.startsWith(Pairing.AWAITS_PRIMARY)
                ? new Pairing(
                        Pairing.Role.STARTING,
                        settings.get(ClusterSettings.FOLLOW),
                        0,
                        -1,
                        waitingFor.substring(Pairing.AWAITS_PRIMARY.length()))
                : null;
    }

    private Status.Report report(String waitingFor, Collection<Integer> absent, IntPredicate isVoterUp) {
        SortedMap<Integer, Status.Node> nodes = new TreeMap<>();
        voters.forEach((node, address) -> nodes.put(
                node,
                new Status.Node(node, isVoterUp.test(node), address, List.of("root"), "", "", 0, true, false, 0)));
        StatusViews.nodes(view.members().values().stream(), member -> voters.containsKey(member.id()), member -> 0)
                .forEach(node -> nodes.put(node.id(), node.voter() ? withUp(node, isVoterUp.test(node.id())) : node));
        return new Status.Report(
                settings.get(NodeSettings.CLUSTER_ID),
                self,
                Faults.in(view, settings.get(NodeSettings.FAULTS)).promised(),
                0,
                ArchiveBounds.logStart(view),
                -1,
                false,
                waitingFor,
                List.copyOf(nodes.values()),
                StatusViews.shards(view),
                view.shards().size(),
                -1,
                List.copyOf(absent),
                List.of(),
                null,
                List.of(),
                -1,
                false,
                -1,
                List.of(),
                false,
                List.of(),
                null,
                pairing(waitingFor),
                null);
    }

    private static Status.Node withUp(Status.Node node, boolean up) {
        return new Status.Node(
                node.id(),
                up,
                node.address(),
                node.roles(),
                node.machine(),
                node.rack(),
                node.incarnation(),
                node.voter(),
                node.draining(),
                node.segments());
    }
}
