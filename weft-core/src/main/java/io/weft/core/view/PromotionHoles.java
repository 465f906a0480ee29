package io.weft.core.view;

import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The view's fact about the positions that promotions, restores and recoveries of voters have passed over. The epochs say the same, so it is only for counts,
 * and for work that is planned by position before they are read.
 *
 * @param bounds the first position and the end of each of the latest holes, rising
 */
@Sized
@Tag(0x57DB0011)
public record PromotionHoles(long[] bounds) {
    private static final PromotionHoles NONE = new PromotionHoles(new long[0]);
    private static final int MOST = 64;

    public static PromotionHoles in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(PromotionHoles.class), NONE);
    }

    public PromotionHoles plus(long first, long end) {
        return new PromotionHoles(LongStream.concat(LongStream.of(bounds), LongStream.of(first, end))
                .skip(bounds.length == 2 * MOST ? 2 : 0)
                .toArray());
    }

    /** How many positions of a range lie in holes. */
    public long positionsIn(long from, long to) {
        long positions = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            positions += Math.max(0, Math.min(to, bounds[i + 1]) - Math.max(from, bounds[i]));
        }
        return positions;
    }

    /** How many do not. It is 0 if the range ends before it begins. */
    public long messagesIn(long from, long to) {
        return Math.max(0, to - from) - positionsIn(from, to);
    }

    /** The lowest position from which there is nothing but holes up to this one. */
    public long backFrom(long end) {
        long first = before(end - 1);
        return first < end - 1 ? backFrom(first) : end;
    }

    /** The first position of the hole that has this one, or else this one. */
    public long before(long position) {
        for (int i = 0; i < bounds.length; i += 2) {
            if (bounds[i] <= position && position < bounds[i + 1]) {
                return bounds[i];
            }
        }
        return position;
    }

    /** The end of the hole that a range would end inside, or else its own end. */
    public long after(long end) {
        for (int i = 0; i < bounds.length; i += 2) {
            if (bounds[i] < end && end < bounds[i + 1]) {
                return bounds[i + 1];
            }
        }
        return end;
    }
}
