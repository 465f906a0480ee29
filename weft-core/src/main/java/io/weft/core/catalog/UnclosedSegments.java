package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.root.Refusal;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.ViewChange;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;

/**
 * Opens and closes segments, and tracks the highest reference to each in between.
 *
 * <p>A batch segment is first shown as closing in the view. It closes once every shard has committed a slice under that
 * view or a later one, since no slice after that refers to it. References to other kinds are made at the root itself,
 * so those close at once. A segment is registered only on live incarnations, and starts closing when one of them ends.
 */
final class UnclosedSegments {
    private final RootState root;
    private final Listener onClosed;
    private final Long2ObjectLinkedOpenHashMap<Progress> progress = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2LongOpenHashMap byTag = new Long2LongOpenHashMap();
    private final ArrayDeque<Closing> closing = new ArrayDeque<>();

    interface Listener {
        void onClosed(SegmentInfo info, Closed referred, Tally tally);
    }

    private record Closing(long segment, long viewVersion) {}

    private static final class Progress {
        final long tag;
        int length;
        long mark;
        int orderedBytes;
        long firstEpoch = Tally.NO_EPOCH;

        Progress(long tag, int length, long mark) {
            this.tag = tag;
            this.length = length;
            this.mark = mark;
        }
    }

    UnclosedSegments(RootState root, Listener onClosed) {
        this.root = root;
        this.onClosed = onClosed;
    }

    SegmentInfo open(RegisterSegment request, boolean hasRacks) {
        root.requireWritable();
        ClusterView view = root.view();
        SegmentInfo first = view.unclosedSegments().get(byTag.get(request.tag()));
        if (first != null) {
            if (!first.writer().equals(request.writer()) || !first.replicas().equals(request.replicas())) {
                throw new Refusal(Failure.Code.INVALID, "another segment has that tag");
            }
            return first;
        }
        if (request.replicas().stream().map(Replica::node).distinct().count() != root.faults() + 1) {
            throw new Refusal(Failure.Code.INVALID, "a segment needs " + (root.faults() + 1) + " replicas now");
        }
        if (!isUp(request.writer()) || !request.replicas().stream().allMatch(this::isUp)) {
            throw new Refusal(Failure.Code.FENCED, "the writer or a replica has been declared dead");
        }
        if (!hasRacks) {
            throw new Refusal(Failure.Code.FENCED, "a segment needs replicas in two racks now");
        }
        long serial = ((view.nextSegment() - 1) >> Records.LANE_BITS) + 1;
        long id = serial << Records.LANE_BITS | Records.lane(request.lane());
        SegmentInfo segment = new SegmentInfo(id, request.kind(), request.writer(), request.replicas(), false);
        track(id, new Progress(request.tag(), 0, Long.MIN_VALUE));
        root.change(new ViewChange.SegmentSet(segment));
        return segment;
    }

    boolean contains(long segment) {
        return progress.containsKey(segment);
    }

