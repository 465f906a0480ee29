package io.weft.node;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.protocol.memory.MemoryShare;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes a file from its start with direct I/O, which takes only whole blocks from aligned memory.
 * The last, partial block is padded with zeros, and written again with the next append.
 */
final class DirectAppender implements Disk.Appender {
    /** One huge page where the C library asks for them, so that the disk gets a write as one piece of memory. */
    private static final int STAGE_BYTES = 2 << 20;

    private static final int SMALL_STAGE_BYTES = 128 << 10;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final ThreadLocal<ByteBuffer> stages;
    private final FileChannel channel;
    private final byte[] partial = new byte[BLOCK_BYTES];
    private int partialBytes;
    private long wholeBytes;

    /** Each thread that writes keeps an aligned buffer for good, which is a small one once the share is nearly taken. */
    static ThreadLocal<ByteBuffer> stages(MemoryShare memory) {
        return ThreadLocal.withInitial(() -> {
            // Aligning takes twice the size, and as much again stays for the small ones.
            boolean fits = memory.usedBytes() + 4L * STAGE_BYTES <= memory.limitBytes();
            int bytes = fits ? STAGE_BYTES : SMALL_STAGE_BYTES;
            memory.take(2L * bytes);
            return ByteBuffer.allocateDirect(2 * bytes).alignedSlice(bytes).slice(0, bytes);
        });
    }

    DirectAppender(Path file, ThreadLocal<ByteBuffer> stages) throws IOException {
        this.stages = stages;
        channel = FileChannel.open(file, WRITE, ExtendedOpenOption.DIRECT);
    }

    @Override
    public void appendAndSync(List<ByteBuf> pieces) throws IOException {
        ByteBuffer stage = stages.get().clear().put(partial, 0, partialBytes);
        for (int i = 0; i < pieces.size(); i++) {
            ByteBuf piece = pieces.get(i);
            for (int index = piece.readerIndex(); index < piece.writerIndex(); ) {
                int length = Math.min(piece.writerIndex() - index, stage.capacity() - stage.position());
                piece.getBytes(index, stage.limit(stage.position() + length));
                index += length;
                if (stage.position() == stage.capacity()) {
                    write(stage);
                }
            }
        }
        write(stage);
        channel.force(false);
    }

    private void write(ByteBuffer stage) throws IOException {
        partialBytes = stage.position() % BLOCK_BYTES;
        int whole = stage.position() - partialBytes;
        stage.limit(stage.capacity()).get(whole, partial, 0, partialBytes);
        stage.put(ZEROS, 0, Disk.restOfBlock(partialBytes)).flip();
        while (stage.hasRemaining()) {
            channel.write(stage, wholeBytes + stage.position());
        }
        wholeBytes += whole;
        stage.clear();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
