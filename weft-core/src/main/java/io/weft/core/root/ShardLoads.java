package io.weft.core.root;

import io.weft.core.epoch.Proposal;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.segment.RecordRef;
import java.util.Arrays;

/**
 * How busy each shard has lately been, in bytes of slices a second, which follow its batches. It is no part of the
 * replicated state: only the leader's plans depend on it.
 */
final class ShardLoads {
    static final long PERIOD_NS = 5_000_000_000L;

    private final long[] counted = new long[Buckets.COUNT];
    private final long[] last = new long[Buckets.COUNT];
    private final long[] lasting = new long[Buckets.COUNT];
    private long totalBytes;

    void count(Proposal slice) {
        RecordRef stored = slice.stored();
        int bytes = stored == null ? slice.bodyBytes() : stored.length();
        counted[slice.shard()] += bytes;
        totalBytes += bytes;
    }

    /** Of all shards, since this node started. */
    long totalBytes() {
        return totalBytes;
    }

    /** Only load that has lasted for two periods counts, so a burst moves nothing. */
    void endPeriod() {
        for (int shard = 0; shard < counted.length; shard++) {
            lasting[shard] = Math.min(last[shard], counted[shard]) * 1_000_000_000L / PERIOD_NS;
            last[shard] = counted[shard];
            counted[shard] = 0;
        }
    }

    /** Starts afresh, so that a step is judged by what happens after it. */
    void forget() {
        Arrays.fill(counted, 0);
        Arrays.fill(last, 0);
        Arrays.fill(lasting, 0);
    }

    long of(int shard) {
        return lasting[shard];
    }
}
