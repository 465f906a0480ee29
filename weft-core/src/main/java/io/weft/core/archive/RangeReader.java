package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.read.ArchiveSource;
import io.weft.client.read.Assembler;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.ReadChunk;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.FileWriter;
import io.weft.core.archive.file.OrderTimes;
import io.weft.core.epochlog.EpochTimes;
import io.weft.core.host.Steps;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands a job the chunks of a range of the log, one at a time, and says when they were ordered. What the brokers have trimmed, it takes from the whole log's files. */
final class RangeReader implements ChunkSource.Listener {
    private static final long MOST_STALLED_TICKS = 20 * Archiver.TICK_NS / ChunkSource.TICK_NS;
    private static final Failure STALLED = new Failure(Failure.Code.UNAVAILABLE, "it cannot read the log");

    /** More would only wait while a file is stored, in memory that the pool must fetch afresh each time. */
    private static final int MOST_AHEAD_BYTES = FileWriter.SECTION_BYTES;

    private final Job job;
    private final ArrayDeque<ReadChunk> chunks = new ArrayDeque<>();
    private CompletableFuture<ReadChunk> wanted = failedFuture(new Steps.Stopped(STALLED));

    private Filter filter = Filter.ALL;
    private @Nullable ChunkSource source;
    private long position;
    private long to;

    RangeReader(Job job) {
        this.job = job;
    }

    /** With no topics it reads all. */
    void open(long from, long end, List<String> topics) {
        job.noteProgress();
        filter = new Filter(topics, Slots.ALL);
        position = from;
        to = end;
        readBrokers();
        job.everyTick(() -> {
            if (requireNonNull(source).stalledTicks() > MOST_STALLED_TICKS && !wanted.isDone()) {
                job.fail(STALLED);
            }
        });
        job.onEnd(this::close);
    }

    /** The job's end does this too. */
    void close() {
        requireNonNull(source).close();
        chunks.forEach(ReadChunk::release);
        chunks.clear();
    }

    /** The caller releases it. */
    CompletableFuture<ReadChunk> next() {
        wanted = job.step();
        if (!chunks.isEmpty()) {
            wanted.complete(chunks.remove());
        }
        return wanted;
    }

    CompletableFuture<EpochTimes> timesFrom(long first) {
        CompletableFuture<EpochTimes> times = job.step();
        job.worker.epochs().timesFrom(job.loop, first, times);
        return times.exceptionallyCompose(
                thrown -> isArchived(Steps.cause(thrown)) ? archivedTimes(first, thrown) : failedFuture(thrown));
    }

    @Override
    public void onChunk(ReadChunk chunk) {
        position = chunk.endPosition();
        if (!wanted.complete(chunk)) {
            chunks.add(chunk);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        if (source instanceof Assembler && isArchived(failure)) {
            ArchiveMessages.Wanted all = new ArchiveMessages.Wanted(
                    filter, Principal.UNKNOWN_SCOPE, true, ArchiveMessages.ALL_PARTITIONS, List.of());
            source = new ArchiveSource(
                    job.worker.archiveReads(),
                    all,
                    position,
                    to,
                    (int) job.worker.fileBytes(),
                    this,
                    this::readBrokers);
        } else {
            job.fail(failure);
        }
    }

    private void readBrokers() {
        source = new Assembler(
                job.worker.reads(),
                position,
                to,
                filter.isAll() ? null : filter,
                (int) Math.min(MOST_AHEAD_BYTES, job.worker.fileBytes()),
                this);
    }

    private boolean isArchived(Failure failure) {
        return failure.code() == Failure.Code.TRIMMED
                && ArchiveBounds.in(job.worker.cluster().view()).hasWholeLog();
    }

    private CompletableFuture<EpochTimes> archivedTimes(long first, Throwable trimmed) {
        return job.worker.manifest().files(first, List.of(), 1).thenCompose(listing -> {
            if (first < listing.logStart() || listing.files().isEmpty()) {
                return failedFuture(trimmed);
            }
            ArchiveFile file = listing.files().get(0);
            return file.footer()
                    .thenCompose(footer -> file.read(footer.times(), OrderTimes.class))
                    .thenApply(times -> new EpochTimes(
                            times.positions(), times.wallMs(), file.info().to()));
        });
    }
}
