package io.weft.client.publish;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.publish.KeyedBatches;

/** One of the {@link KeyedBatches}, and what is known of the copies that have been sent of it. */
public final class KeyedBatch {
    /** Hears what the shard has said of one copy, or why a broker has refused it. The batch has then left its sender. */
    public interface Listener extends PublishReceipt {
        void onConflict(long lastPosition);

        /** The key has no message from the floor on, and the shard does not know what lies below. */
        void onBelowFloor(long floor);
    }

    final Batch batch;
    final long publisher;
    final Listener listener;

    /** The copies that may have been ordered, or may yet be. */
    int copiesInDoubt;

    int tag;

    /** Takes over the builder's buffer, until {@link #release}. */
    public KeyedBatch(BatchBuilder builder, int routing, long nowNs, Listener listener) {
        this.batch = new Batch(builder, Compression.NONE, nowNs, listener);
        this.publisher = KeyedBatches.publisher(routing);
        this.listener = listener;
    }

    /** Unless it is 0, this becomes the upper half of its sequence. */
    public void tag(int number) {
        tag = number;
    }

    /** Names it in the log, once it has been sent. */
    public long sequence() {
        return batch.sequence;
    }

    public boolean mayBeOrdered() {
        return copiesInDoubt > 0;
    }

    public void release() {
        batch.bytes.release();
    }
}
