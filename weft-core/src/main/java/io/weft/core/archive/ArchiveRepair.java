package io.weft.core.archive;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.Losses;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.UncheckedArchive;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a recovery's plan for the archive in force, and has jobs do what is left: a fold leaves out the lost pages, and files that hold
 * messages beyond their ends are cut. Until then no file follows such a one, so no read goes that far.
 */
public final class ArchiveRepair implements RootPart {
    private final ArchiveRegistry archive;
    private final RootState root;
    private final Set<String> lostPages = new TreeSet<>();
    private final Set<FileEntry.Key> overlong = new TreeSet<>();
    /** What recoveries have given up of the whole log's files. Topics may have those positions in files of their own. */
    private List<PositionRange> holes = List.of();

    /**
     * What an {@link ArchiveSalvage} has decided, when the manifest had {@code lastEdit} and the log these two starts.
     *
     * @param isChecked false if the object store was away
     * @param unusedSegments those below lost pages that no file is listed in again
     */
    @Sized
    public record Mend(
            long lastEdit,
            long localStart,
            long logStart,
            boolean isChecked,
            long nextLocalStart,
            List<Series> series,
            List<ManifestTree.Link> lostPages,
            long[] unusedSegments,
            List<PositionRange> holes) {
        public boolean isEmpty() {
            return series.isEmpty() && lostPages.isEmpty() && nextLocalStart == localStart;
        }
    }

    /**
     * The changes to one series, and its end and size after them.
     *
     * @param forgotten the segments of added files that the catalog has to take back
     * @param overlong the ends of the files to cut
     */
    @Sized
    public record Series(
            long series,
            long end,
            long bytes,
            long lostTo,
            List<FileEntry.Key> removed,
            List<StoredFile> freed,
            List<FileEntry> added,
            List<GivenUp.Cut> forgotten,
            List<Long> overlong) {}

    @Sized
    record SavedMending(List<String> lostPages, List<FileEntry.Key> overlong, List<PositionRange> holes) {}

    ArchiveRepair(ArchiveRegistry archive) {
        this.archive = archive;
        this.root = archive.root;
    }

    /** On the leader: the state for a plan, if the archive is in use. */
    public ArchiveSalvage.@Nullable Taken take(List<Losses.Listed> segments) {
        if (!ArchiveBounds.in(root.view()).inUse()) {
            return null;
        }
        List<Leases.Lease> leases = archive.leases.all();
        LongSet leased = LongOpenHashSet.toSet(leases.stream().flatMapToLong(lease -> Arrays.stream(lease.segments())));
        // A job that an old log knows as unfinished may have committed since.
        Stream<String> unwanted = Stream.concat(
                        leases.stream().map(Leases.Lease::prefix),
                        archive.manifest.garbage().stream().map(JobMessages.Unlisted::name))
                .filter(name -> !isUnchecked() || !FileNames.isPrefix(name));
        return new ArchiveSalvage.Taken(
                root.view(),
                archive.manifest.version(series -> true),
                archive.manifest.lastEdit(),
                archive.logEnd(),
                archive.logBytes(),
                List.copyOf(archive.kept.all()),
                archive.kept.all().stream().collect(Collectors.toMap(KeptTopic::series, this::floorOf)),
                archive.kept.all().stream()
                        .filter(kept -> kept.mayLackLast(requireNonNull(archive.topics.find(kept.name()))))
                        .map(KeptTopic::series)
                        .collect(Collectors.toSet()),
                unwanted.collect(Collectors.toSet()),
                segments.stream()
                        .map(Losses.Listed::segment)
                        .filter(segment -> segment.kind() == SegmentInfo.Kind.ARCHIVE && !leased.contains(segment.id()))
                        .mapToLong(segment -> segment.id())
                        .toArray(),
                archive.ownership.folders(),
                archive.isStoreEmptied() ? List.of() : archive.samples(),
                holes());
    }

    /** On the leader: no job begins for some seconds, so that a plan stays true. */
    public void pauseJobs() {
        archive.tellPlanner(JobPlanner::pause);
    }

    /** On the leader: has lost files of the whole log copied again, and says whether to wait for that. */
    public boolean refill(List<PositionRange> ranges) {
        boolean[] isUnderWay = {false};
        archive.tellPlanner(planner -> isUnderWay[0] =
                planner.refills.want(ranges) && !planner.archivers().isEmpty());
        return isUnderWay[0];
    }

    public boolean isCurrent(Mend mend) {
        return mend.lastEdit == archive.manifest.lastEdit()
                && (mend.isEmpty()
                        || (mend.localStart == root.view().start()
                                && mend.logStart == ArchiveBounds.logStart(root.view())))
                && mend.series.stream()
                        .allMatch(each -> isKept(each.series) && (each.forgotten.isEmpty() || isUnchecked()));
    }

