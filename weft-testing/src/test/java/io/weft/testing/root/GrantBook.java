package io.weft.testing.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.epoch.Propose;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Buckets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Every grant that a proposer got. It fails the test if two slices share a position, or one gets two grants. */
final class GrantBook {
    private record Granted(long generation, long sliceNumber, int messages) {}

    private final TreeMap<Long, Granted> byPosition = new TreeMap<>();
    private final Map<Granted, Long> positions = new HashMap<>();
    private final long[] lastGrantNs = new long[Buckets.COUNT];
    private final long[] lastGeneration = new long[Buckets.COUNT];
    private final long[] lastPosition = new long[Buckets.COUNT];
    private long longestStallNs;

    void record(ShardInfo shard, Propose slice, Propose.Grant grant, long nowNs) {
        Granted granted = new Granted(slice.generation(), slice.sliceNumber(), slice.messages());
        long first = grant.firstPosition();
        assertThat(positions.merge(granted, first, (old, repeat) -> old))
                .as("the grant of " + granted)
                .isEqualTo(first);
        assertThat(byPosition.merge(first, granted, (old, repeat) -> old))
                .as("the slice at " + first)
                .isEqualTo(granted);
        Map.Entry<Long, Granted> before = byPosition.lowerEntry(first);
        Long after = byPosition.higherKey(first);
        assertThat(before == null || before.getKey() + before.getValue().messages <= first)
                .isTrue();
        assertThat(after == null || first + slice.messages() <= after).isTrue();
        for (int bucket = shard.firstBucket(); bucket < shard.endBucket(); bucket++) {
            if (slice.generation() < lastGeneration[bucket]) {
                assertThat(first).as("the position of a deposed owner").isLessThan(lastPosition[bucket]);
                continue;
            }
            if (slice.generation() > lastGeneration[bucket]) {
                lastGeneration[bucket] = slice.generation();
                lastPosition[bucket] = first;
            }
            longestStallNs = Math.max(longestStallNs, nowNs - lastGrantNs[bucket]);
            lastGrantNs[bucket] = nowNs;
        }
    }

    void startWatch(long nowNs) {
        Arrays.fill(lastGrantNs, nowNs);
        longestStallNs = 0;
    }

    Duration longestStall(long nowNs) {
        return Duration.ofNanos(Math.max(
                longestStallNs, nowNs - Arrays.stream(lastGrantNs).min().orElseThrow()));
    }
}
