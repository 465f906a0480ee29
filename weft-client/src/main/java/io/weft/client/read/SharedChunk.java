package io.weft.client.read;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.index.Tags;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A chunk of the {@link SharedTail}, with a tag for each topic of each batch. Its source may read on once every fanout has
 * spread it, and its buffers are freed when the last part of it is released too.
 */
final class SharedChunk {
    private static final int OVERHEAD_BYTES = 1024;

    private final ReadChunk chunk;
    private final long mark;
    private final Runnable returnCredit;
    private final AtomicInteger unspread;
    private final AtomicInteger holders = new AtomicInteger(1);
    private final Runnable release = this::release;

    /** Pairs of a batch's number and a tag. */
    private int[] tags;

    private int count;

    /** {@code mark} is how many bytes the tail had read before it. */
    SharedChunk(ReadChunk chunk, BatchReader reader, long mark, int fanouts) {
        this.chunk = chunk;
        this.mark = mark;
        this.returnCredit = chunk.takeReleaseTask();
        this.unspread = new AtomicInteger(fanouts);
        this.tags = new int[2 * chunk.batches()];
        for (int batch = 0; batch < chunk.batches(); batch++) {
            int slotPart =
                    Tags.slotPartOf(reader.wrapChecked(chunk.buffer(batch), chunk.index(batch), chunk.length(batch)));
            for (int topic = 0; topic < reader.topicCount(); topic++) {
                tags = 2 * count < tags.length ? tags : Arrays.copyOf(tags, 4 * count);
                tags[2 * count] = batch;
                tags[2 * count++ + 1] = Tags.of(reader.topicName(topic), slotPart);
            }
        }
    }

    long memoryBytes() {
        return chunk.bytes() + OVERHEAD_BYTES;
    }

    long endPosition() {
        return chunk.endPosition();
    }

    int tags() {
        return count;
    }

    int batch(int number) {
        return tags[2 * number];
    }

    int tag(int number) {
        return tags[2 * number + 1];
    }

    /** Some of its batches as a chunk that begins at or before it. */
    ReadChunk part(long firstPosition, int[] batches, int batchCount) {
        holders.incrementAndGet();
        return chunk.part(firstPosition, batches, batchCount, mark, release);
    }

    /** Each fanout calls it once. */
    void onSpread() {
        if (unspread.decrementAndGet() == 0) {
            returnCredit.run();
            release();
        }
    }

    private void release() {
        if (holders.decrementAndGet() == 0) {
            chunk.release();
        }
    }
}
