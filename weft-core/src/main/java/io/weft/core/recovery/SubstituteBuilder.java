package io.weft.core.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.core.archive.file.Rows;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes batches of files' messages. Each is a run of one old batch, with its publisher and its sequence numbers. They are compressed,
 * since the old one may have been.
 */
final class SubstituteBuilder {
    private final ByteBufAllocator allocator;
    private final BiConsumer<PositionRange, ByteBuf> onBatch;
    private final ByteBuf body = Unpooled.buffer();
    private @Nullable Run run;

    private record Run(long position, long publisher, long sequence, BatchBuilder batch) {
        long end() {
            return position + batch.messages();
        }
    }

    /** A batch's bytes are lent for the call. */
    SubstituteBuilder(ByteBufAllocator allocator, BiConsumer<PositionRange, ByteBuf> onBatch) {
        this.allocator = allocator;
        this.onBatch = onBatch;
    }

    /** Until {@link #endRun}, they must be of one topic, and in order. */
    void add(Rows rows, int row) {
        if (run == null || rows.position(row) != run.end() || rows.place(row) == 0) {
            endRun();
            run = new Run(
                    rows.position(row),
                    rows.publisher(row),
                    rows.firstSequence(row) + rows.place(row),
                    new BatchBuilder(allocator, 0));
        }
        rows.copyBody(row, body.clear());
        run.batch.addBody(rows.topic(), rows.routing(row), body);
    }

    void endRun() {
        Run ended = run;
        if (ended == null) {
            return;
        }
        run = null;
        PositionRange range = new PositionRange(ended.position, ended.end());
        ByteBuf bytes = ended.batch.finish(Compression.ZSTD);
        try {
            Batches.stamp(bytes, 0, ended.publisher, ended.sequence);
            onBatch.accept(range, bytes);
        } finally {
            bytes.release();
        }
    }
}