    boolean areAnyOnEarlierIncarnationOf(Replica node) {
        for (SegmentInfo segment : root.view().unclosedSegments().values()) {
            for (Replica replica : segment.replicas()) {
                if (replica.node() == node.node() && replica.incarnation() != node.incarnation()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A segment as it would be if it closed now. */
    Closed soFar(SegmentInfo info) {
        Progress known = progress.get(info.id());
        return new Closed(info.id(), info.kind(), known.length, known.mark);
    }

    /** For a reference that does not say its bytes, so all that it adds to the length is tallied. */
    boolean reference(long segment, int end, long mark) {
        Progress known = progress.get(segment);
        return known != null && order(segment, end, mark, Math.max(0, end - known.length), Tally.INEXACT);
    }

    /** A reference to batches of so many bytes, which an epoch orders. For staged ones that is 0 and {@link Tally#NO_EPOCH}. */
    boolean order(long segment, int end, long mark, int bytes, long epoch) {
        Progress known = progress.get(segment);
        if (known != null) {
            known.length = Math.max(known.length, end);
            known.mark = Math.max(known.mark, mark);
            known.orderedBytes += bytes;
            known.firstEpoch = Math.min(known.firstEpoch, epoch);
        }
        return known != null;
    }

    /** The segment must be unclosed. */
    Tally tally(long segment) {
        Progress known = progress.get(segment);
        return root.view().hasFormat(7)
                ? new Tally(segment, known.orderedBytes, known.firstEpoch)
                : new Tally(segment, known.length, Tally.INEXACT);
    }

    void setTally(Tally tally) {
        Progress known = progress.get(tally.segment());
        known.orderedBytes = tally.bytes();
        known.firstEpoch = tally.firstEpoch();
    }

    void startClosing(long segment) {
        SegmentInfo info = root.view().unclosedSegments().get(segment);
        if (info == null || info.closing() || Partner.isReadOnly(root.view())) {
            return;
        }
        if (info.kind() == Kind.BATCHES) {
            SegmentInfo marked = new SegmentInfo(segment, info.kind(), info.writer(), info.replicas(), true);
            closing.add(new Closing(segment, root.change(new ViewChange.SegmentSet(marked))));
        } else {
            close(segment);
        }
    }

    /** Starts closing all that these incarnations write or hold. A large cluster has thousands, so it makes one quick pass. */
    void startClosingOn(List<Member> lost) {
        Int2LongMap incarnations = new Int2LongOpenHashMap();
        incarnations.defaultReturnValue(-1);
        lost.forEach(member -> incarnations.put(member.id(), member.incarnation()));
        for (SegmentInfo segment : root.view().unclosedSegments().values()) {
            boolean isHit = isAmong(segment.writer(), incarnations);
            for (int i = 0; i < segment.replicas().size() && !isHit; i++) {
                isHit = isAmong(segment.replicas().get(i), incarnations);
            }
            if (isHit) {
                startClosing(segment.id());
            }
        }
    }

    private static boolean isAmong(Replica replica, Int2LongMap incarnations) {
        return incarnations.get(replica.node()) == replica.incarnation();
    }

    /** A copy is damaged, so the segment closes without that holder. It lacks a copy from now on, however long that takes. */
    void strike(long segment, int node) {
        SegmentInfo info = root.view().unclosedSegments().get(segment);
        if (info != null && info.replicas().stream().anyMatch(replica -> replica.node() == node)) {
            List<Replica> others = info.replicas().stream()
                    .filter(replica -> replica.node() != node)
                    .toList();
            if (Partner.isReadOnly(root.view())) {
                mirror(soFar(info), others);
                return;
            }
            long version = root.change(
                    new ViewChange.SegmentSet(new SegmentInfo(segment, info.kind(), info.writer(), others, true)));
            if (info.kind() != Kind.BATCHES) {
                close(segment);
            } else if (!info.closing()) {
                closing.add(new Closing(segment, version));
            }
        }
    }

    /** On a standby: opens a segment of the primary, or says how much of it these replicas have. Nobody writes it here, and only a cut tallies it. */
    void mirror(Closed segment, List<Replica> replicas) {
        Tally tally = contains(segment.id()) ? tally(segment.id()) : Tally.none(segment.id());
        progress.put(segment.id(), new Progress(segment.id(), segment.length(), segment.mark()));
        setTally(tally);
        SegmentInfo info = new SegmentInfo(segment.id(), segment.kind(), new Replica(0, 0), replicas, false);
        if (!info.equals(root.view().unclosedSegments().get(segment.id()))) {
            root.change(new ViewChange.SegmentSet(info));
        }
    }

    /** Closes all at once, which is safe only where no slice can refer to them any more. */
    void closeAll() {
        closing.clear();
        List.copyOf(progress.keySet()).forEach(this::close);
    }

    /** Ends a segment without listing it as closed. */
    void forget(long segment) {
        byTag.remove(progress.remove(segment).tag);
        root.change(new ViewChange.SegmentClosed(segment));
    }

    void closeConfirmed() {
        while (!closing.isEmpty() && closing.getFirst().viewVersion <= root.viewConfirmedByShards()) {
            close(closing.removeFirst().segment);
        }
    }

    void save(ByteBuf out) {
        out.writeInt(progress.size());
        progress.forEach((id, known) ->
                out.writeLong(id).writeLong(known.tag).writeInt(known.length).writeLong(known.mark));
        out.writeInt(closing.size());
        closing.forEach(each -> out.writeLong(each.segment).writeLong(each.viewVersion));
    }

    void load(ByteBuf in) {
        progress.clear();
        byTag.clear();
        closing.clear();
        for (int left = in.readInt(); left > 0; left--) {
            track(in.readLong(), new Progress(in.readLong(), in.readInt(), in.readLong()));
        }
        for (int left = in.readInt(); left > 0; left--) {
            closing.add(new Closing(in.readLong(), in.readLong()));
        }
    }

    /** From format 7 on. */
    void saveTallies(ByteBuf out) {
        progress.values().forEach(known -> out.writeInt(known.orderedBytes).writeLong(known.firstEpoch));
    }

    /** After {@link #load}. */
    void loadTallies(ByteBuf in) {
        progress.keySet().forEach((long id) -> setTally(new Tally(id, in.readInt(), in.readLong())));
    }

    private void track(long segment, Progress known) {
        progress.put(segment, known);
        byTag.put(known.tag, segment);
    }

    private void close(long segment) {
        SegmentInfo info = Objects.requireNonNull(root.view().unclosedSegments().get(segment));
        Closed referred = soFar(info);
        Tally tally = tally(segment);
        forget(segment);
        onClosed.onClosed(info, referred, tally);
    }

    private boolean isUp(Replica replica) {
        return root.view().isUp(replica.node(), replica.incarnation());
    }
}
