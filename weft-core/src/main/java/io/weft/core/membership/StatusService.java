package io.weft.core.membership;

import io.weft.core.context.RackRule;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.AskReport;
import io.weft.core.membership.MemberMessages.AskWaiting;
import io.weft.core.membership.MemberMessages.Waiting;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Answers {@link Status}: from the root's leader if it answers, and otherwise from the cached view and from what the
 * voters say that they wait for. Requests that arrive during one inquiry share the next, so clients cannot load the root.
 */
public final class StatusService {
    private static final long LEADER_NS = Times.RELAYED_CALL_NS * 3 / 5;
    private static final long VOTERS_NS = 300_000_000L;

    /** Beyond this, a request is refused as unavailable. */
    private static final int MAX_WAITING = 1024;

    private final Settings settings;
    private final ClusterHandle cluster;
    private final SharedQuestion<Status.Report> status =
            new SharedQuestion<>(onReport -> inquire(new AskReport(), onReport));

    public StatusService(Settings settings, ClusterHandle cluster) {
        this.settings = settings;
        this.cluster = cluster;
    }

    public void answer(Reply<Status.Report> reply) {
        if (status.waiting() >= MAX_WAITING) {
            reply.fail(Failure.Code.UNAVAILABLE, "too many requests for the status: try again later");
            return;
        }
        ask(reply::send);
    }

    public void ask(Consumer<Status.Report> onReport) {
        status.ask(onReport);
    }

    public void inquire(Request<Status.Report> question, Consumer<Status.Report> onReport) {
        if (cluster.rootLeader() == null) {
            askVoters(onReport);
        } else {
            cluster.root()
                    .ask(
                            question,
                            LEADER_NS,
                            report -> addAbsentVoters(report, next -> addBarredBrokers(next, onReport)),
                            failure -> {
                                if (failure.code() == Failure.Code.FULL) {
                                    onReport.accept(new LeaderlessStatus(settings, cluster, new TreeMap<>())
                                            .unasked(failure.message()));
                                } else {
                                    askVoters(onReport);
                                }
                            });
        }
    }

    /** A restarted node is up a little before it votes again, and only the voter itself knows when that is. The leader has
     * listed those that store nothing or are no members. */
    private void addAbsentVoters(Status.Report report, Consumer<Status.Report> onReport) {
        List<Status.Node> voters =
                report.nodes().stream().filter(Status.Node::voter).toList();
        List<String> asked = voters.stream()
                .filter(Status.Node::up)
                .map(Status.Node::address)
                .toList();
        OneCall.sendToAll(cluster.loop(), asked, Service.ROOT, new AskWaiting(), VOTERS_NS, answers -> {
            Set<Integer> absent = new TreeSet<>(report.absentVoters());
            voters.stream()
                    .map(Status.Node::id)
                    .filter(voter -> !answers.containsValue(new Waiting(voter, "")))
                    .forEach(absent::add);
            onReport.accept(report.withAbsentVoters(List.copyOf(absent)));
        });
    }

    private void addBarredBrokers(Status.Report report, Consumer<Status.Report> onReport) {
        if (!report.ready()) {
            addUnreplayedJournals(report, onReport);
            return;
        }
        BrokerRoom.findShortage(
                cluster.loop(),
                cluster.view().members().values(),
                report.wantedFaults() + 1,
                RackRule.isInsisted(cluster.view(), report.wantedFaults() + 1),
                barred -> onReport.accept(barred.isEmpty() ? report : report.notReady(describe(barred))));
    }

    /** To the root, a copy whose end is still in a journal is missing. Giving it up would be the wrong advice. */
    private void addUnreplayedJournals(Status.Report report, Consumer<Status.Report> onReport) {
        if (!report.waitingFor().contains("`weft admin recover`")
                || cluster.self().incarnation() == 0) {
            onReport.accept(report);
            return;
        }
        List<Member> brokers = cluster.view().members().values().stream()
                .filter(member -> member.up() && member.has(Role.BROKER))
                .toList();
        BrokerRoom.findFailures(
                cluster.loop(), brokers, StoreMessages.SYSTEM_LANE, new StoreMessages.AskReplayed(), barred -> {
                    barred.values().removeIf(failure -> failure.code() != Failure.Code.FULL);
                    onReport.accept(
                            barred.isEmpty()
                                    ? report
                                    : report.notReady("brokers " + barred.keySet() + " to complete their copies. Node "
                                            + barred.firstKey() + " says: "
                                            + barred.values().iterator().next().message()));
                });
    }

    private static String describe(SortedMap<Integer, Failure> barred) {
        return barred.entrySet().stream()
                .filter(broker -> broker.getValue().code() != Failure.Code.FULL)
                .findFirst()
                .map(broker -> "brokers " + barred.keySet() + ", which can store nothing. Node " + broker.getKey()
                        + " says: " + broker.getValue().message())
                .orElse("disk space: brokers " + barred.keySet() + " are full, so publishes are refused. Trim the log,"
                        + " set retention.bytes or add brokers");
    }

    /** The addresses of the voters. If nobody can name them, they are taken to be where the search began. */
    public void findVoters(Consumer<List<String>> onFound) {
        search((found, addresses) -> onFound.accept(addresses));
    }

    private void search(BiConsumer<SortedMap<Integer, String>, List<String>> onFound) {
        Set<String> likely =
                new LinkedHashSet<>(LeaderFinder.voters(cluster.leader(), settings.get(NodeSettings.SEEDS)));
        if (cluster.self().has(Role.ROOT)) {
            likely.add(cluster.self().address());
        }
        VoterSearch.find(
                cluster.loop(),
                likely,
                VOTERS_NS,
                found -> onFound.accept(
                        found,
                        found.isEmpty()
                                ? List.copyOf(likely)
                                : found.values().stream().distinct().toList()));
    }

    private void askVoters(Consumer<Status.Report> onReport) {
        search((found, addresses) -> OneCall.sendToAll(
                cluster.loop(),
                addresses,
                Service.ROOT,
                new AskWaiting(),
                VOTERS_NS,
                answers -> onReport.accept(new LeaderlessStatus(settings, cluster, found).of(addresses, answers))));
    }
}
