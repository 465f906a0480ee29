package io.weft.core.archive;

import io.weft.core.archive.JobMessages.Expired;
import io.weft.core.archive.JobMessages.Folded;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.Swept;
import io.weft.core.archive.JobMessages.Unlisted;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The jobs that read no messages. */
record Chores(Job job, JobInput input) {
    private static final int EXPIRED_AT_ONCE = 512;
    private static final int DELETED_AT_ONCE = 16;

    CompletableFuture<JobResult> expire() {
        Task task = input.task();
        return job.worker
                .manifest()
                .scan(input.manifest(), task.series(), 0, List.of(), EXPIRED_AT_ONCE + 1)
                .thenApply(first -> {
                    List<FileEntry> gone = first.stream()
                            .limit(EXPIRED_AT_ONCE)
                            .filter(file -> file.info().to() <= task.to())
                            .toList();
                    return new Expired(
                            gone,
                            gone.size() < first.size()
                                    ? first.get(gone.size()).info().to()
                                    : 0);
                });
    }

    CompletableFuture<JobResult> fold(JobFiles files) {
        List<StoredFile> pages = new ArrayList<>();
        long lastEdit = input.manifest().edits().stream()
                .mapToLong(ManifestTree.Edit::number)
                .max()
                .orElse(0);
        return job.worker
                .manifest()
                .tree
                .update(
                        input.manifest(),
                        new LongOpenHashSet(input.lostSegments()),
                        page -> files.store(page).thenApply(link -> {
                            pages.add(link.stored());
                            return link;
                        }))
                .thenApply(tree -> new Folded(lastEdit, tree, pages));
    }

    /** Another history's files stay, since the cluster that this one was restored from may still list them. */
    CompletableFuture<JobResult> sweep() {
        Iterator<Unlisted> own = input.garbage().stream()
                .filter(file -> FileNames.haveSameHistory(input.prefix(), file.name()))
                .iterator();
        return job.worker
                .manifest()
                .objectStore()
                .thenCompose(store -> CompletableFuture.allOf(IntStream.range(0, DELETED_AT_ONCE)
                        .mapToObj(lane -> Steps.<Unlisted>forEach(job.loop, () -> own, file -> delete(store, file)))
                        .toArray(CompletableFuture<?>[]::new)))
                .thenApply(done -> new Swept(input.garbage()));
    }

    private CompletableFuture<?> delete(FileStore store, Unlisted file) {
        job.noteProgress();
        return !file.isPrefix()
                ? store.delete(file.name())
                : Steps.repeat(
                        job.loop,
                        () -> store.list(file.name(), "")
                                .thenCompose(names -> Steps.forEach(job.loop, names, store::delete)
                                        .thenApply(done -> !names.isEmpty())));
    }
}
