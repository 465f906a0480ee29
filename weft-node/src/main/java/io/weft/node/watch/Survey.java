package io.weft.node.watch;

import io.weft.client.GroupInfo;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the cluster how it is, only while somebody watches. It is used on its loop, and no future of it fails. */
final class Survey {
    /** Only this many groups are described: the first by name. */
    private static final int MAX_GROUPS = 1000;

    private static final int GROUPS_AT_ONCE = 32;
    private static final long STATUS_NS = 2_500_000_000L;
    private static final long VITALS_NS = 500_000_000;

    private final Loop loop;
    private final Sessions sessions;
    private final Weft weft;
    private final Recent<Optional<Status.Report>> status;
    private final Recent<List<GroupInfo>> groups;
    private final Recent<Sample> sample;

    /** The vitals of the nodes that answered, and when they were asked by this node's monotonic clock. */
    record Sample(long atMs, List<Vitals> nodes) {}

    Survey(Loop loop, String ownAddress) {
        this.loop = loop;
        sessions = new Sessions(loop, new Routes());
        weft = Weft.inNode(List.of(loop), ownAddress);
        status = new Recent<>(() -> ask(ownAddress, new Status(), STATUS_NS), Optional.empty());
        groups = new Recent<>(
                () -> weft.groups().listAsync().thenCompose(names -> describe(names, 0, new ArrayList<>())), List.of());
        sample = new Recent<>(() -> status.get().thenComposeAsync(this::takeSample, loop), new Sample(0, List.of()));
    }

    /** Empty while this node has not started, or does not answer. */
    CompletableFuture<Optional<Status.Report>> status() {
        return status.get();
    }

    /** The groups to which a principal has the right. */
    CompletableFuture<List<GroupInfo>> groups(Principal watcher) {
        return groups.get()
                .thenApply(all -> all.stream()
                        .filter(group -> watcher.may(Principal.Right.WATCH, group.name()))
                        .toList());
    }

    CompletableFuture<Sample> sample() {
        return sample.get();
    }

    private CompletableFuture<Sample> takeSample(Optional<Status.Report> report) {
        long atMs = loop.nowNs() / 1_000_000;
        return gather(report.stream()
                        .flatMap(known -> known.nodes().stream())
                        .filter(Status.Node::up)
                        .map(node -> ask(node.address(), new Vitals.AskVitals(), VITALS_NS))
                        .toList())
                .thenApply(nodes -> new Sample(atMs, nodes));
    }

    private CompletableFuture<List<GroupInfo>> describe(List<String> names, int from, List<GroupInfo> described) {
        int end = Math.min(from + GROUPS_AT_ONCE, Math.min(names.size(), MAX_GROUPS));
        if (from == end) {
            return CompletableFuture.completedFuture(described);
        }
        return gather(names.subList(from, end).stream()
                        .map(name -> weft.groups()
                                .describeAsync(name)
                                .handle((group, deletedOrFailed) -> Optional.ofNullable(group)))
                        .toList())
                .thenCompose(more -> {
                    described.addAll(more);
                    return describe(names, end, described);
                });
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
