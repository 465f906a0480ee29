package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CopyOrders.Order;
import io.weft.core.catalog.FreeSpace.Room;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.FullestBrokers;
import io.weft.core.view.FullestBrokers.DeclareFullest;
import io.weft.core.view.Member;
import io.weft.protocol.time.Times;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The leader's work of evening out the brokers' {@link FreeSpace}. Writers place copies for speed, so without it the fullest broker would decide when
 * the log is trimmed, or refuses publishes.
 *
 * <p>It steers new segments as far as the load allows ({@link FullestPolicy}), and moves closed ones for what is left. A move is a repair order that
 * names the holder to replace. Each one narrows the gap between two brokers, so moves end when the load does. None begins while repair runs.
 */
final class Rebalancer {
    /** A broker gives up copies once only this fraction of its disks is left, or half as much of its limit. Until then the load may even things out for free. */
    private static final int SHORT_SHARE = 4;

    /** A gap of this fraction of a broker's capacity is not worth a move. */
    private static final int GAP_SHARE = 16;

    /** With these bounds a tick's work grows with the number of brokers, and not with its square. */
    private static final int MOST_CANDIDATES = 16;

    private static final int MOST_PICKS = 4;
    private static final int MOST_GROUPS = 1 << 15;

    private final Leadership leadership;
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final FreeSpace freeSpace;
    private final ExcessWatch excess;
    private final CopyOrders orders;
    private final FullestPolicy policy;
    private boolean declaring;

    /** A broker as it will be once the moves under way have ended. */
    private final class Broker {
        final Member member;
        final long capacityBytes;
        final boolean diskBound;
        final long slackBytes;

        final MoveLoad moves = new MoveLoad();
        final List<Holders> groups = new ArrayList<>();
        long roomBytes;

        Broker(Room room) {
            this.member = room.broker();
            this.diskBound = room.diskBound();
            this.capacityBytes = room.capacityBytes();
            this.roomBytes = room.bytes();
            this.slackBytes = room.bytes() - room.offeredBytes();
        }

        boolean gainsFrom(Broker target, int bytes) {
            long gapBytes = Math.max(capacityBytes, target.capacityBytes) / GAP_SHARE + policy.unseenBytes();
            boolean narrowsGap = roomBytes < capacityBytes / (diskBound ? SHORT_SHARE : 2 * SHORT_SHARE)
                    && target.roomBytes - bytes > roomBytes + gapBytes;
            boolean shedsExcess = !diskBound && roomBytes < 0 && target.roomBytes > target.slackBytes;
            return (narrowsGap || shedsExcess)
                    && target.roomBytes > bytes
                    && moves.hasRoomFor(bytes)
                    && target.moves.hasRoomFor(bytes);
        }

        void onMove(int gainedBytes) {
            moves.add(Math.abs(gainedBytes));
            roomBytes -= gainedBytes;
        }
    }

    Rebalancer(
            Leadership leadership,
            RootState root,
            ClosedSegments closed,
            Copies copies,
            FreeSpace freeSpace,
            ExcessWatch excess,
            CopyOrders orders) {
        this.leadership = leadership;
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.freeSpace = freeSpace;
        this.policy = new FullestPolicy(() -> root.faults() + 1);
        this.excess = excess;
        this.orders = orders;
    }

    /** No broker reports its room before format 4, so nothing happens until then. */
    void start(BooleanSupplier mayMove) {
        leadership.every(Times.FAST_TICK_NS, () -> {
            List<Room> all = freeSpace.all();
            policy.onTick(all, freeSpace.takeClosed());
            steer(all);
            planMoves(all, mayMove);
        });
    }

    private void steer(List<Room> all) {
        Set<Integer> before = FullestBrokers.in(root.view());
        SortedSet<Integer> fullest = policy.choose(all, before);
        if (!declaring && !fullest.equals(before)) {
            declaring = true;
            leadership.submit(
                    new DeclareFullest(List.copyOf(fullest)), done -> declaring = false, failure -> declaring = false);
        }
    }

