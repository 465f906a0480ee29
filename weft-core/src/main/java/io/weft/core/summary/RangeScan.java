package io.weft.core.summary;

import io.weft.client.read.Assembler;
import io.weft.client.read.Chunk;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.ReadContext;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.net.Loop;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Tallies a range by reading it from the log, where the brokers' notes cannot. */
final class RangeScan implements ChunkSource.Listener {
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int MAX_STALLED_TICKS = 40;

    private final long to;
    private final Tally tally;
    private final Consumer<Optional<Tally>> onDone;
    private final BatchReader batch = new BatchReader();
    private final ChunkSource source;
    private final Loop.Timer watchdog;

    /** {@code onDone} gets nothing if the range could not be read. */
    RangeScan(ReadContext context, long from, long to, List<Partitioned> topics, Consumer<Optional<Tally>> onDone) {
        this.to = to;
        this.tally = new Tally(to - from, topics, true);
        this.onDone = onDone;
        this.source = new Assembler(List.of(context), from, to, BUFFER_BYTES, BUFFER_BYTES, this);
        this.watchdog = context.loop().every(MAX_STALLED_TICKS * ChunkSource.TICK_NS, this::giveUpIfStalled);
    }

    @Override
    public void onChunk(Chunk chunk) {
        for (int i = 0; i < chunk.batches(); i++) {
            batch.wrapChecked(chunk.buffer(i), chunk.index(i), chunk.length(i));
            long position = chunk.position(i);
            long latestMs = batch.latestTimestampMs();
            int end = (int) Math.min(batch.messages(), chunk.endPosition() - position);
            for (int message = (int) Math.max(0, chunk.firstPosition() - position); message < end; message++) {
                Tally.Topic topic = tally.topic(batch.topic(message));
                if (topic != null) {
                    topic.add(topic.partitionOf(batch.routing(message)), position + message, 1, latestMs);
                }
            }
        }
        chunk.release();
        if (chunk.endPosition() >= to) {
            end(Optional.of(tally));
        }
    }

    @Override
    public void onFailure(Failure failure) {
        end(Optional.empty());
    }

    private void giveUpIfStalled() {
        if (source.stalledTicks() >= MAX_STALLED_TICKS) {
            end(Optional.empty());
        }
    }

    private void end(Optional<Tally> result) {
        source.close();
        watchdog.cancel();
        onDone.accept(result);
    }
}
