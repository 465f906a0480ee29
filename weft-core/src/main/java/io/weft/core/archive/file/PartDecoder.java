package io.weft.core.archive.file;

import static io.weft.protocol.wire.MalformedException.require;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checks and expands parts, for one thread. It throws {@link MalformedException} for a damaged one. */
public final class PartDecoder {
    /** Arrays that a very large message has grown beyond this are not kept. */
    private static final int KEPT_BYTES = 1 << 20;

    private final CRC32C crc = new CRC32C();
    private byte[] packed = new byte[0];
    private byte[] plain = new byte[0];

    /** The readable bytes of {@code stored} are the file's from {@code offset} on. */
    public <T> T read(ByteBuf stored, long offset, Part part, Class<T> type) {
        return Wire.read(expand(stored, offset, part), type);
    }

    /** The same for a block. The result is for {@link Rows}, and the caller releases it. */
    public ByteBuf rows(ByteBuf stored, long offset, Part part, ByteBufAllocator allocator) {
        ByteBuf block = expand(stored, offset, part);
        int count = block.getInt(0);
        for (int column = 0; column < Rows.DIFFERENCED; column++) {
            long value = 0;
            for (int row = 0; row < count; row++) {
                int index = Rows.index(column, row, count);
                value += block.getLong(index);
                block.setLong(index, value);
            }
        }
        return allocator.directBuffer(block.readableBytes()).writeBytes(block);
    }

    /** Only checks. */
    void check(ByteBuf stored, long offset, Part part) {
        require(part.end() - offset <= stored.readableBytes(), "it is cut short");
        packed = fit(packed, part.bytes());
        stored.getBytes(stored.readerIndex() + (int) (part.offset() - offset), packed, 0, part.bytes());
        crc.reset();
        crc.update(packed, 0, part.bytes());
        if ((int) crc.getValue() != part.crc()) {
            throw new MalformedException("wrong checksum at byte " + part.offset());
        }
    }

    private ByteBuf expand(ByteBuf stored, long offset, Part part) {
        check(stored, offset, part);
        int length = ByteBuffer.wrap(packed).getInt();
        plain = fit(plain, length);
        long expanded = Zstd.decompressByteArray(plain, 0, length, packed, Integer.BYTES, part.bytes() - Integer.BYTES);
        require(expanded == length, "a part has the wrong length");
        return Unpooled.wrappedBuffer(plain, 0, length);
    }

    private static byte[] fit(byte[] array, int bytes) {
        return array.length >= bytes && array.length <= KEPT_BYTES ? array : new byte[bytes + bytes / 8];
    }
}
