package io.weft.core.summary;

import io.weft.client.read.Assembler;
import io.weft.client.read.Chunk;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.ReadContext;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a range of the log, for what summaries and brokers cannot tell. */
final class RangeScan implements ChunkSource.Listener {
    /** As a timeout: it goes on for as long as it gets anywhere, however slowly. */
    static final long PATIENT = -1;

    private static final long STALLED_NS = 30_000_000_000L;

    private final long to;
    private final Visitor visitor;
    private final Consumer<Boolean> onDone;
    private final BatchReader batch = new BatchReader();
    private final ChunkSource source;
    private final Loop loop;
    private final boolean patient;
    private final ReadAhead ahead;
    private final long beganNs;
    private Loop.Timer timeout;
    private long gotBytes;

    /** Takes each message, with the latest timestamp of its batch. */
    interface Visitor {
        void visit(long position, String topic, int slot, int partitioning, long latestMs);
    }

    /** {@code onDone} gets false if the range could not be read in time. */
    RangeScan(
            ReadContext context,
            ReadAhead ahead,
            long from,
            long to,
            @Nullable Filter filter,
            long timeoutNs,
            Visitor visitor,
            Consumer<Boolean> onDone) {
        this.to = to;
        this.visitor = visitor;
        this.onDone = onDone;
        this.source = new Assembler(context, from, to, filter, ahead.bytes(), this);
        this.loop = context.loop();
        this.ahead = ahead;
        this.beganNs = loop.nowNs();
        this.patient = timeoutNs == PATIENT;
        this.timeout = loop.schedule(patient ? STALLED_NS : timeoutNs, () -> end(false));
    }

    @Override
    public void onChunk(Chunk chunk) {
        for (int i = 0; i < chunk.batches(); i++) {
            batch.wrapChecked(chunk.buffer(i), chunk.index(i), chunk.length(i));
            gotBytes += chunk.length(i);
            long position = chunk.position(i);
            long latestMs = batch.latestTimestampMs();
            for (int message = 0; message < batch.messages(); message++) {
                long at = position + batch.place(message);
                if (chunk.firstPosition() <= at && at < chunk.endPosition()) {
                    visitor.visit(
                            at,
                            batch.topic(message),
                            Slots.ofRouting(batch.routing(message)),
                            batch.partitioning(message),
                            latestMs);
                }
            }
        }
        chunk.release();
        if (chunk.endPosition() >= to) {
            end(true);
        } else if (patient) {
            timeout.cancel();
            timeout = loop.schedule(STALLED_NS, () -> end(false));
        }
    }

    @Override
    public void onFailure(Failure failure) {
        end(false);
    }

    void cancel() {
        end(false);
    }

    private void end(boolean whole) {
        ahead.onScanned(gotBytes, loop.nowNs() - beganNs);
        source.close();
        timeout.cancel();
        onDone.accept(whole);
    }
}
