package io.weft.client.read;

import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reader's settings, as {@link io.weft.client.ReaderBuilder} describes them.
 *
 * @param group empty for none
 * @param stallTimeoutNs {@link Long#MAX_VALUE} for none
 * @param endMoves whether the position at which it stops is the present, and so moves on with compaction
 * @param readScope that of the user for whom a gateway reads, or 0
 */
public record ReadOptions(
        List<String> topics,
        Slots slots,
        List<Partitions> partitions,
        String group,
        boolean shared,
        int sessionTimeoutMs,
        RelayUse relays,
        int bufferBytes,
        long stallTimeoutNs,
        byte @Nullable [] key,
        boolean endMoves,
        long readScope) {
    /** Whether it returns every message of its topics in its slots, which is what the index counts. */
    boolean wantsWholeSlots() {
        return key == null && partitions.isEmpty();
    }
}
