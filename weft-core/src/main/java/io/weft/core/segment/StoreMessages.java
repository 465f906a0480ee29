package io.weft.core.segment;

import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * What is said on the {@code STORE} service.
 *
 * <p>An {@code APPEND} frame is a segment (8 bytes), the incarnation that the receiver was registered with (8), an
 * offset (4), and whole records. A {@code SYNCED} frame is a segment (8) and the offset below which all is synced (4).
 */
public final class StoreMessages {
    /** How a broker's refusal begins if its disk has failed. One that is still starting is unavailable too. */
    public static final String DISK_FAILED = "the disk failed: ";

    /** The lane for all but batches, so that small records never wait behind bulk syncs. Repair orders use it too. */
    public static final int SYSTEM_LANE = 1 << Records.LANE_BITS;

    public static final int APPEND_HEADER_BYTES = 20;
    public static final int SYNCED_BYTES = 12;

    private StoreMessages() {}

    /** The replica takes no more appends to this segment. What it said was synced still is. */
    @Tag(0x5F4ECA36)
    public record AppendRefused(long segment, Failure failure) {}

    /** How long a writer's last appends of batches took to be synced on this replica, there and back. It needs release 7. */
    @Tag(0x4A7D19E3)
    public record AppendsTook(long meanNs) {
        public static final long PERIOD_NS = 20_000_000;
    }

    /** Asks a replica that was full whether it takes appends on this lane again. It fails as full if not. */
    @Tag(0x38BD22D4)
    public record AskRoom() implements Request<Done> {}

    /** It fails, with the cause, while a broker's journal holds records that it has not been able to put in its copies. */
    @Tag(0x6DDDF43F)
    public record AskReplayed() implements Request<Done> {}

    /** Asks how far the records of a broker's copy are undamaged, from one that starts at an offset up to a length. It fails if the journal may have more. */
    @Tag(0xEE982DFC)
    public record AskIntact(long segment, int offset, int length) implements Request<Intact> {}

    /** {@code end} is the offset that was asked about if there is no good record there. */
    public record Intact(int end) {}

    /** Asks for the next undamaged records, from a place on, of copies with checkpoints of an earlier history. It needs format 3. */
    @Tag(0x3C91E7A4)
    public record ReadOldCheckpoints(long segment, int offset) implements Request<OldCheckpoints> {}

    /** Whole records, and where they are. There are none after the last. */
    public record OldCheckpoints(long segment, int offset, byte[] records) {}

    /** The root's leader says that another broker's copy has taken the place of this one's. It needs format 3. */
    @Tag(0x713BB1AB)
    public record CopyReplaced(long segment) {}

    /** How many of the following a leader gives one broker at once. */
    public static final int MOST_REPAIRS = 128;

    /** The root's leader asks a broker to copy a closed segment. The answer comes once the catalog lists the copy. A move, which needs format 4, names the holder that it {@code replaces}. */
    @Tag(0x91B10BAD)
    public record Repair(
            long segment,
            Kind kind,
            int length,
            long mark,
            @Added int replaces) implements Request<Done> {}
}
