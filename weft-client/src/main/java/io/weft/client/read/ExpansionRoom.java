package io.weft.client.read;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * The heap in which one loop's readers expand compressed batches. A reader has one batch expanded at a time, so it takes room for a
 * chunk's largest before it begins that chunk. It then waits for no other memory until it has released the chunk.
 */
final class ExpansionRoom {
    private final Loop loop;
    private final MemoryShare share;
    private final BatchReader batch = new BatchReader();

    ExpansionRoom(Loop loop, MemoryShare share) {
        this.loop = loop;
        this.share = share;
    }

    /** Completes on the loop once the chunk has room, which it keeps until its release. */
    CompletableFuture<Void> reserve(ReadChunk chunk) {
        int bytes = mostExpandedBytes(chunk);
        CompletableFuture<Void> taken = new CompletableFuture<>();
        if (bytes == 0 || share.takeOrWait(bytes, loop, () -> taken.complete(null))) {
            taken.complete(null);
        }
        chunk.afterRelease(() -> taken.thenRun(() -> share.giveBack(bytes)));
        return taken;
    }

    private int mostExpandedBytes(ReadChunk chunk) {
        int most = 0;
        for (int i = 0; i < chunk.batches(); i++) {
            batch.wrapChecked(chunk.buffer(i), chunk.index(i), chunk.length(i));
            most = Math.max(most, batch.compression() == Compression.NONE ? 0 : batch.bodyBytes());
        }
        return most;
    }
}
