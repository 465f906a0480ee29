package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.file.FileInfo;
import io.weft.core.archive.file.FileWriter;
import io.weft.core.history.Lineage;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores a job's files and pages, one at a time, and reads each back before it counts. */
final class JobFiles {
    static final String WRITTEN_BYTES = "weft.archive.written.bytes";

    private final Job job;
    private final JobInput input;
    private final Counter writtenBytes;
    private @Nullable SegmentSink segments;
    private int stored;

    JobFiles(Job job, JobInput input) {
        this.job = job;
        this.input = input;
        this.writtenBytes = job.worker.host().metrics().counter(WRITTEN_BYTES);
    }

    /** Takes over the bytes. */
    CompletableFuture<FileEntry> store(long series, FileWriter.Written file) {
        long[] topics = TopicFilter.of(
                series == FileEntry.WHOLE_LOG ? List.copyOf(file.after().keySet()) : List.of());
        return store(series, file.info(), topics, file.bytes());
    }

    CompletableFuture<FileEntry> store(long series, FileInfo info, long[] topics, ByteBuf bytes) {
        int history =
                requireNonNull(job.worker.cluster().view().fact(Lineage.class)).number();
        return put(bytes, new FileLabel(history, series, info, isThinned(series, info)).suffix())
                .thenCompose(place -> {
                    FileEntry entry = new FileEntry(series, info, place, topics);
                    return job.open(entry).check().thenApply(checked -> entry);
                });
    }

    CompletableFuture<ManifestTree.Link> store(ManifestTree.Page page) {
        ByteBuf bytes = Unpooled.wrappedBuffer(Wire.toBytes(ManifestTree.Page.class, page));
        int length = bytes.readableBytes();
        int crc = new Records().crc(bytes, 0, length);
        return put(bytes, "")
                .thenApply(place -> page.linkAt(place, length, crc))
                .thenCompose(link -> job.worker.manifest().page(link).thenApply(checked -> link));
    }

    private boolean isThinned(long series, FileInfo info) {
        if (input.task().kind() != Task.Kind.TIDY) {
            return !input.task().kind().copies() && series != FileEntry.WHOLE_LOG;
        }
        KeptTopic kept = input.topics().get(0);
        return kept.compact()
                || kept.compactedTo() > 0
                || requireNonNull(job.worker.topics().topic(kept.name())).highestFloor() > info.from();
    }

    private CompletableFuture<StoredFile> put(ByteBuf bytes, String label) {
        String name = input.prefix() + stored++ + label;
        writtenBytes.increment(bytes.readableBytes());
        return completedFuture(bytes)
                .thenCompose(borrowed -> put(name, borrowed))
                .whenComplete((file, thrown) -> bytes.release());
    }

    private CompletableFuture<StoredFile> put(String name, ByteBuf borrowed) {
        job.noteProgress();
        if (input.usesObjectStore()) {
            return job.worker
                    .manifest()
                    .objectStore()
                    .thenCompose(store -> job.upload(store, name, borrowed.retain()))
                    .thenApply(done -> new StoredFile(name, List.of()));
        }
        segments = segments == null ? new SegmentSink(job) : segments;
        return segments.put(name, borrowed);
    }
}
