package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.NodeSettings;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.Member;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as a primary lists it for its standby, and as the standby keeps it. All calls come on the root's loop.
 *
 * <p>On a standby, a segment is unclosed from before any broker gets a byte of it until it has its last length and mark. It stays so when
 * a replica is lost. Its replicas are those that last confirmed its length, under the incarnation that did. So the brokers' own
 * work on closed segments never meets one that grows.
 */
public final class MirroredSegments {
    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final Copies copies;
    private final Retention retention;
    private final Pins pins;
    private final Tallies tallies;
    private final RecentDeletions deletions;

    /** A segment of the primary as far as it is referred to, and the primary's nodes that have it. {@code closedAt} is what retention ages it by. */
    public record Row(Closed segment, boolean isClosed, int[] nodes, long closedAt) {}

    /** These replicas of the standby have synced a segment up to its length. */
    public record Arrival(Closed segment, boolean isClosed, List<Replica> replicas, long closedAt) {}

    MirroredSegments(
            RootState root,
            ClosedSegments closed,
            UnclosedSegments unclosed,
            Copies copies,
            Retention retention,
            Pins pins,
            Tallies tallies,
            RecentDeletions deletions) {
        this.tallies = tallies;
        this.deletions = deletions;
        this.root = root;
        this.closed = closed;
        this.unclosed = unclosed;
        this.copies = copies;
        this.retention = retention;
        this.pins = pins;
    }

    /** Hears of each closed segment that is added or dropped, or gets another mark or tally. */
    public void observe(LongConsumer observer) {
        closed.observe(observer);
    }

    public LongStream closedIds() {
        return closed.ids();
    }

    /** Of the closed segments and the others. */
    public LongStream ids() {
        return LongStream.concat(
                closedIds(), root.view().unclosedSegments().keySet().stream().mapToLong(id -> id));
    }

    public boolean isClosed(long segment) {
        return closed.holders(segment) != null;
    }

    public Row closedRow(long segment) {
        return new Row(
                closed.get(segment),
                true,
                Objects.requireNonNull(closed.holders(segment)).toIntArray(),
                closed.closedAt(segment));
    }

    /** Those that anything refers to. */
    public Stream<Row> unclosedRows() {
        return root.view().unclosedSegments().values().stream()
                .map(info ->
                        new Row(unclosed.soFar(info), false, Locator.nodes(info).toIntArray(), Long.MAX_VALUE))
                .filter(row -> row.segment.length() > 0);
    }

    /** Those of the rows that hold batches. */
    public List<Tally> talliesOf(List<Row> rows) {
        return batches(rows).map(segment -> tallies.of(segment.id())).toList();
    }

    /** On a standby: the tallies that a cut changes. A primary before format 7 gives none, and its segments count whole. */
    public List<Tally> differing(List<Row> rows, List<Tally> given) {
        return (given.isEmpty() ? batches(rows).map(Tally::whole) : given.stream())
                .filter(tally -> root.view().hasFormat(7) && !tally.equals(tallies.of(tally.segment())))
                .toList();
    }

    /** From the command that loads a cut. Until then, what has arrived for it has no position here, and does not count. */
    public void tally(List<Tally> changed) {
        changed.forEach(tallies::set);
    }

    private static Stream<Closed> batches(List<Row> rows) {
        return rows.stream().map(Row::segment).filter(segment -> segment.kind() == Kind.BATCHES);
    }

    /** Each broker's {@code retention.bytes}, the lowest first. */
    public List<Long> brokerLimits() {
        return root.view().members().values().stream()
                .filter(member -> member.staysAs(NodeSettings.Role.BROKER))
                .map(member -> retention.limitOf(member.id()))
                .sorted()
                .toList();
    }

    /** The floors, the log's clock and the pins. */
    public byte[] saveRules() {
        ByteBuf out = Unpooled.buffer();
        Wire.write(out, Retention.Ages.class, retention.ages());
        pins.save(out);
        return ByteBufUtil.getBytes(out);
    }

