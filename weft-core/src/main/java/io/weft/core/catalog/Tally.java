package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.protocol.wire.Sized;

/**
 * How much of a segment of batches has got a position, with the digests' rows. Only that counts for {@code retention.bytes}. The rest is
 * staged, or <em>dead</em>: aborted, in conflict, refused, sent twice, or copied for a cut that never came.
 *
 * @param firstEpoch the first epoch that orders any of it, {@link #NO_EPOCH} or {@link #INEXACT}
 */
@Sized
public record Tally(long segment, int bytes, long firstEpoch) {
    /** Nothing of the segment has been ordered. */
    static final long NO_EPOCH = Long.MAX_VALUE;

    /** Not every slice has said its bytes, as before format 7, or a recovery has changed what the segment holds. */
    static final long INEXACT = -1;

    static Tally none(long segment) {
        return new Tally(segment, 0, NO_EPOCH);
    }

    /** For a segment of which only the length is known. */
    static Tally whole(Closed segment) {
        return new Tally(segment.id(), segment.length(), INEXACT);
    }

    Tally plus(int moreBytes, long epoch) {
        return new Tally(segment, bytes + moreBytes, Math.min(firstEpoch, epoch));
    }

    boolean isExact() {
        return firstEpoch != INEXACT;
    }

    boolean isNone() {
        return firstEpoch == NO_EPOCH;
    }
}
