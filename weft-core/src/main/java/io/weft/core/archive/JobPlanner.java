package io.weft.core.archive;

import static java.util.Objects.requireNonNull;

import io.weft.core.archive.JobMessages.Assignment;
import io.weft.core.archive.JobMessages.Copied;
import io.weft.core.archive.JobMessages.Enlist;
import io.weft.core.archive.JobMessages.GrantLease;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.MoveLogStart;
import io.weft.core.archive.JobMessages.RevokeLease;
import io.weft.core.archive.JobMessages.Unlisted;
import io.weft.core.history.Rollback;
import io.weft.core.root.Leadership;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work for the archive: it finds what is due, and leases it to an archiver with a free slot, one command at a time. A job
 * that fails or falls silent is revoked, and its task is simply due again.
 *
 * <p>The root may be a copy, or have been rolled back. So a leader's first job is a survey of the object store, and while a rollback is
 * known there are no jobs.
 */
final class JobPlanner {
    /** With so many edits in the root, they are folded into the tree. */
    private static final int FOLDED_EDITS = 256;

    /** With so many edits, or files to delete, nothing begins that would add more. */
    private static final int MOST_EDITS = 4 * FOLDED_EDITS;

    private static final int MOST_GARBAGE = 2048;
    private static final int TOPICS_IN_A_TICK = 256;
    private static final Logger LOG = LoggerFactory.getLogger(JobPlanner.class);
    private static final long SILENCE_NS = 10 * Archiver.TICK_NS;

    /** Trouble shows in the status once it has lasted this long. */
    private static final long PATIENCE_NS = 5 * Archiver.TICK_NS;

    private static final long SLOW_NS = 60 * Archiver.TICK_NS;
    private static final Failure SILENT = new Failure(Failure.Code.UNREACHABLE, "it has stopped answering");
    private static final Failure OUTDATED = new Failure(Failure.Code.FENCED, "its range must be copied again");

    final Refills refills = new Refills();

    private final Leadership leadership;
    private final Loop loop;
    private final ArchiveRegistry archive;
    private final Map<Task.Track, RangeCutter> cutters = new HashMap<>();
    private final Map<Long, Long> heardNs = new HashMap<>();
    private final Map<Unlisted, Long> unlistedNs = new HashMap<>();
    private final Map<Task.Track, Trouble> troubles = new LinkedHashMap<>();

    /** When archivers have lately shown that they have another store. */
    private final Map<Integer, Long> otherStoreNs = new HashMap<>();

    /** When archivers have lately failed at work that has been in trouble for a while. Others may reach the store. */
    private final Map<Integer, Long> failingNs = new HashMap<>();

    private boolean surveyed;
    private boolean maySweep = true;
    private long tidiedSeries;
    private long staffedNs;
    private long resumeNs;

    private long forcedEnd;
    private long dueTrim;
    private long dueTrimNs;
    private boolean waiting;

    /** Whether an expiry has met a missing or damaged page since the last fold. */
    private boolean mayMend;

    /** The failures since a track's last success. */
    private record Trouble(long sinceNs, long retryNs, Backoff backoff, Failure cause) {}

    JobPlanner(Leadership leadership, ArchiveRegistry archive) {
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.archive = archive;
        this.surveyed = !archive.hasObjects();
        this.staffedNs = loop.nowNs();
        this.dueTrimNs = staffedNs;
        this.resumeNs = staffedNs;
        leadership.every(Archiver.TICK_NS, this::review);
        leadership.every(Times.FAST_TICK_NS, this::plan);
    }

    /** Why the archive does not get on, for people, or empty. */
    String problem() {
        if (loop.nowNs() - staffedNs > PATIENCE_NS) {
            String url = ArchiveBounds.in(archive.root.view()).url();
            return "no archiver is up" + (url.isEmpty() ? "" : " that has archive.url=" + url) + ": start one";
        }
        return troubles.values().stream()
                .filter(trouble -> loop.nowNs() - trouble.sinceNs > PATIENCE_NS)
                .map(trouble -> trouble.cause.message())
                .findFirst()
                .orElse(
                        loop.nowNs() - dueTrimNs > SLOW_NS
                                ? "it has held up a trim for over a minute. Add archivers, or check its store"
                                : "");
    }

