package io.weft.protocol.batch;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** How a batch's bodies are stored. The ordinal is in the format, so new kinds go last. */
public enum Compression {
    NONE,
    LZ4,
    ZSTD;

    /** On batches of JSON it is one and a half times as quick as the default of 3, and no larger. */
    private static final int ZSTD_LEVEL = 1;

    /** Making a context costs more than compressing a few KiB. This many of each kind are kept, and others are freed. */
    private static final int IDLE_CONTEXTS = 16;

    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ArrayBlockingQueue<>(IDLE_CONTEXTS);
    private static final Queue<ZstdDecompressCtx> EXPANDERS = new ArrayBlockingQueue<>(IDLE_CONTEXTS);

    /** Loads its library, or throws {@link IllegalStateException}. */
    public void requireUsable() {
        try {
            if (this != NONE) {
                compress(new byte[1], new byte[64]);
            }
        } catch (LinkageError e) {
            throw new IllegalStateException(
                    "cannot load the library for " + this + " from " + System.getProperty("java.io.tmpdir") + " (" + e
                            + "): let -Djava.io.tmpdir name a folder with room, from which programs may run",
                    e);
        }
    }

    /**
     * Compresses the bodies that a buffer has from an index on, in place, unless they do not shrink. Returns how they are now stored.
     *
     * @param preamble only {@link #ZSTD} has room for one, and is then used in place of this
     */
    Compression pack(ByteBuf out, int index, @Nullable Preamble preamble) {
        Compression used = preamble == null ? this : ZSTD;
        int plainBytes = out.writerIndex() - index;
        byte[] packed;
        int length;
        try {
            packed = new byte[Math.max(0, plainBytes - (preamble == null ? 0 : preamble.bytes()))];
            length = used.compress(ByteBufUtil.getBytes(out, index, plainBytes, false), packed);
        } catch (OutOfMemoryError | LinkageError e) {
            return NONE; // The messages have been accepted, and are as good uncompressed.
        }
        if (length < 0) {
            return NONE;
        }
        out.writerIndex(index);
        if (preamble != null) {
            preamble.write(out);
        }
        out.writeBytes(packed, 0, length);
        return used;
    }

    /** Returns the compressed length, or -1 if the result does not fit. */
    int compress(byte[] plain, byte[] into) {
        try {
            if (this == LZ4) {
                return LZ4Factory.fastestInstance().fastCompressor().compress(plain, into);
            }
            ZstdCompressCtx context = Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCompressCtx::new);
            try {
                return context.setLevel(ZSTD_LEVEL).compress(into, plain);
            } finally {
                if (!COMPRESSORS.offer(context)) {
                    context.close();
                }
            }
        } catch (LZ4Exception | ZstdException e) {
            return -1;
        }
    }

    /** Returns whether the bytes expand to exactly fill the array. They may come from anyone. */
    boolean expand(byte[] stored, byte[] into) {
        try {
            if (this == LZ4) {
                return LZ4Factory.fastestInstance().safeDecompressor().decompress(stored, into) == into.length;
            }
            ZstdDecompressCtx context = Objects.requireNonNullElseGet(EXPANDERS.poll(), ZstdDecompressCtx::new);
            try {
                return context.decompress(into, stored) == into.length;
            } finally {
                if (!EXPANDERS.offer(context)) {
                    context.close();
                }
            }
        } catch (LZ4Exception | ZstdException | IndexOutOfBoundsException e) {
            return false;
        }
    }
}