    /** On a standby: how much of a segment that is not closed here has been confirmed. */
    public int arrivedBytes(long segment) {
        SegmentInfo info = root.view().unclosedSegments().get(segment);
        return info == null ? 0 : unclosed.soFar(info).length();
    }

    /** On a standby: the replicas of a segment that is not closed here, as far as they still run and may keep it. */
    public List<Member> liveReplicas(long segment) {
        return replicas(segment, replica -> root.view().isUp(replica.node(), replica.incarnation()));
    }

    /** The same with those that have restarted. They probably have the bytes, but must confirm them again. */
    public List<Member> likelyHolders(long segment) {
        return replicas(segment, replica -> copies.counts(replica.node()));
    }

    private List<Member> replicas(long segment, Predicate<Replica> test) {
        SegmentInfo info = root.view().unclosedSegments().get(segment);
        return info == null
                ? List.of()
                : copies.membersOf(info.replicas().stream().filter(test).toList()).stream()
                        .filter(member -> !member.draining())
                        .limit(root.faults() + 1L)
                        .toList();
    }

    /** On a standby: whether replicas are as many, and as far apart, as they must be. */
    public boolean areEnough(List<Member> replicas) {
        return copies.placement().isEnough(replicas);
    }

    /** On a standby: completes some replicas to enough, or gives null if too few brokers will do. With none, it begins at the least broker. */
    public @Nullable List<Member> place(List<Member> given, Predicate<Member> usable, Comparator<Member> order) {
        Predicate<Member> fits =
                usable.and(member -> member.takes(NodeSettings.Role.BROKER) && copies.counts(member.id()));
        int from = root.view().members().values().stream()
                .filter(fits)
                .min(order)
                .map(Member::id)
                .orElse(0);
        List<Member> completed = copies.placement().complete(given, from, fits);
        return completed != null ? completed : copies.placement().complete(List.of(), from, fits);
    }

    /** From a command: brokers may get bytes of a segment from now on. Returns whether it is new here. */
    public boolean expect(Closed segment) {
        boolean isNew = !isClosed(segment.id()) && !unclosed.contains(segment.id());
        if (isNew) {
            unclosed.mirror(new Closed(segment.id(), segment.kind(), 0, Long.MIN_VALUE), List.of());
        }
        return isNew;
    }

    /**
     * From a command. More bytes harm no state that refers to fewer, so they count at once. A segment whose mark depends on the
     * pins closes only with the cut that brings those.
     */
    public void arrive(Arrival arrival) {
        Closed segment = arrival.segment;
        if (unclosed.contains(segment.id()) && segment.length() >= arrivedBytes(segment.id())) {
            boolean isPinned = segment.mark() == Closed.PINNED;
            long mark = isPinned ? root.end() : segment.mark();
            unclosed.mirror(
                    new Closed(segment.id(), segment.kind(), segment.length(), mark), checkable(arrival.replicas));
            if (arrival.isClosed && !isPinned && !pins.has(segment.id())) {
                close(segment, arrival.closedAt);
            }
        }
    }

    /**
     * From the command that loads a cut.
     *
     * @param rows those that {@link #differs} finds
     * @param gone those that the primary has no longer
     */
    public void load(byte[] rules, List<Row> rows, long[] gone) {
        for (Row row : rows) {
            Closed segment = row.segment;
            if (unclosed.contains(segment.id()) && row.isClosed) {
                close(segment, row.closedAt);
            } else if (unclosed.contains(segment.id())) {
                unclosed.order(segment.id(), 0, segment.mark(), 0, Tally.NO_EPOCH);
            } else if (isClosed(segment.id()) && closed.get(segment.id()).mark() == Closed.PINNED) {
                closed.lift(segment.id(), segment.mark(), row.closedAt);
                closed.unpin(segment.id(), segment.mark());
            }
        }
        ByteBuf in = Unpooled.wrappedBuffer(rules);
        retention.adopt(Wire.read(in, Retention.Ages.class));
        pins.clear();
        pins.load(in);
        drop(gone);
        retention.applyStart();
    }

