package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.read.Assembler;
import io.weft.client.read.Chunk;
import io.weft.client.read.ChunkSource;
import io.weft.core.host.Steps;
import io.weft.core.index.EpochTimes;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Hands a job the chunks of a range of the log, one at a time, and says when they were ordered. */
final class RangeReader implements ChunkSource.Listener {
    private static final long MOST_STALLED_TICKS = 20 * Archiver.TICK_NS / ChunkSource.TICK_NS;
    private static final Failure STALLED = new Failure(Failure.Code.UNAVAILABLE, "it cannot read the log");

    private final Job job;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private CompletableFuture<Chunk> wanted = failedFuture(new Steps.Stopped(STALLED));

    RangeReader(Job job) {
        this.job = job;
    }

    /** With no topics it reads all. */
    void open(long from, long to, List<String> topics) {
        job.noteProgress();
        Filter filter = topics.isEmpty() || topics.size() > Filter.MAX_TOPICS ? null : new Filter(topics, Slots.ALL);
        ChunkSource source = new Assembler(job.worker.reads(), from, to, filter, (int) job.worker.fileBytes(), this);
        job.everyTick(() -> {
            if (source.stalledTicks() > MOST_STALLED_TICKS && !wanted.isDone()) {
                job.fail(STALLED);
            }
        });
        job.onEnd(() -> {
            source.close();
            chunks.forEach(Chunk::release);
        });
    }

    /** The caller releases it. */
    CompletableFuture<Chunk> next() {
        wanted = job.step();
        if (!chunks.isEmpty()) {
            wanted.complete(chunks.remove());
        }
        return wanted;
    }

    CompletableFuture<EpochTimes> timesFrom(long position) {
        CompletableFuture<EpochTimes> times = job.step();
        job.worker.epochs().timesFrom(job.loop, position, times);
        return times;
    }

    @Override
    public void onChunk(Chunk chunk) {
        if (!wanted.complete(chunk)) {
            chunks.add(chunk);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        job.fail(failure);
    }
}
