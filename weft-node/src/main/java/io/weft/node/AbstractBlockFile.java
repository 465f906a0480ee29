package io.weft.node;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.BlockFile;
import io.weft.protocol.net.Loop;
import java.nio.ByteBuffer;
import java.util.List;

/** Turns each request to a real {@link BlockFile} into one transfer of aligned memory. */
abstract class AbstractBlockFile implements BlockFile {
    enum Direction {
        READ,
        WRITE
    }

    @Override
    public final void write(Loop loop, long offset, List<ByteBuf> pieces, Completion completion) {
        ByteBuf blocks = BlockBuffers.gather(pieces);
        transfer(loop, Direction.WRITE, offset, blocks.nioBuffer(), failure -> {
            blocks.release();
            completion.onDone(failure);
        });
    }

    @Override
    public final void read(Loop loop, long offset, ByteBuf into, int length, Completion completion) {
        ByteBuffer bytes = into.nioBuffer(into.writerIndex(), length);
        transfer(loop, Direction.READ, offset, bytes, failure -> {
            into.writerIndex(into.writerIndex() + bytes.position());
            completion.onDone(failure);
        });
    }

    /** Moves the buffer's position from zero to its limit, or for a read as far as the file goes. */
    abstract void transfer(Loop loop, Direction direction, long offset, ByteBuffer bytes, Completion completion);
}
