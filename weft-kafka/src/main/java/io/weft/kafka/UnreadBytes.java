package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has been taken from one socket and is in no request yet. Its start is always in memory, and the rest may be in a {@link SpillFile}. */
final class UnreadBytes {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadBytes.class);

    private final SpillFile file;
    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
    private final ArrayDeque<SpillFile.Block> spilled = new ArrayDeque<>(0);

    UnreadBytes(SpillFile file) {
        this.file = file;
    }

    void add(ByteBuf bytes) {
        buffers.add(bytes);
    }

    boolean isEmpty() {
        return buffers.isEmpty();
    }

    ByteBuf first() {
        return buffers.element();
    }

    void dropFirst() {
        buffers.remove().release();
        if (buffers.isEmpty() && !spilled.isEmpty()) {
            try {
                buffers.add(file.read(spilled.element()));
            } catch (IOException e) {
                LOG.error("Cannot read back what a Kafka client sent before it closed: {}", e.toString());
                throw new UncheckedIOException(e);
            }
            free(spilled.remove());
        }
    }

    long bytesInMemory() {
        return buffers.stream().mapToLong(ByteBuf::capacity).sum();
    }

    /** Call it once, when the socket has closed. What the file does not take stays in memory. */
    void spill() {
        if (buffers.size() < 2) {
            return;
        }
        ByteBuf first = buffers.remove();
        ByteBuf rest = Unpooled.wrappedBuffer(buffers.toArray(ByteBuf[]::new));
        buffers.clear();
        buffers.add(first);
        try {
            while (rest.isReadable()) {
                spilled.add(file.put(rest));
            }
            rest.release();
        } catch (IOException e) {
            LOG.warn("The temporary folder cannot take what Kafka's clients sent before they closed: {}", e.toString());
            buffers.add(rest);
            // The blocks come before the rest, so they are given up and their bytes are kept.
            rest.readerIndex(0);
            freeSpilled();
        }
    }

    void clear() {
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        freeSpilled();
    }

    private void freeSpilled() {
        spilled.forEach(this::free);
        spilled.clear();
    }

    private void free(SpillFile.Block block) {
        try {
            file.free(block);
        } catch (IOException e) {
            LOG.warn("Cannot close a temporary file: {}", e.toString());
        }
    }
}
