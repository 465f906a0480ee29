package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.UncheckedArchive;
import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.Fate;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.admin.RecoveryMessages.TopicRange;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The archive's part of a recovery's plan. It keeps true that a loss is a range, which hides nothing outside it:
 *
 * <ul>
 *   <li>A lost file's place is taken by unlisted files that have its range. What the log has of the rest is copied again.
 *   <li>The brokers' disks begin after the lost positions that the object store has.
 *   <li>The disks also begin after lost positions that are their first, if topics' files have messages there.
 *   <li>Other lost messages go back from those files into the log. The files are cut where that leaves positions to give up, since their
 *       counts and their compaction went by those.
 * </ul>
 */
public final class ArchiveSalvage {
    /** They must fit in one command of the root. */
    private static final int MOST_UNLISTED = 20_000;

    private final SurvivingCopies surviving;
    private final Taken root;
    private final List<PositionRange> lostInLog;
    private final Rescue rescue;
    private final boolean hasWholeLog;
    private final Manifest manifest;
    private final Inventory inventory;
    private final List<ArchiveRepair.Series> changes = new ArrayList<>();
    private final List<TopicRange> ranges = new ArrayList<>();
    private Map<Long, List<FileEntry>> whole = Map.of();
    private Map<Long, List<FileEntry>> lost = Map.of();
    private Map<Long, List<UnlistedFiles.Found>> unlisted = Map.of();
    /** What the whole log's files lack below the brokers' disks, and the part of that which is lost now. */
    private List<PositionRange> holes = List.of();

    private List<PositionRange> newHoles = List.of();
    /** The ranges of the topics' blocks near the brokers' loss. A file's own range may begin long before its first message. */
    private final List<PositionRange> blocks = new ArrayList<>();

    private long localStart;
    private boolean isChecked;

    /**
     * What it needs of the root.
     *
     * @param floors by series, the position below which a topic needs no file
     * @param lackingLast the series that {@linkplain KeptTopic#mayLackLast may lack a key's last message}
     * @param unwanted the names and prefixes of files that are to be deleted, or whose jobs have not committed
     * @param segments the archive's, without those of such jobs
     */
    public record Taken(
            ClusterView view,
            ManifestTree.Version manifest,
            long lastEdit,
            long logEnd,
            long logBytes,
            List<KeptTopic> topics,
            Map<Long, Long> floors,
            Set<Long> lackingLast,
            Set<String> unwanted,
            long[] segments,
            List<String> folders,
            List<String> samples,
            List<PositionRange> holes) {}

    /** Has the log take lost messages back from files, and gives the ranges that stay lost. */
    public interface Rescue {
        CompletableFuture<List<PositionRange>> from(List<ArchiveFile> files, List<PositionRange> lost);
    }

    /** {@code lostInLog} are the positions that the brokers have lost, in order. */
    public ArchiveSalvage(
            Host host, SurvivingCopies surviving, Taken root, List<PositionRange> lostInLog, Rescue rescue) {
        this.rescue = rescue;
        this.surviving = surviving;
        this.root = root;
        this.lostInLog = List.copyOf(lostInLog);
        this.hasWholeLog = ArchiveBounds.in(root.view).hasWholeLog();
        this.localStart = root.view.start();
        this.manifest = new Manifest(host, surviving.cluster(), surviving.fetcher());
        this.inventory =
                new Inventory(surviving.cluster(), manifest, surviving.lacking(), localStart, surviving::requireOpen);
    }

    /** An object store that is away has lost nothing. The plan goes on without it, if the brokers have lost only what has no bearing on the archive. */
    public CompletableFuture<Void> study() {
        return verifyStore()
                .thenCompose(verified -> inventory.take(root.manifest))
                .thenCompose(done -> inventory.lost.isEmpty()
                                && inventory.lostPages.isEmpty()
                                && (lostInLog.isEmpty() || !UncheckedArchive.isIn(root.view))
                        ? completedFuture(List.<UnlistedFiles.Found>of())
                        : new UnlistedFiles(surviving, manifest, inventory, root).search())
                .thenCompose(found -> findMessages(found).thenApply(done -> found))
                .handle((found, thrown) -> {
                    if (thrown == null) {
                        decide(found);
                    } else if (!hasWholeLog) {
                        throw new Steps.Stopped(Steps.cause(thrown));
                    } else if (isNeeded()) {
                        throw new Steps.Stopped(new Failure(
                                Failure.Code.INVALID,
                                "nothing is given up while the root's leader cannot tell what the object store has: "
                                        + Steps.cause(thrown).message()));
                    }
                    return isChecked;
                })
                .thenCompose(hasDecided -> hasDecided ? mendTopics() : completedFuture(null));
    }

