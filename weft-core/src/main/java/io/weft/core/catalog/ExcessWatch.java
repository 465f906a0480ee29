package io.weft.core.catalog;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The leader's account of how far each broker may be over its {@code retention.bytes}, while the {@link Rebalancer} gives that excess
 * to others. Only two things are trimmed: what no other broker has room for, and what a load adds faster than the moves take it away.
 * How long the moves take plays no part.
 */
public final class ExcessWatch {
    /** Open segments take less than this fraction of a limit, and close whatever the moves do. */
    private static final int OPEN_SHARE = 4;

    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final Retention retention;
    private final FreeSpace freeSpace;
    private BooleanSupplier isRepairSettled = () -> false;
    private final Map<Integer, Long> limits = new HashMap<>();
    private final Map<Integer, Excess> excesses = new HashMap<>();

    /** By broker: the segments that have been open since its limit was set. Their sizes are known only once they close. */
    private final Map<Integer, LongList> foundOpen = new HashMap<>();

    private final class Excess {
        final int node;
        final long limit;

        /** What there was when the limit was set, or this leader began, with the segments that were open then, less what trims have taken. It is 0 if this leader saw a load bring all of it. */
        long foundBytes;

        /** Whether the closed segments alone were over the limit then. */
        final boolean isFound;

        /** Brokers that may take some of it. The search ends once they have room for all excesses. */
        final BitSet takers = new BitSet();

        double offeredBytes;

        long bytes;
        long ceilingBytes;

        Excess(int node, long limit, long bytes, boolean isFound) {
            this.node = node;
            this.limit = limit;
            this.bytes = bytes;
            this.isFound = isFound;
            this.foundBytes = isFound ? bytes : 0;
            this.ceilingBytes = 2 * bytes + limit / OPEN_SHARE;
        }

        void addFound(long moreBytes) {
            bytes += moreBytes;
            foundBytes += moreBytes;
            ceilingBytes += 2 * moreBytes;
        }

        /** The ceiling falls by as much as a load passes it, so a burst costs little, and a lasting load brings the limit back. */
        void follow(long nowBytes, long heldUpBelow) {
            long grownBytes = nowBytes - bytes;
            bytes = nowBytes;
            if (grownBytes > 0) {
                ceilingBytes +=
                        limit < heldUpBelow ? grownBytes : -Math.min(grownBytes, Math.max(0, bytes - ceilingBytes));
            }
        }

        /** What a load adds leaves half of the disks' free space to publishers. */
        double mostBytes() {
            double freeBytes = (double) freeSpace.spareBytes(node) + bytes - foundBytes;
            return Math.min(ceilingBytes, foundBytes + Math.max(0, freeBytes / 2));
        }
    }

    ExcessWatch(
            RootState root,
            ClosedSegments closed,
            UnclosedSegments unclosed,
            Retention retention,
            FreeSpace freeSpace) {
        this.unclosed = unclosed;
        this.root = root;
        this.closed = closed;
        this.retention = retention;
        this.freeSpace = freeSpace;
    }

    /** None of this is replicated, so each leader starts afresh. */
    void beginTerm(BooleanSupplier isSettled) {
        isRepairSettled = isSettled;
        limits.clear();
        excesses.clear();
    }

    /** Where the log is to begin whatever the moves do. */
    long due() {
        return retention.due(spared());
    }

    /** Notes the present excesses, and returns the bytes that each of those brokers may keep beyond its limit. */
    public Map<Integer, Long> spared() {
        limits.keySet().retainAll(root.view().members().keySet());
        foundOpen.keySet().retainAll(root.view().members().keySet());
        excesses.keySet().retainAll(root.view().members().keySet());
        // A new leader asks for every broker's, and a large cluster has thousands, so they are gone through only once.
        Map<Integer, List<Long>> open = limitsAreKnown() ? Map.of() : openByNode();
        long heldUpBelow = excesses.isEmpty() ? 0 : limitBelowWhichMovesAreHeldUp();
        root.view().members().keySet().forEach(node -> note(node, open.getOrDefault(node, List.of()), heldUpBelow));
        if (excesses.isEmpty()) {
            return Map.of();
        }
        TakerSearch search = new TakerSearch(brokers().stream()
                .map(freeSpace::lastKnown)
                .filter(room -> room.offeredBytes() > 0)
                .toList());
        findTakers(search);
        List<Excess> movable = excesses.values().stream()
                .filter(excess -> !excess.takers.isEmpty())
                .toList();
        BitSet takers = new BitSet();
        movable.forEach(excess -> takers.or(excess.takers));
        double share = search.offeredBytes(takers) / bytesOf(movable);
        Map<Integer, Long> spared = new HashMap<>();
        for (Excess excess : movable) {
            double roomBytes = Math.min(excess.offeredBytes, Math.ceil(share * excess.bytes));
            spared.put(excess.node, (long) Math.max(0, Math.min(roomBytes, excess.mostBytes())));
        }
        return spared;
    }

