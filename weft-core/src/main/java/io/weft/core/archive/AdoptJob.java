package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.JobMessages.Adopted;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.host.Steps;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Copies the next few of a series' objects that are another cluster's, for an {@link Adoption}. */
record AdoptJob(Job job, JobInput input, JobFiles files) {
    private static final int FILES_AT_ONCE = 32;

    CompletableFuture<JobResult> run() {
        boolean isRetry = input.task().to() > 0;
        SortedMap<FileEntry.Key, FileEntry> listed = new TreeMap<>();
        SortedMap<Long, Throwable> missed = new TreeMap<>();
        return job.worker
                .manifest()
                .scan(input.manifest(), input.task().series(), input.task().from(), List.of(), FILES_AT_ONCE)
                .thenCompose(next -> {
                    List<FileEntry> foreign = next.stream()
                            .filter(file -> !input.owns(file.stored().name()))
                            .toList();
                    if (!isRetry && input.manifest().head() != null) {
                        foreign.forEach(file -> listed.put(file.key(), file));
                    }
                    long to = next.size() < FILES_AT_ONCE
                            ? 0
                            : next.get(next.size() - 1).info().to();
                    return Steps.forEach(
                                    job.loop,
                                    foreign.stream()
                                            .filter(file -> file.stored().runs().isEmpty())
                                            .toList(),
                                    file -> copyIfWhole(file, listed, missed))
                            .thenCompose(done -> isRetry && listed.isEmpty() && !missed.isEmpty()
                                    ? failedFuture(missed.get(missed.firstKey()))
                                    : completedFuture(new Adopted(
                                            List.copyOf(listed.values()),
                                            to,
                                            missed.isEmpty() ? 0 : missed.firstKey())));
                });
    }

    /** One that is missing or damaged stays listed under its name, so that it can be put back. It must not hold up the others. */
    private CompletableFuture<?> copyIfWhole(
            FileEntry file, Map<FileEntry.Key, FileEntry> listed, Map<Long, Throwable> missed) {
        ArchiveFile original = job.open(file);
        return original.check()
                .thenApply(checked -> true)
                .exceptionallyCompose(thrown -> {
                    missed.put(file.info().to(), thrown);
                    return Steps.cause(thrown).isPassing() ? failedFuture(thrown) : completedFuture(false);
                })
                .thenCompose(isWhole -> !isWhole
                        ? completedFuture(null)
                        : original.source()
                                .get(0, Math.toIntExact(file.info().bytes()))
                                .thenCompose(bytes -> files.store(file.series(), file.info(), file.topics(), bytes))
                                .thenAccept(copy -> listed.put(file.key(), copy)));
    }
}
