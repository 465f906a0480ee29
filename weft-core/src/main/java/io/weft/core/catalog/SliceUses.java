package io.weft.core.catalog;

import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SegmentUses;
import io.weft.core.root.RootState;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/** Checks and applies what a slice does with segments of batches, as its {@link SegmentUses} say. */
record SliceUses(RootState root, UnclosedSegments unclosed, Pins pins, Tallies tallies) {
    @Nullable
    Failure check(Proposal slice) {
        for (int i = 0; i < slice.segments(); i++) {
            long segment = slice.segment(i);
            int use = slice.segmentEnd(i);
            if (!unclosed.contains(segment) && !((use >= 0 || use == SegmentUses.UNPIN) && pins.has(segment))) {
                return new Failure(Failure.Code.FENCED, "the slice refers to closed segment " + segment);
            }
        }
        return null;
    }

    void apply(Proposal slice, Propose.Grant grant) {
        for (int i = 0; i < slice.segments(); i++) {
            use(slice, i, grant);
        }
    }

    private void use(Proposal slice, int number, Propose.Grant grant) {
        long segment = slice.segment(number);
        int use = slice.segmentEnd(number);
        if (use == SegmentUses.PIN) {
            pins.pin(segment);
        } else if (use == SegmentUses.UNPIN) {
            pins.unpin(segment);
        } else if (use < 0) {
            unclosed.order(segment, SegmentUses.stagedEnd(use), Long.MIN_VALUE, 0, Tally.NO_EPOCH);
        } else {
            long lastPosition = grant.firstPosition() + slice.messages() - 1;
            boolean isTallied = slice.hasOrderedBytes() && root.view().hasFormat(7);
            int bytes = isTallied ? slice.orderedBytes(number) : 0;
            if (!unclosed.contains(segment)) {
                pins.raiseMark(segment, lastPosition);
                tallies.addToPinned(segment, bytes, isTallied ? grant.epoch() : Tally.INEXACT);
            } else if (isTallied) {
                unclosed.order(segment, use, lastPosition, bytes, grant.epoch());
            } else {
                unclosed.reference(segment, use, lastPosition);
            }
        }
    }
}
