package io.weft.core.archive;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.JobMessages.Adopted;
import io.weft.core.archive.JobMessages.AnnounceBackup;
import io.weft.core.archive.JobMessages.AskJob;
import io.weft.core.archive.JobMessages.CommitJob;
import io.weft.core.archive.JobMessages.Copied;
import io.weft.core.archive.JobMessages.Enlist;
import io.weft.core.archive.JobMessages.Expired;
import io.weft.core.archive.JobMessages.Folded;
import io.weft.core.archive.JobMessages.GrantLease;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.KeepRecords;
import io.weft.core.archive.JobMessages.MoveLogStart;
import io.weft.core.archive.JobMessages.RenewLease;
import io.weft.core.archive.JobMessages.Replaced;
import io.weft.core.archive.JobMessages.RevokeLease;
import io.weft.core.archive.JobMessages.Surveyed;
import io.weft.core.archive.JobMessages.Swept;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.GivenUp;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Member;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.BackupMessages.BeginBackup;
import io.weft.protocol.front.Status;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The root's part of the archive. It takes the results of jobs into the manifest, and says how far the log may be trimmed.
 *
 * <p>It keeps true that each series has all its messages up to its end, so copies are taken in the order of their ranges. A job is fenced
 * as soon as something changes that it went by: a topic that its range would leave out, a tidied topic's settings, or the numbering of
 * offsets.
 */
public final class ArchiveRegistry implements RootPart {
    final RootState root;
    final Catalog catalog;
    final TopicRegistry topics;
    final KeptTopics kept = new KeptTopics();
    final ManifestHead manifest;
    final Leases leases;
    final HoldTable holds;
    final ArchiveRepair mending;
    final TidyClock tidyClock = new TidyClock(this);
    final Ownership ownership = new Ownership(this);
    final Adoption adoption = new Adoption(this);
    final ForcedGaps gaps = new ForcedGaps(this);
    private final Settings settings;

    /** With an object store, the whole log's files reach up to here. */
    private long logEnd;

    /** None of them ends below this position. */
    private long logFirstEnd;

    private long logBytes;
    private boolean hasObjects;

    private @Nullable JobPlanner planner;

    @Sized
    record Saved(
            long logEnd,
            long logFirstEnd,
            long logBytes,
            boolean hasObjects,
            KeptTopics.SavedKept kept,
            ManifestHead.SavedHead manifest,
            Leases.SavedLeases leases,
            @Added List<ForcedGaps.Gap> gaps) {}

    /** Only the status reads the settings. */
    public ArchiveRegistry(RootState root, Catalog catalog, TopicRegistry topics, Settings settings) {
        this.settings = settings;
        this.root = root;
        this.catalog = catalog;
        this.topics = topics;
        this.holds = new HoldTable(root, this::lastGeneration);
        this.manifest = new ManifestHead(root, catalog, holds);
        this.leases = new Leases(root, catalog, manifest);
        this.mending = new ArchiveRepair(this);
        topics.observe(this::onTopic);
        topics.locateKept(name -> kept.keptFrom(name, ArchiveBounds.logStart(root.view())));
        topics.locateClean(kept::cleanTo);
    }

    /** The brokers' disks hold nothing below this position that the archive still needs. */
    public long trimLimit() {
        return hasWholeLog() ? logEnd : kept.end();
    }

    /** Whether it still lists objects of the cluster that it was restored from, even missing ones. */
    public boolean isAdopting() {
        return adoption.needsOriginal();
    }

    public ForcedGaps gaps() {
        return gaps;
    }

    public ArchiveRepair mending() {
        return mending;
    }

    /** Parts of their own, since format 4 does not have them. */
    public List<RootPart> laterParts() {
        return List.of(holds, ownership, adoption, tidyClock, mending);
    }

    /** On the leader, for a backup that has taken no hold: whether the object store will keep what it lists now. If not, it soon will. */
    public boolean prepareBackup(long run) {
        if (!hasWholeLog() || holds.find(run).isPresent()) {
            return true;
        }
        tellPlanner(told -> told.announceBackup(new BeginBackup(run, true, holds.nextNumber())));
        return false;
    }

