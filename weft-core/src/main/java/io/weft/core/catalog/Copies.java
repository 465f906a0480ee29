package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.AskCopies;
import io.weft.core.catalog.CatalogMessages.AskLeaderTerm;
import io.weft.core.catalog.CatalogMessages.AskWanted;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.CatalogMessages.CopiesMissing;
import io.weft.core.catalog.CatalogMessages.CopyFound;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.catalog.CatalogMessages.CopyPage;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.PresentTerm;
import io.weft.core.catalog.CatalogMessages.ShedCopies;
import io.weft.core.catalog.CatalogMessages.Surplus;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.ClusterView;
import io.weft.core.view.FailedDisks;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Which copies of closed segments count, and the only place where a segment's holders change.
 *
 * <p>A copy counts while its node is up under the incarnation that last took an inventory, which only a broker with a working
 * disk does. A segment is whole if the copies that count are {@link ReplicaPlacement#isEnough enough}. A holder is struck off only
 * on its own word, when it is removed, or for a new checked copy. A node may delete a copy only by the answer to a
 * command, and its commands take effect in the order in which it sent them or not at all.
 */
final class Copies {
    private static final int PAGE_COPIES = 4096;

    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final Retention retention;
    private final UncountedCopies uncounted;
    private final Tallies tallies;
    private final Map<Integer, Standing> standings = new TreeMap<>();
    private Map<Integer, Member> placed = Map.of();
    private Map<Integer, ?> placedFacts = Map.of();
    private ReplicaPlacement placement = new ReplicaPlacement(List.of(), 1, false);
    private ObjLongConsumer<Member> onReplaced = (member, segment) -> {};
    private int placedFaults;
    private long takenBack;

    /** The latest turn that was taken from a node, and whether that incarnation has taken its inventory. */
    private record Standing(long incarnation, long turn, boolean inventoried) {}

    Copies(
            RootState root,
            ClosedSegments closed,
            UnclosedSegments unclosed,
            Retention retention,
            UncountedCopies uncounted,
            Tallies tallies) {
        this.tallies = tallies;
        this.root = root;
        this.closed = closed;
        this.unclosed = unclosed;
        this.retention = retention;
        this.uncounted = uncounted;
    }

    void register(Requests requests) {
        requests.query(AskCopies.class, this::page);
        requests.command(Inventoried.class, this::onInventoried);
        requests.command(CopiesMissing.class, this::onMissing);
        requests.command(CopyMade.class, this::onMade);
        requests.query(AskWanted.class, this::wanted);
        requests.query(AskLeaderTerm.class, ask -> new PresentTerm(root.view().leaderTerm()));
        requests.command(CopyFound.class, this::onFound);
        requests.command(ShedCopies.class, this::shed);
    }

    /** Hears of each holder that another has taken the place of. */
    void observe(ObjLongConsumer<Member> observer) {
        onReplaced = observer;
    }

    /** How many of their own copies this process has seen brokers offer. It is not replicated. */
    long takenBack() {
        return takenBack;
    }

    ReplicaPlacement placement() {
        ClusterView view = root.view();
        if (placed != view.members() || placedFacts != view.facts()) {
            boolean twoRacks = RackRule.twoCount(view, root.faults() + 1);
            if (placed != view.members() || twoRacks != placement.needsTwoRacks() || placedFaults != root.faults()) {
                placedFaults = root.faults();
                placement = placement.after(view.members().values(), root.faults() + 1, twoRacks);
            }
            placed = view.members();
            placedFacts = view.facts();
        }
        return placement;
    }

    /** What the promise needs, which is less than {@link #placement} while f is being raised. */
    ReplicaPlacement promisedPlacement() {
        int promised = root.promisedFaults() + 1;
        return promised > root.faults()
                ? placement()
                : new ReplicaPlacement(
                        root.view().members().values(), promised, RackRule.twoCount(root.view(), promised));
    }

    /** From a command: the holder need not keep its copy. */
    void release(long segment, Member holder) {
        strike(segment, holder.id());
        onReplaced.accept(holder, segment);
    }

    /** The holders whose copies count. */
    List<Member> counting(IntList nodes) {
        return nodes.intStream().filter(this::counts).mapToObj(this::member).toList();
    }

    List<Member> membersOf(IntList nodes) {
        return nodes.intStream().mapToObj(this::member).toList();
    }

    /** Without those that have been removed. */
    List<Member> membersOf(List<Replica> replicas) {
        return replicas.stream()
                .map(replica -> root.view().members().get(replica.node()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Whether a node may have copies to serve, whether they count yet or not. */
    boolean serves(int node) {
        Member member = root.view().members().get(node);
        return member != null && member.up() && member.has(Role.BROKER);
    }

    /** Whether every closed segment has a copy that counts. */
    boolean hasOneOfEach() {
        return segmentsWhere(nodes -> counting(nodes).isEmpty()) == 0;
    }

    long segmentsWhere(Predicate<IntList> holders) {
        return closed.groups().stream()
                .filter(group -> holders.test(group.nodes))
                .mapToLong(Holders::size)
                .sum();
    }

    void forget(int node) {
        standings.remove(node);
        retention.forget(node);
        for (Holders group : List.copyOf(closed.groups())) {
            while (group.nodes.contains(node) && group.size() > 0) {
                strike(group.segment(group.size() - 1), node);
            }
        }
    }

    void save(ByteBuf out) {
        out.writeInt(standings.size());
        standings.forEach((node, standing) -> out.writeInt(node)
                .writeLong(standing.incarnation)
                .writeLong(standing.turn)
                .writeBoolean(standing.inventoried));
    }

    void load(ByteBuf in) {
        standings.clear();
        for (int left = in.readInt(); left > 0; left--) {
            standings.put(in.readInt(), new Standing(in.readLong(), in.readLong(), in.readBoolean()));
        }
    }

    /** An inventory waits for the segments of earlier incarnations to close, or it would leave them unchecked. A standby's brokers check those themselves. */
    private CopyPage page(AskCopies request) {
        Replica node = request.node();
        requireUp(node);
        if (!Partner.isReadOnly(root.view()) && unclosed.areAnyOnEarlierIncarnationOf(node)) {
            throw new Refusal(Failure.Code.NOT_FOUND, "segments of the node's last incarnation are still closing");
        }
        long[] segments = closed.heldBy(node.node(), request.afterSegment(), PAGE_COPIES);
        List<Closed> page = Arrays.stream(segments).mapToObj(closed::get).toList();
        return new CopyPage(page, tallies.wasteful(page));
    }

    private Done onInventoried(Inventoried command) {
        int node = take(command.turn(), true);
        retention.legacy().onInventoried(node, command.retentionBytes());
        FailedDisks failed = FailedDisks.in(root.view());
        if (!failed.of(node).equals(command.failedDisks())) {
            root.change(ViewChange.FactSet.of(failed.with(node, command.failedDisks())));
        }
        return new Done();
    }

    private Done onMissing(CopiesMissing command) {
        int node = take(command.turn(), false);
        for (long segment : command.segments()) {
            strike(segment, node);
            // An entry of format 1 passes over an open segment.
            if (root.view().hasFormat(2)) {
                unclosed.strike(segment, node);
            }
        }
        return new Done();
    }

    private Done onMade(CopyMade command) {
        int node = take(command.turn(), false);
        if (!lacks(command.segment(), node) || move(command.segment(), command.replaces(), node)) {
            return new Done();
        }
        if (root.view().hasFormat(3)) {
            admit(command.segment(), uncounted.made(command.segment(), node));
        } else {
            admitInFormat2(command.segment(), node);
        }
        return new Done();
    }

    /** Things may have changed since the order, so the move is made only if it still costs no machine, rack or trim. */
    private boolean move(long segment, int from, int to) {
        List<Holder> holders = closed.holdersInFull(segment);
        if (lacks(segment, from)
                || worth(member(to)) < worth(member(from))
                || !ReplicaPlacement.mayReplace(members(holders), member(from), member(to))
                || !uncounted.mayMove(segment, to)) {
            return false;
        }
        boolean hadRacks = hasRacks(holders);
        holders.replaceAll(holder ->
                holder.node() == from ? new Holder(to, holder.standIn(), uncounted.isExempt(segment)) : holder);
        if (hadRacks && !hasRacks(holders)) {
            return false;
        }
        closed.setHolders(segment, holders);
        onReplaced.accept(member(from), segment);
        return true;
    }

    private Done onFound(CopyFound command) {
        int node = take(command.turn(), false);
        if (lacks(command.segment(), node)) {
            takenBack++;
            admit(command.segment(), uncounted.found(command.segment(), node));
        }
        return new Done();
    }

    private CopyPage wanted(AskWanted request) {
        Holder offered = new Holder(request.node(), false, false);
        return new CopyPage(Arrays.stream(request.segments())
                .filter(segment -> counts(offered.node()) && lacks(segment, offered.node()))
                .filter(segment -> bestWith(segment, offered).contains(offered))
                .mapToObj(closed::get)
                .toList());
    }

    private boolean lacks(long segment, int node) {
        IntList holders = closed.holders(segment);
        return holders != null && !holders.contains(node);
    }

    private void admit(long segment, Holder newcomer) {
        List<Holder> replaced = closed.holdersInFull(segment);
        List<Holder> best = bestWith(segment, newcomer);
        closed.setHolders(segment, best);
        replaced.removeAll(best);
        replaced.forEach(holder -> onReplaced.accept(member(holder.node()), segment));
    }

    /**
     * The best f+1 of a segment's holders and one more. Machines come first, those that are down too, so that no change leaves
     * a segment on fewer. The rack rule comes next. The newcomer is left out unless it makes things better.
     */
    private List<Holder> bestWith(long segment, Holder newcomer) {
        List<Holder> best = closed.holdersInFull(segment);
        List<Holder> all = new ArrayList<>(best);
        all.add(newcomer);
        if (best.size() <= root.faults()) {
            return all;
        }
        Comparator<List<Holder>> merit = Comparator.<List<Holder>>comparingLong(
                        holders -> placement().spread(members(holders)))
                .thenComparing(this::hasRacks)
                .thenComparingInt(holders ->
                        members(holders).stream().mapToInt(this::worth).sum())
                .thenComparingLong(holders -> ReplicaPlacement.racks(members(holders)))
                .thenComparingLong(
                        holders -> -holders.stream().filter(Holder::standIn).count());
        for (Holder left : all) {
            List<Holder> others =
                    all.stream().filter(holder -> !holder.equals(left)).toList();
            best = merit.compare(others, best) > 0 ? others : best;
        }
        return best;
    }

    private boolean hasRacks(List<Holder> holders) {
        return placement()
                .hasRacks(members(holders).stream()
                        .filter(member -> counts(member.id()))
                        .toList());
    }

    private int worth(Member member) {
        if (counts(member.id())) {
            return member.draining() ? 2 : 3;
        }
        return serves(member.id()) ? 1 : 0;
    }

    /** An entry that was written before format 3 keeps its result. */
    private void admitInFormat2(long segment, int node) {
        List<Holder> after = closed.holdersInFull(segment);
        after.add(new Holder(node, false, false));
        after.sort(Comparator.comparingInt(holder -> {
            Member member = root.view().members().get(holder.node());
            return member == null || !member.up() ? 0 : member.draining() ? -1 : counts(member.id()) ? -3 : -2;
        }));
        closed.setHolders(segment, after.subList(0, Math.min(after.size(), root.faults() + 1)));
        retention.legacy().fit(node);
    }

    private Surplus shed(ShedCopies command) {
        int node = take(command.turn(), false);
        return new Surplus(Arrays.stream(command.segments())
                .filter(segment -> {
                    IntList holders = closed.holders(segment);
                    return holders != null
                            ? !holders.contains(node) && placement().isEnough(counting(holders))
                            : segment < root.view().nextSegment()
                                    && !root.view().unclosedSegments().containsKey(segment);
                })
                .toArray());
    }

    private void strike(long segment, int node) {
        IntList nodes = closed.holders(segment);
        if (nodes != null && nodes.contains(node)) {
            List<Holder> holders = closed.holdersInFull(segment);
            holders.removeIf(holder -> holder.node() == node);
            closed.setHolders(segment, holders);
        }
    }

    /** Admits a command in its turn, and returns its node. */
    private int take(Turn turn, boolean inventoried) {
        Replica node = turn.node();
        requireUp(node);
        Standing last = standings.get(node.node());
        boolean same = last != null && last.incarnation == node.incarnation();
        if (last != null && same && turn.number() < last.turn) {
            throw new Refusal(Failure.Code.FENCED, "a later report of this node has overtaken this one");
        }
        boolean stillInventoried = last != null && same && last.inventoried;
        standings.put(node.node(), new Standing(node.incarnation(), turn.number(), inventoried || stillInventoried));
        return node.node();
    }

    private void requireUp(Replica node) {
        if (!root.view().isUp(node.node(), node.incarnation())) {
            throw new Refusal(Failure.Code.FENCED, "this incarnation of the node has ended");
        }
    }

    boolean counts(int node) {
        Standing standing = standings.get(node);
        return standing != null && standing.inventoried && root.view().isUp(node, standing.incarnation);
    }

    private List<Member> members(List<Holder> holders) {
        return holders.stream().map(holder -> member(holder.node())).toList();
    }

    /** A node is struck off everywhere when it is removed, so every holder is a member. */
    private Member member(int node) {
        return Objects.requireNonNull(root.view().members().get(node));
    }
}
