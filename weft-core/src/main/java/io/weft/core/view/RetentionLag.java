package io.weft.core.view;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: how large the log may be while retention is behind. A new leader goes on with these bounds.
 *
 * @param mostMessages each trim makes room for as many messages as it takes
 * @param mostBytes of its batches, each counted once. It matters if the new messages are larger than the old
 * @param roomBytes what is left of that, rounded down to a power of two so that it seldom changes
 */
@Tag(0x5B7E20C9)
public record RetentionLag(long mostMessages, long mostBytes, long roomBytes) {
    public static final RetentionLag NONE = new RetentionLag(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    /** The root's leader sets the fact. */
    @Tag(0x19D4A6F3)
    public record Declare(RetentionLag lag) implements Request<Done>, Upgrade.Format3 {}

    public static RetentionLag in(ClusterView view) {
        RetentionLag fact = view.fact(RetentionLag.class);
        return fact == null ? NONE : fact;
    }

    public boolean isBehind() {
        return !equals(NONE);
    }

    /** Brokers take only a trickle while the log holds this many messages. */
    public long mostKept() {
        return roomBytes == 0 ? 0 : mostMessages;
    }
}