    /** From the command of a recovery that has no plan for the archive, before it cuts the segments. */
    public void onRecovery(List<GivenUp.Cut> cuts) {
        leases.fence(lease -> true);
        manifest.onLost(cuts.stream()
                .mapToLong(GivenUp.Cut::segment)
                .filter(catalog::isOfArchive)
                .toArray());
    }

    @Override
    public String name() {
        return "archive";
    }

    @Override
    public void register(Requests requests) {
        requests.command(Enlist.class, this::enlist);
        requests.command(GrantLease.class, command -> leases.grant(command, ownership::onLeased));
        requests.command(AnnounceBackup.class, command -> {
            manifest.onBackup(lastGeneration());
            return new Done();
        });
        requests.command(KeepRecords.class, leases::keep);
        requests.command(JobMessages.PutOffDeletions.class, leases::putOff);
        requests.command(CommitJob.class, this::commit);
        requests.command(RevokeLease.class, this::revoke);
        requests.command(MoveLogStart.class, command -> {
            moveLogStart(Math.min(command.position(), reachableLogStart()));
            return new Done();
        });
        requests.query(RenewLease.class, renew -> {
            Leases.Lease lease = leases.running(renew.generation());
            tellPlanner(told -> told.onRenewed(lease));
            return new Done();
        });
        ArchiveQueries queries = new ArchiveQueries(this);
        requests.query(AskJob.class, ask -> queries.inputOf(leases.running(ask.generation())));
        requests.query(Manifest.AskManifest.class, queries::describe);
    }

    @Override
    public void onFormatRaised(int format) {
        if (format == 5) {
            manifest.handOverHold();
        }
    }

    @Override
    public void forgetBackups() {
        manifest.forgetBackup();
    }

    @Override
    public void onSiteChanged() {
        leases.endAll();
    }

    @Override
    public void onMembersLost(List<Member> lost) {
        lost.forEach(member -> leases.onLost(member.id()));
    }

    @Override
    public Status.@Nullable Archive archiveStatus() {
        return planner == null ? null : new ArchiveQueries(this).status(planner, settings);
    }

    @Override
    public void lead(Leadership leadership) {
        planner = new JobPlanner(leadership, this);
        leadership.onEnd(() -> planner = null);
    }

    /** Only a forced trim waits here, which cannot be withdrawn. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(
                out,
                Saved.class,
                new Saved(
                        logEnd,
                        logFirstEnd,
                        logBytes,
                        hasObjects,
                        kept.save(),
                        manifest.save(),
                        leases.save(),
                        gaps.save()));
    }

    @Override
    public void load(ByteBuf in) {
        Saved saved = Wire.read(in, Saved.class);
        logEnd = saved.logEnd;
        logFirstEnd = saved.logFirstEnd;
        logBytes = saved.logBytes;
        hasObjects = saved.hasObjects;
        kept.load(saved.kept);
        manifest.load(saved.manifest);
        leases.load(saved.leases);
        gaps.load(saved.gaps);
    }

    private long lastGeneration() {
        return leases.nextGeneration() - 1;
    }

    void onLogMended(long end, long bytes) {
        logEnd = end;
        logBytes = bytes;
        logFirstEnd = 0;
        hasObjects |= bytes > 0;
    }

    void onLogSkipped(long end) {
        logEnd = Math.max(logEnd, end);
    }

    long logBytes() {
        return logBytes;
    }

    long logEnd() {
        return logEnd;
    }

    boolean hasObjects() {
        return hasObjects;
    }

    /** Objects by which a job can tell the cluster's store. Once nothing in it is needed any more, any store will do. */
    List<String> samples() {
        boolean isNeeded = logEnd > ArchiveBounds.logStart(root.view())
                || kept.all().stream().anyMatch(topic -> topic.bytes() > 0);
        return isNeeded ? mending.withoutLostPages(manifest.samples()) : List.of();
    }

    boolean hasWholeLog() {
        return ArchiveBounds.in(root.view()).hasWholeLog();
    }

    /** Up to where a track of copies is complete, or the largest long if it has nothing to copy. */
    long copiedEnd(Task.Track track) {
        if (track.kind() == Task.Kind.COPY_LOG) {
            return hasWholeLog() ? logEnd : Long.MAX_VALUE;
        }
        return kept.copiedBy(track).mapToLong(KeptTopic::end).min().orElse(Long.MAX_VALUE);
    }

