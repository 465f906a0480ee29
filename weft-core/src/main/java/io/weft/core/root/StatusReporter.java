package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.context.RackRule;
import io.weft.core.diagnosis.SlowStages;
import io.weft.core.diagnosis.StageReporter.ReportStages;
import io.weft.core.membership.StatusViews;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.CutOffListeners;
import io.weft.core.view.Member;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's reports on the cluster. One that lists every member costs the root's loop and its link in proportion to the
 * cluster, so those take turns, and no number of askers can make the leader miss its beats.
 */
final class StatusReporter {
    private static final long GAP_FOR_EACH_MEMBER_NS = 20_000;
    private static final int MOST_WARNINGS = 64;

    private final Loop loop;
    private final int node;
    private final RootMachine machine;
    private final Members members;
    private final Shards shards;
    private final Consensus consensus;
    private final Stalls stalls;
    private final ShardProbe probe;
    private final SlowStages slowStages = new SlowStages(this::isVoter);
    private final Supplier<@Nullable VoterReplacer> voterReplacer;
    private long nextTurnNs;

    StatusReporter(
            Loop loop,
            int node,
            RootMachine machine,
            Members members,
            Shards shards,
            Consensus consensus,
            Stalls stalls,
            Supplier<@Nullable VoterReplacer> voterReplacer) {
        this.voterReplacer = voterReplacer;
        this.stalls = stalls;
        this.loop = loop;
        this.node = node;
        this.machine = machine;
        this.members = members;
        this.shards = shards;
        this.consensus = consensus;
        this.probe = new ShardProbe(loop, machine);
        this.nextTurnNs = loop.nowNs();
    }

    void onAskReport(Leadership leading, Reply<Status.Report> reply) {
        long waitNs = Math.max(0, nextTurnNs - loop.nowNs());
        if (waitNs > Times.SHORT_CALL_NS) {
            reply.fail(Failure.Code.FULL, "the root's leader, which too many nodes are asking for the status");
            return;
        }
        nextTurnNs = loop.nowNs() + waitNs + machine.view().members().size() * GAP_FOR_EACH_MEMBER_NS;
        if (waitNs == 0) {
            answer(leading, member -> true, reply);
        } else {
            loop.schedule(waitNs, () -> answer(leading, member -> true, reply));
        }
    }

    void onAskHealth(Leadership leading, Reply<Status.Report> reply) {
        answer(leading, this::isVoter, reply);
    }

    void onStages(ReportStages report, Reply<Done> reply) {
        slowStages.add(report, machine.view(), loop.nowNs());
        reply.send(new Done());
    }

    private void answer(Leadership leading, Predicate<Member> isListed, Reply<Status.Report> reply) {
        Consumer<String> answer = shardsWaitFor -> leading.barrier(passed -> {
            if (passed) {
                reply.send(report(isListed, shardsWaitFor));
            } else {
                reply.fail(LeaderTerm.NOT_LEADER);
            }
        });
        String obstacle = waitingFor();
        if (obstacle.isEmpty() && !machine.isReadOnly()) {
            probe.check(answer);
        } else {
            answer.accept(obstacle);
        }
    }

    private boolean isVoter(Member member) {
        return Root.isVoter(consensus, member.id());
    }

    /** What the root's own state shows to be in the way of publishers, or nothing. */
    private String waitingFor() {
        return Stream.concat(machine.parts().stream().map(RootPart::waitingFor), Stream.of(stalls.waitingFor()))
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElseGet(() -> StatusViews.waitingFor(machine.view(), machine.faults()));
    }

    private Status.Report report(Predicate<Member> isListed, String foundEarlier) {
        ClusterView view = machine.view();
        String obstacle = waitingFor();
        String waitingFor = obstacle.isEmpty() ? foundEarlier : obstacle;
        int copies = machine.faults() + 1;
        VoterReplacer seats = Objects.requireNonNull(voterReplacer.get());
        long passed = PromotionHoles.in(view).positionsIn(ArchiveBounds.logStart(view), Long.MAX_VALUE);
        return new Status.Report(
                members.clusterId(),
                node,
                machine.promisedFaults(),
                node,
                ArchiveBounds.logStart(view),
                machine.end(),
                waitingFor.isEmpty(),
                waitingFor,
                StatusViews.nodes(
                        view.members().values().stream().filter(isListed),
                        this::isVoter,
                        member -> member.draining() ? members.dependents(member.id()) : 0),
                StatusViews.shards(view),
                shards.wanted(),
                machine.parts().stream()
                        .mapToLong(RootPart::underReplicatedSegments)
                        .sum(),
                absentVoters(view, seats.stalledVoters()),
                machine.parts().stream()
                        .flatMap(part -> part.lateIndexers().stream())
                        .toList(),
                machine.parts().stream()
                        .flatMap(part -> Stream.ofNullable(part.archiveStatus()))
                        .findAny()
                        .orElse(null),
                slowStages.named(view, loop.nowNs()),
                machine.parts().stream()
                        .mapToLong(RootPart::segmentsInTooFewRacks)
                        .sum(),
                RackRule.isWanted(view.members().values(), copies)
                        && view.hasFormat(6)
                        && !RackRule.twoCount(view, copies),
                view.members().values().stream()
                        .mapToLong(Member::incarnation)
                        .max()
                        .orElse(-1),
                StartWaits.of(machine, seats.awaitingSpares()),
                RackRule.isInsisted(view, copies),
                Stream.concat(
                                CutOffListeners.warnings(view),
                                machine.parts().stream().flatMap(part -> part.warnings(loop.wallMs()).stream()))
                        .limit(MOST_WARNINGS)
                        .toList(),
                seats.faultsChange(),
                machine.parts().stream()
                        .flatMap(part -> Stream.ofNullable(part.pairing()))
                        .findAny()
                        .orElse(null),
                passed == 0
                        ? null
                        : new Status.Holes(
                                passed,
                                LongArrayList.wrap(PromotionHoles.in(view).bounds())));
    }

    /** Those that store nothing, and those that are no members, as a first voter that has never joined. */
    private List<Integer> absentVoters(ClusterView view, List<Integer> stalled) {
        return consensus.voters().stream()
                .map(Consensus.Voter::node)
                .filter(voter -> stalled.contains(voter) || !view.members().containsKey(voter))
                .toList();
    }
}
