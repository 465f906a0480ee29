package io.weft.core.archive.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Compresses one part after another onto the end of a file in memory. */
final class PartEncoder implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;
    /** For a block whose last bytes do not shrink, as when its values are encrypted. It is little more than a copy. */
    private static final int HASTY_LEVEL = -100;

    private static final int SAMPLE_BYTES = 4 << 10;
    private static final int MOST_PIECE_BYTES = 1 << 20;

    private final ByteBufAllocator allocator;
    private final CRC32C crc = new CRC32C();
    private final List<ByteBuf> pieces = new ArrayList<>();
    private ByteBuf piece = Unpooled.EMPTY_BUFFER;
    private @Nullable ZstdCompressCtx zstd;
    private byte[] packed = new byte[0];
    private long bytes;

    PartEncoder(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    long bytes() {
        return bytes;
    }

    Part add(Record value) {
        return add(Unpooled.wrappedBuffer(Wire.toBytes(value.getClass(), value)));
    }

    /** {@code plain} is on the heap. */
    Part add(ByteBuf plain) {
        int bound = (int) Zstd.compressBound(plain.writerIndex());
        if (packed.length < Integer.BYTES + bound) {
            packed = new byte[Integer.BYTES + bound + bound / 8];
        }
        int level = mayShrink(plain) ? ZSTD_LEVEL : HASTY_LEVEL;
        ByteBuffer.wrap(packed).putInt(plain.writerIndex());
        int length = Integer.BYTES
                + zstdAt(level)
                        .compressByteArray(
                                packed, Integer.BYTES, bound, plain.array(), plain.arrayOffset(), plain.writerIndex());
        crc.reset();
        crc.update(packed, 0, length);
        Part part = new Part(bytes, length, (int) crc.getValue());
        bytes += length;
        for (int done = 0; done < length; ) {
            if (!piece.isWritable()) {
                piece = allocator.directBuffer((int) Math.min(MOST_PIECE_BYTES, bytes));
                pieces.add(piece);
            }
            int step = Math.min(length - done, piece.writableBytes());
            piece.writeBytes(packed, done, step);
            done += step;
        }
        return part;
    }

    private boolean mayShrink(ByteBuf plain) {
        int sample = plain.arrayOffset() + plain.writerIndex() - SAMPLE_BYTES;
        return plain.writerIndex() < 4 * SAMPLE_BYTES
                || zstdAt(ZSTD_LEVEL).compressByteArray(packed, 0, packed.length, plain.array(), sample, SAMPLE_BYTES)
                        < SAMPLE_BYTES - SAMPLE_BYTES / 16;
    }

    private ZstdCompressCtx zstdAt(int level) {
        zstd = zstd == null ? new ZstdCompressCtx() : zstd;
        return zstd.setLevel(level);
    }

    /** Frees all but the file, until the next part. */
    void rest() {
        packed = new byte[0];
        if (zstd != null) {
            zstd.close();
            zstd = null;
        }
    }

    /** Hands over the file. */
    ByteBuf take() {
        ByteBuf file = allocator.compositeDirectBuffer(Integer.MAX_VALUE).addComponents(true, pieces);
        pieces.clear();
        return file;
    }

    @Override
    public void close() {
        rest();
        pieces.forEach(ByteBuf::release);
        pieces.clear();
    }
}