    /** With an object store: where the log may begin now. */
    long reachableLogStart() {
        return Math.min(
                catalog.retention().dueWithoutSize(), Math.min(root.view().start(), kept.end()));
    }

    boolean isEmpty() {
        return logBytes == 0 && kept.dropped().isEmpty() && kept.all().stream().allMatch(topic -> topic.bytes() == 0);
    }

    boolean hasExpiredLogFiles() {
        return logBytes > 0 && logFirstEnd <= ArchiveBounds.logStart(root.view());
    }

    private void onTopic(@Nullable Topic before, Topic topic) {
        KeptTopic old = kept.find(topic.name());
        boolean isKept = (!topic.isDeleted() || topics.unsettled().contains(topic.name()))
                && topic.settings().outlivesLog();
        if (old != null && (!isKept || before == null || !before.settings().equals(topic.settings()))) {
            leases.fence(lease -> lease.task().track().equals(new Task.Track(Task.Kind.TIDY, old.series())));
        }
        if (!isKept) {
            Optional.ofNullable(old).ifPresent(kept::drop);
            return;
        }
        KeptTopic next = (old != null ? old : kept.begin(topic, ArchiveBounds.logStart(root.view())))
                .with(topic.settings())
                .reaching(topic.commonFloor());
        kept.put(next);
        gaps.passAll();
        if (old == null || old.eager() != next.eager()) {
            leases.fence(lease ->
                    lease.task().track().equals(next.copiedBy()) && lease.task().to() > next.end());
            if (!ArchiveBounds.in(root.view()).inUse()) {
                changeBounds(bounds -> bounds.with("", 0));
            }
        }
    }

    /** Until a file is in the cluster's store, that gives way once no archiver names it, so a typing error can be mended. */
    private Done enlist(Enlist archiver) {
        if (!root.view().isUp(archiver.node(), archiver.incarnation())) {
            throw new Refusal(Failure.Code.FENCED, "the archiver has been declared dead");
        }
        leases.enlist(archiver);
        String url = ArchiveBounds.in(root.view()).url();
        String next = hasObjects ? url : leases.namedStore(url);
        if (!next.equals(url)) {
            leases.fence(lease -> true);
            manifest.garbage().clear();
            logEnd = root.view().start();
            changeBounds(bounds -> bounds.with(next, logEnd));
            gaps.forgetPassed();
        }
        return new Done();
    }

    private Done commit(CommitJob command) {
        Leases.Lease lease = leases.running(command.generation());
        JobResult result = command.result();
        tellPlanner(told -> told.onDone(lease.task(), result));
        if (result instanceof Copied copied) {
            leases.park(lease, copied);
            takeCopies(lease.task().track());
        } else if (result instanceof Replaced replaced) {
            end(lease, replaced.added().stream().map(FileEntry::stored).toList());
            remove(replaced.removed(), manifest::freeReplaced);
            replaced.added().forEach(manifest::add);
            KeptTopic tidied = requireNonNull(kept.find(lease.task().series())).with(replaced.tidied());
            kept.put(tidied);
            topics.onCleaned(tidied.name());
        } else if (result instanceof Expired expired) {
            end(lease, List.of());
            onExpired(lease.task(), expired);
        } else if (result instanceof Folded folded) {
            end(lease, folded.pages());
            manifest.onFolded(folded);
            mending.onFolded();
            folded.tree().losses().forEach(this::noteLoss);
        } else if (result instanceof Swept swept) {
            end(lease, List.of());
            swept.garbage().forEach(manifest.garbage()::remove);
            swept.garbage().forEach(ownership::onDeleted);
        } else if (result instanceof Surveyed surveyed) {
            end(lease, List.of());
            ownership.onSurveyed(lease, surveyed);
        } else if (result instanceof JobMessages.Checked) {
            end(lease, List.of());
            mending.onChecked();
        } else if (result instanceof JobMessages.Shortened cut) {
            end(lease, cut.added().stream().map(FileEntry::stored).toList());
            mending.onCut(lease.task(), cut);
        } else if (result instanceof Adopted adopted) {
            end(lease, adopted.copies().stream().map(FileEntry::stored).toList());
            adoption.onAdopted(lease.task(), adopted);
        }
        return new Done();
    }

