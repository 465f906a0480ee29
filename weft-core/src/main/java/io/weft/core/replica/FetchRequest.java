package io.weft.core.replica;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import org.jspecify.annotations.Nullable;

/** A {@code FETCH} frame: one or more ranges, raw or under a filter. */
final class FetchRequest {
    private static final int RANGE_BYTES = 2 * Integer.BYTES;

    final int id;
    final long segment;

    /** The number of a filter, or a negative one for raw bytes. */
    final int filter;

    final int[] offsets;
    final int[] lengths;

    /** Of all its ranges together. */
    final int length;

    /** Where its last range ends. */
    final long end;

    /** Throws {@link io.weft.protocol.wire.MalformedException} unless the frame is well formed. */
    FetchRequest(ByteBuf body) {
        boolean raw = body.readableBytes() == FetchMessages.FETCH_BYTES;
        int furtherBytes = raw ? 0 : body.readableBytes() - FetchMessages.FETCH_BYTES - Integer.BYTES;
        int ranges = 1 + furtherBytes / RANGE_BYTES;
        require(
                furtherBytes >= 0 && furtherBytes % RANGE_BYTES == 0 && ranges <= FetchMessages.MOST_RANGES,
                "wrong size of FETCH frame");
        id = body.readInt();
        segment = body.readLong();
        offsets = new int[ranges];
        lengths = new int[ranges];
        offsets[0] = body.readInt();
        lengths[0] = body.readInt();
        filter = raw ? -1 : body.readInt();
        require(filter == -1 || isFilterNumber(filter), "FETCH with no such filter");
        for (int i = 1; i < ranges; i++) {
            offsets[i] = body.readInt();
            lengths[i] = body.readInt();
        }
        long bytes = 0;
        long reached = 0;
        for (int i = 0; i < ranges; i++) {
            bytes += lengths[i];
            require(offsets[i] >= reached && lengths[i] > 0 && bytes <= Records.MAX_BYTES, "FETCH out of range");
            reached = (long) offsets[i] + lengths[i];
        }
        length = (int) bytes;
        end = reached;
    }

    static boolean isFilterNumber(int number) {
        return number >= 0 && number < FetchMessages.FILTERS;
    }

    /** About how long the answer is, if keys are even. */
    int likelyBytes(@Nullable Filter wanted) {
        return wanted == null ? length : (int) ((long) length * wanted.slots().size() / Slots.COUNT) + length / 64;
    }

    boolean isUnpaced() {
        return (id & FetchMessages.UNPACED) != 0;
    }

    boolean isOfRepair() {
        return (id & FetchMessages.OF_REPAIR) == FetchMessages.OF_REPAIR;
    }

    boolean isOfStandby() {
        return (id & FetchMessages.OF_STANDBY) != 0;
    }
}
