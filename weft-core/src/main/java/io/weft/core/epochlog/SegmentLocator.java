package io.weft.core.epochlog;

import io.weft.core.context.Cluster;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Says which nodes hold a segment. What it does not know it asks its parent in the {@link Tree}, once for all who wait, so
 * the root hears of a segment only from the top of the tree, however many readers and relays are behind.
 */
final class SegmentLocator implements Fetcher.Locator {
    /** Beyond this many that wait, a question is refused as unavailable. */
    private static final int MOST_WAITING = 65_536;

    private static final int MOST_KNOWN = 8192;

    private final Cluster cluster;
    private final Sessions parents;
    private final Map<Long, Known> known = new BoundedMap<>(MOST_KNOWN);
    private final Map<Long, List<Waiter>> locating = new HashMap<>();
    private int waiting;

    private record Known(Locate.Replicas replicas, long sinceNs) {}

    private record Waiter(Consumer<Locate.Replicas> onReply, Consumer<Failure> onFailure) {}

    SegmentLocator(Cluster cluster, Routes routes) {
        this.cluster = cluster;
        this.parents = new Sessions(cluster.loop(), new Routes());
        routes.onRequest(Locate.class, (Locate locate, Reply<Locate.Replicas> reply) -> {
            if (reply.session().connection().principal().mayAll(Principal.Right.READ)) {
                find(locate, reply::send, reply::fail);
            } else {
                reply.fail(Failure.Code.DENIED, "finding a segment needs the right to read every topic");
            }
        });
    }

    @Override
    public void locate(Locate request, Consumer<Locate.Replicas> onReply, Consumer<Failure> onFailure) {
        cluster.loop().execute(() -> find(request, onReply, onFailure));
    }

    private void find(Locate request, Consumer<Locate.Replicas> onReply, Consumer<Failure> onFailure) {
        Locate.Replicas replicas = atHand(request);
        if (replicas != null) {
            onReply.accept(replicas);
        } else if (waiting >= MOST_WAITING) {
            onFailure.accept(new Failure(
                    Failure.Code.UNAVAILABLE, "this index server has too many open questions: ask another"));
        } else {
            waiting++;
            List<Waiter> waiters = locating.computeIfAbsent(request.segment(), key -> new ArrayList<>());
            waiters.add(new Waiter(onReply, onFailure));
            if (waiters.size() == 1) {
                askAbove(request, Tree.ancestors(cluster.view(), cluster.self().id()));
            }
        }
    }

    private Locate.@Nullable Replicas atHand(Locate request) {
        ClusterView view = cluster.view();
        SegmentInfo unclosed = view.unclosedSegments().get(request.segment());
        if (unclosed != null && !request.fresh()) {
            return addresses(view, unclosed);
        }
        Known last = known.get(request.segment());
        // A recent answer counts as fresh, or overloaded replicas would send all their readers to the root.
        return last != null && (!request.fresh() || cluster.loop().nowNs() - last.sinceNs < Times.FRESH_NS)
                ? last.replicas
                : null;
    }

    private void askAbove(Locate request, List<Member> ancestors) {
        Consumer<Locate.Replicas> onFound = found -> onFound(request.segment(), found);
        Consumer<Failure> onFailure = failure -> onNotFound(request.segment(), failure);
        if (ancestors.isEmpty()) {
            cluster.askRoot(request, onFound, onFailure);
            return;
        }
        // After the timeout the next node up is asked.
        parents.to(new Endpoint(ancestors.get(0).address(), Service.INDEX))
                .call(request, Times.SHORT_CALL_NS, onFound, failure -> {
                    if (failure.isPassing()) {
                        askAbove(request, ancestors.subList(1, ancestors.size()));
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    private void onFound(long segment, Locate.Replicas found) {
        known.put(segment, new Known(found, cluster.loop().nowNs()));
        takeWaiters(segment).forEach(waiter -> waiter.onReply.accept(found));
    }

    private void onNotFound(long segment, Failure failure) {
        known.remove(segment);
        takeWaiters(segment).forEach(waiter -> waiter.onFailure.accept(failure));
    }

    private List<Waiter> takeWaiters(long segment) {
        List<Waiter> waiters = Objects.requireNonNull(locating.remove(segment));
        waiting -= waiters.size();
        return waiters;
    }

    private static Locate.Replicas addresses(ClusterView view, SegmentInfo segment) {
        return new Locate.Replicas(segment.replicas().stream()
                .map(replica -> view.members().get(replica.node()))
                .filter(member -> member != null && member.up())
                .map(Member::address)
                .toList());
    }
}
