package io.weft.core.history;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A fact of the view: the buckets that a recovery rebuilt without some of their records, and whose loss no operator has
 * confirmed. Their groups and names are not served, since a group could skip messages and a name repeat them.
 *
 * @param buckets in rising order
 */
@Tag(0x3C9A51D7)
public record UnconfirmedLoss(int[] buckets) {
    public static final UnconfirmedLoss NONE = new UnconfirmedLoss(new int[0]);

    /** For status. */
    public static final String WAITING_FOR =
            "an operator to confirm with `weft admin recover` that groups and names may"
                    + " have been lost. Until then they are refused, and other publishers and readers are served";

    /** It is passing, so that clients carry on by themselves afterwards. */
    public static final Failure REFUSAL = new Failure(Failure.Code.UNAVAILABLE, "the cluster waits for " + WAITING_FOR);

    public static UnconfirmedLoss in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(UnconfirmedLoss.class), NONE);
    }

    public UnconfirmedLoss plus(int[] more) {
        return new UnconfirmedLoss(IntStream.concat(IntStream.of(buckets), IntStream.of(more))
                .sorted()
                .distinct()
                .toArray());
    }

    public boolean has(int bucket) {
        return Arrays.binarySearch(buckets, bucket) >= 0;
    }
}
