package io.weft.core.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.Unpooled;
import io.weft.core.archive.JobMessages.Expired;
import io.weft.core.archive.JobMessages.Folded;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.Surveyed;
import io.weft.core.archive.JobMessages.Swept;
import io.weft.core.archive.JobMessages.Unlisted;
import io.weft.core.catalog.GivenUp;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The jobs that read no messages. */
record UpkeepJobs(Job job, JobInput input) {
    private static final int EXPIRED_AT_ONCE = 512;

    /** A refused deletion takes half a second with its retries, and later files wait for the whole sweep. */
    private static final int DELETED_AT_ONCE = 64;

    private static final int MOST_REFUSED = ArchiveQueries.SWEPT_AT_ONCE / 2;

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
        return new ManifestTree(link ->
                        input.damage().lostPages().contains(link.stored().name())
                                ? completedFuture(new ManifestTree.Page(List.of(), List.of()))
                                : job.worker.manifest().page(link))
                .update(
                        touchingFirstPages(),
                        new LongOpenHashSet(input.damage().lostSegments()),
                        this::isHarmless,
                        page -> files.store(page).thenApply(link -> {
                            pages.add(link.stored());
                            return link;
                        }))
                .thenApply(tree -> new Folded(lastEdit, tree, pages));
    }

    /** Expiry stops at a page that it cannot read. No file ends at position 0, so these edits only lead the fold there. */
    private ManifestTree.Version touchingFirstPages() {
        Stream<ManifestTree.Edit> touches = Arrays.stream(input.damage().stuckSeries())
                .mapToObj(series -> new ManifestTree.Edit(0, new FileEntry.Key(series, 0), null));
        return new ManifestTree.Version(
                input.manifest().head(),
                Stream.concat(touches, input.manifest().edits().stream())
                        .sorted(Comparator.comparing(ManifestTree.Edit::key))
                        .toList());
    }

    private boolean isHarmless(ManifestTree.Loss loss) {
        long logEnd = loss.last().series() == FileEntry.WHOLE_LOG
                ? loss.last().to()
                : input.damage().foldedLogEnd();
        return (loss.firstSeries() > FileEntry.WHOLE_LOG
                        || logEnd <= ArchiveBounds.logStart(job.worker.cluster().view()))
                && Arrays.stream(input.damage().keptSeries())
                        .noneMatch(series -> series >= loss.firstSeries()
                                && series <= loss.last().series());
    }

    /** A file in segments shows that it is there by being read. */
    CompletableFuture<JobResult> check() {
        ClusterView view = job.worker.cluster().view();
        Inventory inventory = new Inventory(
                job.worker.cluster(), job.worker.manifest(), GivenUp.NOTHING, view.start(), job::noteProgress);
        LongSet kept = new LongOpenHashSet(input.damage().keptSeries());
        return inventory
                .take(input.manifest())
                .thenCompose(taken -> {
                    if (!inventory.lostPages.isEmpty()
                            || inventory.lost.stream()
                                    .anyMatch(file ->
                                            file.series() == FileEntry.WHOLE_LOG || kept.contains(file.series()))) {
                        throw new Steps.Stopped(
                                new Failure(
                                        Failure.Code.INVALID,
                                        "the root's old log lists objects that have been deleted since: run `weft admin recover`"));
                    }
                    return Steps.forEach(
                            job.loop,
                            inventory.whole.stream()
                                    .filter(file -> kept.contains(file.series())
                                            && !file.stored().runs().isEmpty())
                                    .toList(),
                            file -> job.open(file).footer());
                })
                .thenApply(done -> new JobMessages.Checked());
    }

    CompletableFuture<JobResult> survey() {
        String folder = FileNames.folderOf(input.prefix());
        return job.worker
                .manifest()
                .objectStore()
                .thenCompose(store -> leaveMark(store)
                        .thenCompose(done -> store.list(
                                folder, FileNames.start(folder, input.task().from())))
                        .thenCompose(
                                later -> newMarks(store).thenApply(marks -> new Surveyed(!later.isEmpty(), marks))));
    }

    /** It is for the oldest history, which every copy has too. */
    private CompletableFuture<?> leaveMark(FileStore store) {
        return input.task().to() == 0
                ? completedFuture(null)
                : job.upload(
                        store,
                        FileNames.mark(input.ownFolders().get(0), input.prefix()),
                        Unpooled.copiedBuffer("A cluster lists files of this history. See `weft status`.\n", UTF_8));
    }

    private CompletableFuture<List<String>> newMarks(FileStore store) {
        List<String> all = new ArrayList<>();
        return Steps.repeat(
                        job.loop,
                        () -> store.list(FileNames.MARKS, all.isEmpty() ? "" : all.get(all.size() - 1))
                                .thenApply(all::addAll))
                .thenApply(done -> all.stream()
                        .filter(mark -> input.owns(mark) && !input.knownMarks().contains(mark))
                        .toList());
    }

    CompletableFuture<JobResult> sweep() {
        return job.worker
                .manifest()
                .objectStore()
                .thenCompose(store -> newMarks(store)
                        .thenCompose(marks ->
                                marks.isEmpty() ? deleteGarbage(store) : completedFuture(new Surveyed(false, marks))));
    }

    /** The files of a cluster that this one was restored from stay. It fails only if it can delete nothing. */
    private CompletableFuture<JobResult> deleteGarbage(FileStore store) {
        Iterator<Unlisted> own =
                input.garbage().stream().filter(file -> input.owns(file.name())).iterator();
        Map<Unlisted, Throwable> refused = new LinkedHashMap<>();
        return CompletableFuture.allOf(IntStream.range(0, DELETED_AT_ONCE)
                        .mapToObj(lane -> Steps.<Unlisted>forEach(
                                job.loop,
                                () -> own,
                                file -> delete(store, file)
                                        .handle((done, thrown) -> thrown == null ? null : refused.put(file, thrown))))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(done -> refused.size() >= MOST_REFUSED
                        ? job.askRoot(new JobMessages.PutOffDeletions(job.generation, List.copyOf(refused.keySet())))
                        : completedFuture(null))
                .thenCompose(done ->
                        !refused.isEmpty() && refused.size() == input.garbage().size()
                                ? failedFuture(refused.values().iterator().next())
                                : completedFuture(new Swept(input.garbage().stream()
                                        .filter(file -> !refused.containsKey(file))
                                        .toList())));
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
