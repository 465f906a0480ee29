package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.protocol.segment.RecordRef;

/**
 * A run of archived epochs and the record that holds it.
 *
 * @param level 0 if the record is a block of epochs. Otherwise it is a page of spans of the level below
 */
record Span(int level, long firstEpoch, long endEpoch, long endPosition, long lastWallMs, RecordRef ref) {
    /** Stands for epochs that a recovery has given up. It has no record, and keeps its first position in that place. */
    static Span gap(long firstEpoch, long endEpoch, long firstPosition, long endPosition, long lastWallMs) {
        return new Span(0, firstEpoch, endEpoch, endPosition, lastWallMs, new RecordRef(firstPosition, 0, 0));
    }

    boolean isGap() {
        return ref.length() == 0;
    }

    long gapPosition() {
        return ref.segment();
    }

    /** A gap as its last epoch, with holes for all its positions. */
    Epoch gapEpoch() {
        ByteBuf out = Unpooled.buffer();
        Epoch.begin(out, endEpoch - 1, gapPosition(), lastWallMs, 0);
        int slices = 0;
        for (long left = endPosition - gapPosition(); left > 0; left -= Integer.MAX_VALUE, slices++) {
            Granted.writeHole(out, (int) Math.min(left, Integer.MAX_VALUE));
        }
        return Epoch.finish(out, slices);
    }
}