    /** Whether a segment whose bytes have arrived has yet to close, or has another mark. A mark can rise without a new byte. */
    public boolean differs(Row row) {
        long id = row.segment.id();
        SegmentInfo info = root.view().unclosedSegments().get(id);
        return info == null
                ? !closed.get(id).equals(row.segment)
                : row.isClosed || !unclosed.soFar(info).equals(row.segment);
    }

    /** From a command. */
    public void drop(long[] segments) {
        LongSet inHeaps = new LongOpenHashSet();
        for (long segment : segments) {
            if (unclosed.contains(segment)) {
                unclosed.forget(segment);
            } else if (isClosed(segment)) {
                Closed row = closed.get(segment);
                if (row.kind() == Kind.ARCHIVE || row.mark() == Closed.PINNED) {
                    closed.drop(segment);
                    deletions.add(segment);
                } else {
                    inHeaps.add(segment);
                }
            }
        }
        if (!inHeaps.isEmpty()) {
            closed.remove(inHeaps);
        }
    }

    /** Whether every closed segment has a copy that a running broker has found since it started. */
    public boolean hasCopyOfEach() {
        return copies.hasOneOfEach();
    }

    public boolean hasCopyOfEachBut(long[] segments) {
        LongSet ignored = new LongOpenHashSet(segments);
        return hasCopyOfEach()
                || closedIds()
                        .allMatch(id -> ignored.contains(id)
                                || !copies.counting(Objects.requireNonNull(closed.holders(id)))
                                        .isEmpty());
    }

    /** Whether any closed segment {@link #isLost}. */
    public boolean hasLost() {
        return closed.orphans() > 0;
    }

    /** Whether a segment is closed, and no broker has a copy, not even one that is down. */
    public boolean isLost(long segment) {
        IntList holders = closed.holders(segment);
        return holders != null && holders.isEmpty();
    }

    /** A closed segment, or an unclosed one as far as it reaches. */
    public @Nullable Closed find(long segment) {
        SegmentInfo info = root.view().unclosedSegments().get(segment);
        return info != null ? unclosed.soFar(info) : isClosed(segment) ? closed.get(segment) : null;
    }

    /** Whether a closed segment of another cluster is the same here, for good. */
    public boolean shares(Row row) {
        long id = row.segment.id();
        return isClosed(id)
                && row.segment.mark() != Closed.PINNED
                && closed.get(id).equals(row.segment)
                && closed.closedAt(id) == row.closedAt;
    }

    /**
     * From the command that fails back: leaves no floor and no pin, and only those of some segments that f+1 running brokers have.
     * Brokers must take their inventories afterwards.
     */
    public void rewind(LongSet shared) {
        LongPredicate stays = id -> shared.contains(id)
                && Objects.requireNonNull(closed.holders(id))
                                .intStream()
                                .filter(copies::counts)
                                .count()
                        > root.faults();
        drop(LongStream.concat(
                        closedIds().filter(stays.negate()),
                        root.view().unclosedSegments().keySet().stream().mapToLong(id -> id))
                .toArray());
        pins.clear();
        retention.rewind();
    }

    /** From a command of a cluster that stops or begins to order: every segment ends where it is referred to, or has been confirmed. */
    public void closeAll() {
        unclosed.closeAll();
    }

    private void close(Closed segment, long closedAt) {
        SegmentInfo info = Objects.requireNonNull(root.view().unclosedSegments().get(segment.id()));
        Tally tally = root.view().hasFormat(7) ? unclosed.tally(segment.id()) : Tally.whole(segment);
        unclosed.forget(segment.id());
        closed.lift(segment.id(), segment.mark(), closedAt);
        IntList nodes = Locator.nodes(info);
        nodes.removeIf((int node) -> !root.view().members().containsKey(node));
        closed.add(segment, tally, nodes);
    }

    /** A broker that starts checks the copies that are listed for it then. One that has restarted already would never check this one. */
    private List<Replica> checkable(List<Replica> replicas) {
        return replicas.stream()
                .filter(replica -> {
                    Member member = root.view().members().get(replica.node());
                    return member != null && (!member.up() || member.incarnation() == replica.incarnation());
                })
                .toList();
    }
}
