package io.weft.client.read;

import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;

/**
 * Delivers a range of the log as chunks that follow one another without gaps. It lives on one loop, and reads no
 * further while too many of its chunks are unreleased.
 */
public interface ChunkSource {
    /** How often sources look for silence. They count these ticks, so that their own pauses accuse nobody. */
    long TICK_NS = Times.FAST_TICK_NS;

    /** For how many ticks it has wanted more, and has neither got any of it nor heard that there is no more, or that it must wait. */
    int stalledTicks();

    /** No call to the listener follows. Chunks that were delivered stay valid. */
    void close();

    /** Is called on the source's loop, and never from within its constructor. */
    interface Listener {
        /** Takes over a chunk. */
        void onChunk(ReadChunk chunk);

        /** A tick has brought no chunk, but bytes of one, or word that its turn will come. */
        default void onProgress() {}

        /** The source has closed itself, after delivering all that lay before the failure. */
        void onFailure(Failure failure);
    }
}
