package io.weft.node.watch;

import io.weft.client.GroupLag;
import io.weft.client.Internals;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.core.group.GroupRoutes.AskReadScope;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the cluster how it is, only while somebody watches. It is used on its loop, and no future of it fails. */
final class Survey {
    /** Only this many groups are described: the first by name. */
    private static final int MAX_GROUPS = 1000;

    /** Only this many topics are shown: those that have had most messages. */
    private static final int MAX_TOPICS = 1000;

    /** Beyond this much, further groups keep only their first topics. */
    private static final int MAX_TOPIC_BYTES = 4 << 20;

    private static final int GROUPS_AT_ONCE = 32;
    private static final long STATUS_NS = Times.RELAYED_CALL_NS + Times.SHORT_CALL_NS;

    private final Loop loop;
    private final String ownAddress;
    private final Sessions sessions;
    private final Weft weft;
    private final CachedAnswer<Optional<Status.Report>> status;
    private final CachedAnswer<List<WatchedGroup>> groups;
    private final LagSurvey<GroupLag> lags;
    private final CachedAnswer<Totals> totals;
    private final CachedAnswer<Sample> sample;
    private final CachedAnswer<Optional<UnfitBrokers>> unfitBrokers;

    /** The vitals of the nodes that answered, and when they were asked by this node's monotonic clock. */
    record Sample(long atMs, List<Vitals> nodes) {}

    /** How many messages each topic had had at a time by this node's monotonic clock. */
    record Totals(long atMs, Map<String, TopicTotal> topics) {}

    /** What one watcher may see. A group has no lag if it has committed nothing, or if that could not be counted in time. */
    record Consumption(List<WatchedGroup> groups, Map<String, GroupLag> lags, Totals totals) {
        static final Consumption NONE = new Consumption(List.of(), Map.of(), new Totals(0, Map.of()));

        @Nullable
        Lag lag(WatchedGroup group) {
            return counted(group).flatMap(GroupLag::lag).orElse(null);
        }

        Optional<GroupLag> counted(WatchedGroup group) {
            return Optional.ofNullable(lags.get(group.name()));
        }
    }

    Survey(Loop loop, String ownAddress) {
        this.loop = loop;
        this.ownAddress = ownAddress;
        sessions = new Sessions(loop, new Routes());
        weft = Internals.inNode(List.of(loop), ownAddress);
        status = new CachedAnswer<>(() -> ask(ownAddress, new Status(), STATUS_NS), Optional.empty());
        unfitBrokers = new CachedAnswer<>(() -> ask(ownAddress, new ListUnfitBrokers(), STATUS_NS), Optional.empty());
        groups = new CachedAnswer<>(
                () -> weft.groups().listAsync().thenCompose(names -> describe(names, 0, new ArrayList<>())), List.of());
        lags = new LagSurvey<>(some -> weft.groups()
                .behindAsync(some.stream().map(WatchedGroup::bare).toList())
                .thenApply(all ->
                        all.stream().collect(Collectors.toMap(one -> one.group().name(), one -> one))));
        totals = new CachedAnswer<>(
                () -> {
                    long atMs = loop.nowNs() / 1_000_000;
                    return weft.log().topicCountsAsync().thenApply(topics -> new Totals(atMs, topics));
                },
                new Totals(0, Map.of()));
        sample = new CachedAnswer<>(
                () -> status.get().thenComposeAsync(this::takeSample, loop), new Sample(0, List.of()));
    }

    /** Empty while this node has not started, or does not answer. */
    CompletableFuture<Optional<Status.Report>> status() {
        return status.get();
    }

    /** Empty if there was no answer. */
    CompletableFuture<Optional<UnfitBrokers>> unfitBrokers() {
        return unfitBrokers.get();
    }

