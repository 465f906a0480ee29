package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.AskCopies;
import io.weft.core.catalog.CatalogMessages.CopiesMissing;
import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.catalog.CatalogMessages.CopyPage;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.ShedCopies;
import io.weft.core.catalog.CatalogMessages.Surplus;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.cluster.Member;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Which copies of closed segments count, and the only place where a segment's holders change.
 *
 * <p>A copy counts while its node is up under the incarnation that last took an inventory. A holder is struck off only
 * on its own word, when it is removed, or for a new checked copy. A node may delete a copy only by the answer to a
 * command, and its commands take effect in the order in which it sent them or not at all.
 */
final class Copies {
    private static final int PAGE_COPIES = 4096;

    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final Retention retention;
    private final Map<Integer, Standing> standings = new TreeMap<>();

    /** The latest turn that was taken from a node, and whether that incarnation has taken its inventory. */
    private record Standing(long incarnation, long turn, boolean inventoried) {}

    Copies(RootState root, ClosedSegments closed, UnclosedSegments unclosed, Retention retention) {
        this.root = root;
        this.closed = closed;
        this.unclosed = unclosed;
        this.retention = retention;
    }

    void register(Requests requests) {
        requests.query(AskCopies.class, this::page);
        requests.command(Inventoried.class, this::onInventoried);
        requests.command(CopiesMissing.class, this::onMissing);
        requests.command(CopyMade.class, this::onMade);
        requests.command(ShedCopies.class, this::shed);
    }

    boolean isFullyReplicated(IntList nodes) {
        return nodes.intStream().filter(this::counts).count() > root.faults();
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

    /** An inventory waits for the segments of earlier incarnations to close, or it would leave them unchecked. */
    private CopyPage page(AskCopies request) {
        Replica node = request.node();
        requireUp(node);
        for (SegmentInfo segment : root.view().unclosedSegments().values()) {
            if (segment.replicas().stream()
                    .anyMatch(replica -> replica.node() == node.node() && !replica.equals(node))) {
                throw new Refusal(Failure.Code.NOT_FOUND, "segments of the node's last incarnation are still closing");
            }
        }
        long[] segments = closed.heldBy(node.node(), request.afterSegment(), PAGE_COPIES);
        return new CopyPage(Arrays.stream(segments).mapToObj(closed::get).toList());
    }

    private Done onInventoried(Inventoried command) {
        retention.setLimit(take(command.turn(), true), command.retentionBytes());
        return new Done();
    }

    private Done onMissing(CopiesMissing command) {
        int node = take(command.turn(), false);
        for (long segment : command.segments()) {
            strike(segment, node);
            // A root of format 1 passes over an open segment. The node reports it again once it has closed.
            if (root.view().upgraded()) {
                unclosed.strike(segment, node);
            }
        }
        return new Done();
    }

    private Done onMade(CopyMade command) {
        int node = take(command.turn(), false);
        IntList before = closed.holders(command.segment());
        if (before != null && !before.contains(node)) {
            IntList after = new IntArrayList(before);
            after.add(node);
            // The sort is stable, so a new copy that is not needed comes last and is the one that is left out.
            after.sort((a, b) -> Integer.compare(worth(b), worth(a)));
            closed.setHolders(command.segment(), after.subList(0, Math.min(after.size(), root.faults() + 1)));
            retention.fit(node);
        }
        return new Done();
    }

    private Surplus shed(ShedCopies command) {
        int node = take(command.turn(), false);
        return new Surplus(Arrays.stream(command.segments())
                .filter(segment -> {
                    IntList holders = closed.holders(segment);
                    return holders != null
                            ? !holders.contains(node) && isFullyReplicated(holders)
                            : segment < root.view().nextSegment()
                                    && !root.view().unclosedSegments().containsKey(segment);
                })
                .toArray());
    }

    private void strike(long segment, int node) {
        IntList holders = closed.holders(segment);
        if (holders != null && holders.contains(node)) {
            closed.setHolders(segment, IntArrayList.toList(holders.intStream().filter(other -> other != node)));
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

    private int worth(int node) {
        Member member = root.view().members().get(node);
        if (member == null || !member.up()) {
            return 0;
        }
        return member.draining() ? 1 : counts(node) ? 3 : 2;
    }
}
