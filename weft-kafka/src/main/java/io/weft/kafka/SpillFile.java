package io.weft.kafka;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Bytes for which one lane has no memory. They lie in one temporary file, which goes with its last block or with the process. */
final class SpillFile {
    private static final int BLOCK_BYTES = 16 << 10;

    private final BitSet used = new BitSet();
    private @Nullable FileChannel file;

    record Block(int number, int bytes) {
        long position() {
            return (long) number * BLOCK_BYTES;
        }
    }

    /** Takes as many of the bytes as fit in a block, or none if it fails. */
    Block put(ByteBuf bytes) throws IOException {
        Block block = new Block(used.nextClearBit(0), Math.min(BLOCK_BYTES, bytes.readableBytes()));
        ByteBuf part = bytes.slice(bytes.readerIndex(), block.bytes);
        while (part.isReadable()) {
            part.readBytes(file(), block.position() + part.readerIndex(), part.readableBytes());
        }
        used.set(block.number);
        bytes.skipBytes(block.bytes);
        return block;
    }

    ByteBuf read(Block block) throws IOException {
        ByteBuf bytes = Unpooled.wrappedBuffer(new byte[block.bytes]).clear();
        while (bytes.isWritable()) {
            if (bytes.writeBytes(file(), block.position() + bytes.writerIndex(), bytes.writableBytes()) < 0) {
                throw new EOFException("the temporary file has been cut short");
            }
        }
        return bytes;
    }

    void free(Block block) throws IOException {
        used.clear(block.number);
        if (used.isEmpty()) {
            FileChannel empty = file();
            file = null;
            empty.close();
        }
    }

    private FileChannel file() throws IOException {
        if (file == null) {
            file = FileChannel.open(Files.createTempFile("weft-kafka-", null), READ, WRITE, DELETE_ON_CLOSE);
        }
        return file;
    }
}