    private void end(Leases.Lease lease, List<StoredFile> stored) {
        hasObjects |= lease.usesObjectStore() && !stored.isEmpty();
        leases.commit(lease, stored.stream());
    }

    private void takeCopies(Task.Track track) {
        for (Leases.Lease lease : leases.of(track)) {
            Copied copied = lease.copied();
            if (copied == null || lease.task().from() > copiedEnd(track)) {
                return;
            }
            end(lease, copied.files().stream().map(FileEntry::stored).toList());
            copied.files().forEach(file -> take(file, track));
            kept.copiedBy(track).toList().forEach(topic -> kept.put(topic.reaching(copied.to())));
            logEnd = track.kind() == Task.Kind.COPY_LOG ? copied.to() : logEnd;
            gaps.passAll();
        }
    }

    private void take(FileEntry file, Task.Track track) {
        KeptTopic topic = kept.find(file.series());
        if (track.kind() == Task.Kind.COPY_LOG) {
            logBytes += file.info().bytes();
        } else if (topic != null && topic.copiedBy().equals(track) && isNew(file, topic)) {
            kept.put(topic.withFile(file.info().bytes()));
        } else {
            manifest.free(file.stored());
            return;
        }
        manifest.add(file);
    }

    /** A topic may have left the track and come back while the job ran, and then another track has copied that range. */
    private boolean isNew(FileEntry file, KeptTopic topic) {
        return file.info().to() > topic.end() || !root.view().hasFormat(7);
    }

    void remove(List<FileEntry> files, Consumer<StoredFile> free) {
        boolean isFolding = !leases.of(Task.of(Task.Kind.FOLD).track()).isEmpty();
        files.forEach(file -> manifest.remove(file.key(), isFolding));
        files.forEach(file -> free.accept(file.stored()));
    }

    private void onExpired(Task task, Expired expired) {
        remove(expired.removed(), file -> manifest.free(file, task.series()));
        long firstEnd = expired.firstEnd() == 0 ? task.to() + 1 : expired.firstEnd();
        if (task.series() == FileEntry.WHOLE_LOG) {
            logBytes = expired.firstEnd() == 0 && logEnd <= task.to()
                    ? 0
                    : logBytes - FileEntry.bytesOf(expired.removed());
            logFirstEnd = firstEnd;
        } else if (task.series() == FileEntry.HELD && task.to() != Long.MAX_VALUE) {
            manifest.onHeldExpired(firstEnd);
        } else if (expired.firstEnd() == 0) {
            kept.dropped().remove(task.series());
            holds.endedSeries().remove(task.series());
        }
    }

    private void noteLoss(ManifestTree.Loss loss) {
        kept.update(topic -> topic.after(loss));
        changeBounds(ArchiveBounds::withLoss);
    }

    private Done revoke(RevokeLease command) {
        Predicate<Leases.Lease> named = lease -> lease.generation() == command.generation();
        leases.all().stream()
                .filter(named.and(Leases.Lease::isRunning))
                .forEach(lease -> tellPlanner(told -> told.onFailed(lease, command.cause())));
        leases.fence(named);
        return new Done();
    }

    void moveLogStart(long position) {
        ArchiveBounds bounds = ArchiveBounds.in(root.view());
        if (bounds.hasWholeLog() && position > bounds.start()) {
            changeBounds(old -> old.with(old.url(), position));
        }
        gaps.forgetPassed();
    }

    void changeBounds(UnaryOperator<ArchiveBounds> change) {
        root.change(ViewChange.FactSet.of(change.apply(ArchiveBounds.in(root.view()))));
    }

    boolean isStoreEmptied() {
        return planner != null && planner.allMissTheStore();
    }

    boolean isDue(JobMessages.Unlisted file) {
        return planner != null && planner.isDue(file);
    }

    long[] stuckSeries() {
        return planner == null ? new long[0] : planner.stuckSeries();
    }

    /** What the planner learns is no part of the replicated state. */
    void tellPlanner(Consumer<JobPlanner> news) {
        if (planner != null) {
            news.accept(planner);
        }
    }
}
