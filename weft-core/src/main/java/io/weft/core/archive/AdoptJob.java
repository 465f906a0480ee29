package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.JobMessages.Adopted;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.host.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Copies the next few of a series' objects that are another cluster's, for an {@link Adoption}. */
record AdoptJob(Job job, JobInput input, JobFiles files) {
    private static final int FILES_AT_ONCE = 32;

    CompletableFuture<JobResult> run() {
        List<FileEntry> copies = new ArrayList<>();
        return job.worker
                .manifest()
                .scan(input.manifest(), input.task().series(), input.task().from(), List.of(), FILES_AT_ONCE)
                .thenCompose(next -> Steps.forEach(
                                job.loop,
                                next.stream().filter(this::isForeign).toList(),
                                file -> copyIfWhole(file, copies))
                        .thenApply(done -> new Adopted(
                                copies,
                                next.size() < FILES_AT_ONCE
                                        ? 0
                                        : next.get(next.size() - 1).info().to())));
    }

    private boolean isForeign(FileEntry file) {
        return file.stored().runs().isEmpty() && !input.owns(file.stored().name());
    }

    /** One that is missing or damaged stays listed under its name, so that it can be put back. It must not hold up the others. */
    private CompletableFuture<?> copyIfWhole(FileEntry file, List<FileEntry> copies) {
        ArchiveFile original = job.open(file);
        return original.check()
                .thenApply(checked -> true)
                .exceptionallyCompose(
                        thrown -> Steps.cause(thrown).isPassing() ? failedFuture(thrown) : passOver(thrown))
                .thenCompose(isWhole -> !isWhole
                        ? completedFuture(false)
                        : original.source()
                                .get(0, Math.toIntExact(file.info().bytes()))
                                .thenCompose(bytes -> files.store(file.series(), file.info(), file.topics(), bytes))
                                .thenApply(copies::add));
    }

    private static CompletableFuture<Boolean> passOver(Throwable thrown) {
        LoggerFactory.getLogger(Adoption.class)
                .warn("The restore is not whole, since {}", Steps.cause(thrown).message());
        return completedFuture(false);
    }
}
