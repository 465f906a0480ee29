package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written and read in whole blocks, past the page cache, without making the caller wait. Any loop may use it.
 *
 * <p>Requests in flight end in any order, must not overlap a write, and are bounded by the caller. After a power cut each write
 * that was in flight is whole, missing or garbled, whatever became of the others. If only the process ended, such a write may be
 * readable without being durable.
 */
public interface BlockFile extends AutoCloseable {
    /**
     * Writes the pieces one after another from the start of a block, with zeros up to the end of the last block, and is done when they are
     * durable. Until then the caller keeps the list and the buffers as they are.
     *
     * <p>It is quickest to overwrite. One piece that is whole blocks of a {@link Disk#blockBuffer} is not copied.
     *
     * @param loop the calling loop
     */
    void write(Loop loop, long offset, List<ByteBuf> pieces, Completion completion);

    /** Adds whole blocks to a {@link Disk#blockBuffer} that holds whole blocks and has room. It adds less at the end of the file. */
    void read(Loop loop, long offset, ByteBuf into, int length, Completion completion);

    /** Nothing may be in flight. It blocks only if the file has been deleted. */
    @Override
    void close() throws IOException;

    /** Runs on the calling loop, and never inside the call. */
    interface Completion {
        /** After a failed write its blocks may hold anything. */
        void onDone(@Nullable IOException failure);
    }
}
