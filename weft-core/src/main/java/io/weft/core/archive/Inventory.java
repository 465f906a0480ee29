package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.file.FileInfo;
import io.weft.core.catalog.GivenUp;
import io.weft.core.context.Cluster;
import io.weft.core.host.Steps;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Goes through a version of the manifest, and finds out which of its files and pages are still there. An object is lost only if the
 * store neither lists nor gives it. Any other failure ends the inventory.
 */
final class Inventory {
    /** In order, and without their filters. The whole log's that the brokers have trimmed are joined where they meet, since they may be millions. */
    final List<FileEntry> whole = new ArrayList<>();

    final List<FileEntry> lost = new ArrayList<>();
    final List<LostPage> lostPages = new ArrayList<>();
    /** The segments of all files and pages that it has met. */
    final LongSet segments = new LongOpenHashSet();

    private final Cluster cluster;
    private final Manifest manifest;
    private final GivenUp lacking;
    private final long localStart;
    private final Runnable onProgress;
    private final NavigableMap<FileEntry.Key, ManifestTree.Edit> edits = new TreeMap<>();
    private final Set<String> listedFolders = new HashSet<>();
    /** The hashes of the names in those folders that it has not met, or only in a hold's series. */
    private final LongSet unmet = new LongOpenHashSet();

    /** It had the keys after one, up to its link's. */
    record LostPage(FileEntry.Key after, ManifestTree.Link link) {
        Stream<PositionRange> rangeIn(long series) {
            FileEntry.Key last = link.last();
            return series < after.series() || series > last.series()
                    ? Stream.empty()
                    : Stream.of(new PositionRange(
                            series == after.series() ? after.to() : 0,
                            series == last.series() ? last.to() : Long.MAX_VALUE));
        }
    }

    Inventory(Cluster cluster, Manifest manifest, GivenUp lacking, long localStart, Runnable onProgress) {
        this.cluster = cluster;
        this.manifest = manifest;
        this.lacking = lacking;
        this.localStart = localStart;
        this.onProgress = onProgress;
    }

    CompletableFuture<Void> take(ManifestTree.Version version) {
        version.edits().forEach(edit -> edits.put(edit.key(), edit));
        return visit(Stream.ofNullable(version.head()).toList(), new FileEntry.Key(0, 0))
                .thenCompose(done -> takeUpTo(new FileEntry.Key(Long.MAX_VALUE, 0)));
    }

    /** Afterwards: the objects in some folders that no reader is led to. */
    CompletableFuture<List<StoredFile>> unlistedIn(List<String> folders) {
        List<StoredFile> found = new ArrayList<>();
        return Steps.forEach(
                        cluster.loop(),
                        folders,
                        folder -> list(folder, name -> {
                            if (!listedFolders.contains(folder) || unmet.contains(hashOf(name))) {
                                found.add(new StoredFile(name, List.of()));
                            }
                        }))
                .thenApply(done -> found);
    }

    private CompletableFuture<Void> visit(List<ManifestTree.Link> links, FileEntry.Key afterAll) {
        return Steps.forEach(
                cluster.loop(), IntStream.range(0, links.size()).boxed().toList(), i -> {
                    ManifestTree.Link link = links.get(i);
                    FileEntry.Key after = i == 0 ? afterAll : links.get(i - 1).last();
                    return read(link).thenCompose(page -> {
                        if (page.isEmpty()) {
                            lostPages.add(new LostPage(after, link));
                            return takeUpTo(link.last());
                        }
                        page.get()
                                .files()
                                .forEach(file ->
                                        edits.putIfAbsent(file.key(), new ManifestTree.Edit(0, file.key(), file)));
                        return visit(page.get().children(), after).thenCompose(done -> takeUpTo(link.last()));
                    });
                });
    }

    private CompletableFuture<Optional<ManifestTree.Page>> read(ManifestTree.Link link) {
        return isThere(link.stored())
                .thenCompose(isThere -> !isThere
                        ? completedFuture(Optional.empty())
                        : manifest.page(link)
                                .thenApply(Optional::of)
                                .exceptionallyCompose(
                                        thrown -> Steps.cause(thrown).message().endsWith(Manifest.DAMAGED)
                                                ? completedFuture(Optional.empty())
                                                : failedFuture(thrown)));
    }

    private CompletableFuture<Void> takeUpTo(FileEntry.Key last) {
        Map<FileEntry.Key, ManifestTree.Edit> due = edits.headMap(last, true);
        List<FileEntry> files = due.values().stream()
                .flatMap(edit -> Stream.ofNullable(edit.file()))
                .map(file -> new FileEntry(file.series(), file.info(), file.stored(), new long[0]))
                .toList();
        due.clear();
        return Steps.forEach(
                cluster.loop(),
                files,
                file -> (file.series() >= FileEntry.HELD ? completedFuture(true) : isThere(file.stored()))
                        .thenAccept(isThere -> note(file, isThere)));
    }

    private void note(FileEntry file, boolean isThere) {
        FileEntry last = whole.isEmpty() ? null : whole.get(whole.size() - 1);
        if (!isThere) {
            lost.add(file);
        } else if (last != null
                && file.series() == FileEntry.WHOLE_LOG
                && file.info().to() <= localStart
                && last.info().to() == file.info().from()) {
            FileInfo both = new FileInfo(
                    last.info().from(),
                    file.info().to(),
                    last.info().bytes() + file.info().bytes(),
                    0,
                    0);
            whole.set(whole.size() - 1, new FileEntry(file.series(), both, file.stored(), file.topics()));
        } else {
            whole.add(file);
        }
    }

    private CompletableFuture<Boolean> isThere(StoredFile file) {
        onProgress.run();
        file.segments().forEach(segments::add);
        if (!file.runs().isEmpty()) {
            return completedFuture(file.runs().stream().noneMatch(lacking::lacks));
        }
        String folder = FileNames.folderOf(file.name());
        return (listedFolders.add(folder) ? list(folder, name -> unmet.add(hashOf(name))) : completedFuture(true))
                .thenCompose(listed -> unmet.remove(hashOf(file.name()))
                        ? completedFuture(true)
                        : requireMissing(file.name()).thenApply(done -> false));
    }

    /** A listing that lacks an object which is there may also lack those that could stand in for lost ones. */
    private CompletableFuture<Done> requireMissing(String name) {
        return manifest.objectStore()
                .thenCompose(store -> store.get(name, 0, 1))
                .handle((bytes, thrown) -> {
                    if (thrown == null) {
                        bytes.release();
                        throw new Steps.Stopped(new Failure(
                                Failure.Code.UNAVAILABLE, "the store has " + name + ", but did not list it"));
                    } else if (Steps.cause(thrown).code() != Failure.Code.NOT_FOUND) {
                        throw new Steps.Stopped(Steps.cause(thrown));
                    }
                    return new Done();
                });
    }

    private CompletableFuture<Void> list(String folder, Consumer<String> onName) {
        String[] after = {""};
        return manifest.objectStore()
                .thenCompose(store -> Steps.repeat(
                        cluster.loop(),
                        () -> store.list(folder, after[0]).thenApply(names -> {
                            onProgress.run();
                            for (String name : names) {
                                onName.accept(name);
                                after[0] = name;
                            }
                            return !names.isEmpty();
                        })));
    }

    private static long hashOf(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }
}
