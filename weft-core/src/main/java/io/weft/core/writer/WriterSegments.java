package io.weft.core.writer;

import io.weft.core.context.Cluster;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerHealth.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The segments that one writer has begun, and which of them takes a chunk. That is the current one, unless it has a late
 * replica. Then it is a detour: a spare without late replicas, which stays open for the next time.
 */
final class WriterSegments {
    private static final int MAX_LINGERS = 25;

    /** Those that are writable, and finished ones that still have chunks in the backlog or appends under way. */
    final List<OpenSegment> all = new ArrayList<>();

    private final Loop loop;
    private final Peers peers;
    private final Spares spares;
    private final SegmentBalancer balancer = new SegmentBalancer();
    private final LongPredicate awaitsOrder;
    /** How long a finished segment stays open, for the references to it that are still on their way to the root. */
    private final long lingerNs;

    private @Nullable OpenSegment current;
    /** Replicas that hold up a chunk for which no spare would do. */
    private List<Replica> blocking = List.of();

    private int usualBytes;
    private long spreadBytes;
    private boolean sparesChanged;
    private boolean full;
    private boolean spreading;

    WriterSegments(Cluster cluster, Peers peers, Kind kind, int lane, LongPredicate awaitsOrder, Runnable onSpare) {
        this.loop = cluster.loop();
        this.peers = peers;
        this.awaitsOrder = awaitsOrder;
        this.lingerNs = kind == Kind.BATCHES ? 200_000_000 : 1_000_000_000;
        this.spares = new Spares(cluster, peers, kind, lane, () -> {
            sparesChanged = true;
            onSpare.run();
        });
    }

    boolean isFull() {
        return full;
    }

    /** Whether it takes only what goes around a late replica. */
    boolean isDetour(OpenSegment segment) {
        return segment.writable && segment != current && !balancer.has(segment);
    }

    /** The most for one segment, and for those of all copy sets together. */
    void setLimits(int segmentBytes, long openBytes) {
        usualBytes = segmentBytes;
        spreadBytes = Math.min(segmentBytes, openBytes / Peers.COPY_SETS);
    }

    void setSpreading(boolean overCopySets) {
        sparesChanged |= spreading != overCopySets;
        spreading = overCopySets;
    }

    boolean uses(Replica replica) {
        return spares.uses(replica)
                || all.stream().anyMatch(segment -> segment.info.replicas().contains(replica));
    }

