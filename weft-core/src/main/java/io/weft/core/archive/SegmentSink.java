package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.JobMessages.KeepRecords;
import io.weft.core.host.Steps;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a job's files into segments, as {@link SegmentSource} reads them. Each file gets segments of its own, so it can be deleted alone. */
final class SegmentSink {
    /** The root is told of so many records at a time, since a full segment stays open only for some seconds. */
    private static final int RECORDS_AT_ONCE = 128;

    private static final int MOST_TRIES = 4;
    private static final Failure FULL = new Failure(
            Failure.Code.FULL,
            "the brokers' disks have no room for the archive. Add brokers, or lower the retention of topics");

    private final Job job;
    private final SegmentWriter writer;
    private final List<RecordRef> unreported = new ArrayList<>();
    private CompletableFuture<Done> appended = completedFuture(new Done());

    SegmentSink(Job job) {
        this.job = job;
        this.writer = new SegmentWriter(
                job.worker.host(), job.worker.cluster(), SegmentInfo.Kind.ARCHIVE, 0, new SegmentWriter.Listener() {
                    @Override
                    public void onStored(long bytesLeft, long segment, int offset, int length) {
                        extend(unreported, new RecordRef(segment, offset, length));
                        if (bytesLeft == 0) {
                            job.loop.execute(() -> appended.complete(new Done()));
                        }
                    }

                    @Override
                    public boolean awaitsOrder(long segment) {
                        return unreported.stream().anyMatch(run -> run.segment() == segment);
                    }
                });
        job.onEnd(writer::close);
        job.everyTick(() -> {
            if (writer.isFull() && !appended.isDone()) {
                job.fail(FULL);
            }
        });
    }

    /** Borrows the bytes until it has ended. The record of a labelled name is a run of its own, which no reader of the file reaches. */
    CompletableFuture<StoredFile> put(String name, ByteBuf bytes) {
        List<RecordRef> runs = new ArrayList<>();
        ByteBuf left = bytes.slice();
        return Steps.repeat(
                        job.loop,
                        () -> append(
                                        left.readSlice(Math.min(
                                                left.readableBytes(), RECORDS_AT_ONCE * SegmentSource.PAYLOAD_BYTES)),
                                        MOST_TRIES)
                                .thenApply(kept -> {
                                    unreported.forEach(run -> extend(runs, run));
                                    unreported.clear();
                                    return left.isReadable();
                                }))
                .thenCompose(done -> FileLabel.in(name).isEmpty()
                        ? completedFuture(new Done())
                        : append(NameRecords.of(new StoredFile(name, runs)), MOST_TRIES))
                .thenApply(done -> {
                    runs.addAll(unreported);
                    unreported.clear();
                    runs.forEach(run -> writer.leave(run.segment()));
                    return new StoredFile(name, runs);
                });
    }

    private CompletableFuture<Done> append(ByteBuf part, int tries) {
        appended = job.step();
        for (ByteBuf left = part.slice(); left.isReadable(); ) {
            writer.append(
                    left.readSlice(Math.min(left.readableBytes(), SegmentSource.PAYLOAD_BYTES)), left.readableBytes());
        }
        return appended.thenCompose(stored -> job.askRoot(new KeepRecords(job.generation, List.copyOf(unreported))))
                .exceptionallyCompose(thrown -> {
                    if (tries == 1 || Steps.cause(thrown).code() != Failure.Code.NOT_FOUND) {
                        return failedFuture(thrown);
                    }
                    unreported.forEach(run -> writer.leave(run.segment()));
                    unreported.clear();
                    return append(part, tries - 1);
                });
    }

    private static void extend(List<RecordRef> runs, RecordRef next) {
        RecordRef last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
        if (last != null && last.segment() == next.segment() && last.end() == next.offset()) {
            runs.set(runs.size() - 1, new RecordRef(last.segment(), last.offset(), last.length() + next.length()));
        } else {
            runs.add(next);
        }
    }
}
