package io.weft.kafka.produce;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;

/**
 * Tells whether compressed records, which have expanded well, are one frame with nothing unchecked in or after it. Clients differ
 * on all else: librdkafka drops a second gzip member without a word, and stops for good at a byte after an LZ4 frame.
 */
final class Framing {
    private static final int LZ4_FLAGS_AT = 4;
    private static final int LZ4_HEADER_BYTES = 7;

    /** Independent blocks, and no size or checksum of the content, which Kafka's decoder does not check. */
    private static final int LZ4_PLAIN_FLAGS = 0x60;

    private static final int GZIP_HEADER_AND_TRAILER_BYTES = 18;

    private Framing() {}

    static boolean isOneLz4Frame(ByteBuffer packed) {
        ByteBuffer frame = packed.slice().order(ByteOrder.LITTLE_ENDIAN);
        if (frame.get(LZ4_FLAGS_AT) != LZ4_PLAIN_FLAGS) {
            return false;
        }
        frame.position(LZ4_HEADER_BYTES);
        int blockBytes;
        do {
            blockBytes = frame.getInt() & Integer.MAX_VALUE;
            frame.position(frame.position() + blockBytes);
        } while (blockBytes > 0);
        return !frame.hasRemaining();
    }

    static boolean isOneZstdFrame(ByteBuffer packed) {
        return Zstd.findFrameCompressedSize(packed.array(), start(packed), packed.remaining()) == packed.remaining();
    }

    private static int start(ByteBuffer packed) {
        return packed.arrayOffset() + packed.position();
    }

    /** Only expanding shows where a gzip member ends. */
    static final class Gunzip extends GZIPInputStream {
        private final int packedBytes;

        Gunzip(ByteBuffer packed) throws IOException {
            super(new ByteArrayInputStream(packed.array(), start(packed), packed.remaining()), 8 << 10);
            this.packedBytes = packed.remaining();
        }

        /** Once all has been read. */
        boolean wasOneFrame() {
            return inf.getBytesRead() + GZIP_HEADER_AND_TRAILER_BYTES == packedBytes;
        }
    }
}
