package io.weft.core.summary;

import static io.weft.protocol.summary.SummaryMessages.MAX_GROUPS_ASKED;
import static io.weft.protocol.summary.SummaryMessages.MAX_PARTITIONS_ASKED;
import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.weft.core.cluster.Agent;
import io.weft.core.cluster.Cluster;
import io.weft.core.front.AdminChanges;
import io.weft.core.front.FrontRoutes;
import io.weft.core.front.PendingChange;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.root.Leadership;
import io.weft.core.summary.TallyMessages.AskTally;
import io.weft.core.summary.TallyMessages.Tallied;
import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.summary.SummaryMessages.AskGivenUp;
import io.weft.protocol.summary.SummaryMessages.AskLags;
import io.weft.protocol.summary.SummaryMessages.AskSummaries;
import io.weft.protocol.summary.SummaryMessages.AskTopicCounts;
import io.weft.protocol.summary.SummaryMessages.AskTopicLosses;
import io.weft.protocol.summary.SummaryMessages.AskTopicTotals;
import io.weft.protocol.summary.SummaryMessages.GivenUpTopics;
import io.weft.protocol.summary.SummaryMessages.Lags;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.SetPartitions;
import io.weft.protocol.summary.SummaryMessages.Summaries;
import io.weft.protocol.summary.SummaryMessages.TopicCounts;
import io.weft.protocol.summary.SummaryMessages.TopicLosses;
import io.weft.protocol.summary.SummaryMessages.TopicTotals;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The {@code SUMMARY} service, which every node runs on a loop of its own. It tallies the node's recent batches for other
 * nodes, and checks and routes clients' questions about topics and lag.
 */
public final class SummaryService {
    private static final int MAX_REQUEST_BYTES = 4 << 20;
    private static final int MAX_OPEN_QUESTIONS = 32;

    /** What a partition's summary takes while it is answered: at most, and at most once all have the fewest runs. */
    private static final int MOST_PARTITION_BYTES = 20 << 10;

    private static final int LEAST_PARTITION_BYTES = 512;
    private static final int FURTHER_RUNS_BYTES = 5 << 20;

    private final Loop loop;
    private final List<RecentBatches> lanes = new ArrayList<>();
    private final Routes routes = new Routes();
    private final CompletableFuture<Joined> joined = new CompletableFuture<>();
    private final MemoryBudget memory;
    private final MemoryShare questions;
    private final int brokerLanes;
    private int openQuestions;

    /** What exists once the node has joined, and so before any request. */
    private record Joined(Cluster cluster, SummaryReader reader, LagCounter lags) {}

    public SummaryService(Host host, Agent agent) {
        loop = host.newLoop("summary");
        memory = host.memory();
        questions = memory.share(MemoryUse.SUMMARY_QUESTIONS);
        brokerLanes = host.settings().get(NodeSettings.LANES);
        routes.limitRequests(MAX_REQUEST_BYTES, host.memory().share(MemoryUse.REQUESTS))
                .onRequest(AskTally.class, this::tally);
        PartitionSetter setter = new PartitionSetter();
        onQuestion(SetPartitions.class, (SetPartitions request, Reply<Done> reply) -> {
            if (FrontRoutes.isAdmin(reply)) {
                AdminChanges.takeBare(joined().cluster, request, reply, setter);
            }
        });
        onQuestion(AskSummaries.class, this::summarize);
        onQuestion(AskLags.class, this::countLags);
        onQuestion(
                AskTopicTotals.class,
                (AskTopicTotals request, Reply<TopicTotals> reply) ->
                        countTopics(reply, counts -> new TopicTotals(counts.topics())));
        onQuestion(AskTopicCounts.class, (AskTopicCounts request, Reply<TopicCounts> reply) -> {
            if (hasFormat3(reply)) {
                countTopics(reply, counts -> counts);
            }
        });
        onQuestion(AskTopicLosses.class, (AskTopicLosses request, Reply<TopicLosses> reply) -> {
            if (hasFormat3(reply)) {
                withMemory(FURTHER_RUNS_BYTES, reply, this::listLosses);
            }
        });
        onQuestion(AskGivenUp.class, (AskGivenUp request, Reply<GivenUpTopics> reply) -> {
            if (FrontRoutes.isAdmin(reply) && hasFormat3(reply)) {
                withMemory(
                        FURTHER_RUNS_BYTES, reply, paid -> GivenUpFinder.find(joined().reader, request.topics(), paid));
            }
        });
        agent.onJoined(loop, cluster -> {
            SummaryReader reader = new SummaryReader(host, cluster);
            joined.complete(new Joined(cluster, reader, new LagCounter(cluster, reader, questions)));
        });
        agent.onJoined(() -> host.serve(Service.SUMMARY, List.of(new Host.Lane(loop, routes))));
    }

    /** The notes for one more of the broker's lanes. Call it while the node is wired. */
    public RecentBatches newLane() {
        MemoryShare notes = memory.share(MemoryUse.BATCH_NOTES);
        RecentBatches lane = new RecentBatches(notes, notes.limitBytes() / brokerLanes);
        lanes.add(lane);
        return lane;
    }

    /** Has the node take Kafka's partitions and an admin's trims, and first note which records Kafka's partitions lose by them. */
    public void addFrontRoutes(FrontRoutes front) {
        EdgeFinder edges =
                new EdgeFinder(task -> joined.thenAccept(parts -> loop.execute(() -> task.accept(parts.reader))));
        front.onChange(SetPartitions.class, new PartitionSetter());
        front.onChange(
                Trim.class,
                (Cluster cluster, Trim request, PendingChange<Trimmed> change) ->
                        new AdminTrim(edges, front, cluster, change).start(request));
    }