    CompletableFuture<Consumption> consumption(Principal watcher) {
        CompletableFuture<List<WatchedGroup>> described = groups.get();
        CompletableFuture<Map<String, GroupLag>> counted =
                described.thenComposeAsync(all -> lags.get(all, watcher), loop);
        // Totals wait while the log is read, which must not hold up the rest.
        CompletableFuture<Totals> topics = totals.get().completeOnTimeout(new Totals(0, Map.of()), 1, TimeUnit.SECONDS);
        return CompletableFuture.allOf(described, counted, topics)
                .thenApply(all -> new Consumption(
                        described.join().stream()
                                .filter(group -> watcher.may(Principal.Right.WATCH, group.name()))
                                .toList(),
                        counted.join(),
                        shown(topics.join(), watcher)));
    }

    private static Totals shown(Totals all, Principal watcher) {
        Map<String, TopicTotal> topics = new TreeMap<>();
        all.topics.entrySet().stream()
                .filter(topic -> watcher.maySeeTopic(topic.getKey()))
                .sorted(Comparator.comparingLong(topic -> -topic.getValue().messages()))
                .limit(MAX_TOPICS)
                .forEach(topic -> topics.put(topic.getKey(), topic.getValue()));
        return new Totals(all.atMs, topics);
    }

    /** Unlike the others it is not shared, and fails if the group cannot be described. */
    CompletableFuture<GroupDetail> detail(String group) {
        return weft.groups().describeAsync(group).thenApply(GroupDetail::of);
    }

    CompletableFuture<Sample> sample() {
        return sample.get();
    }

    private CompletableFuture<Sample> takeSample(Optional<Status.Report> report) {
        long atMs = loop.nowNs() / 1_000_000;
        return gather(report.stream()
                        .flatMap(known -> known.nodes().stream())
                        .filter(Status.Node::up)
                        .map(node -> ask(node.address(), new Vitals.AskVitals(), Times.SHORT_CALL_NS))
                        .toList())
                .thenApply(nodes -> new Sample(atMs, nodes));
    }

    private CompletableFuture<List<WatchedGroup>> describe(List<String> names, int from, List<WatchedGroup> described) {
        int end = Math.min(from + GROUPS_AT_ONCE, Math.min(names.size(), MAX_GROUPS));
        if (from == end) {
            return CompletableFuture.completedFuture(described);
        }
        return gather(names.subList(from, end).stream().map(this::describe).toList())
                .thenCompose(more -> {
                    long bytes = described.stream()
                            .mapToLong(WatchedGroup::topicBytes)
                            .sum();
                    for (WatchedGroup group : more) {
                        described.add(bytes + group.topicBytes() <= MAX_TOPIC_BYTES ? group : group.abridged());
                        bytes += described.get(described.size() - 1).topicBytes();
                    }
                    return describe(names, end, described);
                });
    }

    private CompletableFuture<Optional<WatchedGroup>> describe(String name) {
        return weft.groups()
                .describeAsync(name)
                .thenComposeAsync(
                        group -> group.position().isEmpty() || !group.topics().isEmpty()
                                ? CompletableFuture.completedFuture(
                                        Optional.of(WatchedGroup.of(group, KafkaGroups.readScope(group.offsets()))))
                                : ask(ownAddress, new AskReadScope(name), STATUS_NS)
                                        .thenApply(read -> read.map(known -> WatchedGroup.of(group, known.scope()))),
                        loop)
                .exceptionally(deletedOrFailed -> Optional.empty());
    }

    private <R> CompletableFuture<Optional<R>> ask(String address, Request<R> request, long timeoutNs) {
        CompletableFuture<Optional<R>> answer = new CompletableFuture<>();
        sessions.to(new Endpoint(address, Service.FRONT))
                .call(
                        request,
                        timeoutNs,
                        reply -> answer.complete(Optional.of(reply)),
                        failure -> answer.complete(Optional.empty()));
        return answer;
    }

    private static <T> CompletableFuture<List<T>> gather(List<CompletableFuture<Optional<T>>> answers) {
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> answers.stream()
                        .flatMap(answer -> answer.join().stream())
                        .toList());
    }
}