    /** The positions below this one are not given up, whatever the brokers have lost. */
    public long keptBelow() {
        return hasWholeLog ? localStart : root.view.start();
    }

    /** The first position that the object store or a topic's files give up, or the largest long. */
    public long firstHole() {
        return ranges.stream()
                .filter(range -> range.fate() == Fate.LOST
                        && (hasWholeLog || !range.topic().isEmpty()))
                .mapToLong(TopicRange::first)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** The lost files of the whole log that the brokers have, and that keep their disks from beginning after a later loss. */
    public List<PositionRange> refills() {
        return lost.getOrDefault(FileEntry.WHOLE_LOG, List.of()).stream()
                .map(FileEntry::range)
                .filter(file -> file.first() >= root.view.start()
                        && file.end() < lostEnd()
                        && lostInLog.stream().noneMatch(file::overlaps))
                .toList();
    }

    public ArchivePlan plan() {
        long objects = Stream.concat(
                        inventory.lost.stream()
                                .filter(file ->
                                        file.series() == FileEntry.WHOLE_LOG || root.floors.containsKey(file.series()))
                                .map(FileEntry::stored),
                        lostPages().map(ManifestTree.Link::stored))
                .filter(file -> isChecked && file.runs().isEmpty())
                .count();
        return new ArchivePlan((int) objects, localStart > root.view.start() ? localStart : 0, ranges, 0);
    }

    public ArchiveRepair.Mend mend() {
        List<ManifestTree.Link> pages = lostPages().toList();
        LongSet used = new LongOpenHashSet(inventory.segments);
        changes.forEach(change ->
                change.added().forEach(file -> file.stored().segments().forEach(used::add)));
        return new ArchiveRepair.Mend(
                root.lastEdit,
                root.view.start(),
                ArchiveBounds.logStart(root.view),
                isChecked,
                localStart,
                changes,
                pages,
                Arrays.stream(root.segments)
                        .filter(segment -> !pages.isEmpty() && !used.contains(segment))
                        .toArray(),
                hasWholeLog ? newHoles : List.of());
    }

    private Stream<ManifestTree.Link> lostPages() {
        return inventory.lostPages.stream().filter(page -> isChecked).map(Inventory.LostPage::link);
    }

    /** One that has lost its newest objects is still the cluster's if it has any other. */
    private CompletableFuture<Done> verifyStore() {
        return manifest.verifyStore(root.samples)
                .exceptionallyCompose(thrown -> manifest.objectStore()
                        .thenCompose(store -> store.list(FileNames.folderOf(root.samples.get(0)), ""))
                        .thenCompose(names -> names.isEmpty() ? failedFuture(thrown) : completedFuture(new Done())));
    }

    private boolean isNeeded() {
        long copiedEnd = root.topics.stream().mapToLong(KeptTopic::end).reduce(root.logEnd, Math::max);
        return surviving.cuts().isEmpty()
                || lostInLog.stream().anyMatch(range -> range.first() < copiedEnd || UncheckedArchive.isIn(root.view))
                || Arrays.stream(root.segments)
                        .anyMatch(segment -> surviving.lacking().lacks(segment, Integer.MAX_VALUE));
    }

    private CompletableFuture<Void> findMessages(List<UnlistedFiles.Found> found) {
        PositionRange near = new PositionRange(localStart, lostEnd());
        List<FileEntry> files = Stream.concat(
                        inventory.whole.stream(), found.stream().map(UnlistedFiles.Found::file))
                .filter(file ->
                        root.floors.containsKey(file.series()) && file.range().overlaps(near))
                .toList();
        return Steps.forEach(
                surviving.cluster().loop(),
                files,
                file -> manifest.open(file)
                        .footer()
                        .thenApply(footer ->
                                footer.blocks().stream().map(block -> new PositionRange(block.first(), block.end())))
                        .exceptionally(thrown -> Stream.of(file.range()))
                        .thenAccept(some -> blocks.addAll(SeriesSalvage.joined(some))));
    }

    private long lostEnd() {
        return lostInLog.isEmpty() ? 0 : lostInLog.get(lostInLog.size() - 1).end();
    }

    private void decide(List<UnlistedFiles.Found> found) {
        isChecked = true;
        whole = inventory.whole.stream().collect(Collectors.groupingBy(FileEntry::series));
        lost = inventory.lost.stream().collect(Collectors.groupingBy(FileEntry::series));
        unlisted = found.stream()
                .limit(MOST_UNLISTED)
                .collect(Collectors.groupingBy(each -> each.file().series()));
        if (hasWholeLog) {
            mendLog();
        } else {
            firstLoss().ifPresent(first -> {
                localStart = first.end();
                newHoles = List.of(first);
                name("", first.equals(lostInLog.get(0)) ? List.of() : newHoles, Fate.LOST);
            });
        }
    }

    private CompletableFuture<Void> mendTopics() {
        Map<KeptTopic, SeriesSalvage> all = new LinkedHashMap<>();
        root.topics.forEach(topic -> all.put(topic, filled(topic)));
        List<PositionRange> wanted = lostInLog.stream()
                .flatMap(range -> range.within(localStart, Long.MAX_VALUE))
                .toList();
        List<ArchiveFile> near = all.values().stream()
                .flatMap(files -> wanted.stream().flatMap(range -> files.overlapping(range).stream()))
                .distinct()
                .map(manifest::open)
                .toList();
        return (near.isEmpty() ? completedFuture(wanted) : rescue.from(near, wanted))
                .thenAccept(givenUp -> all.forEach((topic, files) -> mendTopic(topic, files, givenUp)));
    }

    /**
     * The lost positions with which the brokers' disks begin, if topics' files have messages there. It ends at the first that a disk has,
     * also under an old root: nothing tells a segment that was trimmed since from one that is lost.
     */
    private Optional<PositionRange> firstLoss() {
        return lostInLog.stream()
                .filter(range -> range.first() <= localStart && range.end() > localStart)
                .findAny()
                .map(range -> new PositionRange(localStart, range.end()))
                .filter(first -> blocks.stream().anyMatch(first::overlaps));
    }

    private void mendLog() {
        long logStart = ArchiveBounds.logStart(root.view);
        SeriesSalvage log = salvage(FileEntry.WHOLE_LOG, root.logEnd, root.logBytes);
        long lostEnd = lostEnd();
        log.fill(UncheckedArchive.isIn(root.view) ? lostEnd : 0, localStart, false);
        log.rewind(log.covered(new PositionRange(0, lostEnd)).stream()
                .mapToLong(PositionRange::end)
                .reduce(root.logEnd, Math::max));
        // What only the brokers have must be copied again before their disks can begin after it.
        log.gaps(localStart).stream()
                .filter(gap ->
                        lostInLog.stream().noneMatch(range -> range.first() <= gap.first() && range.end() >= gap.end()))
                .findFirst()
                .ifPresent(gap -> log.rewind(gap.first()));
        localStart = lostInLog.stream()
                .flatMap(range -> log.covered(range).stream())
                .mapToLong(PositionRange::end)
                .reduce(localStart, Math::max);
        log.gaps(localStart).stream().findFirst().ifPresent(gap -> log.rewind(gap.first()));
        localStart = firstLoss().map(PositionRange::end).orElse(localStart);
        log.reach(localStart);
        newHoles = log.gaps(logStart);
        holes = SeriesSalvage.joined(Stream.concat(root.holes.stream(), newHoles.stream()));
        name("", newHoles, Fate.LOST);
        log.change(0).ifPresent(changes::add);
    }

    private SeriesSalvage filled(KeptTopic topic) {
        SeriesSalvage files = salvage(topic.series(), topic.end(), topic.bytes());
        files.fill(
                newHoles.isEmpty() ? 0 : newHoles.get(newHoles.size() - 1).end(),
                copiedFrom(files),
                !root.lackingLast.contains(topic.series()));
        return files;
    }

    private void mendTopic(KeptTopic topic, SeriesSalvage files, List<PositionRange> givenUpInLog) {
        long floor = requireNonNull(root.floors.get(topic.series()));
        long copiedFrom = Math.max(floor, copiedFrom(files));
        List<PositionRange> inHoles = files.gaps(floor).stream()
                .flatMap(gap -> root.holes.stream()
                        .flatMap(hole -> gap.within(hole.first(), Math.min(hole.end(), topic.end()))))
                .toList();
        // Later files go too: they may have dropped the tombstones of the values that the copy brings back.
        files.gaps(copiedFrom).stream().findFirst().ifPresent(gap -> files.rewind(gap.first()));
        List<PositionRange> forgotten = thinnedByForgotten(files);
        forgotten.stream()
                .flatMap(range -> range.within(copiedFrom, files.end()))
                .findFirst()
                .ifPresent(range -> files.rewind(range.first()));
        boolean hasReplaced = false;
        for (PositionRange range : givenUpInLog) {
            Optional<PositionRange> givenUp = range.within(localStart, files.end())
                    .filter(part -> !files.covered(part).isEmpty())
                    .findAny();
            hasReplaced |= range.end() > localStart && Math.max(range.first(), localStart) < topic.compactedTo();
            givenUp.ifPresent(part -> files.rewind(part.first()));
        }
        if (hasReplaced) {
            files.rewind(copiedFrom);
        }
        List<PositionRange> gaps = SeriesSalvage.joined(Stream.concat(files.gaps(floor).stream(), inHoles.stream()));
        long replacedTo = gaps.stream()
                .mapToLong(PositionRange::first)
                .filter(first -> first < topic.compactedTo())
                .reduce(hasReplaced ? copiedFrom : 0, Math::max);
        List<PositionRange> thinned = SeriesSalvage.joined(
                Stream.concat(files.covered(new PositionRange(floor, replacedTo)).stream(), forgotten.stream())
                        .flatMap(range -> range.within(floor, files.end())));
        name(topic.name(), gaps, Fate.LOST);
        name(topic.name(), thinned, Fate.THINNED);
        newHoles.forEach(hole -> name(topic.name(), files.covered(hole), Fate.KEPT));
        long lostTo = Stream.concat(
                        gaps.stream(), forgotten.stream().flatMap(range -> range.within(floor, files.end())))
                .mapToLong(PositionRange::end)
                .max()
                .orElse(0);
        files.change(lostTo).ifPresent(changes::add);
    }

    /** From here on the log has all that a topic's files have, or gives it up. */
    private long copiedFrom(SeriesSalvage files) {
        return holes.stream()
                .filter(hole -> !files.covered(hole).isEmpty())
                .mapToLong(PositionRange::end)
                .reduce(hasWholeLog ? ArchiveBounds.logStart(root.view) : localStart, Math::max);
    }

    private List<PositionRange> thinnedByForgotten(SeriesSalvage files) {
        return SeriesSalvage.joined(files.taken.stream()
                .filter(found -> found.label().isThinned() && found.sharedEnd() < Long.MAX_VALUE)
                .map(found -> found.file().range())
                .filter(range -> UncheckedArchive.isIn(root.view)
                        || lost.getOrDefault(files.series, List.of()).stream()
                                .anyMatch(file -> file.range().overlaps(range))));
    }

    private SeriesSalvage salvage(long series, long end, long bytes) {
        return new SeriesSalvage(
                series,
                end,
                bytes,
                whole.getOrDefault(series, List.of()),
                lost.getOrDefault(series, List.of()),
                inventory.lostPages.stream()
                        .flatMap(page -> page.rangeIn(series))
                        .toList(),
                unlisted.getOrDefault(series, List.of()));
    }

    private void name(String topic, List<PositionRange> some, Fate fate) {
        some.forEach(range -> ranges.add(new TopicRange(topic, range.first(), range.end(), fate)));
    }
}