    private void planMoves(List<Room> all, BooleanSupplier mayMove) {
        Map<Integer, Broker> brokers = brokers(all);
        List<Broker> byRoom = new ArrayList<>(brokers.values());
        byRoom.sort(Comparator.comparingLong(broker -> broker.roomBytes));
        // Under a heavy load, moves are too slow to lengthen the log by much.
        List<Broker> sources = byRoom.stream()
                .filter(broker -> broker.diskBound || !policy.isHeavy())
                .filter(broker -> broker.gainsFrom(byRoom.get(byRoom.size() - 1), 0))
                .toList();
        if (sources.isEmpty() || !mayMove.getAsBoolean()) {
            return;
        }
        for (Holders group : closed.groups()) {
            for (int i = 0; i < group.nodes.size(); i++) {
                Optional.ofNullable(brokers.get(group.nodes.getInt(i))).ifPresent(holder -> holder.groups.add(group));
            }
        }
        Set<Long> moving = orders.underWay.stream()
                .map(order -> order.segment().id())
                .collect(Collectors.toCollection(HashSet::new));
        // If a broker gave away what is due, the trim would have to go further to bring it within its limit.
        long due = excess.due();
        for (Broker source : sources) {
            // A pick may find few copies that can move, and an excess should not wait a tick for the next.
            int picks = 0;
            do {
                relieve(source, candidates(byRoom), moving, source.diskBound ? 0 : due);
            } while (++picks < MOST_PICKS && !source.diskBound && source.roomBytes < 0 && source.moves.hasRoomFor(0));
        }
    }

    /** Those that can take part in one more move. */
    private Map<Integer, Broker> brokers(List<Room> all) {
        Map<Integer, Broker> brokers = new LinkedHashMap<>();
        all.forEach(room -> brokers.put(room.broker().id(), new Broker(room)));
        for (Order order : orders.underWay) {
            long id = order.segment().id();
            int bytes = closed.holders(id) == null ? 0 : closed.keptBytes(id);
            Optional.ofNullable(brokers.get(order.replaces())).ifPresent(source -> source.onMove(-bytes));
            Optional.ofNullable(brokers.get(order.target().id())).ifPresent(target -> target.onMove(bytes));
        }
        brokers.values().removeIf(broker -> !broker.moves.hasRoomFor(0) || orders.isResting(broker.member));
        return brokers;
    }

    /** The brokers with the most room, and some others in case those are in the wrong racks. */
    private List<Broker> candidates(List<Broker> byRoom) {
        int count = byRoom.size();
        if (count <= MOST_CANDIDATES) {
            return byRoom;
        }
        int half = MOST_CANDIDATES / 2;
        return IntStream.concat(
                        IntStream.range(count - half, count),
                        leadership.loop().random().ints(half, 0, count - half))
                .mapToObj(byRoom::get)
                .toList();
    }

    /**
     * Copies are picked at random, so that every broker holds its share of each age, and none forces a long trim. A disk gives up its newest too,
     * which lie together in its log and so free whole extents.
     */
    private void relieve(Broker source, List<Broker> candidates, Set<Long> moving, long due) {
        source.groups.stream()
                .filter(group -> source.diskBound)
                .max(Comparator.comparingLong(group -> group.segment(group.size() - 1)))
                .ifPresent(newest -> move(source, newest, newest.size() - 1, candidates, moving, due));
        int held = source.groups.stream().mapToInt(Holders::size).sum();
        int index = leadership.loop().random().nextInt(Math.max(1, held));
        for (Holders group : source.groups) {
            if (index < group.size()) {
                move(source, group, index, candidates, moving, due);
                return;
            }
            index -= group.size();
        }
    }

    private void move(Broker source, Holders group, int last, List<Broker> candidates, Set<Long> moving, long due) {
        List<Member> holders = copies.counting(group.nodes);
        if (!copies.placement().isEnough(holders)) {
            return;
        }
        List<Broker> fit = candidates.stream()
                .filter(target -> source.gainsFrom(target, 0)
                        && ReplicaPlacement.mayReplace(holders, source.member, target.member))
                .toList();
        // Each new group is one more set of brokers whose loss would lose data.
        Comparator<Broker> merit = Comparator.<Broker, Boolean>comparing(target -> isKnown(group, source, target))
                .thenComparingLong(target -> target.roomBytes);
        for (int i = last; i >= 0 && !fit.isEmpty(); i--) {
            Closed segment = closed.get(group.segment(i));
            boolean frees = (segment.kind() == Kind.BATCHES && segment.mark() >= due)
                    || (segment.kind() == Kind.ARCHIVE && source.diskBound);
            if (frees && !moving.contains(segment.id())) {
                int bytes = closed.keptBytes(segment.id());
                Broker target = fit.stream()
                        .filter(each -> source.gainsFrom(each, bytes))
                        .max(merit)
                        .filter(best -> closed.groups().size() < MOST_GROUPS || isKnown(group, source, best))
                        .orElse(null);
                if (target == null) {
                    return;
                }
                moving.add(segment.id());
                source.onMove(-bytes);
                target.onMove(bytes);
                orders.send(
                        new Order(target.member, group, segment, source.member.id()), segment.length(), failure -> {});
            }
        }
    }

    private boolean isKnown(Holders group, Broker source, Broker target) {
        return closed.hasGroup(IntArrayList.toList(group.nodes
                .intStream()
                .map(node -> node == source.member.id() ? target.member.id() : node)
                .sorted()));
    }
}
