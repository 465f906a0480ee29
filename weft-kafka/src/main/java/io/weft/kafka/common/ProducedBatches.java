package io.weft.kafka.common;

import io.weft.protocol.memory.LruMap;
import io.weft.protocol.memory.MemoryShare;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The compressed batches that were last produced at this listener, as their producers sent them. A partition's consumers fetch
 * from the same listener, so those that keep up get these bytes, and nothing is compressed for them. Any thread may use it.
 */
public final class ProducedBatches {
    private static final int ENTRY_BYTES = 160;

    private final LruMap<Key, CompressedRecords> batches;
    private final long limitBytes;

    private final IntSupplier epoch;

    /** A recovery may give positions up. */
    private record Key(long position, long publisher, int epoch) {}

    /** {@code epoch} gives the leader epoch. */
    public ProducedBatches(MemoryShare share, int parts, IntSupplier epoch) {
        this.epoch = epoch;
        this.limitBytes = share.limitBytes() / parts;
        this.batches = new LruMap<>(share, limitBytes, (key, batch) -> true);
    }

    public synchronized void onOrdered(long position, long publisher, CompressedRecords batch) {
        long bytes = ENTRY_BYTES + (long) batch.bytes().length;
        if (bytes <= limitBytes && batches.makeRoom(bytes)) {
            batches.put(new Key(position, publisher, epoch.getAsInt()), batch, bytes);
        }
    }

    public synchronized @Nullable CompressedRecords at(long position, long publisher) {
        return batches.get(new Key(position, publisher, epoch.getAsInt()));
    }
}
