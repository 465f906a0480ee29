package io.weft.core.catalog;

import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.SegmentHold;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What writers and replicas ask of the catalog. Each may arrive late, or more than once. */
public final class CatalogMessages {
    private CatalogMessages() {}

    /**
     * Opens a segment.
     *
     * @param tag a random number by which a repeat is known, and gets the same segment
     */
    @Tag(0x318392F0)
    public record RegisterSegment(Replica writer, long tag, Kind kind, int lane, List<Replica> replicas)
            implements Request<SegmentInfo> {}

    /** The writer has finished with these segments, so they can be closed. */
    @Tag(0x8B863CFB)
    public record RetireSegments(long[] segments) implements Request<Done> {}

    /**
     * A closed segment.
     *
     * @param mark its last position, or for other kinds the highest mark that it was referred to with
     */
    public record Closed(long id, Kind kind, int length, long mark) {
        /** The mark of a segment while open transactions have batches in it. Its holders ask again, since it will fall. */
        public static final long PINNED = Long.MAX_VALUE;
    }

    /** Asks for a page of the copies that a node should have. It is refused while its old segments are closing. */
    @Tag(0xE4677E8C)
    public record AskCopies(Replica node, long afterSegment) implements Request<CopyPage> {}

    /** Copies in order of id. An empty page is the last. {@code wasteful} is as in {@link Fates}. */
    public record CopyPage(List<Closed> copies, @Added List<Tally> wasteful) {
        public CopyPage(List<Closed> copies) {
            this(copies, List.of());
        }
    }

    /** Asks what became of segments that a node has a copy of. */
    @Tag(0xDE37D2AE)
    public record AskFates(
            int node, long[] segments, @Added @Nullable DeletionMark known) implements Request<Fates> {
        public AskFates(int node, long[] segments) {
            this(node, segments, null);
        }
    }

    /** How many segments a leader had seen deleted by id. */
    @Sized
    public record DeletionMark(long leaderTerm, long count) {}

    /** The segments that were deleted by id since the asker's mark. Unless that is {@code complete}, any may have been. */
    @Sized
    public record Deletions(DeletionMark mark, boolean complete, long[] segments) {}

    /**
     * A segment that is in none of the three lists is not closed yet.
     *
     * @param listed closed, with this node as a holder
     * @param unlisted closed, without it. Only {@link ShedCopies} may say that such a copy can go
     * @param gone trimmed, released or never referred to, which is final
     * @param floors by kind: every closed segment whose mark is lower is gone
     * @param hold the root's, which the asker's view may not have yet
     * @param wasteful the final tallies of those listed segments whose copies may be thinned
     */
    public record Fates(
            List<Closed> listed,
            long[] unlisted,
            long[] gone,
            long[] floors,
            @Added @Nullable Deletions deletions,
            @Added @Nullable SegmentHold hold,
            @Added List<Tally> wasteful) {}

    /**
     * A change to a node's copies. The node numbers these within its incarnation, and the catalog refuses one that has
     * been overtaken. So a delayed claim cannot list a copy that the node has since deleted.
     */
    public record Turn(Replica node, long number) {}

    /** The node has every copy that is listed for it, but for those that it has reported missing. It goes on without the disks named. */
    @Tag(0x4758AACB)
    public record Inventoried(
            Turn turn, long retentionBytes, @Added List<String> failedDisks) implements Request<Done> {
        public Inventoried(Turn turn, long retentionBytes) {
            this(turn, retentionBytes, List.of());
        }
    }

    /** The node lacks these segments, or has found them damaged. One that is open closes. */
    @Tag(0xE49D0EF3)
    public record CopiesMissing(Turn turn, long[] segments) implements Request<Done> {}

    /** The node has a whole, checked and synced copy. In a move, it takes the place of the holder that it {@code replaces}. */
    @Tag(0xE5AECA4A)
    public record CopyMade(Turn turn, long segment, @Added int replaces) implements Request<Done> {
        public CopyMade(Turn turn, long segment) {
            this(turn, segment, 0);
        }
    }

    /** Tells the leader how much more a broker's disks can take, that together with its copies, and whether it lacks headroom or one of its disks. It is only a hint, and needs format 4. */
    @Tag(0x6B1F40D3)
    public record ReportRoom(
            int node,
            long spareBytes,
            long capacityBytes,
            boolean pressed,
            @Added boolean lacksADisk) implements Request<Done> {}

    /** Asks which of a node's unlisted copies the catalog would list now. */
    @Tag(0x7CCBC9BA)
    public record AskWanted(int node, long[] segments) implements Request<CopyPage> {}

    /** As {@link CopyMade}, for a copy that the node had already. It can take the place of one that repair has made. */
    @Tag(0x8D2118DC)
    public record CopyFound(Turn turn, long segment) implements Request<Done>, Upgrade.Format3 {}

    /** The node is short of room, so {@code retention.bytes} is to count some of the copies that it has left out. */
    @Tag(0xBD2768E4)
    public record CountCopies(int node) implements Request<Done>, Upgrade.Format3 {}

    /** A root that has been rolled back answers with a leader term that a node's view never gets. */
    @Tag(0x4E17A6D9)
    public record AskLeaderTerm() implements Request<PresentTerm> {}

    public record PresentTerm(long leaderTerm) {}

    /** Asks leave to delete copies. */
    @Tag(0x8E0801C7)
    public record ShedCopies(Turn turn, long[] segments) implements Request<Surplus> {}

    /** The segments that are gone, or have enough copies that count on other nodes. */
    public record Surplus(long[] segments) {}
}
