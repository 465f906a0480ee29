package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The catalog as recoveries and backups use it, on the root's loop. */
public final class Losses {
    private final RootState root;
    private final ClosedSegments closed;
    private final UnclosedSegments unclosed;
    private final Copies copies;
    private final UncountedCopies uncounted;

    /** A segment as far as it is referred to, and its holders. It is lost if it is closed and none of them is up as a broker. */
    public record Listed(Closed segment, int[] nodes, boolean lost) {}

    Losses(RootState root, ClosedSegments closed, UnclosedSegments unclosed, Copies copies, UncountedCopies uncounted) {
        this.root = root;
        this.closed = closed;
        this.unclosed = unclosed;
        this.copies = copies;
        this.uncounted = uncounted;
    }

    /** Says why the catalog may not know yet what is lost, or is empty. */
    public String unsettled() {
        ClusterView view = root.view();
        List<Member> brokers = view.members().values().stream()
                .filter(member -> member.up() && member.has(Role.BROKER))
                .toList();
        List<Integer> unchecked = brokers.stream()
                .map(Member::id)
                .filter(node -> !copies.counts(node))
                .toList();
        if (brokers.size() <= root.faults()) {
            return (root.faults() + 1) + " brokers to be up. Start some, if need be with empty folders";
        } else if (!unchecked.isEmpty()) {
            return "brokers " + unchecked + " to check their copies. Stop any whose disk has failed";
        }
        boolean closing = view.unclosedSegments().values().stream()
                .flatMap(segment -> segment.replicas().stream())
                .anyMatch(replica -> !view.isUp(replica.node(), replica.incarnation()));
        return closing ? "the segments of stopped nodes to close" : "";
    }

    /** Every segment that is referred to, by id. */
    public List<Listed> list() {
        List<Listed> all = new ArrayList<>();
        for (Holders group : closed.groups()) {
            int[] nodes = group.nodes.toIntArray();
            boolean lost = !isAnyUp(group.nodes);
            for (int i = 0; i < group.size(); i++) {
                all.add(new Listed(closed.get(group.segment(i)), nodes, lost));
            }
        }
        for (SegmentInfo info : root.view().unclosedSegments().values()) {
            int[] nodes =
                    info.replicas().stream().mapToInt(SegmentInfo.Replica::node).toArray();
            all.add(new Listed(unclosed.soFar(info), nodes, false));
        }
        all.removeIf(listed -> listed.segment.length() == 0);
        all.sort(Comparator.comparingLong(listed -> listed.segment.id()));
        return all;
    }

    /** Whether every closed segment has a copy that its broker has found since it started. */
    public boolean areAllHeld() {
        return copies.hasOneOfEach() && unsettled().isEmpty();
    }

    /** Whether a segment has a holder that is up. */
    public boolean isHeld(long segment) {
        IntList nodes = closed.holders(segment);
        return nodes != null && isAnyUp(nodes);
    }

    /** Whether a recovery has given up the end of a segment of batches. */
    boolean isShortened(long segment) {
        return closed.holders(segment) != null
                && closed.get(segment).kind() == SegmentInfo.Kind.BATCHES
                && GivenUp.of(root.view()).lacks(segment, Integer.MAX_VALUE);
    }

    /** From a command: shortens segments to what is left of them, and forgets those of which nothing is. */
    public void cut(List<GivenUp.Cut> cuts) {
        LongSet gone = new LongOpenHashSet();
        for (GivenUp.Cut cut : cuts) {
            if (closed.holders(cut.segment()) == null) {
                continue;
            }
            if (cut.keptBytes() == 0) {
                gone.add(cut.segment());
            } else {
                closed.shorten(cut.segment(), cut.keptBytes(), holdersOf(cut));
                uncounted.onListed(cut.segment());
            }
        }
        closed.remove(gone);
    }

    /** From a command: lists a segment of the archive that the root had forgotten, and that brokers have kept. */
    public void takeBack(GivenUp.Cut copy) {
        Closed segment = new Closed(copy.segment(), SegmentInfo.Kind.ARCHIVE, copy.keptBytes(), 0);
        closed.add(segment, Tally.whole(segment), holdersOf(copy));
    }

    private IntList holdersOf(GivenUp.Cut cut) {
        return IntArrayList.toList(Arrays.stream(cut.nodes())
                .filter(root.view().members()::containsKey)
                .limit(root.faults() + 1L));
    }

    private boolean isAnyUp(IntList nodes) {
        return nodes.intStream().anyMatch(root.view().hasFormat(3) ? copies::serves : this::isUp);
    }

    /** A recovery that was committed before format 3 took any node that was up for a holder. */
    private boolean isUp(int node) {
        Member member = root.view().members().get(node);
        return member != null && member.up();
    }
}
