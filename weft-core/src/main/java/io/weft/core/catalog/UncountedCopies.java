package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.CatalogMessages.CountCopies;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.wire.Done;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;

/**
 * Lets only publishers' bytes trim the log. {@code retention.bytes} leaves out what a recovery has put back, old segments that only a later commit keeps, and each repaired copy that
 * would bring the next trim nearer.
 *
 * <p>So a broker may hold more than its limit, but only for as long as publishers do not need the room. Once they have nearly
 * filled its disk, such copies are counted after all, a few at a time, and retention makes room.
 */
final class UncountedCopies {
    /** Such a disk gets back this fraction of its limit at a time. */
    private static final int FREED_SHARE = 32;

    private final RootState root;
    private final ClosedSegments closed;
    private final Retention retention;

    /** The segments that recoveries have written, open or closed. Those that have gone stay until the next is added. */
    private final LongSortedSet substitutes = new LongRBTreeSet();

    UncountedCopies(RootState root, ClosedSegments closed, Retention retention) {
        this.root = root;
        this.closed = closed;
        this.retention = retention;
    }

    void register(Requests requests) {
        requests.command(CountCopies.class, this::count);
    }

    void addSubstitutes(long openSegment) {
        if (substitutes.add(openSegment)) {
            substitutes.removeIf((long segment) -> closed.holders(segment) == null
                    && !root.view().unclosedSegments().containsKey(segment));
        }
    }

    boolean hasSubstitutes(long segment) {
        return substitutes.contains(segment);
    }

    boolean isExempt(long segment) {
        return hasSubstitutes(segment) || closed.isOutlived(segment);
    }

    /** For a closed segment whose holders have been listed anew. */
    void onListed(long segment) {
        if (isExempt(segment)) {
            closed.leaveUncounted(segment);
        }
    }

    /** Whether a copy can go to a broker without a trim. */
    boolean mayMove(long segment, int node) {
        return isExempt(segment) || leaves(segment, node, 0);
    }

    void save(ByteBuf out) {
        out.writeInt(substitutes.size());
        substitutes.forEach((long segment) -> out.writeLong(segment));
    }

    void clear() {
        substitutes.clear();
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            substitutes.add(in.readLong());
        }
    }

    /** A copy that repair has made counts if it leaves its broker as far from its limit as the nearest broker is. */
    Holder made(long segment, int node) {
        long leastRoom = root.view().members().values().stream()
                .filter(member -> member.has(Role.BROKER))
                .mapToLong(member -> room(member.id()))
                .min()
                .orElse(0);
        return new Holder(node, true, isExempt(segment) || !leaves(segment, node, Math.max(0, leastRoom)));
    }

    /** A copy that a broker had already counts as it did before, if it still fits. */
    Holder found(long segment, int node) {
        return new Holder(node, false, isExempt(segment) || !leaves(segment, node, 0));
    }

    private Done count(CountCopies command) {
        int node = command.node();
        if (!isBeyondLimit(node)) {
            return new Done();
        }
        long leastRoom = -retention.limitOf(node) / FREED_SHARE;
        for (long segment : closed.heldBy(node, 0, Integer.MAX_VALUE)) {
            if (room(node) < leastRoom) {
                break;
            }
            List<Holder> holders = closed.holdersInFull(segment);
            if (holders.stream().anyMatch(holder -> holder.node() == node && holder.uncounted())) {
                holders.replaceAll(
                        holder -> holder.node() == node ? new Holder(node, holder.standIn(), false) : holder);
                closed.setHolders(segment, holders);
            }
        }
        retention.legacy().fit(node);
        return new Done();
    }

    private boolean isBeyondLimit(int node) {
        return closed.uncountedBytesOn(node) > 0 && closed.uncountedBytesOn(node) > room(node);
    }

    private boolean leaves(long segment, int node, long roomBytes) {
        return closed.get(segment).kind() != Kind.BATCHES
                || retention.limitOf(node) == Setting.UNLIMITED
                || room(node) - closed.keptBytes(segment) >= roomBytes;
    }

    private long room(int node) {
        return retention.limitOf(node) - closed.batchBytesOn(node);
    }
}