    /** For the root's tracks. */
    MemoryShare memory() {
        return memory.share(MemoryUse.SUMMARIES);
    }

    /** For a leader's work. Its scans end with its term, since on a thin link they would pile up and end every later term too. */
    SummaryReader.Runner during(Leadership leadership) {
        CompletableFuture<SummaryReader> own = joined.thenApply(parts -> parts.reader.fork());
        SummaryReader.Runner runner = task -> own.thenAccept(reader -> loop.execute(() -> task.accept(reader)));
        leadership.onEnd(() -> runner.execute(SummaryReader::endScans));
        return runner;
    }

    private <R, Q extends Request<R>> void onQuestion(Class<Q> type, BiConsumer<Q, Reply<R>> handler) {
        routes.onRequest(type, (Q request, Reply<R> reply) -> {
            if (!joined().cluster.view().upgraded()) {
                reply.fail(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
            } else if (openQuestions == MAX_OPEN_QUESTIONS) {
                reply.fail(Failure.Code.UNAVAILABLE, "too many are asking this node for summaries: try again");
            } else {
                openQuestions++;
                handler.accept(request, reply.then(() -> openQuestions--));
            }
        });
    }

    private void tally(AskTally request, Reply<Tallied> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            Tally tally = request.newTally();
            if (request.collecting()) {
                Set<String> partitioned =
                        request.topics().stream().map(Partitioned::topic).collect(Collectors.toSet());
                lanes.forEach(lane -> lane.setPartitioned(partitioned));
            }
            long check = 0;
            for (RecentBatches lane : lanes) {
                lane.releaseBelow(request.collecting() ? request.from() : 0);
                check += lane.addTo(tally, Math.max(0, request.from()), request.to());
            }
            reply.send(new Tallied(check, tally.tracks()));
        }
    }

    private void summarize(AskSummaries request, Reply<Summaries> reply) {
        List<Partitioned> topics = request.topics();
        long partitions = topics.stream().mapToLong(Partitioned::partitions).sum();
        if (partitions > MAX_PARTITIONS_ASKED
                || topics.stream().map(Partitioned::topic).distinct().count() < topics.size()) {
            reply.fail(
                    Failure.Code.FULL, "ask for each topic once, and " + MAX_PARTITIONS_ASKED + " partitions at most");
        } else if (!topics.stream().allMatch(topic -> mayRead(sender(reply), topic.topic()))) {
            reply.fail(Failure.Code.DENIED, "these credentials may not read those topics. Ask for some with --read");
        } else {
            long bytes = Math.min(
                    partitions * MOST_PARTITION_BYTES, partitions * LEAST_PARTITION_BYTES + FURTHER_RUNS_BYTES);
            withMemory(bytes, reply, paid -> joined().reader.summarize(topics, paid::send, paid::fail));
        }
    }

    private <R> void withMemory(long bytes, Reply<R> reply, Consumer<Reply<R>> answer) {
        Runnable start = () -> answer.accept(reply.then(() -> questions.giveBack(bytes)));
        if (questions.takeOrWait(bytes, loop, start)) {
            start.run();
        }
    }

    private void countLags(AskLags request, Reply<Lags> reply) {
        if (request.groups().size() > MAX_GROUPS_ASKED) {
            reply.fail(Failure.Code.FULL, "ask for " + MAX_GROUPS_ASKED + " groups at most");
            return;
        }
        List<String> groups = request.groups().stream()
                .filter(group ->
                        GroupMessages.isValidName(group) && sender(reply).may(Right.WATCH, group))
                .distinct()
                .toList();
        joined().lags.count(groups, request.byMember(), request.below(), reply);
    }

    private <R> void countTopics(Reply<R> reply, Function<TopicCounts, R> toAnswer) {
        Predicate<String> shown = sender(reply)::maySeeTopic;
        withMemory(
                FURTHER_RUNS_BYTES,
                reply,
                paid -> joined().reader
                        .count(
                                all -> paid.send(toAnswer.apply(new TopicCounts(
                                        all.topics().stream()
                                                .filter(topic -> shown.test(topic.name()))
                                                .toList(),
                                        all.inexact().stream().filter(shown).toList()))),
                                paid::fail));
    }

    /** Otherwise it refuses the question. */
    private boolean hasFormat3(Reply<?> reply) {
        boolean has = joined().cluster.view().hasFormat(3);
        if (!has) {
            reply.fail(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
        }
        return has;
    }

    private void listLosses(Reply<TopicLosses> reply) {
        joined().cluster
                .askRoot(
                        new AskTopicLosses(),
                        all -> reply.send(new TopicLosses(
                                all.start(),
                                all.topics().stream()
                                        .filter(loss -> mayRead(sender(reply), loss.topic()))
                                        .toList())),
                        reply::fail);
    }

    private static boolean mayRead(Principal sender, String topic) {
        return topic.equals(WHOLE_LOG) ? sender.mayAll(Right.READ) : sender.may(Right.READ, topic);
    }

    private static Principal sender(Reply<?> reply) {
        return reply.session().connection().principal();
    }

    private Joined joined() {
        return Objects.requireNonNull(joined.getNow(null));
    }
}
