package io.weft.core.topicindex;

import io.weft.core.context.ProgressJudge;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topicindex.IndexMessages.AskProgress;
import io.weft.core.topicindex.IndexMessages.BeginOffsets;
import io.weft.core.topicindex.IndexMessages.CheckStoring;
import io.weft.core.topicindex.IndexMessages.TryReading;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's check on the indexers. While the log grows it asks each to count up to the end, and notes those that do not in
 * time. After an upgrade, offsets begin once all have done so.
 */
final class IndexerWatch {
    private static final Logger LOG = LoggerFactory.getLogger(IndexerWatch.class);

    /** Between checks, once there are offsets. */
    private static final int PAUSE_TICKS = 50;

    private final Leadership leadership;
    private final RootState root;
    private final Supplier<IndexPlan> plan;
    private final ProgressJudge<Integer> judge = new ProgressJudge<>();
    private final Set<Integer> stuck = new TreeSet<>();
    private List<Integer> late = List.of();
    private long confirmedEnd;
    private int failedChecks;
    private int ticks;
    private int trials;
    private boolean checking;

    IndexerWatch(Leadership leadership, RootState root, Supplier<IndexPlan> plan) {
        this.leadership = leadership;
        this.root = root;
        this.plan = plan;
        leadership.every(Times.TICK_NS, this::onTick);
    }

    /** One late answer may come from a failover, so it takes two. */
    List<Integer> late() {
        return failedChecks < 2 ? List.of() : late;
    }

    /**
     * The late ones whose nodes are at fault: each has stalled, and another sequencer can read on from where it stands. One that is only slow, or that
     * waits for something which all lack, would lose its work by a move and gain nothing.
     */
    List<Integer> stuck() {
        return List.copyOf(stuck);
    }

    void checkStoring(Consumer<Boolean> onChecked) {
        List<Member> owners = owners();
        ask(
                owners,
                new CheckStoring(),
                answered -> onChecked.accept(!owners.isEmpty() && answered.size() == owners.size()));
    }

    private void onTick() {
        boolean isDue = !plan.get().hasOffsets() || (++ticks >= PAUSE_TICKS && root.end() > confirmedEnd);
        if (checking || !isDue || !TopicRegistry.isAdopted(root.view())) {
            return;
        }
        checking = true;
        ticks = 0;
        long end = root.end();
        List<Member> owners = owners();
        ask(owners, new AskPlaces(end, List.of()), answered -> onChecked(end, owners, answered));
    }

    private List<Member> owners() {
        return root.view().shards().stream()
                .map(shard -> root.view().members().get(shard.node()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** {@code onAnswered} gets the addresses of those that have answered in time. */
    private <R> void ask(List<Member> owners, Request<R> request, Consumer<Set<String>> onAnswered) {
        OneCall.sendToAll(
                leadership.loop(),
                owners.stream().map(Member::address).toList(),
                Service.TOPIC_INDEX,
                request,
                Indexer.PATIENCE_NS,
                answers -> onAnswered.accept(answers.keySet()));
    }

    private void onChecked(long end, List<Member> owners, Set<String> answered) {
        checking = false;
        List<Member> lateOwners = owners.stream()
                .filter(owner -> !answered.contains(owner.address()))
                .toList();
        late = lateOwners.stream().map(Member::id).toList();
        judge.retain(late);
        stuck.clear();
        lateOwners.forEach(this::askProgress);
        failedChecks = late.isEmpty() ? 0 : failedChecks + 1;
        if (failedChecks == 2) {
            LOG.warn("The topic index on nodes {} has not reached position {}", late, end);
        }
        if (late.isEmpty() && !owners.isEmpty() && leadership.isActive()) {
            confirmedEnd = end;
            if (!plan.get().hasOffsets()) {
                leadership.submit(new BeginOffsets());
            }
        }
    }

    /** All indexers have once reached the confirmed end, which stands in for the position of a silent one. */
    private void askProgress(Member owner) {
        OneCall.send(
                leadership.loop(),
                new Endpoint(owner.address(), Service.TOPIC_INDEX),
                new AskProgress(),
                Indexer.PATIENCE_NS,
                progress -> {
                    if (!progress.awaitsDisks()) {
                        onPosition(owner, progress.position() < 0 ? confirmedEnd : progress.position());
                    }
                },
                failure -> onPosition(owner, confirmedEnd));
    }

    private void onPosition(Member owner, long position) {
        List<Member> others = SlowNodes.shardTakers(root.view()).stream()
                .filter(member -> member.id() != owner.id())
                .toList();
        if (judge.check(owner.id(), ProgressJudge.Progress.moving(position, true)) == 0 || others.isEmpty()) {
            return;
        }
        Member other = others.get(Math.floorMod(trials++, others.size()));
        OneCall.send(
                leadership.loop(),
                new Endpoint(other.address(), Service.TOPIC_INDEX),
                new TryReading(Math.max(position, root.view().start()), root.end()),
                Indexer.PATIENCE_NS,
                done -> {
                    stuck.add(owner.id());
                    LOG.warn(
                            "The topic index on node {} is stuck at position {}, from which node {} can read on",
                            owner.id(),
                            position,
                            other.id());
                },
                failure -> {});
    }
}
