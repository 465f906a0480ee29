package io.weft.core.writer;

import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.context.Cluster;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One writer's registered, empty segments: some on its best replicas to go on with, and for each replica in use one
 * that avoids it. Where racks are few, one avoids each of those too. So neither filling a segment nor losing a replica or a rack waits for the root.
 */
public final class Spares {
    private final Cluster cluster;
    private final Peers peers;
    private final Kind kind;
    private final int lane;
    private final Runnable onRegistered;
    private final List<SegmentInfo> ready = new ArrayList<>();
    private final List<List<Replica>> asked = new ArrayList<>();
    private @Nullable List<Replica> best;
    private boolean closed;

    Spares(Cluster cluster, Peers peers, Kind kind, int lane, Runnable onRegistered) {
        this.cluster = cluster;
        this.peers = peers;
        this.kind = kind;
        this.lane = lane;
        this.onRegistered = onRegistered;
    }

    /** Whether a view shows that a segment takes no more references. */
    public static boolean isOver(ClusterView view, long segment) {
        SegmentInfo info = view.unclosedSegments().get(segment);
        return info == null ? segment < view.nextSegment() : info.closing();
    }

    /** Whether there were enough usable brokers at the last {@link #replenish}. */
    boolean hasPlace() {
        return best != null;
    }

    /** Forgets the spares that the root has closed, and returns whether there were any. */
    boolean dropClosed() {
        return ready.removeIf(spare -> isOver(cluster.view(), spare.id()));
    }

    boolean isBest(SegmentInfo spare) {
        return spare.replicas().equals(best);
    }

    boolean hasBest() {
        return ready.stream().anyMatch(this::isBest);
    }

    boolean uses(Replica replica) {
        return ready.stream().anyMatch(spare -> spare.replicas().contains(replica));
    }

    /** Takes a spare that may be used and passes a test. */
    @Nullable
    SegmentInfo take(Predicate<SegmentInfo> fits) {
        for (SegmentInfo spare : ready) {
            if (fits.test(spare) && spare.replicas().stream().allMatch(peers::isUsable) && peers.isSpread(spare)) {
                ready.remove(spare);
                return spare;
            }
        }
        return null;
    }

    /**
     * Registers the spares that are missing. Those no longer wanted are given back once the others are there.
     *
     * @param detours open segments, which serve as well as spares to avoid a replica
     * @param blocking replicas that one spare must avoid all at once
     * @param further copy sets that need a segment too
     */
    void replenish(
            @Nullable List<Replica> inUse,
            List<List<Replica>> detours,
            List<Replica> blocking,
            List<List<Replica>> further) {
        best = peers.choose(List.of());
        List<List<Replica>> missing =
                best == null ? new ArrayList<>() : wanted(best, inUse == null ? best : inUse, detours, blocking);
        further.stream().filter(replicas -> !missing.contains(replicas)).forEach(missing::add);
        List<SegmentInfo> unwanted = new ArrayList<>();
        for (SegmentInfo spare : ready) {
            if (!missing.remove(spare.replicas())) {
                unwanted.add(spare);
            }
        }
        if (missing.isEmpty()) {
            ready.removeAll(unwanted);
            retire(unwanted.stream().mapToLong(SegmentInfo::id).toArray());
        }
        asked.forEach(missing::remove);
        for (List<Replica> replicas : missing) {
            asked.add(replicas);
            Replica writer = new Replica(cluster.self().id(), cluster.self().incarnation());
            register(new RegisterSegment(writer, cluster.loop().random().nextLong(), kind, lane, replicas));
        }
    }

    /** Has the root close segments. It keeps asking, also after {@link #close}. */
    void retire(long... segments) {
        if (segments.length > 0) {
            cluster.askRoot(
                    new RetireSegments(segments),
                    done -> {},
                    failure -> cluster.loop().schedule(10 * Times.SHORT_RETRY_NS, () -> retire(segments)));
        }
    }

    void close() {
        closed = true;
        retire(ready.stream().mapToLong(SegmentInfo::id).toArray());
        ready.clear();
    }

    private List<List<Replica>> wanted(
            List<Replica> first, List<Replica> inUse, List<List<Replica>> detours, List<Replica> blocking) {
        List<List<Replica>> wanted = new ArrayList<>(List.of(first));
        if (kind == Kind.BATCHES) {
            wanted.add(first);
        }
        wanted.addAll(detours);
        if (!blocking.isEmpty() && wanted.stream().noneMatch(replicas -> Collections.disjoint(replicas, blocking))) {
            Stream.ofNullable(peers.choose(blocking)).forEach(wanted::add);
        }
        List<Replica> remote = inUse.stream()
                .filter(replica -> replica.node() != cluster.self().id())
                .toList();
        for (Replica replica : inUse) {
            if (wanted.stream().allMatch(replicas -> replicas.contains(replica))) {
                List<Replica> other = remote.contains(replica) ? peers.choose(remote) : null;
                other = other == null ? peers.choose(List.of(replica)) : other;
                if (other != null) {
                    wanted.add(other);
                }
            }
        }
        wanted.addAll(peers.outsideEachRack(wanted));
        detours.forEach(wanted::remove);
        return wanted;
    }

    private void register(RegisterSegment request) {
        if (Partner.isReadOnly(cluster.view())) {
            cluster.loop().schedule(Times.SHORT_RETRY_NS, () -> {
                asked.remove(request.replicas());
                onRegistered.run();
            });
            return;
        }
        cluster.askRoot(
                request,
                info -> {
                    asked.remove(request.replicas());
                    if (closed) {
                        retire(info.id());
                    } else {
                        ready.add(info);
                        peers.connect(info);
                        onRegistered.run();
                    }
                },
                failure -> cluster.loop().schedule(Times.SHORT_RETRY_NS, () -> {
                    if (failure.isPassing()) {
                        // It may have been registered, so only the same request can find out.
                        register(request);
                    } else {
                        asked.remove(request.replicas());
                        onRegistered.run();
                    }
                }));
    }
}
