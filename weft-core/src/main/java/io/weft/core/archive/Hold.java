package io.weft.core.archive;

import io.weft.core.view.SegmentHold;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Sized;
import java.util.HexFormat;

/**
 * A reason to keep the objects that were listed at one moment.
 *
 * @param id how operators name it. For a backup, that is its run
 * @param number rises with each hold
 * @param lastGeneration it needs no file of a later job
 * @param wallMs when it began, only to be shown
 * @param end if it ends by itself, the hour on the clock of the {@link HoldTable}, or for {@link Kind#INTERRUPTED} the log's start
 */
@Sized
record Hold(long id, long number, Kind kind, long lastGeneration, SegmentHold segments, long wallMs, long end) {
    /** The ordinal is stored. */
    enum Kind {
        COPYING("a backup that is being made"),
        BACKUP("a backup"),
        ENDING("that and earlier backups, for up to eight more days"),
        SHARED("any copy of this cluster, which a full stop or pause, a rollback or a recovery may have left"),
        /** It has only the few files of the jobs that were running when all voters stopped, and operators are not shown it. */
        INTERRUPTED(""),
        REFUSED("another attempt within an hour, since the store has refused to delete them");

        final String purpose;

        Kind(String purpose) {
            this.purpose = purpose;
        }
    }

    Hold narrowed(long generation, SegmentHold needed) {
        return new Hold(
                id, number, kind, Math.min(lastGeneration, generation), segments.intersection(needed), wallMs, end);
    }

    Hold as(Kind next, long generation, long nextEnd) {
        return new Hold(id, number, next, generation, SegmentHold.NONE, wallMs, nextEnd);
    }

    Status.Hold describe() {
        return new Status.Hold(HexFormat.of().toHexDigits(id), kind.purpose, wallMs, kind == Kind.SHARED);
    }
}
