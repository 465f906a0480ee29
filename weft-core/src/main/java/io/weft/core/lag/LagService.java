package io.weft.core.lag;

import io.weft.core.access.ReadableTopics;
import io.weft.core.api.FrontRoutes;
import io.weft.core.api.RequestLimiter;
import io.weft.core.archive.read.ArchiveServer;
import io.weft.core.catalog.GivenUp;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.group.GroupRoutes;
import io.weft.core.host.Host;
import io.weft.core.topicindex.Indexers;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.lag.LagMessages.AskGivenUp;
import io.weft.protocol.lag.LagMessages.AskLags;
import io.weft.protocol.lag.LagMessages.AskResume;
import io.weft.protocol.lag.LagMessages.AskTopicCounts;
import io.weft.protocol.lag.LagMessages.GivenUpTopics;
import io.weft.protocol.lag.LagMessages.Lags;
import io.weft.protocol.lag.LagMessages.NamedState;
import io.weft.protocol.lag.LagMessages.Oldest;
import io.weft.protocol.lag.LagMessages.Resume;
import io.weft.protocol.lag.LagMessages.TopicCounts;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code LAG} service, which every node runs on a loop of its own. It checks clients' questions, and takes a few at a time. */
public final class LagService {
    private static final int MAX_REQUEST_BYTES = 4 << 20;
    private static final int QUESTIONS_AT_ONCE = 2;

    private final Loop loop;
    private final LocalIndex epochs;
    private final ArchiveServer archive;
    private final Routes routes = new Routes();

    /** They exist once the node has joined, and so before any request. */
    private final CompletableFuture<LagSources> joined = new CompletableFuture<>();

    public LagService(Host host, Agent agent, LocalIndex epochs, ArchiveServer archive) {
        this.epochs = epochs;
        this.archive = archive;
        loop = host.newLoop("lag");
        routes.limitRequests(MAX_REQUEST_BYTES, host.memory().share(MemoryUse.REQUESTS));
        onQuestion(AskLags.class, this::countLags);
        onQuestion(AskResume.class, this::findResume);
        onQuestion(AskTopicCounts.class, this::countTopics);
        routes.onRequest(AskGivenUp.class, this::findGivenUp);
        agent.onJoined(
                loop,
                cluster -> joined.complete(new LagSources(
                        cluster,
                        new ShardRouter(cluster),
                        new TopicFollower(cluster::askRoot),
                        Indexers.clientOf(cluster),
                        host.memory().share(MemoryUse.LAG_QUESTIONS))));
        agent.onJoined(() -> host.serve(Service.LAG, List.of(new Host.Lane(loop, routes))));
    }

    /** From any loop: the groups' part of a {@link TrimSurvey} for a trim from one position to another. */
    public CompletableFuture<Void> noteCommits(long from, long to, BooleanSupplier isWanted) {
        return onLoop(sources -> new TrimSurvey(sources, from, to, isWanted).noteCommits());
    }

    /** Likewise the producers' part. */
    public CompletableFuture<Void> noteBatches(long from, long to, BooleanSupplier isWanted) {
        return onLoop(sources -> new TrimSurvey(sources, from, to, isWanted).noteBatches());
    }

    /** Likewise: names the topics that the index knows to have no message from their own positions up to {@code to}. */
    public CompletableFuture<Void> findQuiet(Map<String, Long> from, long to, Consumer<String> onQuiet) {
        return onLoop(sources -> new QuietTopics(sources.index(), from, to, onQuiet).find());
    }

    /** The work runs as a task of its own, so a bug in it escapes like any other, and does not pass for an outcome. */
    private CompletableFuture<Void> onLoop(Function<LagSources, CompletableFuture<Void>> work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        joined.thenAccept(sources -> loop.execute(() -> work.apply(sources).thenAccept(done::complete)));
        return done;
    }

    private <R, Q extends Request<R>> void onQuestion(Class<Q> type, FrontRoutes.Handler<Q, R> handler) {
        RequestLimiter<Q, R> limited = new RequestLimiter<>(QUESTIONS_AT_ONCE, handler);
        routes.onRequest(
                type, (Q request, Reply<R> reply) -> limited.handle(sources().cluster(), request, reply));
    }

