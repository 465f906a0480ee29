package io.weft.core.archive;

import io.weft.core.archive.JobMessages.Damage;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.host.Settings;
import io.weft.core.root.Refusal;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the root tells jobs and readers of the archive's state. It changes nothing. */
record ArchiveQueries(ArchiveRegistry archive) {
    static final int SWEPT_AT_ONCE = 1024;

    /** A task may have been overtaken between its planning and its lease. */
    JobInput inputOf(Leases.Lease lease) {
        Task task = lease.task();
        Task.Kind kind = task.kind();
        KeptTopic own = kind == Task.Kind.TIDY ? archive.kept.find(task.series()) : null;
        if ((kind == Task.Kind.TIDY && own == null)
                || (kind == Task.Kind.COPY_LOG && task.from() < archive.copiedEnd(task.track()))) {
            throw new Refusal(Failure.Code.FENCED, "the archiver's task is out of date");
        }
        return new JobInput(
                task,
                kind == Task.Kind.TIDY ? archive.tidyClock.nowMs() : archive.root.wallMs(),
                lease.prefix(),
                lease.usesObjectStore(),
                own != null
                        ? List.of(own)
                        : archive.kept
                                .copiedBy(task.track())
                                .filter(topic -> topic.end() < task.to())
                                .toList(),
                archive.manifest.version(series -> kind == Task.Kind.FOLD
                        || kind == Task.Kind.CHECK
                        || (!kind.copies() && series == task.series())),
                kind == Task.Kind.FOLD || kind == Task.Kind.CHECK ? damage() : Damage.UNASKED,
                archive.manifest.garbage().stream()
                        .filter(file -> kind == Task.Kind.SWEEP && archive.isDue(file))
                        .limit(SWEPT_AT_ONCE)
                        .toList(),
                archive.ownership.folders(),
                kind == Task.Kind.EXPIRE ? List.of() : archive.samples(),
                archive.ownership.marks());
    }

    private Damage damage() {
        return new Damage(
                archive.manifest.lostSegments(),
                archive.stuckSeries(),
                archive.kept.all().stream()
                        .filter(topic -> topic.copiedFiles() > 0)
                        .mapToLong(KeptTopic::series)
                        .toArray(),
                archive.manifest.version(series -> series == FileEntry.WHOLE_LOG).edits().stream()
                        .flatMap(edit -> Stream.ofNullable(edit.file()))
                        .mapToLong(file -> file.info().from())
                        .reduce(archive.logEnd(), Math::min),
                archive.mending.lostPages());
    }

    /** Null while the archive is not in use. */
    Status.@Nullable Archive status(JobPlanner planner, Settings settings) {
        ArchiveBounds bounds = ArchiveBounds.in(archive.root.view());
        if (!bounds.inUse()) {
            return null;
        }
        return new Status.Archive(
                bounds.url(),
                archive.root.view().start(),
                Math.min(archive.root.end(), archive.trimLimit()),
                archive.logBytes()
                        + archive.kept.all().stream()
                                .mapToLong(KeptTopic::bytes)
                                .sum(),
                planner.archivers(),
                planner.problem(),
                archive.holds.describe(),
                archive.adoption.needsOriginal(),
                StoreSettings.linesFor(bounds.url(), settings));
    }

    Manifest.State describe(Manifest.AskManifest ask) {
        List<KeptTopic> named = ask.topics().stream()
                .distinct()
                .flatMap(name -> Stream.ofNullable(archive.kept.find(name)))
                .toList();
        LongSet series = LongOpenHashSet.toSet(named.stream().mapToLong(KeptTopic::series));
        series.add(FileEntry.WHOLE_LOG);
        return new Manifest.State(
                archive.manifest.version(series::contains),
                ArchiveBounds.logStart(archive.root.view()),
                archive.hasWholeLog() ? archive.logEnd() : 0,
                archive.root.view().start(),
                named,
                archive.mending.holes(),
                archive.gaps.ranges());
    }
}