    @Nullable
    OpenSegment find(long id) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).id() == id) {
                return all.get(i);
            }
        }
        return null;
    }

    /** The place for a chunk that has none, or null if it must wait. */
    @Nullable
    OpenSegment placeFor(AppendChunk chunk, long nowNs) {
        if (spreading && peers.window.isFull(all)) {
            return null;
        }
        OpenSegment next;
        do {
            next = balancer.next(chunk.length(), nowNs);
        } while (next != null && !takes(next, chunk));
        return next != null ? next : currentFor(chunk);
    }

    private @Nullable OpenSegment currentFor(AppendChunk chunk) {
        if (current == null || !takes(current, chunk)) {
            current = open(spares.take(spares::isBest));
            current = current != null ? current : detourFor(chunk, false);
            current = current != null ? current : open(spares.take(spare -> peers.keepsRacks(spare.replicas())));
            current = current != null ? current : open(spares.take(spare -> true));
            sparesChanged |= current != null;
            if (current != null) {
                peers.wander();
            }
        }
        OpenSegment detour = current != null && current.hasLateReplica() ? detourFor(chunk, false) : null;
        return detour != null ? detour : current;
    }

    /** A segment with no late replica that does not have the chunk yet, or null. Only a stall justifies fewer racks, and nothing a breach of the rack rule. */
    @Nullable
    OpenSegment detourFor(AppendChunk chunk, boolean stalled) {
        if (spreading && peers.window.isDraining(all, loop.nowNs())) {
            return null;
        }
        for (OpenSegment segment : all) {
            if (!chunk.isIn(segment) && takes(segment, chunk) && isDetour(segment.info, stalled)) {
                return segment;
            }
        }
        return open(spares.take(spare -> isDetour(spare, stalled)));
    }

    /** Asks the root for a segment that avoids all the replicas that are late now. */
    void needDetour() {
        List<Replica> late = peers.inState(State.LATE);
        if (!late.equals(blocking)) {
            blocking = late;
            peers.makeRoom(late);
            sparesChanged = true;
        }
    }

    void onViewChange() {
        sparesChanged |= spares.dropClosed();
    }

    void onPeersChange() {
        sparesChanged = true;
        finish(segment -> !peers.isSpread(segment.info));
    }

    /** Has the spares follow what has changed. */
    void replenish() {
        if (!blocking.isEmpty() && !blocking.stream().allMatch(replica -> peers.is(replica, State.LATE))) {
            blocking = List.of();
        }
        if (sparesChanged) {
            sparesChanged = false;
            if (current != null && !peers.keepsRacks(current.info.replicas()) && spares.hasBest()) {
                finish(current);
            }
            List<List<Replica>> unopened = openCopySets();
            List<List<Replica>> detours = all.stream()
                    .filter(segment -> segment.writable && segment != current)
                    .map(segment -> segment.info.replicas())
                    .toList();
            spares.replenish(current == null ? null : current.info.replicas(), detours, blocking, unopened);
            full = !spares.hasPlace() && peers.isAnyFull();
        }
    }

    /** Appends no more to some segments, and returns whether there were any. */
    boolean finish(Predicate<OpenSegment> over) {
        boolean any = false;
        for (OpenSegment segment : all) {
            if (segment.writable && over.test(segment)) {
                finish(segment);
                any = true;
            }
        }
        return any;
    }

    /** Gives a segment back. No more is reported in it. */
    void retire(OpenSegment segment) {
        finish(segment);
        all.remove(segment);
        linger(segment.id(), MAX_LINGERS);
    }

    void close() {
        spares.close();
    }

    /** Gives the balancer a segment on each copy set that is to be used, and returns the sets that have none yet. */
    private List<List<Replica>> openCopySets() {
        List<List<Replica>> sets = spreading ? peers.copySets() : List.of();
        List<OpenSegment> inUse = new ArrayList<>();
        List<List<Replica>> unopened = new ArrayList<>();
        for (List<Replica> replicas : sets) {
            all.stream()
                    .filter(segment ->
                            segment.writable && segment.info.replicas().equals(replicas))
                    .findFirst()
                    .or(() -> Optional.ofNullable(
                            open(spares.take(spare -> spare.replicas().equals(replicas)))))
                    .ifPresentOrElse(inUse::add, () -> unopened.add(replicas));
        }
        balancer.setSegments(inUse);
        return unopened;
    }

    private boolean isDetour(SegmentInfo segment, boolean stalled) {
        return segment.replicas().stream().noneMatch(replica -> peers.is(replica, State.LATE))
                && (stalled || peers.keepsRacks(segment.replicas()));
    }

    private boolean takes(OpenSegment segment, AppendChunk chunk) {
        long segmentBytes = spreading ? spreadBytes : usualBytes;
        if (segment.writable && segment.length > 0 && chunk.length() > segmentBytes - segment.length) {
            finish(segment);
        }
        return segment.writable;
    }

    private void finish(OpenSegment segment) {
        sparesChanged |= segment.writable && (spreading || segment != current);
        segment.writable = false;
        current = segment == current ? null : current;
    }

    private @Nullable OpenSegment open(@Nullable SegmentInfo spare) {
        if (spare == null) {
            return null;
        }
        OpenSegment segment = peers.open(spare, loop.nowNs());
        all.add(segment);
        sparesChanged = true;
        return segment;
    }

    private void linger(long segment, int times) {
        loop.schedule(lingerNs, () -> {
            if (times > 1 && awaitsOrder.test(segment)) {
                linger(segment, times - 1);
            } else {
                spares.retire(segment);
            }
        });
    }
}