    long[] stuckSeries() {
        return troubles.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == Task.Kind.EXPIRE
                        && !entry.getValue().cause.isPassing())
                .mapToLong(entry -> entry.getKey().series())
                .toArray();
    }

    void announceBackup(Request<?> announcement) {
        leadership.submit(announcement);
    }

    /** Whether every archiver has lately found none of the cluster's objects, so that no one node's settings are to blame. */
    boolean allMissTheStore() {
        return !archivers().isEmpty() && otherStoreNs.keySet().containsAll(archivers());
    }

    /** No copy begins until the log starts there, since the trim would fence it. It waits a moment only for those of compacted topics. */
    void onForcedTrim(long position) {
        forcedEnd = Math.max(forcedEnd, position);
    }

    void allowSweeps(boolean allowed) {
        maySweep = allowed;
    }

    void pause() {
        resumeNs = loop.nowNs() + PATIENCE_NS / 2;
    }

    void resume() {
        refills.want(List.of());
        resumeNs = loop.nowNs();
    }

    void onRenewed(Leases.Lease lease) {
        heardNs.put(lease.generation(), loop.nowNs());
    }

    void onDone(Task task, JobResult result) {
        refills.onDone(task);
        // A later range's success says nothing about the one that holds it up.
        if (!task.kind().copies() || task.from() <= archive.copiedEnd(task.track())) {
            troubles.remove(task.track());
        }
        surveyed |= task.kind() == Task.Kind.SURVEY;
        mayMend &= task.kind() != Task.Kind.FOLD;
        if (result instanceof Copied copied) {
            cutter(task.track())
                    .onCopied(
                            PromotionHoles.in(archive.root.view()).messagesIn(task.from(), copied.to()),
                            FileEntry.bytesOf(copied.files()));
        }
        loop.execute(this::plan);
    }

    void onFailed(Leases.Lease lease, Failure cause) {
        refills.onFailed(lease.task());
        if (cause.code() == Failure.Code.FENCED) {
            return;
        }
        if (cause.equals(Manifest.OTHER_STORE)) {
            otherStoreNs.put(lease.assignment().node(), loop.nowNs());
        }
        Task task = lease.task();
        mayMend |= task.kind() == Task.Kind.EXPIRE && !cause.isPassing();
        Trouble last = troubles.get(task.track());
        if (last != null && loop.nowNs() - last.sinceNs > PATIENCE_NS && lease.usesObjectStore() && cause.isPassing()) {
            failingNs.put(lease.assignment().node(), loop.nowNs());
        }
        Backoff backoff = last == null ? new Backoff(Times.FAST_TICK_NS, PATIENCE_NS) : last.backoff;
        Failure named = new Failure(
                cause.code(), "the archiver on node " + lease.assignment().node() + " has failed: " + cause.message());
        troubles.put(
                task.track(),
                new Trouble(
                        last == null ? loop.nowNs() : last.sinceNs,
                        loop.nowNs() + backoff.nextNs(loop.random()),
                        backoff,
                        named));
        if (last == null) {
            LOG.warn("A job of the archive will be tried again, since {}", named.message());
        }
        if (cause.code() == Failure.Code.FULL && task.kind().copies()) {
            cutter(task.track()).onFull(task);
        }
    }

    private RangeCutter cutter(Task.Track track) {
        return cutters.computeIfAbsent(track, key -> new RangeCutter(loop, archive, track));
    }

    private void review() {
        unlistedNs.keySet().retainAll(archive.manifest.garbage());
        failingNs.values().removeIf(failedNs -> loop.nowNs() - failedNs > Times.WARNING_PAUSE_NS);
        otherStoreNs.values().removeIf(shownNs -> loop.nowNs() - shownNs > Times.WARNING_PAUSE_NS);
        cutters.keySet().removeIf(track -> archive.copiedEnd(track) == Long.MAX_VALUE);
        if (archive.trimLimit() >= dueTrim) {
            dueTrim = archive.trimLimit() == Long.MAX_VALUE
                    ? 0
                    : archive.catalog.retention().due();
            dueTrimNs = loop.nowNs();
        }
    }

    private void plan() {
        if (!ArchiveBounds.in(archive.root.view()).inUse()) {
            staffedNs = loop.nowNs();
            return;
        }
        List<Integer> nodes = archivers();
        staffedNs = nodes.isEmpty() ? staffedNs : loop.nowNs();
        if (!waiting
                && (loop.nowNs() - resumeNs >= 0 || refills.due().findAny().isPresent())
                && leadership.isActive()
                && Rollback.in(archive.root.view()) == null) {
            revocation().or(this::logStart).or(() -> grant(nodes)).ifPresent(this::submit);
        }
    }

    private void submit(Request<Done> command) {
        long generation = archive.leases.nextGeneration();
        waiting = true;
        leadership.submit(
                command,
                done -> {
                    waiting = false;
                    if (archive.leases.nextGeneration() > generation) {
                        loop.execute(this::plan);
                    }
                },
                failure -> waiting = false);
    }

    private Optional<Request<Done>> revocation() {
        List<Leases.Lease> leases = archive.leases.all();
        heardNs.keySet().retainAll(leases.stream().map(Leases.Lease::generation).collect(Collectors.toSet()));
        // Work that has not been tried again for so long is no longer due.
        troubles.entrySet()
                .removeIf(entry -> loop.nowNs() - entry.getValue().retryNs > PATIENCE_NS / 2
                        && leases.stream()
                                .noneMatch(lease -> lease.task().track().equals(entry.getKey())));
        for (Leases.Lease lease : leases) {
            if (lease.isRunning()
                    ? loop.nowNs() - heardNs.computeIfAbsent(lease.generation(), key -> loop.nowNs()) > SILENCE_NS
                    : isInTheWay(lease)) {
                return Optional.of(new RevokeLease(lease.generation(), lease.isRunning() ? SILENT : OUTDATED));
            }
        }
        return Optional.empty();
    }

    /** A finished copy may take the room that the one before it needs, or wait for one that rising floors have made needless. */
    private boolean isInTheWay(Leases.Lease parked) {
        Task task = parked.task();
        Trouble trouble = troubles.get(task.track());
        return (trouble != null && trouble.cause.code() == Failure.Code.FULL)
                || (archive.leases.of(task.track()).get(0).generation() == parked.generation()
                        && task.from() <= archive.copiedEnd(task.track()));
    }

    private Optional<Request<Done>> logStart() {
        long position = archive.hasWholeLog() ? archive.reachableLogStart() : 0;
        return position > ArchiveBounds.logStart(archive.root.view())
                ? Optional.of(new MoveLogStart(position))
                : Optional.empty();
    }

    /** Kinds take turns at going first, since they share slots. */
    private Optional<Request<Done>> grant(List<Integer> nodes) {
        List<Task.Kind> kinds = Arrays.asList(Task.Kind.values());
        Collections.rotate(kinds, loop.random().nextInt(kinds.size()));
        for (Task.Kind kind : kinds) {
            Optional<Request<Done>> grant = freeSlot(kind, nodes)
                    .flatMap(slot -> due(kind)
                            .filter(this::mayBegin)
                            .findFirst()
                            .map(task -> new GrantLease(slot, task, salt())));
            if (grant.isPresent()) {
                return grant;
            }
        }
        return Optional.empty();
    }

    private long salt() {
        return archive.hasWholeLog() ? loop.random().nextLong(1, Long.MAX_VALUE) : 0;
    }

    private Stream<Task> due(Task.Kind kind) {
        ManifestHead manifest = archive.manifest;
        boolean hasRoom =
                manifest.garbage().size() < MOST_GARBAGE && (kind == Task.Kind.FOLD || manifest.edits() < MOST_EDITS);
        boolean mustFold = !archive.mending.lostPages().isEmpty()
                || (archive.mending.isUnchecked() && manifest.lostSegments().length > 0);
        if (refills.due().findAny().isPresent()) {
            return refills.due().filter(task -> task.kind() == kind);
        } else if (archive.mending.isUnchecked() && !mustFold) {
            return when(kind == Task.Kind.CHECK && archive.mending.isCheckDue(), Task.of(kind));
        } else if (!surveyed || archive.ownership.owesMark()) {
            return when(kind == Task.Kind.SURVEY, archive.ownership.survey());
        } else if (mustFold) {
            return when(kind == Task.Kind.FOLD, Task.of(kind));
        } else if ((!hasRoom && kind != Task.Kind.SWEEP)
                || (kind.stores() && isChoosingStore())
                || (kind.copies() && wouldBeFenced(kind))) {
            return Stream.empty();
        }
        return switch (kind) {
            case COPY_LOG -> cutter(Task.Track.WHOLE_LOG).next().stream();
            case COPY_LAZILY, COPY_EAGERLY ->
                archive.kept.all().stream()
                        .map(KeptTopic::copiedBy)
                        .filter(track -> track.kind() == kind)
                        .distinct()
                        .flatMap(track -> cutter(track).next().stream())
                        .sorted(Comparator.comparingLong(Task::from));
            case TIDY -> untidy().stream();
            case CUT -> archive.mending.cuts();
            case EXPIRE ->
                Stream.concat(
                        when(
                                archive.hasExpiredLogFiles(),
                                new Task(kind, FileEntry.WHOLE_LOG, 0, ArchiveBounds.logStart(archive.root.view()))),
                        archive.kept
                                .endedSeries(archive.holds)
                                .map(series -> new Task(kind, series, 0, Long.MAX_VALUE)));
            case FOLD ->
                when(
                        manifest.edits() >= FOLDED_EDITS
                                || mayMend
                                || archive.adoption.awaitsFold()
                                || (manifest.hasRemovals() && archive.isEmpty())
                                || manifest.lostSegments().length > 0,
                        Task.of(kind));
            case SWEEP -> when(maySweep && manifest.garbage().stream().anyMatch(this::isDue), Task.of(kind));
            case REFILL, SURVEY, CHECK -> Stream.empty();
            case ADOPT -> archive.adoption.due(loop.random());
        };
    }

    private boolean wouldBeFenced(Task.Kind copy) {
        return forcedEnd > archive.root.view().start()
                && (copy != Task.Kind.COPY_EAGERLY
                        || archive.gaps.compactedExposedBy(forcedEnd).findAny().isEmpty());
    }

    /** Until an object is listed, two archivers could not tell that their stores differ. */
    private boolean isChoosingStore() {
        return archive.hasWholeLog()
                && archive.leases.all().stream()
                        .anyMatch(lease ->
                                lease.isRunning() && lease.task().kind().stores())
                && archive.samples().isEmpty();
    }

    /** The root's clock stands still after one that was ahead, so the time for which this leader has known of the file counts too. */
    boolean isDue(Unlisted file) {
        long knownNs = loop.nowNs() - unlistedNs.computeIfAbsent(file, key -> loop.nowNs());
        return file.dueMs() <= wallMs() || TimeUnit.NANOSECONDS.toMillis(knownNs) >= ManifestHead.LATE_UPLOAD_MS;
    }

    /** What the root's clock will show once a lease is granted. */
    private long wallMs() {
        return Math.max(loop.wallMs(), archive.root.wallMs());
    }

    private static Stream<Task> when(boolean isDue, Task task) {
        return isDue ? Stream.of(task) : Stream.empty();
    }

    /** It goes round the topics, a few in each tick. */
    private Optional<Task> untidy() {
        List<KeptTopic> next =
                archive.kept.after(tidiedSeries).limit(TOPICS_IN_A_TICK).toList();
        for (KeptTopic kept : next) {
            tidiedSeries = kept.series();
            Task task = new Task(Task.Kind.TIDY, kept.series(), 0, 0);
            if (new TidyRules(
                                    requireNonNull(archive.topics.find(kept.name())),
                                    kept,
                                    archive.tidyClock.nowMs(),
                                    archive.root.view())
                            .isDue(archive.catalog.isCrowded())
                    && mayBegin(task)) {
                return Optional.of(task);
            }
        }
        tidiedSeries = next.size() < TOPICS_IN_A_TICK ? 0 : tidiedSeries;
        return Optional.empty();
    }

    /** A track in trouble has one job at a time. */
    private boolean mayBegin(Task task) {
        Trouble trouble = troubles.get(task.track());
        return (trouble == null || loop.nowNs() - trouble.retryNs >= 0)
                && !archive.mending.holdsUp(task)
                && archive.leases.all().stream().noneMatch(lease -> lease.task().overlaps(task))
                && (trouble == null || archive.leases.of(task.track()).stream().noneMatch(Leases.Lease::isRunning));
    }

    List<Integer> archivers() {
        ClusterView view = archive.root.view();
        String url = ArchiveBounds.in(view).url();
        List<Enlist> fit = archive.leases.archivers().stream()
                .filter(archiver -> archiver.url().equals(url)
                        && !requireNonNull(view.members().get(archiver.node())).draining())
                .toList();
        int best = fit.stream().mapToInt(this::rank).max().orElse(0);
        return fit.stream()
                .filter(archiver -> rank(archiver) == best)
                .map(Enlist::node)
                .toList();
    }

    private int rank(Enlist archiver) {
        int byRole = archiver.hasRole() ? 2 : 1;
        return otherStoreNs.containsKey(archiver.node())
                ? 0
                : byRole + (failingNs.containsKey(archiver.node()) ? 0 : 2);
    }

    private Optional<Assignment> freeSlot(Task.Kind kind, List<Integer> nodes) {
        for (int slot = kind.firstSlot; slot < kind.endSlot; slot++) {
            Set<Integer> free = new TreeSet<>(nodes);
            for (Leases.Lease lease : archive.leases.all()) {
                if (lease.isRunning() && lease.assignment().slot() == slot) {
                    free.remove(lease.assignment().node());
                }
            }
            if (!free.isEmpty()) {
                return Optional.of(new Assignment(
                        archive.leases.nextGeneration(),
                        List.copyOf(free).get(loop.random().nextInt(free.size())),
                        slot));
            }
        }
        return Optional.empty();
    }
}