    private void countLags(Cluster cluster, AskLags request, Reply<Lags> reply) {
        if (request.groups().size() > request.mostGroups()) {
            reply.fail(Failure.Code.FULL, "ask for " + request.mostGroups() + " groups at most");
            return;
        }
        Principal asker = sender(reply);
        List<String> names = request.groups().stream()
                .filter(group -> GroupMessages.isValidName(group) && asker.may(Right.WATCH, group))
                .distinct()
                .toList();
        Map<String, GroupState> states = new HashMap<>();
        BiConsumer<List<GroupBacklog>, List<Oldest>> answer = (shown, oldest) -> reply.send(new Lags(
                shown.stream().map(GroupBacklog::lag).toList(),
                shown.stream()
                        .map(GroupBacklog::loss)
                        .filter(loss -> loss.messages() > 0)
                        .toList(),
                shown.stream()
                        .flatMap(group -> Stream.ofNullable(states.get(group.name()))
                                .map(state ->
                                        new NamedState(group.name(), GroupRoutes.seenBy(asker, group.name(), state))))
                        .toList(),
                oldest));
        BacklogCounter counter = request.below() == Long.MAX_VALUE
                ? new BacklogCounter(sources(), Long.MAX_VALUE).impatient()
                : BacklogCounter.ofTrim(sources(), request.below()).impatient();
        Consumer<List<GroupBacklog>> onCounted = all -> {
            List<GroupBacklog> shown =
                    all.stream().filter(group -> group.hasLagFor(asker)).toList();
            if (request.withOldest() && cluster.view().hasFormat(6)) {
                OrderClock clock = new OrderClock(cluster, epochs, archive);
                new OldestUnread(sources(), clock, counter.end(), oldest -> answer.accept(shown, oldest)).find(shown);
            } else {
                answer.accept(shown, List.of());
            }
        };
        new GroupCounter(sources(), counter, names, request.byMember(), onCounted, reply::fail)
                .start(request.withStates() ? states::put : (name, state) -> {});
    }

    private void findResume(Cluster cluster, AskResume request, Reply<Resume> reply) {
        Principal asker = sender(reply);
        if (!mayRead(request.topics(), reply)) {
            return;
        }
        boolean forUser =
                request.readScope() != Principal.ALL_TOPICS && request.topics().isEmpty() && asker.mayAll(Right.ADMIN);
        Runnable count = forUser
                ? () -> cluster.askRoot(
                        new ReadableTopics(request.readScope()),
                        readable -> findResume(request, readable, reply),
                        reply::fail)
                : () -> findResume(request, readableBy(asker), reply);
        sources().topics().sync(count, reply::fail);
    }

    private void findResume(AskResume request, ReadableTopics.@Nullable Found readable, Reply<Resume> reply) {
        new ResumeSearch(sources(), request, reply::fail).run(readable, reply::send);
    }

    private ReadableTopics.@Nullable Found readableBy(Principal asker) {
        return asker.mayAll(Right.READ)
                ? null
                : new ReadableTopics.Found(
                        true,
                        sources().topics().all().stream()
                                .map(Topic::name)
                                .filter(topic -> asker.may(Right.READ, topic))
                                .toList());
    }

    private void countTopics(Cluster cluster, AskTopicCounts request, Reply<TopicCounts> reply) {
        new TopicCounter(sources()).count(sender(reply)::maySeeTopic, reply);
    }

    private void findGivenUp(AskGivenUp request, Reply<GivenUpTopics> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            reply.send(new GivenUpTopics(GivenUp.of(sources().cluster().view()).endPosition(), List.of()));
        }
    }

    /** Otherwise it refuses the request. */
    private static boolean mayRead(List<String> topics, Reply<?> reply) {
        boolean allowed = topics.stream().allMatch(topic -> sender(reply).may(Right.READ, topic));
        if (!allowed) {
            reply.fail(Failure.Code.DENIED, "these credentials may not read those topics. Ask for some with --read");
        }
        return allowed;
    }

    private static Principal sender(Reply<?> reply) {
        return reply.session().connection().principal();
    }

    private LagSources sources() {
        return Objects.requireNonNull(joined.getNow(null));
    }
}
