package io.weft.core.topicindex;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For the latest batches that lie in one partition: that partition's count in the {@link Delta} before each. So the offset of
 * a Kafka producer's batch is found without a replay. The oldest are overwritten.
 */
final class RecentBatches {
    /** About what a batch takes here. */
    static final int BATCH_BYTES = 112;

    private final @Nullable Batch[] ring;
    private long added;

    /** {@code before} is the count from {@code deltaFrom} up to the batch. */
    record Batch(long position, long topic, int partition, long deltaFrom, Count before) {}

    RecentBatches(int capacity) {
        this.ring = new Batch[capacity];
    }

    /** In the order of their positions. */
    void add(Batch batch) {
        ring[(int) (added++ % ring.length)] = batch;
    }

    @Nullable
    Batch at(long position) {
        long low = Math.max(0, added - ring.length);
        for (long high = added; low < high; ) {
            long middle = (low + high) >>> 1;
            Batch batch = Objects.requireNonNull(ring[(int) (middle % ring.length)]);
            if (batch.position == position) {
                return batch;
            } else if (batch.position < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return null;
    }
}
