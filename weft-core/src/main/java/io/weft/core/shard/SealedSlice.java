package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Propose;
import java.util.List;
import java.util.function.Consumer;

/** A slice that will not change any more, with everything that waits for its grant. See {@link Propose} for the rest. Its proposer releases the bytes. */
record SealedSlice(
        long number,
        int messages,
        ByteBuf bytes,
        long viewVersion,
        long[] segments,
        int[] segmentEnds,
        ShardOutcomeFrames answers,
        List<Waiter> waiters,
        long sealedNs) {
    /** Exactly one of the two runs. */
    record Waiter(Consumer<Propose.Grant> onGranted, Runnable onDeposed) {}
}