    /**
     * A trim takes the oldest bytes, which are the ones that were found. What a load puts in their place gets only its part of the disks,
     * or each new leader would let a quick broker have more of them for good.
     */
    public void onTrimmed() {
        for (Excess excess : excesses.values()) {
            long trimmedBytes = excess.limit + excess.bytes - closed.batchBytesOn(excess.node);
            excess.foundBytes -= Math.max(0, Math.min(excess.foundBytes, trimmedBytes));
        }
    }

    private boolean limitsAreKnown() {
        return root.view().members().keySet().stream()
                .allMatch(node -> Objects.equals(limits.get(node), retention.limitOf(node)));
    }

    /** Moves wait for repair, and for a broker with a larger limit that is away. */
    private long limitBelowWhichMovesAreHeldUp() {
        return !isRepairSettled.getAsBoolean()
                ? Long.MAX_VALUE
                : brokers().stream()
                        .filter(broker -> !freeSpace.canStore(broker))
                        .mapToLong(broker -> retention.limitOf(broker.id()))
                        .max()
                        .orElse(0);
    }

    private void note(int node, List<Long> open, long heldUpBelow) {
        long limit = retention.limitOf(node);
        long bytes = closed.batchBytesOn(node) - limit;
        boolean isNew = !Objects.equals(limits.put(node, limit), limit);
        long lateBytes = takeClosedBytes(node);
        if (isNew) {
            foundOpen.put(node, new LongArrayList(limit == Long.MAX_VALUE ? List.of() : open));
        }
        Excess known = excesses.get(node);
        if (bytes <= 0) {
            excesses.remove(node);
        } else if (isNew || known == null) {
            excesses.put(node, new Excess(node, limit, bytes, isNew));
        } else {
            known.addFound(lateBytes);
            known.follow(bytes, heldUpBelow);
        }
    }

    private Map<Integer, List<Long>> openByNode() {
        Map<Integer, List<Long>> byNode = new HashMap<>();
        for (SegmentInfo open : root.view().unclosedSegments().values()) {
            if (open.kind() == Kind.BATCHES) {
                open.replicas()
                        .forEach(replica -> byNode.computeIfAbsent(replica.node(), node -> new ArrayList<>())
                                .add(open.id()));
            }
        }
        return byNode;
    }

    /** The bytes of a broker's segments that were found open, and have closed since the last call. */
    private long takeClosedBytes(int node) {
        long bytes = 0;
        LongList found = foundOpen.getOrDefault(node, LongList.of());
        for (int i = found.size() - 1; i >= 0; i--) {
            if (!unclosed.contains(found.getLong(i))) {
                long segment = found.removeLong(i);
                IntList holders = closed.holders(segment);
                bytes += holders != null && holders.contains(node) ? closed.keptBytes(segment) : 0;
            }
        }
        return bytes;
    }

    private void findTakers(TakerSearch search) {
        BitSet all = search.where(broker -> true);
        Map<Long, BitSet> awaitedByLimit = new HashMap<>();
        // By node: the brokers that its search has yet to find a group for.
        Map<Integer, BitSet> searching = new HashMap<>();
        for (Excess excess : excesses.values()) {
            excess.takers.clear();
            excess.offeredBytes = 0;
            // With equal limits a load does not wait for a broker that is away, since that one may never return.
            BitSet awaited = excess.isFound
                    ? all
                    : awaitedByLimit.computeIfAbsent(
                            excess.limit,
                            limit -> search.where(
                                    broker -> freeSpace.canStore(broker) || retention.limitOf(broker.id()) > limit));
            if (!awaited.isEmpty()) {
                searching.put(excess.node, (BitSet) awaited.clone());
            }
        }
        long neededBytes = bytesOf(excesses.values());
        for (Holders group : closed.groups()) {
            for (int i = 0; i < group.nodes.size() && !searching.isEmpty(); i++) {
                int node = group.nodes.getInt(i);
                BitSet left = searching.get(node);
                if (left != null) {
                    Excess excess = Objects.requireNonNull(excesses.get(node));
                    addTakers(excess, group, search, left);
                    if (excess.offeredBytes >= neededBytes || left.isEmpty()) {
                        searching.remove(node);
                    }
                }
            }
        }
    }

    private void addTakers(Excess excess, Holders group, TakerSearch search, BitSet left) {
        Map<Integer, Member> members = root.view().members();
        List<Member> holders = group.nodes.intStream().mapToObj(members::get).toList();
        BitSet more = search.replacing(Objects.requireNonNull(members.get(excess.node)), holders, left);
        if (!more.isEmpty() && hasBatches(group)) {
            left.andNot(more);
            excess.takers.or(more);
            excess.offeredBytes += search.offeredBytes(more);
        }
    }

    private boolean hasBatches(Holders group) {
        return IntStream.range(0, group.size())
                .anyMatch(i -> closed.get(group.segment(i)).kind() == Kind.BATCHES);
    }

    private static long bytesOf(Collection<Excess> some) {
        return some.stream().mapToLong(excess -> excess.bytes).sum();
    }

    /** Those that are staying, whether they are up or not. */
    private List<Member> brokers() {
        return root.view().members().values().stream()
                .filter(member -> member.staysAs(Role.BROKER))
                .toList();
    }
}