    /** From a recovery's command. */
    public void apply(Mend mend) {
        archive.leases.fence(lease -> true);
        for (ManifestTree.Link page : mend.lostPages) {
            lostPages.add(page.stored().name());
            // This edit leads the fold to the page.
            archive.manifest.remove(page.last(), true);
        }
        mend.series.forEach(this::apply);
        holes = SeriesSalvage.joined(Stream.concat(holes().stream(), mend.holes.stream()));
        Arrays.stream(mend.unusedSegments).forEach(archive.catalog::delete);
        archive.catalog.retention().skipTo(mend.nextLocalStart);
        archive.kept.update(topic -> topic.reaching(ArchiveBounds.logStart(root.view())));
        archive.gaps.passAll();
        if (!mend.isEmpty()) {
            archive.changeBounds(ArchiveBounds::withLoss);
        }
        archive.tellPlanner(JobPlanner::resume);
        if (mend.isChecked) {
            endCheck();
        }
    }

    @Override
    public String name() {
        return "mending";
    }

    /** A backup and a cut have every file that they list, and a promoted standby has no object store. */
    @Override
    public void onWentBack(WayBack way) {
        if (way == WayBack.OLD_LOG
                && root.view().hasFormat(5)
                && ArchiveBounds.in(root.view()).inUse()) {
            archive.leases.fence(lease -> true);
            root.change(ViewChange.FactSet.of(new UncheckedArchive(true)));
        }
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedMending.class, new SavedMending(lostPages(), List.copyOf(overlong), holes));
    }

    @Override
    public void load(ByteBuf in) {
        SavedMending saved = Wire.read(in, SavedMending.class);
        lostPages.clear();
        lostPages.addAll(saved.lostPages);
        overlong.clear();
        overlong.addAll(saved.overlong);
        holes = saved.holes;
    }

    boolean isUnchecked() {
        return UncheckedArchive.isIn(root.view());
    }

    /** Forgotten files may also have what the log turns out to have lost. */
    boolean isCheckDue() {
        return isUnchecked() && archive.catalog.losses().areAllHeld();
    }

    void onChecked() {
        if (isCheckDue()) {
            endCheck();
        }
    }

    List<String> lostPages() {
        return List.copyOf(lostPages);
    }

    List<String> withoutLostPages(List<String> names) {
        return names.stream().filter(name -> !lostPages.contains(name)).toList();
    }

    void onFolded() {
        lostPages.clear();
    }

    Stream<Task> cuts() {
        return overlong.stream()
                .filter(key -> isKept(key.series()))
                .map(key -> new Task(Task.Kind.CUT, key.series(), 0, key.to()));
    }

    void onCut(Task task, JobMessages.Shortened cut) {
        overlong.removeIf(key -> key.equals(new FileEntry.Key(task.series(), task.to())) || !isKept(key.series()));
        if (!isKept(task.series())) {
            cut.added().forEach(file -> archive.manifest.free(file.stored()));
            return;
        }
        archive.remove(cut.removed(), archive.manifest::free);
        cut.added().forEach(archive.manifest::add);
        long freedBytes = FileEntry.bytesOf(cut.removed()) - FileEntry.bytesOf(cut.added());
        if (task.series() == FileEntry.WHOLE_LOG) {
            archive.onLogMended(archive.logEnd(), archive.logBytes() - freedBytes);
        } else {
            archive.kept.put(requireNonNull(archive.kept.find(task.series())).without(freedBytes));
        }
    }

    /** Whether a task must wait for a cut. */
    boolean holdsUp(Task task) {
        return cuts().anyMatch(cut -> {
            KeptTopic topic = archive.kept.find(cut.series());
            return task.track().equals(topic == null ? Task.Track.WHOLE_LOG : topic.copiedBy())
                    || (task.series() == cut.series()
                            && Set.of(Task.Kind.TIDY, Task.Kind.EXPIRE, Task.Kind.ADOPT)
                                    .contains(task.kind()));
        });
    }

    /** In order. */
    List<PositionRange> holes() {
        return holes.stream()
                .filter(hole -> hole.end() > ArchiveBounds.logStart(root.view()))
                .toList();
    }

    private boolean isKept(long series) {
        return series == FileEntry.WHOLE_LOG || archive.kept.find(series) != null;
    }

    private void endCheck() {
        if (isUnchecked()) {
            root.change(ViewChange.FactSet.of(new UncheckedArchive(false)));
        }
    }

    private long floorOf(KeptTopic kept) {
        Topic topic = requireNonNull(archive.topics.find(kept.name()));
        return Math.max(kept.from(), Math.max(topic.firstCreated(), topic.lowestFloor()));
    }

    private void apply(Series change) {
        change.removed.forEach(key -> archive.manifest.remove(key, false));
        change.freed.forEach(archive.manifest::free);
        change.forgotten.forEach(archive.catalog.losses()::takeBack);
        for (FileEntry file : change.added) {
            archive.manifest.add(file);
            archive.manifest.garbage().removeIf(unlisted -> file.stored().name().startsWith(unlisted.name()));
            // Another cluster may list it, so the next history's hold must cover it.
            archive.leases.skipPast(FileNames.generationOf(file.stored().name()));
        }
        change.overlong.forEach(end -> overlong.add(new FileEntry.Key(change.series, end)));
        if (change.series == FileEntry.WHOLE_LOG) {
            archive.onLogMended(change.end, change.bytes);
        } else {
            archive.kept.put(requireNonNull(archive.kept.find(change.series)).after(change));
        }
    }
}
